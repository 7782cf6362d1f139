package io.tierstream.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.tierstream.protocol.message.ClockMessage;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.security.EdgeSecurity;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the route of a request, authenticates it, and starts its handler. Thread-safe. */
final class Router {
    private static final String BEARER_PREFIX = "Bearer ";
    private static final List<Route> ROUTES = List.of(Route.values());

    private final HttpConfig config;
    private final EdgeSecurity security;
    private final NodeMonitor monitor;
    private final @Nullable OriginGuard originGuard;

    /** The cluster time minus the monotonic time; null until the node has learned it. */
    private volatile @Nullable Long clusterOffsetMicros;

    Router(HttpConfig config, EdgeSecurity security, NodeMonitor monitor) {
        this.config = config;
        this.security = security;
        this.monitor = monitor;
        this.originGuard = security.getTlsContext() == null ? new OriginGuard(config) : null;
    }

    void setClusterTimeOffset(long offsetMicros) {
        clusterOffsetMicros = offsetMicros;
    }

    void dispatchRequest(HttpRequest request, Exchange exchange) {
        var uri = QueryStringDecoder.builder()
                .charset(ISO_8859_1)
                .semicolonIsNormalChar(true)
                .build(request.uri());
        String[] segments = uri.rawPath().split("/", -1);
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : ROUTES) {
            Map<String, String> variables = route.matchPath(segments);
            if (variables == null) {
                continue;
            }
            if (route.getMethod().equals(request.method().name())) {
                admitRequest(route, request.headers(), exchange);
                startHandler(
                        route,
                        new Parameters(route, variables, uri.parameters(), () -> getClusterTime(exchange)),
                        exchange);
                return;
            }
            allowedMethods.add(route.getMethod());
        }
        if (allowedMethods.isEmpty()) {
            exchange.refuse(HttpResponseStatus.NOT_FOUND, "path='%s' is not in /openapi.yaml".formatted(uri.rawPath()));
        } else {
            exchange.getResponseHeaders().set(HttpHeaderNames.ALLOW, String.join(", ", allowedMethods));
            exchange.refuse(
                    HttpResponseStatus.METHOD_NOT_ALLOWED,
                    "method=%s is not one of %s".formatted(request.method(), allowedMethods));
        }
    }

    private Instant getClusterTime(Exchange exchange) {
        Long offsetMicros = clusterOffsetMicros;
        if (offsetMicros == null) {
            throw new TierstreamException(ErrorCode.UNAVAILABLE, "the node has not learned the cluster time yet");
        }
        EventLoop loop = exchange.getLoop().getEventLoop();
        return Instant.EPOCH.plus(
                ClockMessage.selectTime(loop.getWallTimeMicros(), offsetMicros + loop.getNanos() / 1000),
                ChronoUnit.MICROS);
    }

    private void admitRequest(Route route, HttpHeaders headers, Exchange exchange) {
        if (originGuard != null) {
            originGuard.checkRequest(headers, route);
        }
        if (!route.isPublic()) {
            String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
            boolean hasToken = authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
            exchange.setSession(
                    security.authenticate(hasToken ? authorization.substring(BEARER_PREFIX.length()) : null));
        }
        if (!headers.get(HttpHeaderNames.CONTENT_ENCODING, "identity").equalsIgnoreCase("identity")) {
            throw HttpErrors.createInvalid(
                    "Content-Encoding='%s' must be identity".formatted(headers.get(HttpHeaderNames.CONTENT_ENCODING)));
        }
        // The decoder removes only the chunked coding. Repeated headers form one list.
        String transferCodings = String.join(", ", headers.getAll(HttpHeaderNames.TRANSFER_ENCODING));
        if (!transferCodings.isEmpty() && !transferCodings.equalsIgnoreCase("chunked")) {
            throw HttpErrors.createInvalid(
                    "Transfer-Encoding='%s' must be chunked; send the body uncompressed".formatted(transferCodings));
        }
    }

    private void startHandler(Route route, Parameters parameters, Exchange exchange) {
        switch (route) {
            case APPEND_EVENTS -> new AppendHandler(exchange, parameters).start();
            case READ_EVENTS -> new ReadHandler(exchange, parameters, null).start();
            case READ_FROM_CUT -> new CutReadHandler(exchange, parameters).start();
            case GET_METRICS -> {
                exchange.checkRight(Right.READ, "");
                exchange.awaitResult(
                        monitor.collectMetrics(),
                        text -> exchange.sendBytes(
                                HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, text));
            }
            case GET_ICEBERG_CONFIG,
                    LIST_ICEBERG_NAMESPACES,
                    GET_ICEBERG_NAMESPACE,
                    CHECK_ICEBERG_NAMESPACE,
                    LIST_ICEBERG_TABLES,
                    GET_ICEBERG_TABLE,
                    CHECK_ICEBERG_TABLE -> new IcebergCatalog(config, exchange, parameters).serveRequest(route);
            case GET_HEALTH -> exchange.sendJson(HttpResponseStatus.OK, Map.of("status", "alive"));
            case GET_READINESS ->
                exchange.awaitResult(
                        monitor.checkReadiness(),
                        _ -> exchange.sendJson(HttpResponseStatus.OK, Map.of("status", "ready")));
            case GET_OPENAPI -> StaticFiles.sendFile(exchange, "openapi.yaml");
            case GET_CONSOLE -> StaticFiles.sendFile(exchange, "console/index.html");
            case GET_CONSOLE_FILE -> StaticFiles.sendFile(exchange, "console/" + parameters.getPathVariable("file"));
            default -> new AdminHandler(exchange, route, parameters).start();
        }
    }
}
