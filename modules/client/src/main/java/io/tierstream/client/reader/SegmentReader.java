package io.tierstream.client.reader;

import io.tierstream.client.Event;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.protocol.message.ReadMessage.SegmentEnd;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads a changing set of segments from whichever tier holds their events, within one memory budget. Each started segment
 * has a cursor, which alternates between a subscription at its container and tiered slices. Its user decides which segments
 * to start. Confined to its event loop; no method blocks or calls the listener.
 */
public final class SegmentReader {
    /** The segment reads ahead within the budget of its reader. */
    public static final long SHARED_CREDIT = -1;

    private static final long MIN_WINDOW_BYTES = 1 << 10;
    private static final long MAX_WINDOW_BYTES = 8 << 20;

    private final ClusterClient cluster;
    private final Executor workers;
    private final EventFilter filter;
    private final Listener listener;
    private final long bufferBytes;
    private final long tailBudgetBytes;
    private final SlicePipeline slices;
    private final Map<Integer, TailChannel> channels = new TreeMap<>();
    private final Map<Long, SegmentCursor> cursors = new TreeMap<>();
    /** The segments whose end waits for their delayed events. */
    private final Map<Long, SegmentCursor> endingCursors = new HashMap<>();

    private @Nullable Pacer pacer;
    private @Nullable SuccessorPrefetcher prefetcher;
    private @Nullable StreamCut endCut;
    private long startMicros = Long.MIN_VALUE;
    private boolean delivering;
    private boolean closed;

    /** The consumer. Called on the loop. */
    public interface Listener {
        void onEvents(EventBatch batch);

        /** Returns whether pushed events should stay encoded for an {@link EncodedEventCursor}. Each access to their list then decodes one. */
        default boolean prefersEncodedEvents() {
            return false;
        }

        /**
         * Every selected event of {@code segment} has been passed to {@link #onEvents}.
         *
         * @param successors empty if the reader has reached its end time or end cut, instead of the seal
         */
        void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors);

        /** Every selected event before {@code position} has been passed to {@link #onEvents}. */
        default void onPosition(SegmentPosition position) {}

        /** This reader selects no event before {@code position}. It can follow the events after that position. */
        default void onStartPosition(SegmentPosition position) {}

        /**
         * Returns how many decoded bytes of the segment's slices may be on their way, or {@link #SHARED_CREDIT}. A slice is requested
         * while those are fewer. It then takes none of the reader's budget, and {@link #resumeSlices} follows each increase.
         */
        default long getSliceCreditBytes(long segmentId) {
            return SHARED_CREDIT;
        }

        /** Returns true if only {@code segment}, of which a slice cannot be read, is to be stopped. Otherwise the reader fails. */
        default boolean onSegmentFailure(SegmentInfo segment, TierstreamException error) {
            return false;
        }

        /** The reader has failed, and is closed. */
        void onFailure(TierstreamException error);
    }

    /** Creates a reader without segments. {@code workers} decode slices and large pushes. */
    public SegmentReader(
            ClusterClient cluster, Executor workers, EventFilter filter, long bufferBytes, Listener listener) {
        this.cluster = cluster;
        this.workers = workers;
        this.filter = filter;
        this.listener = listener;
        this.bufferBytes = bufferBytes;
        this.tailBudgetBytes = bufferBytes / 4;
        this.slices = new SlicePipeline(cluster, workers, this, filter, bufferBytes - tailBudgetBytes);
    }

    /** Fails the reader at an event before {@code timeMicros}, of which containers may learn later. Call it first. */
    public void setStartTime(long timeMicros) {
        startMicros = timeMicros;
    }

    /** Paces the events by the selected kind of time, unless {@code speed} is null. Call it before any segment is started. */
    public void setSpeed(@Nullable Double speed) {
        var origin = new PaceOrigin(cluster, cursors.values(), this::isReceiving);
        pacer = speed == null
                ? null
                : new Pacer(
                        cluster.getLoop(),
                        speed,
                        filter.getEventTimes() != null,
                        origin,
                        new PacerInput(),
                        bufferBytes / 2,
                        listener::onEvents);
    }

    /**
     * Prefetches slices of successors, for a user that starts each of them at offset 0 once its predecessors have ended. Call it
     * after {@link #setSpeed}, before any segment is started. It does nothing in a paced reader, which reads ahead of its
     * consumer anyway, or in shared memory, for which other readers would wait.
     */
    void enablePrefetch(List<SegmentInfo> unfinishedSegments) {
        if (pacer == null && findSharedMemory() == null) {
            prefetcher = slices.createPrefetcher(unfinishedSegments);
        }
    }

    /**
     * Keeps the older events of a newly assigned segment from delaying the others, until {@link #stopSegment}.
     *
     * @param maxEventTimeMicros the greatest event time before the segment's position, or null if it is unknown
     */
    public void paceAssignedSegment(long segmentId, @Nullable Long maxEventTimeMicros) {
        if (pacer != null) {
            pacer.addAssignedSegment(segmentId, maxEventTimeMicros);
        }
    }

    /** Paces the next segments from their own oldest event. Call it while no segment is started. */
    public void restartPace() {
        if (pacer != null) {
            pacer.restart();
        }
    }

    /**
     * Calls {@link Listener#onPosition} for each segment, which may be inside this call. A segment that reaches the reader's
     * end reports its position by itself. It does nothing inside {@link Listener#onEvents}, where a cursor can be ahead.
     */
    public void reportPositions() {
        if (!delivering) {
            List.copyOf(cursors.values()).forEach(this::reportPosition);
        }
    }

    /** Returns whether any segment has been started, and has neither ended nor been stopped. */
    public boolean isReading() {
        return !cursors.isEmpty() || !endingCursors.isEmpty();
    }

    /** Subscribes in a later task, when the channels that share the memory budget all exist. */
    public void startSegment(SegmentInfo segment, long offset) {
        startSegment(segment, offset, Long.MIN_VALUE);
    }

    /** Like {@link #startSegment(SegmentInfo, long)}, but also skips the segment's events before {@code fromMicros}. */
    public void startSegment(SegmentInfo segment, long offset, long fromMicros) {
        if (closed) {
            return;
        }
        SegmentCursor cursor = createCursor(segment, offset, fromMicros);
        cursors.put(segment.segmentId(), cursor);
        getChannel(segment);
        if (prefetcher != null) {
            prefetcher.onSegmentStart(segment);
        }
        cluster.getLoop().execute(() -> continueSegment(cursor));
    }

    SegmentCursor createCursor(SegmentInfo segment, long offset, long fromMicros) {
        var cursor = new SegmentCursor(segment, offset, fromMicros, filter);
        cursor.raiseStartTime(startMicros);
        if (endCut != null) {
            cursor.limitTo(endCut);
        }
        return cursor;
    }

    /** Stops a segment, of which the listener then hears nothing until it is started again. Returns whether it was read. */
    public boolean stopSegment(long segmentId) {
        SegmentCursor cursor = cursors.remove(segmentId);
        if (cursor != null) {
            cursor.stop();
            getChannel(cursor.getSegment()).unsubscribe(cursor);
        }
        if (pacer != null) {
            pacer.discardSegment(segmentId);
        }
        return endingCursors.remove(segmentId) != null || cursor != null;
    }

    /** See {@link Listener#getSliceCreditBytes}. */
    public void resumeSlices() {
        slices.resumeRuns();
    }

    long getSliceCreditBytes(SegmentCursor cursor) {
        return listener.getSliceCreditBytes(cursor.getSegmentId());
    }

    /** Ends present and future segments at {@code cut}. */
    public void limitTo(StreamCut cut) {
        endCut = cut;
        for (SegmentCursor cursor : cursors.values()) {
            cursor.limitTo(cut);
            if (cursor.isAtEnd()) {
                cluster.getLoop().execute(() -> finishSegment(cursor, List.of()));
            }
        }
    }

    /** Stops reading. The listener receives no further callback. */
    public void close() {
        stopReading();
        if (pacer != null) {
            pacer.close();
        }
    }

    private void stopReading() {
        closed = true;
        cursors.clear();
        channels.values().forEach(TailChannel::close);
        slices.close();
    }

    /** Returns the memory that this reader shares with others of a node, or null. */
    ReadMemory.@Nullable Share findSharedMemory() {
        return workers instanceof ReadMemory.Share share ? share : null;
    }

    boolean isPaced() {
        return pacer != null;
    }

    /** Returns whether a paced reader needs {@code slice} before the events that it holds back. */
    boolean isUrgent(SegmentCursor cursor, Slice slice) {
        return pacer != null && pacer.isUrgent(cursor.getSegmentId(), slice.firstAppendTimeMicros());
    }

    /** See {@link Pacer#needsEvents}. */
    boolean needsEvents(SegmentCursor cursor) {
        return pacer == null || pacer.needsEvents(cursor.getSegmentId());
    }

    /** Returns whether the segment of {@code cursor} has neither ended nor been stopped. */
    boolean isStarted(SegmentCursor cursor) {
        return cursor.equals(cursors.get(cursor.getSegmentId()));
    }

    /** Returns each container's share of the memory for pushed events. */
    long getWindowBytes() {
        long budgetBytes = !closed && workers instanceof ReadMemory.Share share
                ? Math.min(tailBudgetBytes, share.computeTailWindowBytes())
                : tailBudgetBytes;
        return Math.max(Math.min(budgetBytes / channels.size(), MAX_WINDOW_BYTES), MIN_WINDOW_BYTES);
    }

    void deliverEvents(List<Event> events, long byteCount, Runnable releaseAction) {
        if (events.isEmpty()) {
            releaseAction.run();
        } else if (!closed) {
            var batch = new EventBatch(events, byteCount, releaseAction);
            if (pacer == null) {
                delivering = true;
                try {
                    listener.onEvents(batch);
                } finally {
                    delivering = false;
                }
            } else {
                pacer.addBatch(batch);
            }
        }
    }

    void readSlices(SegmentCursor cursor, List<Slice> tieredSlices) {
        if (!tieredSlices.isEmpty()) {
            Slice first = tieredSlices.get(0);
            cursor.skipEarlierEvents(first.firstOffset(), first.firstAppendTimeMicros());
        }
        if (prefetcher != null) {
            prefetcher.onSlicesListed(cursor, tieredSlices);
        }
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
            SegmentFrontier.checkSuccessors(cursor.getSegment(), end.successors());
        } catch (TierstreamException error) {
            fail(error);
            return;
        }
        finishSegment(cursor, end.successors());
    }

    void handleEndTime(SegmentCursor cursor, long firstLateOffset) {
        try {
            cursor.stopAtEndTime(firstLateOffset);
        } catch (TierstreamException error) {
            fail(error);
            return;
        }
        finishSegment(cursor, List.of());
    }

    void failSegment(SegmentCursor cursor, TierstreamException error) {
        if (!listener.onSegmentFailure(cursor.getSegment(), error)) {
            fail(error);
        } else if (isStarted(cursor)) {
            stopSegment(cursor.getSegmentId());
        }
    }

    void fail(TierstreamException error) {
        if (!closed) {
            stopReading();
            if (pacer == null) {
                listener.onFailure(error);
            } else {
                pacer.runAfterAll(() -> listener.onFailure(error));
            }
        }
    }

    private void finishSegment(SegmentCursor cursor, List<SegmentInfo> successors) {
        if (cursors.remove(cursor.getSegmentId(), cursor)) {
            getChannel(cursor.getSegment()).unsubscribe(cursor);
            endingCursors.put(cursor.getSegmentId(), cursor);
            if (prefetcher != null) {
                prefetcher.onSegmentEnd(cursor.getSegment(), successors);
            }
            if (successors.isEmpty()) {
                reportPosition(cursor);
            } else {
                listener.onStartPosition(cursor.getStartPosition());
            }
            runAfterEvents(cursor, () -> {
                endingCursors.remove(cursor.getSegmentId());
                if (pacer != null) {
                    pacer.finishSegment(cursor.getSegmentId(), successors);
                }
                if (!closed) {
                    listener.onSegmentEnd(cursor.getSegment(), successors);
                }
            });
        }
    }

    private void reportPosition(SegmentCursor cursor) {
        listener.onStartPosition(cursor.getStartPosition());
        SegmentPosition position = cursor.getResumePosition();
        if (pacer == null) {
            listener.onPosition(position);
        } else {
            pacer.addPositionReport(cursor.getSegmentId(), () -> listener.onPosition(position));
        }
    }

    /** Returns false if the next events of a started segment may wait for the release of delivered ones. */
    public boolean isReceiving(long segmentId) {
        SegmentCursor cursor = cursors.get(segmentId);
        return cursor == null || isReceiving(cursor);
    }

    /** Returns false if the next events of {@code cursor} may wait for the release of delivered ones. */
    private boolean isReceiving(SegmentCursor cursor) {
        return slices.isReading(cursor)
                ? slices.isActive()
                : getChannel(cursor.getSegment()).hasFreeWindow();
    }

    private void runAfterEvents(SegmentCursor cursor, Runnable task) {
        if (pacer == null) {
            task.run();
        } else {
            pacer.runAfterSegment(cursor.getSegmentId(), task);
        }
    }

    private TailChannel getChannel(SegmentInfo segment) {
        return channels.computeIfAbsent(
                segment.containerId(),
                id -> new TailChannel(
                        cluster,
                        id,
                        this,
                        new DecodeQueue(cluster.getLoop(), workers, filter, this::isDecodingDeferred)));
    }

    private boolean isDecodingDeferred() {
        return pacer == null && listener.prefersEncodedEvents();
    }

    private final class PacerInput implements Pacer.Input {
        @Override
        public boolean isBlocked() {
            return cursors.values().stream()
                    .anyMatch(cursor -> !isReceiving(cursor)
                            && (slices.isReading(cursor)
                                    ? slices.matchesNextSlice(cursor, slice -> isUrgent(cursor, slice))
                                    : needsEvents(cursor)));
        }

        @Override
        public boolean isOverdue() {
            return cursors.values().stream()
                    .anyMatch(cursor -> !isReceiving(cursor)
                            && (slices.isReading(cursor)
                                    ? slices.matchesNextSlice(
                                            cursor,
                                            slice -> Objects.requireNonNull(pacer)
                                                    .isOverdue(cursor, slice.firstAppendTimeMicros()))
                                    : cursor.isRewound() && needsEvents(cursor)));
        }

        @Override
        public Runnable rewindSegment(Event event) {
            SegmentCursor ended = endingCursors.remove(event.segmentId());
            SegmentCursor previous = ended != null ? ended : Objects.requireNonNull(cursors.get(event.segmentId()));
            previous.stop();
            getChannel(previous.getSegment()).unsubscribe(previous);
            SegmentCursor cursor = previous.createRewound(event.offset(), filter);
            if (endCut != null) {
                cursor.limitTo(endCut);
            }
            cursors.put(event.segmentId(), cursor);
            return () -> continueSegment(cursor);
        }
    }
}
