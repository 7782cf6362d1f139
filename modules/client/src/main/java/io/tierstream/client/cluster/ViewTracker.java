package io.tierstream.client.cluster;

import io.tierstream.protocol.message.ControllerMessage.GetView;
import io.tierstream.protocol.message.ControllerMessage.View;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.rpc.Route;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest known {@link ClusterView}, shared by everything on one event loop and confined to it. It polls only on
 * demand. Polls rotate over all known nodes and do not wait for each other, so a paused node delays none but its own.
 */
public final class ViewTracker {
    private static final long FAST_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long FAST_POLL_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final long SLOW_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(180);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long OVERDUE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private final EventLoop loop;
    private final RouteSelector routes;
    private final List<Source> sources = new ArrayList<>();
    private final Set<Listener> listeners = new LinkedHashSet<>();
    private final CompletableFuture<TierstreamException> replacement = new CompletableFuture<>();
    /** The sources that have failed, or answered for another cluster, since the last answer for this one. */
    private final Set<Source> absentSources = new HashSet<>();

    private @Nullable String foreignClusterId;
    private ClusterView view = new ClusterView("", -1, List.of(), List.of(), List.of());
    private int nextSourceIndex;
    private long lastPollNanos;
    private long lastStallNanos;
    private @Nullable Timer fastPollTimer;
    private boolean closed;

    /** Receives each view that is newer than the previous one. */
    public interface Listener {
        void onViewChanged(ClusterView view);
    }

    private static final class Source {
        final RequestChannel channel;
        boolean polling;
        long pollNanos;

        Source(RequestChannel channel, long pollNanos) {
            this.pollNanos = pollNanos;
            this.channel = channel;
        }
    }

    public ViewTracker(EventLoop loop, List<Address> endpoints) {
        this.loop = loop;
        this.routes = new RouteSelector(loop, this::probeNode);
        this.lastPollNanos = loop.getNanos() - SLOW_POLL_INTERVAL_NANOS;
        endpoints.forEach(this::addSource);
    }

    /** Returns the newest view, which has no members before the first answer. */
    public ClusterView getView() {
        return view;
    }

    /**
     * Returns a future that completes when another cluster answers and no known node answers for this one. One such answer
     * is not enough, since another cluster may only have reused the address of a node that has left.
     */
    public CompletableFuture<TierstreamException> getReplacement() {
        return replacement;
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    public void removeListener(Listener listener) {
        listeners.remove(listener);
    }

    /** Polls once, unless a poll was sent recently. Called periodically by anything that may be idle on a stale owner. */
    public void requestPoll() {
        if (loop.getNanos() - lastPollNanos >= SLOW_POLL_INTERVAL_NANOS) {
            pollNextSource();
        }
    }

    /** Polls quickly for the next 150 ms. Called periodically by anything that waits for an owner. */
    public void reportStall() {
        lastStallNanos = loop.getNanos();
        if (fastPollTimer == null) {
            pollQuickly();
        }
    }

    /** Adopts {@code newView} if it is a newer view of the same cluster. */
    public void offerView(ClusterView newView) {
        if (isForeign(newView) || newView.version() <= view.version()) {
            return;
        }
        view = newView;
        routes.onViewChanged(newView);
        newView.members().forEach(member -> addSource(member.node().address()));
        for (Listener listener : List.copyOf(listeners)) {
            if (listeners.contains(listener)) {
                listener.onViewChanged(newView);
            }
        }
    }

    public RouteSelector getRouteSelector() {
        return routes;
    }

    /** Polls one node unless it was polled recently, which tells whether it is reachable. */
    void probeNode(Address address) {
        for (Source source : sources) {
            if (!closed
                    && !source.polling
                    && loop.getNanos() - source.pollNanos >= PROBE_INTERVAL_NANOS
                    && source.channel.getAddress().equals(address)) {
                pollSource(source);
            }
        }
    }

    /**
     * If the poll of {@code firstHop}, which is {@code destination} or a forwarder to it, is overdue, polls {@code destination} on another
     * route too, and returns true. {@code onFaster} receives the first hop of that route if its answer overtakes the overdue poll,
     * which shows that the slow link is neither the client's nor the destination's own.
     */
    boolean compareRoutes(Address destination, Address firstHop, Consumer<Address> onFaster) {
        Source source = sources.stream()
                .filter(candidate -> candidate.channel.getAddress().equals(firstHop))
                .findFirst()
                .orElse(null);
        if (closed || source == null || !source.polling || loop.getNanos() - source.pollNanos < OVERDUE_POLL_NANOS) {
            return false;
        }
        Route route = routes.chooseAlternativeRoute(new Route(destination, Service.CONTROLLER), firstHop);
        if (route == null) {
            return false;
        }
        long pollNanos = source.pollNanos;
        var channel = new RequestChannel(loop, route.address(), route.service());
        channel.sendRequest(new GetView(), POLL_TIMEOUT_NANOS, result -> {
            result.release();
            channel.close();
            if (result instanceof View && source.polling && source.pollNanos == pollNanos) {
                onFaster.accept(route.address());
            }
        });
        return true;
    }

    void close() {
        closed = true;
        sources.forEach(source -> source.channel.close());
    }

    private void addSource(Address address) {
        if (sources.stream().noneMatch(source -> source.channel.getAddress().equals(address))) {
            sources.add(new Source(
                    new RequestChannel(loop, address, Service.CONTROLLER), loop.getNanos() - PROBE_INTERVAL_NANOS));
        }
    }

    private void pollQuickly() {
        fastPollTimer = null;
        if (!closed && loop.getNanos() - lastStallNanos < FAST_POLL_DURATION_NANOS) {
            pollNextSource();
            fastPollTimer = loop.schedule(FAST_POLL_INTERVAL_NANOS, this::pollQuickly);
        }
    }

    private void pollNextSource() {
        for (int count = 0; count < sources.size() && !closed; count++) {
            Source source = sources.get(nextSourceIndex);
            nextSourceIndex = (nextSourceIndex + 1) % sources.size();
            if (!source.polling) {
                lastPollNanos = loop.getNanos();
                pollSource(source);
                return;
            }
        }
    }

    private void pollSource(Source source) {
        source.polling = true;
        source.pollNanos = loop.getNanos();
        source.channel.sendRequest(new GetView(), POLL_TIMEOUT_NANOS, result -> {
            source.polling = false;
            if (result instanceof Failure failure && failure.code().isRetryable()) {
                routes.recordFailure(source.channel.getAddress(), source.pollNanos);
            } else {
                routes.recordAnswer(source.channel.getAddress());
            }
            handlePollResult(source, result);
        });
    }

    private void handlePollResult(Source source, Message result) {
        result.release();
        if (result instanceof View answer) {
            if (!isForeign(answer.view())) {
                absentSources.clear();
                foreignClusterId = null;
                offerView(answer.view());
                return;
            }
            foreignClusterId = answer.view().clusterId();
        }
        absentSources.add(source);
        if (foreignClusterId != null && absentSources.size() == sources.size()) {
            replacement.complete(new TierstreamException(
                    ErrorCode.CLUSTER_REPLACED,
                    "the client is connected to clusterId=%s, but clusterId=%s now runs at its addresses; create a new client"
                            .formatted(view.clusterId(), foreignClusterId)));
        }
    }

    private boolean isForeign(ClusterView other) {
        return !view.clusterId().isEmpty() && !view.clusterId().equals(other.clusterId());
    }
}
