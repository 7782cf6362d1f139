package io.tierstream.controller.ratis;

import io.tierstream.controller.RequestServer;
import io.tierstream.protocol.message.ControllerMessage.RaftCall;
import io.tierstream.protocol.message.ControllerMessage.RaftMethod;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft port and the connections to the other voters, on threads of their own, so that a busy controller loop does not
 * delay Raft's heartbeats. It refuses calls from the log of another cluster. Thread-safe.
 */
final class VoterNetwork implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VoterNetwork.class);
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NettyRuntime runtime;
    private final EventLoop loop;
    private final ServiceRegistry registry;
    private final ChecksummedFile clusterIdFile;
    private final Map<Address, RequestChannel> channels = new ConcurrentHashMap<>();
    private final Set<CompletableFuture<Message>> pendingCalls = ConcurrentHashMap.newKeySet();
    private volatile String clusterId;
    private volatile boolean closed;

    /** Answers a call. It may block. */
    interface CallHandler {
        Message handleCall(RaftMethod method, byte[] body) throws IOException;
    }

    VoterNetwork(RatisConfig config, Consumer<Throwable> fatalErrorHandler) throws IOException {
        clusterIdFile = new ChecksummedFile(config.directory().resolve("cluster-id"));
        byte[] savedId = clusterIdFile.readContent(); // Without one, the log provides it again.
        clusterId = savedId == null ? "" : new String(savedId, StandardCharsets.UTF_8);
        runtime = new NettyRuntime(fatalErrorHandler, config.tls());
        Address address = config.getOwnAddress();
        try {
            registry = runtime.listen(config.listenHost(), address.port(), address.host());
        } catch (IOException exception) {
            runtime.close();
            throw exception;
        }
        loop = runtime.createLoop("raft-network");
    }

    String getClusterId() {
        return clusterId;
    }

    /** Blocks until {@code newClusterId} is saved. */
    synchronized void saveClusterId(String newClusterId) throws IOException {
        clusterIdFile.writeContent(newClusterId.getBytes(StandardCharsets.UTF_8));
        clusterId = newClusterId;
    }

    /** Starts to accept calls, and runs each on {@code executor}. */
    void serveCalls(Executor executor, CallHandler handler) {
        loop.execute(() -> new RequestServer(
                loop,
                registry,
                (request, reply) -> executor.execute(() -> {
                    Message result = answerRequest(request, handler);
                    loop.execute(() -> reply.accept(result));
                })));
    }

    /** Returns the result or a {@code Failure}, within the call timeout. */
    CompletableFuture<Message> sendCall(Address address, RaftMethod method, byte[] body) {
        var future = new CompletableFuture<Message>();
        pendingCalls.add(future);
        if (closed) {
            failPendingCalls();
        }
        RequestChannel channel =
                channels.computeIfAbsent(address, _ -> new RequestChannel(loop, address, Service.CONTROLLER));
        var call = new RaftCall(clusterId, method, Bytes.wrap(body));
        loop.execute(() -> channel.sendRequest(call, CALL_TIMEOUT_NANOS, result -> {
            result.release();
            if (result instanceof Failure failure && failure.code() == ErrorCode.TIMEOUT) {
                channel.failRequests(); // A new connection does not wait for TCP's retransmission backoff.
            }
            future.complete(result);
            pendingCalls.removeIf(CompletableFuture::isDone);
        }));
        return future;
    }

    @Override
    public void close() {
        closed = true;
        runtime.close();
        failPendingCalls();
    }

    private void failPendingCalls() {
        pendingCalls.forEach(call -> call.complete(new Failure(ErrorCode.CLOSED, "the Raft port is closed")));
    }

    private Message answerRequest(Message request, CallHandler handler) {
        if (!(request instanceof RaftCall call)) {
            return new Failure(ErrorCode.INVALID_ARGUMENT, "this is a Raft port; clients use the node's main port");
        }
        String ownClusterId = clusterId;
        if (!ownClusterId.isEmpty() && !call.clusterId().isEmpty() && !ownClusterId.equals(call.clusterId())) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT,
                    "the caller has clusterId=%s, but this voter has clusterId=%s"
                            .formatted(call.clusterId(), ownClusterId));
        }
        try {
            return handler.handleCall(call.method(), call.body().getArray());
        } catch (IOException | RuntimeException exception) {
            LOG.debug("Raft method={} failed", call.method(), exception);
            return new Failure(ErrorCode.UNAVAILABLE, exception.toString());
        }
    }
}
