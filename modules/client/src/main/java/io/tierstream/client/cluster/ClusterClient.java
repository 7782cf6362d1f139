package io.tierstream.client.cluster;

import io.tierstream.protocol.message.ControllerMessage.GetCurrentLayout;
import io.tierstream.protocol.message.ControllerMessage.GetLayout;
import io.tierstream.protocol.message.ControllerMessage.GetView;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.View;
import io.tierstream.protocol.message.IcebergMessage;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocol.rpc.ControllerClient;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's access to a cluster: its view, and retried requests to the controller and to containers. All writers,
 * readers and admin operations of the loop share it. Confined to the loop, on which its futures complete.
 */
public final class ClusterClient {
    private static final long STALL_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final long requestTimeoutNanos;
    private final ViewTracker viewTracker;
    private final ControllerClient controllerClient;
    private final ContainerClient containerClient;
    private final ContainerClient icebergClient;
    private final BooleanSupplier callerLeft;
    private final boolean findsPrefixTopics;

    /** The client that created this one and counts its pending requests, or null. */
    private final @Nullable ClusterClient parent;

    private int pendingRequestCount;
    private boolean stallCheckScheduled;
    private boolean closed;

    /** Creates a client that starts from {@code endpoints}, which may be any nodes. It connects on first use. */
    public ClusterClient(EventLoop loop, List<Address> endpoints, Duration requestTimeout) {
        this.loop = loop;
        this.requestTimeoutNanos = requestTimeout.toNanos();
        this.callerLeft = () -> false;
        this.findsPrefixTopics = false;
        this.parent = null;
        this.viewTracker = new ViewTracker(loop, endpoints);
        this.controllerClient = new ControllerClient(loop, endpoints, viewTracker.getRouteSelector());
        this.containerClient = new ContainerClient(loop, viewTracker.getView(), viewTracker.getRouteSelector());
        this.icebergClient = new ContainerClient(
                loop, viewTracker.getView(), viewTracker.getRouteSelector(), containerId -> Service.ICEBERG);
        viewTracker.addListener(view -> {
            controllerClient.onViewChanged(view);
            containerClient.onViewChanged(view);
            icebergClient.onViewChanged(view);
        });
    }

    private ClusterClient(ClusterClient parent, BooleanSupplier callerLeft, boolean findsPrefixTopics) {
        this.findsPrefixTopics = findsPrefixTopics;
        this.loop = parent.loop;
        this.requestTimeoutNanos = parent.requestTimeoutNanos;
        this.callerLeft = callerLeft;
        this.parent = parent;
        this.viewTracker = parent.viewTracker;
        this.controllerClient = parent.controllerClient;
        this.containerClient = parent.containerClient;
        this.icebergClient = parent.icebergClient;
    }

    /** Returns a client with the connections of this one, which sends and repeats no request once {@code callerLeft} is true. */
    public ClusterClient createCallScope(BooleanSupplier callerLeft) {
        return new ClusterClient(
                this, () -> this.callerLeft.getAsBoolean() || callerLeft.getAsBoolean(), findsPrefixTopics);
    }

    /** Returns a client with the connections of this one, whose lookups of layouts also accept the name of a {@link PrefixTopic}. */
    public ClusterClient createTopicScope() {
        return new ClusterClient(this, callerLeft, true);
    }

    public EventLoop getLoop() {
        return loop;
    }

    public long getRequestTimeoutNanos() {
        return requestTimeoutNanos;
    }

    public ViewTracker getViewTracker() {
        return viewTracker;
    }

    /** Asks the nodes for their view until one answers. */
    public CompletableFuture<ClusterView> fetchView(Duration timeout) {
        var result = new CompletableFuture<View>();
        controllerClient.sendRequest(
                new GetView(), timeout.toNanos(), message -> complete(result, View.class, message));
        return result.thenApply(answer -> {
            viewTracker.offerView(answer.view());
            return answer.view();
        });
    }

    /**
     * Fetches the first view. If nodes answer but none has a view within {@code timeout}, the result is the empty view, so
     * that an operator can still send the request that restores the controller's quorum.
     */
    public CompletableFuture<ClusterView> connect(Duration timeout) {
        return fetchView(timeout)
                .exceptionallyCompose(error -> controllerClient.wasRedirected()
                        ? CompletableFuture.completedFuture(viewTracker.getView())
                        : CompletableFuture.failedFuture(error));
    }

    /** Returns the latest segments of a stream, or with {@code initial} those at its start. It needs a quorum. */
    public CompletableFuture<Layout> fetchCurrentLayout(String streamName, boolean initial) {
        return resolveTopic(
                streamName, initial, callController(new GetCurrentLayout(streamName, initial), Layout.class));
    }

    /** Returns a possibly stale layout of {@code stream}. It fails with {@code STREAM_NOT_FOUND} only if a quorum agrees. */
    public CompletableFuture<Layout> fetchLayout(StreamInfo stream, boolean initial) {
        return fetchLayout(stream.name(), initial)
                .thenCompose(layout -> layout.stream().streamId() == stream.streamId()
                        ? CompletableFuture.completedFuture(layout)
                        : fetchCurrentLayout(stream.name(), initial))
                .thenApply(layout -> StreamStarts.checkSameStream(stream, layout));
    }

    /** Needs no quorum, so the result can have an earlier start, or belong to a deleted stream of that name. */
    public CompletableFuture<Layout> fetchLayout(String streamName, boolean initial) {
        return resolveTopic(streamName, initial, callController(new GetLayout(streamName, initial), Layout.class));
    }

    /** Like the absence of a stream, that of a prefix topic is a quorum's answer. */
    private CompletableFuture<Layout> resolveTopic(
            String name, boolean initial, CompletableFuture<Layout> streamLayout) {
        String streamName = findsPrefixTopics ? PrefixTopic.findStreamName(name) : null;
        if (streamName == null) {
            return streamLayout;
        }
        return streamLayout.exceptionallyCompose(failure -> !Completions.hasCode(failure, ErrorCode.STREAM_NOT_FOUND)
                ? streamLayout
                : callController(new GetCurrentLayout(streamName, initial), Layout.class)
                        .handle((layout, error) -> {
                            if (error != null && Failures.unwrapError(error).isRetryable()) {
                                throw Failures.unwrapError(error);
                            }
                            PrefixTopic topic =
                                    error == null ? layout.stream().getTopic().findPrefixTopic(name) : null;
                            if (topic == null) {
                                throw Failures.unwrapError(failure);
                            }
                            return new Layout(
                                    layout.stream().asPrefixTopic(topic),
                                    layout.epoch(),
                                    layout.segments(),
                                    layout.containerIds(),
                                    layout.homeContainerId(),
                                    layout.startTimeMicros(),
                                    layout.expiryTimeMicros());
                        }));
    }

    public <T extends Message> CompletableFuture<T> callController(Message request, Class<T> resultType) {
        var result = new CompletableFuture<T>();
        controllerClient.sendRequest(request, requestTimeoutNanos, callerLeft, trackRequest(result, resultType));
        return result;
    }

    /** Sends {@code request} to a container, and follows its ownership until there is a result. */
    public <T extends Message> CompletableFuture<T> callContainer(
            int containerId, Message request, Class<T> resultType) {
        return callContainer(containerId, request, resultType, () -> false);
    }

    /** Does the same, but fails with {@code UNAVAILABLE} in place of an attempt once {@code withdrawn} is true. */
    public <T extends Message> CompletableFuture<T> callContainer(
            int containerId, Message request, Class<T> resultType, BooleanSupplier withdrawn) {
        return callOwner(containerClient, containerId, request, resultType, withdrawn);
    }

    /** Sends {@code request} to the node that writes the Iceberg tables. */
    public <T extends Message> CompletableFuture<T> callTableService(Message request, Class<T> resultType) {
        return callOwner(icebergClient, IcebergMessage.PUBLISHER_CONTAINER_ID, request, resultType, () -> false);
    }

    private <T extends Message> CompletableFuture<T> callOwner(
            ContainerClient client, int containerId, Message request, Class<T> resultType, BooleanSupplier withdrawn) {
        var result = new CompletableFuture<T>();
        if (viewTracker.getView().findOwnerAddress(containerId) == null) {
            viewTracker.reportStall();
        }
        client.sendRequest(
                containerId,
                request,
                requestTimeoutNanos,
                () -> withdrawn.getAsBoolean() || callerLeft.getAsBoolean(),
                trackRequest(result, resultType));
        return result;
    }

    /** See {@link ContainerClient#getRepeatCount}. */
    public long getContainerRepeatCount() {
        return containerClient.getRepeatCount();
    }

    /** Closes the shared connections. Pending futures never complete. Writers and readers are closed separately. */
    public void close() {
        closed = true;
        viewTracker.close();
        controllerClient.close();
        containerClient.close();
        icebergClient.close();
    }

    /** Returns the callback of a request, which has the view polled if it takes long. */
    private <T> Consumer<Message> trackRequest(CompletableFuture<T> result, Class<T> resultType) {
        if (parent != null) {
            return parent.trackRequest(result, resultType);
        }
        pendingRequestCount++;
        scheduleStallCheck();
        return message -> {
            pendingRequestCount--;
            complete(result, resultType, message);
        };
    }

    private void scheduleStallCheck() {
        if (stallCheckScheduled) {
            return;
        }
        stallCheckScheduled = true;
        loop.schedule(STALL_CHECK_INTERVAL_NANOS, () -> {
            stallCheckScheduled = false;
            if (pendingRequestCount > 0 && !closed) {
                viewTracker.reportStall();
                scheduleStallCheck();
            }
        });
    }

    private static <T> void complete(CompletableFuture<T> future, Class<T> resultType, Message result) {
        if (resultType.isInstance(result)) {
            future.complete(resultType.cast(result));
        } else {
            future.completeExceptionally(Failures.convertResult(result, resultType));
        }
    }
}
