package io.tierstream.store.read;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.message.ReadMessage;
import io.tierstream.protocol.message.ReadMessage.SegmentEnd;
import io.tierstream.protocol.message.ReadMessage.Subscribe;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.model.Slice;
import io.tierstream.store.state.Run;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.SliceIndex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One reader's position in one segment. Every event below the offset has been sent, or is too old for the reader. */
final class Subscription {
    private static final int MAX_SLICES_PER_MESSAGE = 256;

    private final long segmentId;
    private final long minAppendTimeMicros;
    private long offset;

    Subscription(Subscribe request) {
        this.segmentId = request.segmentId();
        this.minAppendTimeMicros = request.minAppendTimeMicros();
        this.offset = request.offset();
    }

    long getSegmentId() {
        return segmentId;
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

    boolean isAtEnd(Segment segment) {
        return segment.getStatus() == Segment.Status.SEALED && offset >= segment.getEndOffset();
    }

    /**
     * Skips what is too old. Returns the message that ends the subscription if its next events are tiered or there are no
     * more, and null if it continues in the log.
     */
    @Nullable
    ReadMessage findFinalMessage(Segment segment) {
        SliceIndex sliceIndex = segment.getSliceIndex();
        if (offset < sliceIndex.getEndOffset()) {
            List<Slice> slices = sliceIndex.findSlices(offset, minAppendTimeMicros, MAX_SLICES_PER_MESSAGE);
            if (!slices.isEmpty()) {
                return new TieredSlices(segmentId, slices);
            }
            offset = sliceIndex.getEndOffset();
        }
        for (Run run : segment.getRuns()) {
            if (run.getLastAppendTimeMicros() >= minAppendTimeMicros) {
                break;
            }
            offset = Math.max(offset, run.getEndOffset());
        }
        return isAtEnd(segment) ? new SegmentEnd(segmentId, segment.getEndOffset(), segment.getSuccessors()) : null;
    }

    /** Returns the index of an entry at or before the one with the next event, which is not tiered, or {@link Long#MAX_VALUE} if it does not exist yet. */
    long findEntryIndex(Segment segment) {
        for (Run run : segment.getRuns()) {
            if (offset < run.getEndOffset()) {
                return run.findEntryIndex(offset);
            }
        }
        return Long.MAX_VALUE;
    }
}
