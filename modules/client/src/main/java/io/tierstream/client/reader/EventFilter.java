package io.tierstream.client.reader;

import io.netty.buffer.ByteBuf;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.protocol.codec.Fields;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.EventTimeRanges;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The keys, append times and event times that a reader selects. Immutable. */
public final class EventFilter {
    private final byte[] keyPrefix;
    private final boolean exactKey;
    private final KeyRange routingRange;
    private final KeyRange keyRange;
    private final boolean ordered;
    private final TimeBounds times;
    private final EventTimeRanges.@Nullable Range eventTimes;
    private final @Nullable Long eventFromAgeMillis;

    public EventFilter(ReaderOptions options, Routing routing) {
        this(options, routing, Long.MIN_VALUE);
    }

    /** Creates a filter that also excludes the events before {@code startMicros}, which have expired. */
    EventFilter(ReaderOptions options, Routing routing, long startMicros) {
        this.keyPrefix = options.keyPrefix().getArray();
        this.exactKey = options.exactKey();
        // A Kafka producer may have put a key in any partition.
        this.routingRange = exactKey && routing != Routing.PARTITIONED
                ? KeyRange.ofKey(routing.getRoutingBytes(keyPrefix))
                : routing.getPrefixRange(options.keyPrefix());
        this.keyRange = exactKey ? KeyRange.ofKey(options.keyPrefix()) : KeyRange.ofPrefix(options.keyPrefix());
        this.ordered = routing == Routing.ORDERED;
        TimeBounds bounds = TimeBounds.of(options.fromTime(), options.toTime());
        GroupStart.Cut cut = options.fromCut();
        this.times = new TimeBounds(
                cut == null ? Math.max(bounds.fromMicros(), startMicros) : cut.fromMicros(), bounds.toMicros());
        this.eventTimes = convertEventTimes(options);
        Duration fromAge = options.eventTimes().fromAge();
        this.eventFromAgeMillis = fromAge == null ? null : TimeUnit.MILLISECONDS.convert(fromAge);
    }

    private static EventTimeRanges.@Nullable Range convertEventTimes(ReaderOptions options) {
        if (options.eventTimes().equals(ReaderOptions.EventTimes.ALL)) {
            return null;
        }
        TierstreamException orderError = options.eventTimes().findOrderError();
        if (orderError != null) {
            throw orderError;
        }
        TimeBounds bounds =
                TimeBounds.of(options.eventTimes().from(), options.eventTimes().to());
        long minMicros = EventRecord.NO_EVENT_TIME + 1;
        return new EventTimeRanges.Range(
                Math.max(bounds.fromMicros(), minMicros),
                options.eventTimes().to() == null ? Long.MAX_VALUE : Math.max(bounds.toMicros(), minMicros) - 1);
    }

    /** Returns the conditions by which a group member counts an event as processed without delivering it. */
    public GroupFilter createGroupFilter() {
        return new GroupFilter(Bytes.copyOf(keyPrefix, keyPrefix.length), exactKey, eventTimes, eventFromAgeMillis);
    }

    /** Returns a range that holds the routing bytes of every selected key. */
    public KeyRange getRoutingRange() {
        return routingRange;
    }

    public KeyRange getKeyRange() {
        return keyRange;
    }

    /** Returns the selected keys, or null if they include every key of {@code segment}. */
    @Nullable
    KeyRange findPartialKeyRange(SegmentInfo segment) {
        return keyRange.encloses(ordered ? segment.range() : KeyRange.ALL) ? null : keyRange;
    }

    TimeBounds getTimes() {
        return times;
    }

    /** Returns the selected event times, or null if the reader does not select by event time. */
    EventTimeRanges.@Nullable Range getEventTimes() {
        return eventTimes;
    }

    boolean matchesEventTime(long eventTimeMicros) {
        return eventTimes == null || eventTimes.contains(eventTimeMicros);
    }

    /** Returns false if no event of {@code slice} has a selected event time. */
    boolean mayMatchEventTime(Slice slice) {
        return eventTimes == null || EventTimeRanges.mayOverlap(slice.eventTimes(), eventTimes);
    }

    /** Tests the key and the event time of the {@link EventRecord} at {@code index}. */
    boolean matchesRecord(ByteBuf buffer, int index) {
        if (!matchesKeyLength(EventRecord.getKeyLength(buffer, index))) {
            return false;
        }
        for (int offset = 0; offset < keyPrefix.length; offset++) {
            if (Fields.getByte(buffer, EventRecord.getKeyIndex(index) + offset) != keyPrefix[offset]) {
                return false;
            }
        }
        return eventTimes == null || eventTimes.contains(EventRecord.getEventTimeMicros(buffer, index));
    }

    /** Tests {@code key}, which counts as empty when it is null. */
    boolean matchesKey(byte @Nullable [] key) {
        int length = keyPrefix.length;
        if (key == null) {
            return length == 0;
        }
        return matchesKeyLength(key.length) && Arrays.equals(key, 0, length, keyPrefix, 0, length);
    }

    private boolean matchesKeyLength(int length) {
        return exactKey ? length == keyPrefix.length : length >= keyPrefix.length;
    }
}
