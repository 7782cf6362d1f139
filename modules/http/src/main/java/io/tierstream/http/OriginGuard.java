package io.tierstream.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps foreign web pages away from a listener without tokens. A browser sends their requests from inside the network,
 * either across origins or, after DNS rebinding, under the page's own host name.
 */
final class OriginGuard {
    private static final Pattern PORT_SUFFIX = Pattern.compile(":[0-9]*$");

    private final List<String> hostNames;

    OriginGuard(HttpConfig config) {
        hostNames = Stream.of(
                        "localhost",
                        config.listenHost(),
                        config.self().address().host(),
                        config.self().getExternalAddress().host())
                .map(name -> name.toLowerCase(Locale.ROOT))
                .distinct()
                .toList();
    }

    /** Throws {@code PERMISSION_DENIED} unless the request comes from a program or from the console. */
    void checkRequest(HttpHeaders headers, Route route) {
        String authority = headers.get(HttpHeaderNames.HOST, "localhost");
        String host = PORT_SUFFIX.matcher(authority).replaceFirst("").toLowerCase(Locale.ROOT);
        if (!hostNames.contains(host) && !NetUtil.isValidIpV4Address(host) && !NetUtil.isValidIpV6Address(host)) {
            throw createRefusal("Host='%s' must be an IP address or one of %s".formatted(authority, hostNames));
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        if (origin != null && !origin.equalsIgnoreCase("http://" + authority)) {
            throw createRefusal("Origin='%s' must be http://%s".formatted(origin, authority));
        }
        // A GET of an image or a script has no Origin. A link to the console may come from anywhere.
        String site = headers.get("sec-fetch-site", "none");
        if (!route.isPublic() && !site.equals("none") && !site.equals("same-origin")) {
            throw createRefusal("Sec-Fetch-Site='%s' must be same-origin or none".formatted(site));
        }
    }

    private static TierstreamException createRefusal(String cause) {
        return new TierstreamException(ErrorCode.PERMISSION_DENIED, cause + " while security is disabled");
    }
}
