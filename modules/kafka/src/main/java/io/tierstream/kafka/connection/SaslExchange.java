package io.tierstream.kafka.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.security.EdgeSecurity;
import io.tierstream.protocolserver.security.EdgeSession;
import java.util.List;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The SASL/PLAIN authentication of one connection. The password is a token, and the user name is ignored. */
final class SaslExchange {
    private static final String MECHANISM = "PLAIN";
    private static final int PLAIN_FIELD_COUNT = 3;

    private final EdgeSecurity security;
    private @Nullable EdgeSession session;
    private boolean failed;
    private boolean awaitingBareMessage;

    SaslExchange(EdgeSecurity security) {
        this.security = security;
        this.session = security.getTlsContext() == null ? security.authenticate(null) : null;
    }

    /** Returns null until the client has authenticated. */
    @Nullable
    EdgeSession getSession() {
        return session;
    }

    /** Returns whether the connection must close after the last response. */
    boolean hasFailed() {
        return failed;
    }

    SaslHandshakeResponseData selectMechanism(SaslHandshakeRequestData request, short version) {
        Errors error = request.mechanism().equals(MECHANISM) ? Errors.NONE : Errors.UNSUPPORTED_SASL_MECHANISM;
        failed |= error != Errors.NONE;
        awaitingBareMessage = version == 0;
        return new SaslHandshakeResponseData().setErrorCode(error.code()).setMechanisms(List.of(MECHANISM));
    }

    /** After version 0 of the handshake, which clients before Kafka 1.0 send, the next frame is a SASL message without a header. */
    boolean isAwaitingBareMessage() {
        return awaitingBareMessage;
    }

    /** Throws if the client is refused, since this form has no error response. */
    void authenticateBareMessage(byte[] message) {
        awaitingBareMessage = false;
        SaslAuthenticateResponseData response = authenticate(new SaslAuthenticateRequestData().setAuthBytes(message));
        if (failed) {
            throw Errors.SASL_AUTHENTICATION_FAILED.exception(response.errorMessage());
        }
    }

    /** Throws a retryable failure for a token that this node has not learned yet; a client retries a closed connection. */
    SaslAuthenticateResponseData authenticate(SaslAuthenticateRequestData request) {
        String[] fields = new String(request.authBytes(), UTF_8).split("\0", -1);
        if (session != null && security.getTlsContext() != null) {
            return refuseClient(Errors.ILLEGAL_SASL_STATE, "the connection is already authenticated");
        }
        try {
            session = security.authenticate(fields.length == PLAIN_FIELD_COUNT ? fields[PLAIN_FIELD_COUNT - 1] : null);
            return new SaslAuthenticateResponseData();
        } catch (TierstreamException exception) {
            if (exception.isRetryable()) {
                throw exception;
            }
            return refuseClient(Errors.SASL_AUTHENTICATION_FAILED, exception.getMessage());
        }
    }

    private SaslAuthenticateResponseData refuseClient(Errors error, @Nullable String message) {
        failed = true;
        return new SaslAuthenticateResponseData().setErrorCode(error.code()).setErrorMessage(message);
    }
}
