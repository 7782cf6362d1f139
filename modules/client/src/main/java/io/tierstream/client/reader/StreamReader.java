package io.tierstream.client.reader;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one reader, which follows the lineage of segments. A segment is finished only after its events have
 * gone to the listener, and its successors start only then, so the listener sees every key in append order. Confined to its
 * event loop; no method blocks.
 */
public final class StreamReader {
    private static final long END_TIME_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ClusterClient cluster;
    private final EventLoop loop;
    private final EventFilter filter;
    private final Listener listener;
    private final SegmentMap startSegments;
    private final SegmentFrontier frontier;
    private final SegmentReader segments;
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
        KeyRange range = filter.getRoutingRange();
        this.frontier = new SegmentFrontier(range, startSegments.findSegments(range));
        this.segments = new SegmentReader(cluster, workers, filter, bufferBytes, new SegmentListener());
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
        segments.close();
    }

    private void start(@Nullable StreamCut startCut, @Nullable StreamCut endCut) {
        if (endCut != null) {
            segments.limitTo(endCut);
        }
        for (SegmentInfo segment : frontier.getSegments()) {
            SegmentTail tail = startCut == null ? null : startCut.findTail(segment);
            segments.startSegment(segment, tail == null ? 0 : tail.endOffset());
        }
        if (endCut == null && filter.getTimes().toMicros() != Long.MAX_VALUE) {
            awaitEndTime();
        }
    }

    private void fail(TierstreamException error) {
        if (!closed) {
            close();
            listener.onFailure(error);
        }
    }

    /**
     * An idle segment never shows that the end time has passed, so a follower asks the containers for a tail after that
     * time. The client's clock decides only when it starts to ask.
     */
    private void awaitEndTime() {
        if (closed) {
            return;
        }
        if (loop.getWallTimeMicros() < filter.getTimes().toMicros()) {
            loop.schedule(END_TIME_CHECK_INTERVAL_NANOS, this::awaitEndTime);
            return;
        }
        CompletableFuture<StreamCut> tail = StreamCut.resolveTailAfterTime(
                cluster,
                startSegments,
                filter.getRoutingRange(),
                filter.getTimes().toMicros());
        Futures.handleOutcome(loop, tail, segments::limitTo, error -> {
            if (error.isRetryable()) {
                awaitEndTime();
            } else {
                fail(error);
            }
        });
    }

    private final class SegmentListener implements SegmentReader.Listener {
        @Override
        public void onEvents(EventBatch batch) {
            listener.onEvents(batch);
        }

        /** A segment that ends before its seal stays unfinished, since all its descendants are beyond the reader's end. */
        @Override
        public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
            if (!successors.isEmpty()) {
                frontier.finishSegment(segment, successors).stream()
                        .filter(frontier::isReadable)
                        .forEach(successor -> segments.startSegment(successor, 0));
            }
            if (!segments.isReading()) {
                close();
                listener.onEnd();
            }
        }

        @Override
        public void onFailure(TierstreamException error) {
            fail(error);
        }
    }
}
