package io.tierstream.controller;

import io.tierstream.protocol.message.DeadlineMessage.ClockReading;
import io.tierstream.protocol.message.DeadlineMessage.ExpiringRequest;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.ExpectCluster;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.security.AuditLog;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Accepts the connections of {@link Service#CONTROLLER} and unwraps their requests. Confined to its event loop. */
public final class RequestServer {
    private final EventLoop loop;
    private final long clockId;
    private final Handler handler;
    private final ServiceRegistry.Registration registration;
    private final Set<Connection> connections = new LinkedHashSet<>();
    private boolean closed;

    /** Receives the input of all connections. Payloads have already been released, since no controller message has one. */
    public interface Handler {
        /** Handles {@code request}, and calls {@code reply} at most once, on the loop, or throws a {@link TierstreamException}. */
        void handleRequest(Message request, Consumer<Message> reply);

        /** Like the other overload. A request that finds {@code deadline} expired after a wait must fail retryably. */
        default void handleRequest(Message request, RequestDeadline deadline, AuditLog audit, Consumer<Message> reply) {
            handleRequest(request, reply);
        }

        /** Throws a {@link TierstreamException} if a request for the {@code expected} cluster must not be handled. */
        default void checkCluster(ExpectCluster expected) {}

        /** Handles a message outside a request. */
        default void onMessage(Connection connection, Message message) {}

        default void onClosed(Connection connection) {}
    }

    public RequestServer(EventLoop loop, ServiceRegistry registry, Handler handler) {
        this.loop = loop;
        this.clockId = loop.getRandom().nextLong() | 1;
        this.handler = handler;
        this.registration = registry.register(Service.CONTROLLER, loop, this::acceptConnection);
    }

    public void close() {
        closed = true;
        registration.cancel();
        connections.forEach(Connection::close);
        connections.clear();
    }

    private void handleRequest(Message request, AuditLog audit, Consumer<Message> reply) {
        if (!(request instanceof ExpiringRequest expiring)) {
            handler.handleRequest(request, new RequestDeadline(loop, null), audit, reply);
            return;
        }
        var deadline = new RequestDeadline(loop, expiring);
        if (expiring.clockId() != clockId || deadline.isExpired()) {
            reply.accept(readClock());
        } else {
            // Without a new reading, the client would repeat the request with the revoked deadline.
            handler.handleRequest(
                    expiring.body(),
                    deadline,
                    audit,
                    result -> reply.accept(deadline.isRevoked() ? readClock() : result));
        }
    }

    private ClockReading readClock() {
        return new ClockReading(clockId, loop.getNanos());
    }

    private ConnectionHandler acceptConnection(Connection accepted) {
        if (closed) {
            accepted.close();
        } else {
            connections.add(accepted);
        }
        return new ConnectionHandler() {
            private @Nullable ExpectCluster expectedCluster;

            @Override
            public void onMessage(Connection connection, Message message) {
                message.release();
                if (message instanceof Request(long requestId, Message body)) {
                    var audit = new AuditLog(connection, body);
                    Consumer<Message> reply =
                            audit.wrapReply(result -> connection.send(new Response(requestId, result)));
                    Replies.runOrFail(reply, () -> {
                        if (expectedCluster != null) {
                            handler.checkCluster(expectedCluster);
                        }
                        handleRequest(body, audit, reply);
                    });
                } else if (message instanceof ExpectCluster expected) {
                    expectedCluster = expected;
                } else {
                    handler.onMessage(connection, message);
                }
            }

            @Override
            public void onClosed(Connection connection) {
                connections.remove(connection);
                handler.onClosed(connection);
            }
        };
    }
}
