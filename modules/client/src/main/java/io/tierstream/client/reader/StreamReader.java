package io.tierstream.client.reader;

import io.tierstream.client.Event;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.protocol.message.ClockMessage.ClusterTimeReading;
import io.tierstream.protocol.message.ClockMessage.GetClusterTime;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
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
    private final StreamInfo stream;

    private final CutTracker cutTracker;
    private final SegmentFrontier frontier;
    private final SegmentReader segments;

    /** Covers all keys, and is where the search for the end time starts. It follows the reader, since old segments expire. */
    private SegmentMap knownSegments;

    /** How far the client's clock is known to be behind the cluster time. */
    private long clockLagMicros;

    private boolean closed;

    /** The consumer. Called on the loop. After {@link #onEnd} or {@link #onFailure} the reader is closed. */
    public interface Listener {
        void onEvents(EventBatch batch);

        /** See {@link SegmentReader.Listener#prefersEncodedEvents}. */
        default boolean prefersEncodedEvents() {
            return false;
        }

        /** Precedes the events of {@code segment}. */
        default void onSegmentStart(SegmentInfo segment) {}

        /** Every selected event has been passed to {@link #onEvents}. */
        void onEnd();

        void onFailure(TierstreamException error);
    }

    private StreamReader(
            ClusterClient cluster,
            StreamInfo stream,
            Executor workers,
            EventFilter filter,
            ReaderOptions options,
            SegmentMap knownSegments,
            GroupStart.Cut start,
            Listener listener) {
        this.cluster = cluster;
        this.stream = stream;
        this.loop = cluster.getLoop();
        this.filter = filter;
        this.listener = listener;
        this.knownSegments = knownSegments;
        this.frontier = new SegmentFrontier(filter.getRoutingRange(), start.getSegments());
        this.cutTracker = new CutTracker(stream, start, filter.getRoutingRange());
        this.segments = new SegmentReader(cluster, workers, filter, options.bufferBytes(), new SegmentListener());
        segments.setSpeed(options.speed());
        segments.enablePrefetch(start.getSegments());
    }

    /**
     * Resolves the start and the end that {@code options} select, and starts reading.
     *
     * @param workers decode slices
     */
    public static CompletableFuture<StreamReader> open(
            ClusterClient cluster, Executor workers, String streamName, ReaderOptions options, Listener listener) {
        boolean fromStart = !options.fromTail() && options.fromCut() == null;
        CompletableFuture<Layout> startLayout = fromStart
                ? StreamStarts.resolve(
                        cluster,
                        streamName,
                        TimeBounds.of(options.fromTime(), null).fromMicros())
                : cluster.fetchCurrentLayout(streamName, false);
        return startLayout.thenCompose(layout -> StreamStarts.detectDeletion(
                cluster, layout.stream(), openAt(cluster, workers, layout, fromStart, options, listener)));
    }

    private static CompletableFuture<StreamReader> openAt(
            ClusterClient cluster,
            Executor workers,
            Layout layout,
            boolean fromStart,
            ReaderOptions options,
            Listener listener) {
        var filter = new EventFilter(
                options, layout.stream().config().routing(), fromStart ? layout.startTimeMicros() : Long.MIN_VALUE);
        SegmentMap segments = SegmentMap.ofOverlapping(layout.segments());
        BiFunction<GroupStart.Cut, @Nullable StreamCut, StreamReader> startReader = (start, tail) -> {
            var reader =
                    new StreamReader(cluster, layout.stream(), workers, filter, options, segments, start, listener);
            reader.segments.setStartTime(layout.expiryTimeMicros());
            reader.start(start, options.follow() ? null : tail);
            return reader;
        };
        long fromMicros = filter.getTimes().fromMicros();
        if (options.fromTail()) {
            return StreamCut.resolveTail(cluster, segments, filter.getRoutingRange())
                    .thenApply(tail -> startReader.apply(
                            GroupStart.Cut.ofStream(layout.stream(), tail.getPositions(), fromMicros), tail));
        }
        GroupStart.Cut cut = options.fromCut();
        if (cut != null) {
            cut.checkFilter(filter.createGroupFilter());
        }
        CompletableFuture<GroupStart.Cut> verifiedStart = cut == null
                ? CompletableFuture.completedFuture(GroupStart.Cut.ofLayout(layout, fromMicros))
                : CutVerifier.verifyCut(cluster, layout.stream(), cut, filter.getRoutingRange());
        if (options.follow()) {
            return verifiedStart.thenApply(start -> startReader.apply(start, null));
        }
        return verifiedStart.thenCompose(
                start -> StreamCut.resolveTail(cluster, layout.stream(), filter.getRoutingRange())
                        .thenApply(tail -> startReader.apply(start, tail)));
    }

    public long getStreamId() {
        return stream.streamId();
    }

    /** Returns the cut that follows the batches that the listener has released, and the unselected events after them. */
    public GroupStart.Cut getCut() {
        segments.reportPositions();
        return cutTracker.getCut().withFilter(filter.createGroupFilter());
    }

    /** Call it before the release of the batches for which {@link #getCutBefore} may be needed. */
    public void startPoll() {
        cutTracker.startPoll();
    }

    /** Returns the cut before {@code remainingEvents}, the last ones that were released since {@link #startPoll}. */
    public GroupStart.Cut getCutBefore(List<Event> remainingEvents) {
        return cutTracker.getCutBefore(remainingEvents).withFilter(filter.createGroupFilter());
    }

    /** Stops reading. The listener receives no further callback. */
    public void close() {
        closed = true;
        segments.close();
    }

    private void start(GroupStart.Cut start, @Nullable StreamCut endCut) {
        if (endCut != null) {
            segments.limitTo(endCut);
            cutTracker.skipEarlierEvents(endCut);
        } else if (start.fromMicros() != Long.MIN_VALUE) {
            // A container skips the earlier events of an idle segment silently. After a failure, the cut only lags.
            Futures.handleOutcome(
                    loop,
                    StreamCut.resolveTail(cluster, stream, filter.getRoutingRange()),
                    cutTracker::skipEarlierEvents,
                    error -> {});
        }
        Map<Long, Long> offsets = start.getOffsets();
        frontier.getSegments().stream()
                .filter(frontier::isReadable)
                .forEach(segment -> startSegment(segment, offsets.getOrDefault(segment.segmentId(), 0L)));
        if (endCut == null && filter.getTimes().toMicros() != Long.MAX_VALUE) {
            awaitEndTime();
            measureClockLag();
        }
    }

    private void startSegment(SegmentInfo segment, long offset) {
        listener.onSegmentStart(segment);
        segments.startSegment(segment, offset);
    }

    private void measureClockLag() {
        if (!closed && loop.getWallTimeMicros() < filter.getTimes().toMicros()) {
            Futures.handleOutcome(
                    loop,
                    cluster.callController(new GetClusterTime(0), ClusterTimeReading.class),
                    reading -> clockLagMicros = Math.max(reading.timeMicros() - loop.getWallTimeMicros(), 0),
                    error -> {
                        if (error.isRetryable()) {
                            measureClockLag();
                        }
                    });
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
        if (loop.getWallTimeMicros() + clockLagMicros < filter.getTimes().toMicros()) {
            loop.schedule(END_TIME_CHECK_INTERVAL_NANOS, this::awaitEndTime);
            return;
        }
        CompletableFuture<StreamCut> tail = StreamCut.resolveTailAfterTime(
                cluster,
                knownSegments,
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
            listener.onEvents(cutTracker.trackBatch(batch));
        }

        @Override
        public boolean prefersEncodedEvents() {
            return listener.prefersEncodedEvents();
        }

        @Override
        public void onPosition(SegmentPosition position) {
            cutTracker.skipEvents(position);
        }

        @Override
        public void onStartPosition(SegmentPosition position) {
            cutTracker.skipEarlierEvents(position.getSegmentId(), position.offset());
        }

        /** A segment that ends before its seal stays unfinished, since all its descendants are beyond the reader's end. */
        @Override
        public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
            if (filter.getTimes().toMicros() != Long.MAX_VALUE) {
                knownSegments = knownSegments.overlaySegments(successors);
            }
            if (!successors.isEmpty()) {
                cutTracker.finishSegment(segment, successors);
                frontier.finishSegment(segment, successors).stream()
                        .filter(frontier::isReadable)
                        .forEach(successor -> startSegment(successor, 0));
            }
            if (!segments.isReading()) {
                close();
                listener.onEnd();
            }
        }

        @Override
        public void onFailure(TierstreamException error) {
            StreamStarts.explainFailure(cluster, stream, error, StreamReader.this::fail);
        }
    }
}
