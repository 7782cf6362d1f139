package io.tierstream.store.read;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.ReadMessage;
import io.tierstream.protocol.message.ReadMessage.EndTimeReached;
import io.tierstream.protocol.message.ReadMessage.SegmentEnd;
import io.tierstream.protocol.message.ReadMessage.Subscribe;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.EventTimeRanges;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.Run;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoreRecord.TieredPrefix;
import org.jspecify.annotations.Nullable;

/** One reader's position in one segment. Every event below the offset has been sent, or is too old for the reader. */
final class Subscription {
    private final long segmentId;
    private final long minAppendTimeMicros;
    private final long endTimeMicros;
    private final EventTimeRanges.@Nullable Range eventTimes;
    private long offset;

    /** The update count of the index in which the segment was last found to be absent, or -1. */
    private long absentAtUpdateCount = -1;

    Subscription(Subscribe request) {
        this.segmentId = request.segmentId();
        this.minAppendTimeMicros = request.minAppendTimeMicros();
        this.endTimeMicros = request.endTimeMicros();
        this.eventTimes = request.eventTimes();
        this.offset = request.offset();
    }

    long getSegmentId() {
        return segmentId;
    }

    long getOffset() {
        return offset;
    }

    long getMinAppendTimeMicros() {
        return minAppendTimeMicros;
    }

    long getEndTimeMicros() {
        return endTimeMicros;
    }

    /** Returns the selected event times, or null if the reader does not select by event time. */
    EventTimeRanges.@Nullable Range getEventTimes() {
        return eventTimes;
    }

    void recordLookup(long updateCount) {
        absentAtUpdateCount = updateCount;
    }

    /** Returns whether only a {@link TieredLookup} can resolve it. {@code segment} is null if it is not in memory. */
    boolean needsLookup(ContainerState state, @Nullable Segment segment) {
        if (state.isRemoved(segmentId, segment)) {
            return true;
        }
        return segment == null
                ? state.mayBeArchived(segmentId)
                        && absentAtUpdateCount != state.getCatalog().getUpdateCount()
                : needsTieredEvents(segment);
    }

    boolean needsTieredEvents(Segment segment) {
        TieredPrefix tiered = segment.getTieredPrefix();
        return offset < tiered.endOffset() && tiered.lastAppendTimeMicros() >= minAppendTimeMicros;
    }

    /** Returns whether a block of the segment has events that are still to be sent. */
    boolean needsBlock(ByteBuf entry, int blockIndex) {
        return offset < EventBlock.getFirstOffset(entry, blockIndex) + EventBlock.getEventCount(entry, blockIndex)
                && EventBlock.getAppendTimeMicros(entry, blockIndex) >= minAppendTimeMicros;
    }

    /** Advances past a block of the segment if it holds the next event, and returns whether to send that block. */
    boolean consumeBlock(ByteBuf entry, int blockIndex) {
        long firstOffset = EventBlock.getFirstOffset(entry, blockIndex);
        long endOffset = firstOffset + EventBlock.getEventCount(entry, blockIndex);
        if (offset < firstOffset || offset >= endOffset) {
            return false;
        }
        offset = endOffset;
        return EventBlock.getAppendTimeMicros(entry, blockIndex) >= minAppendTimeMicros;
    }

    /** Returns whether an event with {@code appendTimeMicros} is in the reader's time range, but before the stream's start. */
    boolean needsExpiredEvent(Segment segment, long appendTimeMicros) {
        return appendTimeMicros < segment.getStartMicros()
                && appendTimeMicros >= minAppendTimeMicros
                && appendTimeMicros < endTimeMicros;
    }

    Failure createExpiredFailure(Segment segment) {
        return new Failure(
                ErrorCode.DATA_EXPIRED,
                "the next events of stream=%s in segmentId=%d have expired; a reader or group must start again"
                        .formatted(segment.getStream().name(), segmentId));
    }

    boolean isAtEnd(Segment segment) {
        return segment.getStatus() == Segment.Status.SEALED && offset >= segment.getEndOffset();
    }

    /**
     * Skips what is too old, for a subscription that {@linkplain #needsTieredEvents needs no tiered event}. Returns the
     * message that ends it if there are no more events, and null if it continues in the log.
     */
    @Nullable
    ReadMessage findSegmentEnd(Segment segment) {
        offset = Math.max(offset, segment.getTieredPrefix().endOffset());
        Run skippedRun = segment.findLastRunBefore(minAppendTimeMicros);
        if (skippedRun != null) {
            offset = Math.max(offset, skippedRun.getEndOffset());
        }
        return isAtEnd(segment) ? new SegmentEnd(segmentId, segment.getEndOffset(), segment.getSuccessors()) : null;
    }

    /** Returns the message that ends the subscription if its next event's window starts after the end time, or null. */
    @Nullable
    ReadMessage findEndTime(Segment segment, long committedIndex) {
        Run run = segment.findRun(offset);
        // An uncommitted event proves nothing: the next owner may replace it with an earlier one.
        return run != null
                        && run.getWindow().getMinAppendTimeMicros() >= endTimeMicros
                        && run.findEntryIndex(offset) < committedIndex
                ? new EndTimeReached(segmentId, offset)
                : null;
    }

    /** Returns the index of an entry at or before the one with the next event, which is not tiered, or {@link Long#MAX_VALUE} if it does not exist yet. */
    long findEntryIndex(Segment segment) {
        Run run = segment.findRun(offset);
        return run == null ? Long.MAX_VALUE : run.findEntryIndex(offset);
    }
}
