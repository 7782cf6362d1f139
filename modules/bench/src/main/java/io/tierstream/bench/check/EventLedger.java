package io.tierstream.bench.check;

import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.Event;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The position and append time under which each event of a stream was first read, by any reader, and the segments that
 * are known to be sealed. It takes 16 to 32 bytes for each event. Thread-safe.
 */
public final class EventLedger {
    private static final int OFFSET_BITS = 36;
    private static final long ABSENT = 0;

    private final KeyEvents[] keys;
    private final Map<Long, Long> sealMicrosBySegment = new ConcurrentHashMap<>();

    public EventLedger(int keyCount) {
        keys = Stream.generate(KeyEvents::new).limit(keyCount).toArray(KeyEvents[]::new);
    }

    /** Records an event, and returns false if it was read before at another position or with another append time. */
    public boolean recordEvent(EventStamp stamp, Event event) {
        long position = 1 + (event.segmentId() << OFFSET_BITS) + event.offset();
        return keys[stamp.keyIndex()].recordEvent(stamp.sequence(), position, event.appendTimeMicros());
    }

    /** Records that a segment's seal was confirmed at {@code runMicros}, on the clock of {@link EventStamp#dueMicros}. */
    public void recordSeal(long segmentId, long runMicros) {
        sealMicrosBySegment.putIfAbsent(segmentId, runMicros);
    }

    /** Returns whether a segment was known to be sealed before {@code runMicros}. */
    public boolean isSealedBefore(long segmentId, long runMicros) {
        return sealMicrosBySegment.getOrDefault(segmentId, Long.MAX_VALUE) < runMicros;
    }

    /** Returns the number of a key's first events that are all recorded. */
    public int getRecordedCount(int keyIndex) {
        return keys[keyIndex].getRecordedCount();
    }

    /** Returns how many of the events that {@link #getRecordedCount} counts were appended before {@code timeMicros}. */
    public int countEventsBefore(int keyIndex, long timeMicros) {
        return keys[keyIndex].countEventsBefore(timeMicros);
    }

    private static final class KeyEvents {
        private long[] positions = new long[0];
        private long[] appendTimes = new long[0];
        private int recordedCount;

        synchronized boolean recordEvent(int sequence, long position, long appendTimeMicros) {
            if (sequence >= positions.length) {
                positions = Arrays.copyOf(positions, 2 * sequence + 1);
                appendTimes = Arrays.copyOf(appendTimes, positions.length);
            }
            if (positions[sequence] == ABSENT) {
                positions[sequence] = position;
                appendTimes[sequence] = appendTimeMicros;
            }
            while (recordedCount < positions.length && positions[recordedCount] != ABSENT) {
                recordedCount++;
            }
            return positions[sequence] == position && appendTimes[sequence] == appendTimeMicros;
        }

        synchronized int getRecordedCount() {
            return recordedCount;
        }

        synchronized int countEventsBefore(long timeMicros) {
            int count = recordedCount;
            while (count > 0 && appendTimes[count - 1] >= timeMicros) {
                count--;
            }
            return count;
        }
    }
}
