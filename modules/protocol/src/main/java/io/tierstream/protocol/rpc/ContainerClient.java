package io.tierstream.protocol.rpc;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Sends idempotent requests to the current owners of containers, and repeats them across failures and ownership changes.
 * Its user supplies new cluster views while requests are pending. Confined to its event loop.
 */
public final class ContainerClient {
    private static final long MAX_ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final EventLoop loop;
    private final IntFunction<Service> serviceSelector;

    /** For each container, the channels of the routes to its owner. The last is the present one. */
    private final Map<Integer, List<RequestChannel>> channels = new TreeMap<>();

    private final Route.Selector routes;
    private ClusterView view;
    private boolean closed;
    private long repeatCount;

    public ContainerClient(EventLoop loop, ClusterView view) {
        this(loop, view, Route.Selector.DIRECT);
    }

    public ContainerClient(EventLoop loop, ClusterView view, Route.Selector routes) {
        this(loop, view, routes, Service::ofContainer);
    }

    /** {@code serviceSelector} names the service, on the node that owns a container, that receives its requests. */
    public ContainerClient(
            EventLoop loop, ClusterView view, Route.Selector routes, IntFunction<Service> serviceSelector) {
        this.routes = routes;
        this.loop = loop;
        this.serviceSelector = serviceSelector;
        this.view = view;
    }

    /** Redirects the requests of every container with a new owner, which may be a new process at the same address. */
    public void onViewChanged(ClusterView newView) {
        ClusterView previousView = view;
        view = newView;
        for (int containerId : List.copyOf(channels.keySet())) {
            List<RequestChannel> ownerChannels = channels.get(containerId);
            if (ownerChannels != null
                    && (!Objects.equals(
                                    previousView.findOwnerAddress(containerId), newView.findOwnerAddress(containerId))
                            || newView.containers().get(containerId).epoch()
                                    != previousView
                                            .containers()
                                            .get(containerId)
                                            .epoch())) {
                channels.remove(containerId);
                ownerChannels.forEach(RequestChannel::failRequests);
            }
        }
    }

    /**
     * Sends {@code request}, which has no payload. Unless the client is closed first, {@code callback} runs once: with the
     * result, a failure that is not retryable, or a {@code TIMEOUT} after {@code timeoutNanos}.
     */
    public void sendRequest(int containerId, Message request, long timeoutNanos, Consumer<Message> callback) {
        sendRequest(containerId, request, timeoutNanos, () -> false, callback);
    }

    /** Does the same, but ends with {@code UNAVAILABLE} in place of an attempt once {@code withdrawn} is true. */
    public void sendRequest(
            int containerId,
            Message request,
            long timeoutNanos,
            BooleanSupplier withdrawn,
            Consumer<Message> callback) {
        new Call(containerId, request, timeoutNanos, withdrawn, callback).startAttempt();
    }

    /** Returns how often any request has been sent again. While it does not change, no request runs twice. */
    public long getRepeatCount() {
        return repeatCount;
    }

    public void close() {
        closed = true;
        channels.values().forEach(ownerChannels -> ownerChannels.forEach(RequestChannel::close));
    }

    /** The requests of a container's earlier route are repeated at once. */
    private RequestChannel getChannel(int containerId, Route route) {
        List<RequestChannel> ownerChannels = channels.computeIfAbsent(containerId, id -> new ArrayList<>(1));
        RequestChannel previous = ownerChannels.isEmpty() ? null : ownerChannels.get(ownerChannels.size() - 1);
        if (previous != null && previous.getAddress().equals(route.address())) {
            return previous;
        }
        RequestChannel channel = ownerChannels.stream()
                .filter(earlier -> earlier.getAddress().equals(route.address()))
                .findAny()
                .orElseGet(() -> new RequestChannel(loop, route.address(), route.service()));
        ownerChannels.remove(channel);
        ownerChannels.add(channel);
        if (previous != null) {
            previous.expireRequests();
        }
        return channel;
    }

    private final class Call extends RetryingCall {
        private final int containerId;
        private final BooleanSupplier withdrawn;
        private boolean sent;

        Call(
                int containerId,
                Message request,
                long timeoutNanos,
                BooleanSupplier withdrawn,
                Consumer<Message> callback) {
            super(loop, request, timeoutNanos, callback);
            this.containerId = containerId;
            this.withdrawn = withdrawn;
        }

        @Override
        void sendAttempt() {
            if (withdrawn.getAsBoolean()) {
                completeCall(new Failure(
                        ErrorCode.UNAVAILABLE, "the request to containerId=" + containerId + " was withdrawn"));
                return;
            }
            Address owner = view.findOwnerAddress(containerId);
            if (owner == null) {
                loop.execute(() -> handleResult(new Failure(ErrorCode.UNAVAILABLE, "it has no owner")));
                return;
            }
            repeatCount += sent ? 1 : 0;
            sent = true;
            var destination = new Route(owner, serviceSelector.apply(containerId));
            RequestChannel channel = getChannel(containerId, routes.selectRoute(destination));
            channel.setClusterId(view.clusterId());
            sendOnChannel(
                    channel,
                    request,
                    Math.min(timeoutNanos, MAX_ATTEMPT_TIMEOUT_NANOS),
                    result -> {
                        if (result instanceof Failure failure && failure.code() == ErrorCode.TIMEOUT) {
                            routes.reportSilence(destination);
                        }
                        handleResult(result);
                    },
                    this::handleResult);
        }

        @Override
        boolean isCancelled() {
            return closed;
        }

        @Override
        String describeDestination() {
            return "containerId=" + containerId;
        }
    }
}
