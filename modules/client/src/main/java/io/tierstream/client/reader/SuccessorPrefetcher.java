package io.tierstream.client.reader;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.OwnerConnection;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.ReadMessage.SegmentEnd;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the first slices of the segments that a reader will start next, so that it does not wait for the object store once
 * in each generation. It only fills a cache of fetches: a started segment still subscribes, and takes a fetch if its container
 * lists the same slice. So it affects no order or position, and ignores its own errors. Confined to its event loop.
 */
final class SuccessorPrefetcher {
    private static final int MAX_SEGMENT_COUNT = 128;
    private static final int MAX_FETCH_COUNT = 128;

    private final ClusterClient cluster;
    private final SliceFetcher fetcher;
    private final EventFilter filter;
    private final Function<SegmentInfo, SegmentCursor> cursorFactory;
    private final Runnable progressListener;

    /** Never behind the reader's. A segment is finished here once all its slices have been requested. */
    private final SegmentFrontier frontier;

    /** By container id. */
    private final Map<Integer, Lookup> lookups = new TreeMap<>();

    private final Queue<Run> runsByTime = new PriorityQueue<>(
            Comparator.comparingLong((Run run) -> run.unrequested.element().firstAppendTimeMicros())
                    .thenComparingLong(run -> run.cursor.getSegmentId()));

    /** By segment id, the last listed slices, which may be the last ones of their segments. */
    private final Map<Long, SegmentSlice> lastSlices = new TreeMap<>();

    private final Map<SegmentSlice, SliceFetcher.Fetch> fetches = new LinkedHashMap<>();
    private long reservedBytes;
    private boolean closed;

    private record Run(SegmentCursor cursor, Deque<Slice> unrequested) {}

    private record SegmentSlice(SegmentInfo segment, Slice slice) {}

    /** {@code progressListener} runs when {@link #requestSlices} may have more to do. */
    SuccessorPrefetcher(
            ClusterClient cluster,
            SliceFetcher fetcher,
            EventFilter filter,
            List<SegmentInfo> unfinishedSegments,
            Function<SegmentInfo, SegmentCursor> cursorFactory,
            Runnable progressListener) {
        this.cluster = cluster;
        this.fetcher = fetcher;
        this.filter = filter;
        this.frontier = new SegmentFrontier(filter.getRoutingRange(), unfinishedSegments);
        this.cursorFactory = cursorFactory;
        this.progressListener = progressListener;
    }

    /** Returns the stored size of the slices whose fetches have not been taken. */
    long getReservedBytes() {
        return reservedBytes;
    }

    boolean hasFetch(SegmentCursor cursor, Slice slice) {
        return fetches.containsKey(new SegmentSlice(cursor.getSegment(), slice));
    }

    /** Passes a fetch, which may be complete, and its reservation to the caller. Returns null if there is none. */
    SliceFetcher.@Nullable Fetch takeFetch(SegmentInfo segment, Slice slice) {
        SliceFetcher.Fetch fetch = fetches.remove(new SegmentSlice(segment, slice));
        if (fetch != null) {
            reservedBytes -= slice.byteLength();
        }
        return fetch;
    }

    /** Requests nothing more of a segment that the reader has started. */
    void onSegmentStart(SegmentInfo segment) {
        runsByTime.removeIf(run -> run.cursor.getSegmentId() == segment.segmentId());
        Lookup lookup = lookups.get(segment.containerId());
        if (lookup != null) {
            lookup.removeCursor(segment.segmentId());
        }
    }

    /** Reports the next slices of a started segment. They differ from the prefetched ones after a compaction. */
    void onSlicesListed(SegmentCursor cursor, List<Slice> slices) {
        discardFetches(cursor.getSegment(), slices);
        if (!slices.isEmpty()) {
            recordLastSlice(cursor, slices.get(slices.size() - 1));
        }
    }

    void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
        discardFetches(segment, List.of());
        lastSlices.remove(segment.segmentId());
        if (!successors.isEmpty() && frontier.isReadable(segment)) {
            frontier.finishSegment(segment, successors);
        }
    }

    /** Prefetches while {@link #getReservedBytes} stays within {@code limitBytes}. Call it when all listed slices of the started segments are requested. */
    void requestSlices(long limitBytes) {
        while (!runsByTime.isEmpty()) {
            Run run = runsByTime.element();
            Slice slice = run.unrequested.element();
            if (run.cursor.needsSlice(slice, filter)) {
                if (fetches.size() >= MAX_FETCH_COUNT || reservedBytes + slice.byteLength() > limitBytes) {
                    return;
                }
                SegmentInfo segment = run.cursor.getSegment();
                reservedBytes += slice.byteLength();
                fetches.put(
                        new SegmentSlice(segment, slice),
                        fetcher.startFetch(slice, filter.findPartialKeyRange(segment)));
            }
            runsByTime.remove().unrequested.remove();
            if (run.unrequested.isEmpty()) {
                recordLastSlice(run.cursor, slice);
            } else {
                runsByTime.add(run);
            }
        }
        if (!lastSlices.isEmpty()) {
            requestTails();
        }
    }

    /** The fetcher releases the buffers. */
    void close() {
        closed = true;
        lookups.values().forEach(lookup -> lookup.connection.close());
        lookups.clear();
        runsByTime.clear();
        lastSlices.clear();
    }

    private void discardFetches(SegmentInfo segment, List<Slice> retainedSlices) {
        for (SegmentSlice key : List.copyOf(fetches.keySet())) {
            if (key.segment.segmentId() == segment.segmentId() && !retainedSlices.contains(key.slice)) {
                Objects.requireNonNull(takeFetch(key.segment, key.slice)).discard();
            }
        }
    }

    /** The reader needs no successor of a segment in which it ends. */
    private void recordLastSlice(SegmentCursor cursor, Slice slice) {
        if (cursor.getEndOffset() == Long.MAX_VALUE
                && slice.lastAppendTimeMicros() < filter.getTimes().toMicros()
                && frontier.isReadable(cursor.getSegment())) {
            lastSlices.put(cursor.getSegmentId(), new SegmentSlice(cursor.getSegment(), slice));
        }
    }

    private void requestTails() {
        Map<Long, SegmentSlice> requested = new TreeMap<>(lastSlices);
        lastSlices.clear();
        List<SegmentInfo> segments =
                requested.values().stream().map(SegmentSlice::segment).toList();
        Futures.handleOutcome(
                cluster.getLoop(),
                StreamCut.fetchTails(cluster, segments),
                tails -> {
                    for (SegmentTail tail : tails) {
                        SegmentSlice last = requested.get(tail.segmentId());
                        if (last != null && last.slice.getEndOffset() == tail.endOffset()) {
                            lookUpSuccessors(last.segment, tail.successors());
                        }
                    }
                },
                error -> {});
    }

    /** The reader has not finished {@code segment} if it is still readable here, so none of {@code successors} has started. */
    private void lookUpSuccessors(SegmentInfo segment, List<SegmentInfo> successors) {
        if (closed || successors.isEmpty() || !frontier.isReadable(segment)) {
            return;
        }
        try {
            SegmentFrontier.checkSuccessors(segment, successors);
        } catch (TierstreamException error) {
            return; // The reader fails with it at the segment's end.
        }
        frontier.finishSegment(segment, successors).stream()
                .filter(frontier::isReadable)
                .map(cursorFactory)
                .filter(cursor -> !cursor.isAtEnd())
                .limit(Math.max(0, MAX_SEGMENT_COUNT - countSegments()))
                .forEach(cursor -> lookups.computeIfAbsent(cursor.getSegment().containerId(), Lookup::new)
                        .addCursor(cursor));
    }

    private int countSegments() {
        return runsByTime.size()
                + lookups.values().stream()
                        .mapToInt(lookup -> lookup.cursors.size())
                        .sum();
    }

    /** Subscriptions at one container on a connection without credit, which therefore receives no events. */
    private final class Lookup implements OwnerConnection.Listener {
        private final int containerId;
        private final OwnerConnection connection;
        private final Map<Long, SegmentCursor> cursors = new HashMap<>();

        Lookup(int containerId) {
            this.containerId = containerId;
            this.connection = new OwnerConnection(cluster, containerId, false, this);
        }

        void addCursor(SegmentCursor cursor) {
            cursors.put(cursor.getSegmentId(), cursor);
            if (connection.isConnected()) {
                connection.send(cursor.createSubscription());
            } else {
                connection.startWaiting();
            }
        }

        void removeCursor(long segmentId) {
            cursors.remove(segmentId);
            if (cursors.isEmpty()) {
                closeConnection();
            }
        }

        private void closeConnection() {
            connection.close();
            lookups.remove(containerId, this);
        }

        @Override
        public boolean isWaiting() {
            return !cursors.isEmpty();
        }

        @Override
        public void onConnected() {
            cursors.values().forEach(cursor -> connection.send(cursor.createSubscription()));
        }

        @Override
        public void onMessage(Message message) {
            if (message instanceof TieredSlices tiered) {
                SegmentCursor cursor = cursors.get(tiered.segmentId());
                if (cursor != null && !tiered.slices().isEmpty()) {
                    runsByTime.add(new Run(cursor, new ArrayDeque<>(tiered.slices())));
                    progressListener.run();
                }
                removeCursor(tiered.segmentId());
            } else if (message instanceof SegmentEnd end) {
                SegmentCursor cursor = cursors.get(end.segmentId());
                if (cursor != null) {
                    lookUpSuccessors(cursor.getSegment(), end.successors());
                }
                removeCursor(end.segmentId());
            } else {
                message.release();
            }
        }

        @Override
        public void onDisconnected() {}

        @Override
        public void onRejected(TierstreamException error) {
            closeConnection();
        }
    }
}
