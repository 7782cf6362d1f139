package io.tierstream.iceberg;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.protocol.message.IcebergMessage;
import io.tierstream.protocol.message.IcebergMessage.GetTableVersion;
import io.tierstream.protocol.message.IcebergMessage.PublishTable;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link TablePublisher} while this node owns its container, and answers clients' requests for tables. It has a
 * loop of its own, to which it is confined.
 */
public final class IcebergService implements ConnectionHandler {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_RUNNING_REQUESTS = 1024;

    private final EventLoop loop;
    private final NodeInfo self;
    private final TableConfig config;
    private final LongFunction<ObjectStore> bucketByEpoch;

    /** A client repeats a request that takes long, and the repeat waits for the same result. */
    private final Map<Message, CompletableFuture<Message>> runningRequests = new HashMap<>();

    private @Nullable Tenure tenure;
    private volatile int containerCount;
    private boolean closed;

    /** One epoch in which this node writes the tables. */
    private record Tenure(long epoch, ClusterClient client, TablePublisher publisher) {}

    /** {@code bucketByEpoch} returns the bucket as the container owner with that epoch may use it. */
    public IcebergService(
            EventLoop loop,
            ServiceRegistry registry,
            NodeInfo self,
            TableConfig config,
            LongFunction<ObjectStore> bucketByEpoch) {
        this.loop = loop;
        this.self = self;
        this.config = config;
        this.bucketByEpoch = bucketByEpoch;
        registry.register(Service.ICEBERG, loop, _ -> this);
    }

    /** Safe to call from any thread. */
    public void onViewChanged(ClusterView view) {
        loop.execute(() -> applyView(view));
    }

    /** Safe to call from any thread. */
    public void close() {
        loop.execute(() -> {
            closed = true;
            endTenure();
        });
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        if (message instanceof Request(long requestId, Message body)) {
            executeRequest(body).thenAccept(result -> connection.send(new Response(requestId, result)));
        }
        // This ignores ExpectCluster, since the requests name a stream and carry no id or epoch.
        message.release();
    }

    @Override
    public void onClosed(Connection connection) {}

    private CompletableFuture<Message> executeRequest(Message request) {
        if (!config.enabled()) {
            return CompletableFuture.completedFuture(
                    request instanceof PublishTable
                            ? new Success()
                            : new Failure(
                                    ErrorCode.INVALID_ARGUMENT, "this cluster has no tables: table.enabled=false"));
        }
        CompletableFuture<Message> running = runningRequests.get(request);
        if (running != null) {
            return running;
        } else if (tenure == null) {
            return refuseRequest(ErrorCode.UNAVAILABLE, "nodeId=%d does not write the tables".formatted(self.nodeId()));
        } else if (runningRequests.size() >= MAX_RUNNING_REQUESTS) {
            return refuseRequest(
                    ErrorCode.THROTTLED, "table requests are limited to %d at a time".formatted(MAX_RUNNING_REQUESTS));
        }
        return switch (request) {
            case GetTableVersion load -> trackRequest(request, tenure.publisher.loadTable(load.streamName()));
            case PublishTable publish -> trackRequest(request, tenure.publisher.publishTable(publish.streamName()));
            default ->
                refuseRequest(
                        ErrorCode.INVALID_ARGUMENT,
                        "the table service does not serve " + request.getClass().getSimpleName());
        };
    }

    private CompletableFuture<Message> trackRequest(Message request, CompletableFuture<Message> operation) {
        var result = new CompletableFuture<Message>();
        runningRequests.put(request, result);
        operation.whenCompleteAsync(
                (message, failure) -> {
                    runningRequests.remove(request, result);
                    result.complete(failure == null ? message : describeFailure(Completions.unwrapFailure(failure)));
                },
                loop);
        return result;
    }

    /** A segment can expire while the cut is resolved, and the next attempt starts after it. */
    private static Failure describeFailure(Throwable failure) {
        if (failure instanceof TierstreamException exception) {
            return exception.getCode() == ErrorCode.DATA_EXPIRED
                    ? new Failure(ErrorCode.UNAVAILABLE, String.valueOf(exception.getMessage()))
                    : Failure.of(exception);
        }
        return new Failure(ErrorCode.INTERNAL, failure.toString());
    }

    private static CompletableFuture<Message> refuseRequest(ErrorCode code, String message) {
        return CompletableFuture.completedFuture(new Failure(code, message));
    }

    private void applyView(ClusterView view) {
        containerCount = view.containers().size();
        if (closed || !config.enabled() || view.containers().isEmpty()) {
            return;
        }
        ClusterView.Ownership owner = view.containers().get(IcebergMessage.PUBLISHER_CONTAINER_ID);
        if (tenure != null && tenure.epoch != owner.epoch()) {
            endTenure();
        }
        if (tenure == null && owner.nodeId() == self.nodeId() && owner.incarnation() == self.incarnation()) {
            var client = new ClusterClient(loop, List.of(self.address()), REQUEST_TIMEOUT);
            var publisher = new TablePublisher(
                    config,
                    new ClusterSource(client),
                    loop.getProblemRegistry(),
                    view.clusterId(),
                    () -> containerCount,
                    bucketByEpoch.apply(owner.epoch()));
            tenure = new Tenure(owner.epoch(), client, publisher);
        }
        if (tenure != null) {
            tenure.client.getViewTracker().offerView(view);
        }
    }

    private void endTenure() {
        if (tenure != null) {
            tenure.publisher.close();
            tenure.client.close();
            tenure = null;
        }
        var failure =
                new Failure(ErrorCode.UNAVAILABLE, "nodeId=%d no longer writes the tables".formatted(self.nodeId()));
        runningRequests.values().forEach(result -> result.complete(failure));
        runningRequests.clear();
    }
}
