package io.tierstream.protocol.message;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lookups of the latest event of each key among those that one container holds. A null key counts as the empty key. */
public sealed interface LatestMessage extends Message {
    int MAX_PAGE_EVENTS = 1024;
    int MAX_PAGE_BYTES = 1 << 20;

    /**
     * The position of an event.
     *
     * @param record its plain {@code EventRecord}, or null if that must be loaded with {@link LoadLatestEvents}
     */
    record LatestEvent(
            Bytes key,
            long appendTimeMicros,
            long segmentId,
            long offset,
            @Nullable Bytes record) {
        /** No component decreases along a key. The time orders a key that is in several partitions. */
        private static final Comparator<LatestEvent> APPEND_ORDER = Comparator.comparingLong(
                        LatestEvent::appendTimeMicros)
                .thenComparingLong(LatestEvent::segmentId)
                .thenComparingLong(LatestEvent::offset);

        /** Returns the later of two events of one key, and this one if they are the same. */
        public LatestEvent selectLater(LatestEvent other) {
            return APPEND_ORDER.compare(other, this) > 0 ? other : this;
        }

        public LatestEvent withRecord(@Nullable Bytes newRecord) {
            return new LatestEvent(key, appendTimeMicros, segmentId, offset, newRecord);
        }

        public int getByteCount() {
            return key.getLength() + (record == null ? 0 : record.getLength());
        }
    }

    /**
     * Asks for the latest unexpired event of the first keys in {@code keys}, among at least those that the container had committed
     * when the request arrived. The result is {@link LatestEvents}.
     *
     * @param keys a range of keys, not of routing bytes
     * @param segmentIds the segments whose successors the caller needs
     * @param maxBytes the page ends with the event that reaches this size
     * @param configVersion of the settings in the caller's layout
     * @param recentOnly whether the page may omit the events that need the key index
     */
    @TypeId(1380)
    record FindLatestEvents(
            long streamId,
            KeyRange keys,
            List<Long> segmentIds,
            int maxBytes,
            @Since(value = 5, ignorable = true) long configVersion,
            @Since(value = 5, ignorable = true) boolean recentOnly)
            implements LatestMessage {}

    /**
     * One page, in key order.
     *
     * @param nextKey where the next page starts, or null after the last one
     * @param successors of the sealed segments among those of the request
     * @param maxStartTimeMicros the stream's start time may have moved up to this since the caller's layout. The page may omit
     *     earlier events, so an earlier event of any container needs a check against the controller's start time.
     * @param maxOmittedTimeMicros the page may lack events up to this append time because of {@code recentOnly}; otherwise 0
     * @param maxLimitTimeMicros a retention limit may have moved the start time up to this. An earlier event of any container
     *     needs the same check, unless it is at or after the {@code minUntieredTimeMicros} of its own page.
     * @param minUntieredTimeMicros no retention limit has passed this append time; {@link Long#MAX_VALUE} if none is known
     */
    @TypeId(1381)
    record LatestEvents(
            List<LatestEvent> events,
            @Nullable Bytes nextKey,
            List<SegmentInfo> successors,
            @Since(value = 5, ignorable = true) long maxStartTimeMicros,
            @Since(value = 5, ignorable = true) long maxOmittedTimeMicros,
            @Since(value = 5, ignorable = true) long maxLimitTimeMicros,
            @Since(value = 5, ignorable = true) long minUntieredTimeMicros)
            implements LatestMessage {}

    /** Asks for the records of events that {@link LatestEvents} named without them. The result is {@link LoadedEvents}. */
    @TypeId(1382)
    record LoadLatestEvents(long streamId, List<LatestEvent> events, int maxBytes) implements LatestMessage {}

    /** The first events of the request, at least one. One that still has no record has expired. */
    @TypeId(1383)
    record LoadedEvents(List<LatestEvent> events) implements LatestMessage {}
}
