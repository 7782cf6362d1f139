package io.tierstream.protocolserver.security;

import io.netty.handler.ssl.SslContext;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.netty.Tls;
import io.tierstream.protocol.security.TokenLoop;
import org.jspecify.annotations.Nullable;

/**
 * What a listener for another protocol needs from its node: TLS, and a way to act as a client's token. The services that the
 * listener calls through {@link EdgeSession#wrapLoop} check the rights, and it checks only those on its own state. Thread-safe.
 */
public final class EdgeSecurity {
    public static final EdgeSecurity DISABLED = new EdgeSecurity(null, null);

    private final @Nullable Tls tls;
    private final @Nullable AccessControl accessControl;

    private EdgeSecurity(@Nullable Tls tls, @Nullable AccessControl accessControl) {
        this.tls = tls;
        this.accessControl = accessControl;
    }

    public static EdgeSecurity of(Tls tls, AccessControl accessControl) {
        return new EdgeSecurity(tls, accessControl);
    }

    /** Returns the server context, which asks for no client certificate, or null when security is disabled. */
    public @Nullable SslContext getTlsContext() {
        return tls == null ? null : tls.getServerContext();
    }

    /**
     * Verifies a client's token. While security is disabled, it accepts any text and null.
     *
     * @throws io.tierstream.protocol.model.TierstreamException {@code UNAUTHENTICATED}, or {@code UNAVAILABLE} while this node cannot tell
     */
    public EdgeSession authenticate(@Nullable String tokenText) {
        AccessControl control = accessControl;
        if (control == null) {
            return EdgeSession.ANONYMOUS;
        }
        if (tokenText == null) {
            throw AccessControl.createMissingTokenException();
        }
        Token token = Token.parse(tokenText);
        return new EdgeSession(control.verifyToken(token), loop -> new TokenLoop(loop, token), control);
    }
}
