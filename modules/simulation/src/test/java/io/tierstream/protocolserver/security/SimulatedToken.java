package io.tierstream.protocolserver.security;

import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.netty.Tls;
import java.util.List;
import javax.net.ssl.SSLException;

/** A token that only a listener checks, since simulated nodes are not secured. */
public final class SimulatedToken {
    private final Token token = new Token(TokenTable.INITIAL_TOKEN_ID, "0".repeat(64));
    private final AccessControl control =
            new AccessControl(Token.hashSecret(token.secret()), Bytes.ofUtf8("slice key"), () -> 0);

    public SimulatedToken() {
        control.setTokenTable(TokenTable.INITIAL);
        setLeaseValid(true);
    }

    public String getPassword() {
        return token.formatWithSecret();
    }

    /** Its TLS context is a placeholder. */
    public EdgeSecurity createSecurity() throws SSLException {
        var context = SslContextBuilder.forClient().sslProvider(SslProvider.JDK).build();
        return EdgeSecurity.of(new Tls(context, context), control);
    }

    /** Returns a session whose connections do not send the token. */
    public EdgeSession createSession() {
        return new EdgeSession(control.verifyToken(token), loop -> loop, control);
    }

    public void setLeaseValid(boolean valid) {
        control.setLeaseEnd(valid ? 1 : 0);
    }

    public void revokeToken() {
        control.setTokenTable(new TokenTable(1, List.of()));
    }
}
