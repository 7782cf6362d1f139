package io.tierstream.protocol.message;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.EventTimeRanges;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The read protocol. A reader has its own connection to each container, on which it subscribes to segments; only
 * {@link FetchSlice} is wrapped in a request. Everything that a container sends is committed.
 *
 * <p>A subscription ends with {@link Unsubscribe}, {@link TieredSlices}, {@link SegmentEnd} or the connection. A
 * subscription to a segment that does not exist yet, or is pending, waits for it.
 */
public sealed interface ReadMessage extends Message {
    /**
     * Subscribes to a segment, replacing an earlier subscription to it on this connection.
     *
     * @param minAppendTimeMicros the container skips whole blocks and slices that are older
     * @param endTimeMicros the reader needs no event from this append time on; see {@link EndTimeReached}
     * @param eventTimes the only event times that the reader needs, or null; see {@link TieredSlices}
     */
    @TypeId(20)
    record Subscribe(
            long segmentId,
            long offset,
            long minAppendTimeMicros,
            long endTimeMicros,
            EventTimeRanges.@Nullable Range eventTimes)
            implements ReadMessage {}

    /** Ends a subscription. Messages that were already sent for it may still arrive. */
    @TypeId(21)
    record Unsubscribe(long segmentId) implements ReadMessage {}

    /**
     * Adds to the connection's credit, which starts at 0. The container sends {@link Events} while the credit is positive,
     * and subtracts their payload length, so the last one may overdraw it.
     */
    @TypeId(22)
    record GrantCredit(long byteCount) implements ReadMessage {}

    /**
     * Limits how far a push may overdraw the connection's credit, which a reader needs if it shares its memory with others.
     * In place of a larger push, the container sends {@link CreditNeeded}, and again after each message of the reader.
     */
    @TypeId(38)
    record LimitOverdraft(int byteCount) implements ReadMessage {}

    /** The next push has {@code byteCount} bytes, and waits until the credit and the overdraft limit cover it. */
    @TypeId(39)
    record CreditNeeded(int byteCount) implements ReadMessage {}

    /**
     * A sequence of {@code EventBlock} of subscribed segments, in offset order within each segment. The first block of a
     * subscription may start before the requested offset.
     */
    @TypeId(23)
    record Events(ByteBuf blocks) implements ReadMessage {
        @Override
        public void release() {
            blocks.release();
        }
    }

    /** Defines the dictionary of the packed values that name {@code slot} in later {@link Events}. Credit counts them unpacked. */
    @TypeId(422)
    record DictionaryDefined(int slot, Bytes dictionary) implements ReadMessage {}

    /** The blocks of an {@link Events} as a {@code CompressedPayload}. Their original length counts against the credit. */
    @TypeId(28)
    record CompressedEvents(ByteBuf payload) implements ReadMessage {
        @Override
        public void release() {
            payload.release();
        }
    }

    /** The blocks of an {@link Events} as {@code CompactBlocks}. Their original length counts against the credit. */
    @TypeId(1300)
    record CompactEvents(ByteBuf payload) implements ReadMessage {
        @Override
        public void release() {
            payload.release();
        }
    }

    /**
     * The next events of the segment are in object storage. The reader fetches these consecutive slices, of which the
     * first may start before its position, and then subscribes again at the end of the last one. If the subscription
     * selects event times, the slices between the first and the last that hold none of them are omitted.
     *
     * @param startMicros the stream's start time. The first slice can begin with earlier events, which have expired.
     */
    @TypeId(24)
    record TieredSlices(long segmentId, List<Slice> slices, long startMicros) implements ReadMessage {}

    /**
     * The segment is sealed at {@code endOffset}, and the subscription has received or skipped everything.
     *
     * @param successors all segments created by the scaling operation, including any that do not overlap this one
     */
    @TypeId(25)
    record SegmentEnd(long segmentId, long endOffset, List<SegmentInfo> successors) implements ReadMessage {}

    /**
     * Ends a subscription: every event of the segment from {@code offset} on is at or after its end time. It saves a read of
     * the journal. A container that cannot tell from its window summaries sends such an event instead.
     */
    @TypeId(29)
    record EndTimeReached(long segmentId, long offset) implements ReadMessage {}

    /** Asks the history service of any store node for a slice. The result is {@link SliceData}. */
    @TypeId(26)
    record FetchSlice(Slice slice) implements ReadMessage {}

    /** The bytes of a slice as stored, verified against its checksum if it {@linkplain Slice#hasChecksum has one}. */
    @TypeId(27)
    record SliceData(ByteBuf bytes) implements ReadMessage {
        @Override
        public void release() {
            bytes.release();
        }
    }
}
