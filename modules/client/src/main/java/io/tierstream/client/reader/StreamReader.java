package io.tierstream.client.reader;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.protocol.message.ReadMessage.SegmentEnd;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one reader. Each started segment has a cursor, which alternates between a subscription at its
 * container and tiered slices. A segment is finished only after its events have gone to the listener, and its successors
 * start only then, so the listener sees every key in append order. Confined to its event loop; no method blocks.
 */
public final class StreamReader {
    private static final long MIN_WINDOW_BYTES = 1 << 10;
    private static final long MAX_WINDOW_BYTES = 8 << 20;
    private static final long END_TIME_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ClusterClient cluster;
    private final EventLoop loop;
    private final EventFilter filter;
    private final Listener listener;
    private final SegmentMap startSegments;
    private final long tailBudgetBytes;
    private final SegmentFrontier frontier;
    private final SlicePipeline slices;
    private final Map<Integer, TailChannel> channels = new TreeMap<>();
    private final Map<Long, SegmentCursor> cursors = new TreeMap<>();
    private @Nullable StreamCut endCut;
    private boolean closed;

    /** The consumer. Called on the loop. After {@link #onEnd} or {@link #onFailure} the reader is closed. */
    public interface Listener {
        void onEvents(EventBatch batch);

        /** Every selected event has been passed to {@link #onEvents}. */
        void onEnd();

        void onFailure(TierstreamException error);
    }

    private StreamReader(
            ClusterClient cluster,
            Executor workers,
            EventFilter filter,
            long bufferBytes,
            SegmentMap startSegments,
            Listener listener) {
        this.cluster = cluster;
        this.loop = cluster.getLoop();
        this.filter = filter;
        this.listener = listener;
        this.startSegments = startSegments;
        this.tailBudgetBytes = bufferBytes / 4;
        KeyRange range = filter.getRoutingRange();
        this.frontier = new SegmentFrontier(range, startSegments.findSegments(range));
        this.slices = new SlicePipeline(cluster, workers, this, filter, bufferBytes - tailBudgetBytes);
    }

    /**
     * Resolves the start and the end that {@code options} select, and starts reading.
     *
     * @param workers decode slices
     */
    public static CompletableFuture<StreamReader> open(
            ClusterClient cluster, Executor workers, String streamName, ReaderOptions options, Listener listener) {
        return cluster.fetchLayout(streamName, !options.fromTail()).thenCompose(layout -> {
            var filter = new EventFilter(options, layout.stream().config().routing());
            SegmentMap segments = SegmentMap.of(layout.segments());
            Function<@Nullable StreamCut, StreamReader> startReader = tail -> {
                StreamCut startCut = options.fromTail() ? tail : null;
                SegmentMap startSegments = startCut == null ? segments : startCut.segments();
                var reader = new StreamReader(cluster, workers, filter, options.bufferBytes(), startSegments, listener);
                reader.start(startCut, options.follow() ? null : tail);
                return reader;
            };
            if (options.fromTail()) {
                return StreamCut.resolveTail(cluster, segments, filter.getRoutingRange())
                        .thenApply(startReader);
            }
            if (options.follow()) {
                return CompletableFuture.completedFuture(startReader.apply(null));
            }
            return cluster.fetchLayout(streamName, false)
                    .thenCompose(latest ->
                            StreamCut.resolveTail(cluster, SegmentMap.of(latest.segments()), filter.getRoutingRange()))
                    .thenApply(startReader);
        });
    }

    /** Stops reading. The listener receives no further callback. */
    public void close() {
        closed = true;
        cursors.clear();
        channels.values().forEach(TailChannel::close);
        slices.close();
    }

    /** Returns each container's share of the memory for pushed events. */
    long getWindowBytes() {
        return Math.max(Math.min(tailBudgetBytes / channels.size(), MAX_WINDOW_BYTES), MIN_WINDOW_BYTES);
    }

    void deliverEvents(List<Event> events, long byteCount, Runnable releaseAction) {
        if (events.isEmpty()) {
            releaseAction.run();
        } else if (!closed) {
            listener.onEvents(new EventBatch(events, byteCount, releaseAction));
        }
    }

    void readSlices(SegmentCursor cursor, List<Slice> tieredSlices) {
        slices.readSlices(cursor, tieredSlices);
    }

    /** Finishes a segment if its cursor is at the reader's end, and otherwise subscribes at its position. */
    void continueSegment(SegmentCursor cursor) {
        if (cursor.isAtEnd()) {
            finishSegment(cursor, List.of());
        } else if (!closed) {
            getChannel(cursor.getSegment()).subscribe(cursor);
        }
    }

    void handleSegmentEnd(SegmentCursor cursor, SegmentEnd end) {
        try {
            cursor.checkSealedLength(end.endOffset());
        } catch (TierstreamException gap) {
            fail(gap);
            return;
        }
        if (end.successors().isEmpty()) {
            fail(new TierstreamException(
                    ErrorCode.INTERNAL, "segmentId=%d is sealed without successors".formatted(end.segmentId())));
            return;
        }
        finishSegment(cursor, end.successors());
    }

    void fail(TierstreamException error) {
        if (!closed) {
            close();
            listener.onFailure(error);
        }
    }

    private void start(@Nullable StreamCut startCut, @Nullable StreamCut knownEndCut) {
        endCut = knownEndCut;
        for (SegmentInfo segment : startSegments.findSegments(filter.getRoutingRange())) {
            SegmentTail tail = startCut == null ? null : startCut.findTail(segment);
            startSegment(segment, tail == null ? 0 : tail.endOffset());
        }
        if (endCut == null && filter.getTimes().toMicros() != Long.MAX_VALUE) {
            awaitEndTime();
        }
    }

    /** Subscribes in a later task, when the channels that share the memory budget all exist. */
    private void startSegment(SegmentInfo segment, long offset) {
        var cursor = new SegmentCursor(segment, offset, filter.getTimes());
        if (endCut != null) {
            cursor.limitTo(endCut);
        }
        cursors.put(segment.segmentId(), cursor);
        getChannel(segment);
        loop.execute(() -> continueSegment(cursor));
    }

    private void finishSegment(SegmentCursor cursor, List<SegmentInfo> successors) {
        if (!cursors.remove(cursor.getSegmentId(), cursor)) {
            return;
        }
        getChannel(cursor.getSegment()).unsubscribe(cursor);
        frontier.finishSegment(cursor.getSegmentId(), successors).forEach(segment -> startSegment(segment, 0));
        if (frontier.isEmpty()) {
            close();
            listener.onEnd();
        }
    }

    private TailChannel getChannel(SegmentInfo segment) {
        return channels.computeIfAbsent(segment.containerId(), id -> new TailChannel(cluster, id, this, filter));
    }

    /** An idle segment never shows that the end time has passed, so a follower stops at the tail as of that time. */
    private void awaitEndTime() {
        if (closed) {
            return;
        }
        if (loop.getWallTimeMicros() < filter.getTimes().toMicros()) {
            loop.schedule(END_TIME_CHECK_INTERVAL_NANOS, this::awaitEndTime);
            return;
        }
        CompletableFuture<StreamCut> tail = StreamCut.resolveTail(cluster, startSegments, filter.getRoutingRange());
        Futures.handleOutcome(loop, tail, this::applyEndCut, error -> {
            if (error.isRetryable()) {
                awaitEndTime();
            } else {
                fail(error);
            }
        });
    }

    private void applyEndCut(StreamCut cut) {
        endCut = cut;
        for (SegmentCursor cursor : List.copyOf(cursors.values())) {
            cursor.limitTo(cut);
            if (cursor.isAtEnd()) {
                finishSegment(cursor, List.of());
            }
        }
    }
}
