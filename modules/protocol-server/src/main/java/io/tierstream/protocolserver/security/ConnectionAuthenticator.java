package io.tierstream.protocolserver.security;

import io.tierstream.protocol.message.AppendMessage.OpenWriter;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.SecurityMessage.Authenticate;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the first message of a connection who the peer is. The service learns of the connection only after that.
 * A node that sends a token acts as that token, which is how edge listeners serve their clients. Confined to its loop.
 */
final class ConnectionAuthenticator implements ConnectionHandler {
    private static final long FIRST_MESSAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final AccessControl accessControl;
    private final Service service;
    private final EventLoop loop;
    private final Function<Connection, ConnectionHandler> acceptor;
    private final @Nullable Timer timeoutTimer;
    private @Nullable ConnectionHandler delegate;

    ConnectionAuthenticator(
            AccessControl accessControl,
            Service service,
            EventLoop loop,
            Connection connection,
            Function<Connection, ConnectionHandler> acceptor) {
        this.accessControl = accessControl;
        this.service = service;
        this.loop = loop;
        this.acceptor = acceptor;
        this.timeoutTimer =
                connection.isFromNode() ? null : loop.schedule(FIRST_MESSAGE_TIMEOUT_NANOS, connection::close);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        if (delegate != null) {
            delegate.onMessage(connection, connection.isFromNode() ? message : removeSelfThrottling(message));
            return;
        }
        cancelTimeout();
        // The destination checks a forwarded token. Without one it sees a node, so only a node may omit it.
        if (message instanceof Authenticate ? service.kind().isForwarded() : connection.isFromNode()) {
            delegate = acceptor.apply(connection);
            delegate.onMessage(connection, message);
            return;
        }
        message.release();
        TokenInfo token;
        try {
            token = authenticateClient(message);
        } catch (TierstreamException exception) {
            connection.send(Failure.of(exception));
            connection.close();
            return;
        }
        delegate = new AccessGuard(loop, connection, token, accessControl, acceptor);
    }

    @Override
    public void onClosed(Connection connection) {
        cancelTimeout();
        if (delegate != null) {
            delegate.onClosed(connection);
        }
    }

    /** A quota refuses no self-throttled writer, so only a listener may open one. After a forwarder, every peer is a node. */
    private static Message removeSelfThrottling(Message message) {
        return message instanceof OpenWriter open ? new OpenWriter(open.writerHandle(), open.session()) : message;
    }

    private TokenInfo authenticateClient(Message message) {
        if (!(message instanceof Authenticate request)) {
            throw AccessControl.createMissingTokenException();
        }
        TokenInfo token = accessControl.verifyToken(request.token());
        if (!service.kind().isOpenToClients()) {
            throw new TierstreamException(
                    ErrorCode.PERMISSION_DENIED, "service=%s is only for nodes".formatted(service.kind()));
        }
        return token;
    }

    private void cancelTimeout() {
        if (timeoutTimer != null) {
            timeoutTimer.cancel();
        }
    }
}
