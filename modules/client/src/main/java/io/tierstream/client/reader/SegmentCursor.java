package io.tierstream.client.reader;

import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.protocol.message.ReadMessage.Subscribe;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.EventTimeRanges;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import org.jspecify.annotations.Nullable;

/**
 * A reader's position in one started segment, and the check that it never skips an event. The only gaps that it accepts
 * come before the segment's first event at or after the reader's start time, or are slices that a container has
 * omitted for their event times. Confined to its event loop.
 */
final class SegmentCursor {
    private final SegmentInfo segment;
    private final TimeBounds times;
    private final EventTimeRanges.@Nullable Range eventTimes;
    private long offset;
    private long resumeOffset;
    private long startOffset;
    private long lastAppendTimeMicros = Long.MIN_VALUE;
    private long endOffset = Long.MAX_VALUE;
    private long startMicros = Long.MIN_VALUE;
    private boolean seeking;
    private boolean rewound;
    private int missingSliceCount;

    SegmentCursor(SegmentInfo segment, long offset, long fromMicros, EventFilter filter) {
        this.segment = segment;
        this.offset = offset;
        this.resumeOffset = offset;
        this.times = new TimeBounds(
                Math.max(fromMicros, filter.getTimes().fromMicros()),
                filter.getTimes().toMicros());
        this.eventTimes = filter.getEventTimes();
        this.seeking = times.fromMicros() != Long.MIN_VALUE;
    }

    /** Returns a cursor without an end at {@code eventOffset}, which is that of an event that this one has selected. */
    SegmentCursor createRewound(long eventOffset, EventFilter filter) {
        var cursor = new SegmentCursor(segment, eventOffset, times.fromMicros(), filter);
        cursor.startOffset = startOffset;
        cursor.startMicros = startMicros;
        cursor.seeking = false;
        cursor.rewound = true;
        return cursor;
    }

    /** Returns whether the reader has had to discard events of this segment that it had read ahead. */
    boolean isRewound() {
        return rewound;
    }

    boolean hasAdvanced() {
        return lastAppendTimeMicros != Long.MIN_VALUE;
    }

    SegmentInfo getSegment() {
        return segment;
    }

    long getSegmentId() {
        return segment.segmentId();
    }

    /** Returns the offset of the first event that has not been consumed. */
    long getOffset() {
        return offset;
    }

    /**
     * Returns where a later reader with the same filter continues. It passes no event at or beyond this reader's end, and
     * moves only once it is past all events before the start time.
     */
    SegmentPosition getResumePosition() {
        return new SegmentPosition(segment, resumeOffset);
    }

    /** Returns the position of the start time once {@link #skipEarlierEvents} has found it, and offset 0 until then. */
    SegmentPosition getStartPosition() {
        return new SegmentPosition(segment, startOffset);
    }

    /** Returns a lower bound on the append time of the next event. */
    long getLastAppendTimeMicros() {
        return lastAppendTimeMicros;
    }

    /** Returns whether the segment, as of {@code tail}, is active and has no further event from the start time on. */
    boolean isIdleAt(SegmentTail tail) {
        return tail.successors().isEmpty()
                && (offset >= tail.endOffset() || tail.lastAppendTimeMicros() < times.fromMicros());
    }

    /** Returns the offset at which the reader stops, or {@link Long#MAX_VALUE} to read until the segment is sealed. */
    long getEndOffset() {
        return endOffset;
    }

    /** Returns whether the reader has reached its end within this segment, so that it needs no successor. */
    boolean isAtEnd() {
        return offset >= endOffset;
    }

    TimeBounds getTimes() {
        return times;
    }

    /** Returns false if {@code slice} holds no event that {@code filter} selects before the cursor's end. */
    boolean needsSlice(Slice slice, EventFilter filter) {
        return segment.range().overlaps(filter.getRoutingRange())
                && filter.mayMatchEventTime(slice)
                && slice.firstOffset() < endOffset
                && slice.firstAppendTimeMicros() < times.toMicros();
    }

    Subscribe createSubscription() {
        return new Subscribe(
                segment.segmentId(),
                offset,
                seeking ? times.fromMicros() : Long.MIN_VALUE,
                times.toMicros(),
                eventTimes);
    }

    /** Makes the cursor need no further event. */
    void stop() {
        endOffset = 0;
    }

    /** Stops the cursor at {@code endCut}. An ancestor of the cut's members is still read until it is sealed. */
    void limitTo(StreamCut endCut) {
        SegmentTail tail = endCut.findTail(segment);
        if (tail != null) {
            // If even the last event is too old, the container would skip everything and stay silent.
            endOffset = Math.min(endOffset, tail.lastAppendTimeMicros() < times.fromMicros() ? 0 : tail.endOffset());
        } else if (!endCut.isAfter(segment)) {
            endOffset = 0;
        }
    }

    /**
     * Moves past a block or slice that covers [{@code firstOffset}, {@code nextOffset}).
     *
     * @throws TierstreamException if it would skip events
     */
    void advance(long firstOffset, long nextOffset, long lastAppendTimeMicros) {
        checkNoGap(firstOffset);
        if (nextOffset > offset) {
            offset = nextOffset;
            missingSliceCount = 0;
        }
        seeking &= lastAppendTimeMicros < times.fromMicros();
        if (lastAppendTimeMicros >= times.toMicros()) {
            endOffset = Math.min(endOffset, offset);
        } else if (!seeking) {
            resumeOffset = Math.max(resumeOffset, Math.min(offset, endOffset));
        }
        this.lastAppendTimeMicros = lastAppendTimeMicros;
    }

    /**
     * Moves to the first block or slice that the container has selected by the start time, unless it begins before that
     * time. The container has verified that all earlier events precede the time, which it cannot do once they have expired.
     */
    void skipEarlierEvents(long firstOffset, long firstAppendTimeMicros) {
        if (seeking && firstAppendTimeMicros >= times.fromMicros()) {
            offset = Math.max(offset, firstOffset);
            raiseResumeOffset(firstOffset);
            startOffset = resumeOffset;
        }
    }

    /** Moves past the slices that a container has omitted before {@code nextOffset}, if the reader selects event times. */
    void skipOmittedSlices(long nextOffset) {
        if (eventTimes != null) {
            offset = Math.max(offset, nextOffset);
        }
    }

    /** Stops the cursor at {@code firstLateOffset}, or throws if that would skip events. */
    void stopAtEndTime(long firstLateOffset) {
        checkNoGap(firstLateOffset);
        raiseResumeOffset(firstLateOffset);
        stop();
    }

    /** Checks that the segment's sealed length is the position, and throws otherwise. */
    void checkSealedLength(long sealedLength) {
        checkNoGap(sealedLength);
        if (sealedLength < offset) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "segmentId=%d is sealed at endOffset=%d, before the reader's offset=%d"
                            .formatted(segment.segmentId(), sealedLength, offset));
        }
    }

    /** Records that the events before {@code timeMicros} have expired. */
    void raiseStartTime(long timeMicros) {
        startMicros = Math.max(startMicros, timeMicros);
    }

    /** Throws {@code DATA_EXPIRED} if an event with {@code appendTimeMicros} must not be delivered. */
    void checkRetained(long appendTimeMicros) {
        if (appendTimeMicros < startMicros) {
            throw new TierstreamException(
                    ErrorCode.DATA_EXPIRED,
                    "the next event of segmentId=%d has expired: appendTimeMicros=%d precedes startMicros=%d"
                            .formatted(segment.segmentId(), appendTimeMicros, startMicros));
        }
    }

    /** Counts a slice that was not found, and returns how many there were in succession at this position. */
    int countMissingSlice() {
        return ++missingSliceCount;
    }

    /** If the end time precedes the start time, the events that a container skips can be beyond the reader's end. */
    private void raiseResumeOffset(long nextOffset) {
        if (times.toMicros() >= times.fromMicros()) {
            resumeOffset = Math.max(resumeOffset, Math.min(nextOffset, endOffset));
        }
    }

    private void checkNoGap(long nextOffset) {
        if (nextOffset > offset && !seeking) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "segmentId=%d has a gap: the server continued at offset=%d, expected offset=%d"
                            .formatted(segment.segmentId(), nextOffset, offset));
        }
    }
}
