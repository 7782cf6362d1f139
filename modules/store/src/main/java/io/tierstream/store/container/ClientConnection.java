package io.tierstream.store.container;

import io.tierstream.protocol.message.AppendMessage;
import io.tierstream.protocol.message.GroupMessage.CreateGroup;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.MemberMessage;
import io.tierstream.protocol.message.GroupMessage.ResetGroup;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.ExpectCluster;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.ReadMessage;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocolserver.security.StreamResolver;
import io.tierstream.store.append.AppendConnection;
import io.tierstream.store.read.ReadCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection to a container. It holds its input until the container has recovered and admits it, then dispatches it. */
final class ClientConnection implements ConnectionHandler, StreamResolver {
    private final Connection connection;
    private final String clusterId;
    private final Consumer<ClientConnection> closeCallback;
    private final Deque<Message> heldMessages = new ArrayDeque<>(0);
    private final Runnable resumeTask = this::handlePostponedMessage;
    private @Nullable ContainerServices services;
    private @Nullable AppendConnection appendConnection;
    private @Nullable ReadCursor readCursor;

    private boolean guarded;
    private boolean awaitingTurn;
    private boolean closed;
    private Runnable readyTask = () -> {};

    ClientConnection(Connection connection, String clusterId, Consumer<ClientConnection> closeCallback) {
        this.connection = connection;
        this.clusterId = clusterId;
        this.closeCallback = closeCallback;
    }

    /** Starts to read the connection when its turn has come. */
    void start(ContainerServices recoveredServices) {
        recoveredServices
                .getAppendService()
                .getConnectionStarter()
                .startConnection(() -> startReading(recoveredServices));
    }

    private void startReading(ContainerServices recoveredServices) {
        if (closed) {
            return;
        }
        services = recoveredServices;
        connection.setReadPaused(false);
        readyTask.run();
        dispatchHeldMessages();
    }

    @Override
    public void runWhenReady(Runnable task) {
        guarded = true;
        if (services == null) {
            readyTask = task;
        } else {
            task.run();
        }
    }

    @Override
    public @Nullable String findStreamName(long streamId) {
        return Objects.requireNonNull(services).findStreamName(streamId);
    }

    @Override
    public @Nullable String findSegmentStreamName(long segmentId) {
        return Objects.requireNonNull(services).findSegmentStreamName(segmentId);
    }

    @Override
    public CompletableFuture<Optional<String>> loadSegmentStreamName(long segmentId) {
        return Objects.requireNonNull(services).loadSegmentStreamName(segmentId);
    }

    @Override
    public void onMessage(Connection source, Message message) {
        ContainerServices target = services;
        if (target == null || awaitingTurn) {
            heldMessages.addLast(message);
            connection.setReadPaused(true);
        } else if (appendConnection != null && appendConnection.tryPostponeMessage(message, resumeTask)) {
            awaitingTurn = true;
            heldMessages.addFirst(message);
        } else if (!ContainerServices.isBulkWork(message)) {
            handleMessage(target, message);
        } else if (target.getBulkTasks().isIdle()) {
            target.getBulkTasks().runInTurn(() -> handleMessage(target, message));
        } else {
            awaitTurn(target, message);
        }
    }

    /** A connection has one message in the queue, and is not read meanwhile. Such a message has no payload to release. */
    private void awaitTurn(ContainerServices target, Message message) {
        awaitingTurn = true;
        connection.setReadPaused(true);
        target.getBulkTasks().addTask(() -> {
            awaitingTurn = false;
            if (!closed) {
                connection.setReadPaused(false);
                handleMessage(target, message);
                dispatchHeldMessages();
            }
        });
    }

    private void handlePostponedMessage() {
        awaitingTurn = false;
        if (!closed) {
            connection.setReadPaused(false);
            handleMessage(Objects.requireNonNull(services), heldMessages.removeFirst());
            dispatchHeldMessages();
        }
    }

    private void dispatchHeldMessages() {
        while (!awaitingTurn && !heldMessages.isEmpty()) {
            onMessage(connection, heldMessages.removeFirst());
        }
    }

    private void handleMessage(ContainerServices target, Message message) {
        try {
            dispatchMessage(target, message);
        } catch (TierstreamException exception) {
            connection.send(Failure.of(exception));
            close();
        } finally {
            message.release();
        }
    }

    @Override
    public void onClosed(Connection source) {
        close();
    }

    void close() {
        closed = true;
        connection.close();
        heldMessages.forEach(Message::release);
        heldMessages.clear();
        if (appendConnection != null) {
            appendConnection.close();
        }
        if (services != null) {
            services.cancelRequests(connection);
            if (readCursor != null) {
                services.getReadService().removeCursor(readCursor);
            }
        }
        closeCallback.accept(this);
    }

    private void dispatchMessage(ContainerServices target, Message message) {
        switch (message) {
            case AppendMessage appendMessage -> {
                if (appendConnection == null) {
                    appendConnection = target.getAppendService().createConnection(connection);
                }
                appendConnection.handleMessage(appendMessage);
            }
            case ReadMessage readMessage -> {
                if (readCursor == null) {
                    readCursor = target.getReadService().createCursor(connection);
                }
                readCursor.handleMessage(readMessage);
            }
            case MemberMessage memberMessage -> target.getGroupService().handleMessage(connection, memberMessage);
            case ExpectCluster expected -> {
                if (!expected.clusterId().equals(clusterId)) {
                    throw expected.createMismatchException(clusterId);
                }
            }
            case Request request -> {
                GroupKey group = guarded ? null : findStartedGroup(request.body());
                if (group != null && group.name().indexOf(TokenInfo.OWNER_SEPARATOR) >= 0 && !target.hasGroup(group)) {
                    // Only an access guard may create a group in a principal's namespace.
                    String reason = "group name='%s' must consist of [A-Za-z0-9._-]".formatted(group.name());
                    connection.send(new Response(request.requestId(), new Failure(ErrorCode.INVALID_ARGUMENT, reason)));
                } else {
                    target.handleRequest(connection, request);
                }
            }
            default ->
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "a container does not accept " + message.getClass().getSimpleName());
        }
    }

    private static @Nullable GroupKey findStartedGroup(Message request) {
        return switch (request) {
            case CreateGroup create -> create.group();
            case ResetGroup reset -> reset.group();
            default -> null;
        };
    }
}
