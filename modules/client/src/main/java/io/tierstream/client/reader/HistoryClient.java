package io.tierstream.client.reader;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.ViewTracker;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.ReadMessage.FetchSlice;
import io.tierstream.protocol.message.ReadMessage.SliceData;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.rpc.RequestChannel.SentRequest;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches slices from the history services of the store nodes, on one reader's own connections. It prefers the node with the
 * fewest of its requested bytes, and moves a request when its node fails, is declared down or stays silent. A node that
 * answers other requests is only busy, and repeating those in its queue would add to its load. Nor is a node silent
 * while a part of a slice arrives, so a transfer has no time limit. It moves only to an idle node that may be much faster. Retryable failures are
 * retried without limit. Confined to its event loop.
 */
final class HistoryClient implements ViewTracker.Listener {
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
    private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long SILENT_NODE_AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long FAILED_NODE_AVOIDANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long INITIAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int EQUAL_LOAD_BYTES = 8 << 20;

    /** The slices that start in one part of an object, of this size, prefer the same node. */
    private static final int AFFINITY_BYTES = 4 << 20;

    /** A permanent failure may be one node's own, so it counts only when it has been repeated this often. */
    private static final int MAX_PERMANENT_FAILURE_COUNT = 3;

    private final EventLoop loop;
    private final ViewTracker viewTracker;
    private final Map<Address, Source> sources = new LinkedHashMap<>();
    private List<Address> addresses;
    private int fetchCount;

    /** Doubles each time a node has been silent, until a fetch completes. */
    private long minTimeoutNanos = MIN_TIMEOUT_NANOS;

    private boolean pollScheduled;
    /** A slowly decaying maximum of response times, so that a busy service is not mistaken for a paused one. */
    private long peakLatencyNanos;

    private boolean closed;

    private static final class Source {
        final RequestChannel channel;

        /** In the order of their requests. */
        final Map<Fetch, SentRequest> requests = new LinkedHashMap<>();

        final TransferMeter meter = new TransferMeter();
        long transferProgress;
        long requestedBytes;
        long avoidanceEndNanos;

        /** The time of the last input, or of the request that ended an idle period. */
        long silenceStartNanos;

        Source(RequestChannel channel, long nowNanos) {
            this.channel = channel;
            this.avoidanceEndNanos = nowNanos;
        }

        boolean isPreferredTo(Source other, long nowNanos) {
            int order = Long.compare(
                    Math.max(avoidanceEndNanos - nowNanos, 0), Math.max(other.avoidanceEndNanos - nowNanos, 0));
            return order == 0 ? requestedBytes / EQUAL_LOAD_BYTES < other.requestedBytes / EQUAL_LOAD_BYTES : order < 0;
        }
    }

    HistoryClient(ClusterClient cluster) {
        this.loop = cluster.getLoop();
        this.viewTracker = cluster.getViewTracker();
        this.addresses = findAddresses(viewTracker.getView());
        viewTracker.addListener(this);
    }

    /** Unless the client is closed first, passes {@code callback} the {@link SliceData}, or a permanent failure. */
    void fetchSlice(Slice slice, Consumer<Message> callback) {
        fetchCount++;
        schedulePoll();
        new Fetch(slice, callback).sendAttempt();
    }

    void close() {
        closed = true;
        viewTracker.removeListener(this);
        sources.values().forEach(source -> source.channel.close());
    }

    @Override
    public void onViewChanged(ClusterView view) {
        addresses = findAddresses(view);
        for (Source source : List.copyOf(sources.values())) {
            if (!addresses.contains(source.channel.getAddress())) {
                sources.remove(source.channel.getAddress());
                source.channel.failRequests();
            }
        }
    }

    /** Returns the store nodes that are up; or, if the view has none, all of them, since it may be stale. */
    private static List<Address> findAddresses(ClusterView view) {
        List<Member> stores = view.members().stream()
                .filter(member -> member.node().roles().contains(Role.STORE))
                .toList();
        boolean anyUp = stores.stream().anyMatch(member -> member.state() == NodeState.UP);
        return stores.stream()
                .filter(member -> member.state() == NodeState.UP || !anyUp)
                .map(member -> member.node().address())
                .toList();
    }

    /**
     * Prefers nodes that are not avoided after a failure, and among those the ones with few requested bytes. The slice's
     * location decides between equal nodes, so that all its readers use one cache, and its neighbors share its object store request.
     */
    private @Nullable Source selectSource(Slice slice, Set<Address> excludedAddresses) {
        long nowNanos = loop.getNanos();
        int rotation = slice.objectKey().hashCode() + (int) (slice.byteOffset() / AFFINITY_BYTES);
        Source best = null;
        for (int index = 0; index < addresses.size(); index++) {
            Source source = sources.computeIfAbsent(
                    addresses.get(Math.floorMod((long) index - rotation, addresses.size())),
                    key -> new Source(new RequestChannel(loop, key, Service.HISTORY), nowNanos));
            if (!excludedAddresses.contains(source.channel.getAddress())) {
                best = best == null || source.isPreferredTo(best, nowNanos) ? source : best;
            }
        }
        return best;
    }

    private void schedulePoll() {
        if (pollScheduled) {
            return;
        }
        pollScheduled = true;
        loop.schedule(POLL_INTERVAL_NANOS, () -> {
            pollScheduled = false;
            if (fetchCount > 0 && !closed) {
                viewTracker.requestPoll();
                List.copyOf(sources.values()).forEach(this::checkSilence);
                schedulePoll();
            }
        });
    }

    private void checkSilence(Source source) {
        long transferProgress = source.channel.getTransferProgress();
        if (transferProgress != source.transferProgress) {
            source.transferProgress = transferProgress;
            source.silenceStartNanos = loop.getNanos();
            source.meter.recordTransfer(POLL_INTERVAL_NANOS);
            moveRequestsIfSlow(source);
        }
        long timeoutNanos = Math.max(minTimeoutNanos, Math.min(3 * peakLatencyNanos, MAX_TIMEOUT_NANOS));
        if (source.requestedBytes > 0 && loop.getNanos() - source.silenceStartNanos >= timeoutNanos) {
            minTimeoutNanos = Math.min(2 * minTimeoutNanos, MAX_TIMEOUT_NANOS);
            source.channel.failRequests();
            source.avoidanceEndNanos = loop.getNanos() + SILENT_NODE_AVOIDANCE_NANOS;
        }
    }

    /** A node of unknown rate is tried only for several requests, since the slow link may be this client's own. */
    private void moveRequestsIfSlow(Source source) {
        if (source.requests.isEmpty() || !source.meter.isLimitedByLink()) {
            return;
        }
        long nowNanos = loop.getNanos();
        List<Fetch> fetches = List.copyOf(source.requests.keySet());
        int maxSliceBytes = fetches.stream()
                .mapToInt(fetch -> fetch.slice.byteLength())
                .max()
                .orElseThrow();
        for (Source target : sources.values()) {
            boolean mayBeFaster = target.meter.isMeasured()
                    ? source.meter.isMuchSlowerThan(target.meter, maxSliceBytes, nowNanos)
                    : fetches.size() > 1;
            if (mayBeFaster && target.requests.isEmpty()) {
                source.channel.close();
                source.requests.clear();
                source.requestedBytes = 0;
                source.meter.recordFailure();
                source.avoidanceEndNanos = nowNanos + SILENT_NODE_AVOIDANCE_NANOS;
                fetches.forEach(fetch -> fetch.sendRequest(target));
                return;
            }
        }
    }

    /** Moves the requests that {@code source} has left unanswered, although it has answered one that was sent much later. */
    private static void expireOvertakenRequests(Source source, long answeredStartNanos) {
        while (!source.requests.isEmpty()) {
            Map.Entry<Fetch, SentRequest> oldest =
                    source.requests.entrySet().iterator().next();
            Fetch fetch = oldest.getKey();
            if (answeredStartNanos - fetch.startNanos < MAX_TIMEOUT_NANOS) {
                return;
            }
            oldest.getValue().cancel();
            fetch.handleResult(source, new Failure(ErrorCode.TIMEOUT, "later requests were answered first"));
        }
    }

    private final class Fetch {
        private final Slice slice;
        private final Consumer<Message> callback;
        private final Backoff backoff = new Backoff(loop, INITIAL_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);

        /** A node can have a wrong bucket. So the object counts as missing once a majority lacks it, or all others fail. */
        private final Set<Address> lackingAddresses = new HashSet<>();

        private final Set<Address> failedAddresses = new HashSet<>();
        private int permanentFailureCount;
        private long startNanos;

        Fetch(Slice slice, Consumer<Message> callback) {
            this.slice = slice;
            this.callback = callback;
        }

        void sendAttempt() {
            if (closed) {
                return;
            }
            // The last request goes to a node that lacks the object, so that its answer is the result.
            Source source = selectSource(slice, hasOnlyNegativeAnswers() ? failedAddresses : lackingAddresses);
            if (source == null) {
                backoff.scheduleRetry(this::sendAttempt);
            } else {
                sendRequest(source);
            }
        }

        /** Returns whether every node has lacked the object or failed, and at least one has lacked it. */
        private boolean hasOnlyNegativeAnswers() {
            return addresses.stream().anyMatch(lackingAddresses::contains)
                    && addresses.stream()
                            .allMatch(
                                    address -> lackingAddresses.contains(address) || failedAddresses.contains(address));
        }

        void sendRequest(Source source) {
            startNanos = loop.getNanos();
            if (source.requestedBytes == 0) {
                source.meter.skipIdleTime(startNanos - source.silenceStartNanos);
                source.silenceStartNanos = startNanos;
            }
            source.requestedBytes += slice.byteLength();
            source.requests.put(this, source.channel.sendRequest(new FetchSlice(slice), Long.MAX_VALUE, result -> {
                expireOvertakenRequests(source, startNanos);
                handleResult(source, result);
            }));
        }

        private void handleResult(Source source, Message result) {
            source.requests.remove(this);
            source.transferProgress = source.channel.getTransferProgress();
            source.requestedBytes -= slice.byteLength();
            source.silenceStartNanos = loop.getNanos();
            if (result instanceof SliceData) {
                source.meter.recordSlice(slice.byteLength(), loop.getNanos());
            } else if (result instanceof Failure failure && failure.code() == ErrorCode.OBJECT_NOT_FOUND) {
                lackingAddresses.add(source.channel.getAddress());
                failedAddresses.remove(source.channel.getAddress());
                if (lackingAddresses.size() <= addresses.size() / 2 && !hasOnlyNegativeAnswers()) {
                    sendAttempt();
                    return;
                }
            } else if (result instanceof Failure failure) {
                lackingAddresses.remove(source.channel.getAddress());
                failedAddresses.add(source.channel.getAddress());
                source.meter.recordFailure();
                source.avoidanceEndNanos = loop.getNanos()
                        + (failure.code() == ErrorCode.TIMEOUT
                                ? SILENT_NODE_AVOIDANCE_NANOS
                                : FAILED_NODE_AVOIDANCE_NANOS);
                if (failure.code().isRetryable() || ++permanentFailureCount < MAX_PERMANENT_FAILURE_COUNT) {
                    backoff.scheduleRetry(this::sendAttempt);
                    return;
                }
            }
            peakLatencyNanos = Math.max(loop.getNanos() - startNanos, peakLatencyNanos - peakLatencyNanos / 8);
            minTimeoutNanos = MIN_TIMEOUT_NANOS;
            fetchCount--;
            callback.accept(result);
        }
    }
}
