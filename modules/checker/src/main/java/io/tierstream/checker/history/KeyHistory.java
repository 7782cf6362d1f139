package io.tierstream.checker.history;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The events of one key, which has one writer: when each was sent and confirmed, and its reported positions. An event is
 * confirmed by its acknowledgement or its first delivery, whichever is earlier. Thread-safe.
 */
public final class KeyHistory {
    /** Two different positions that were reported for the event at {@code index}. */
    public record Conflict(int index, Position first, Position later) {}

    // The fields of one event in the array, which is much smaller than an object for each event.
    private static final int SEND_MICROS = 0;
    private static final int CONFIRM_MICROS = 1;
    private static final int SEGMENT_ID = 2;
    private static final int OFFSET = 3;
    private static final int APPEND_MICROS = 4;
    private static final int KAFKA_POSITION = 5;
    private static final int FIELD_COUNT = 6;
    private static final int PARTITION_BIT_COUNT = 16;
    private static final long ABSENT = Interval.NEVER;

    private final String key;
    private long[] fields = new long[0];
    private int sentCount;
    private int confirmedCount;
    private @Nullable Conflict firstConflict;

    KeyHistory(String key) {
        this.key = key;
    }

    /** Returns the index of the new event. */
    public synchronized int recordSend(long nowMicros) {
        int start = sentCount * FIELD_COUNT;
        if (start == fields.length) {
            fields = Arrays.copyOf(fields, (sentCount + sentCount / 4 + 4) * FIELD_COUNT);
            Arrays.fill(fields, start, fields.length, ABSENT);
        }
        fields[start + SEND_MICROS] = nowMicros;
        return sentCount++;
    }

    public synchronized void recordConfirmation(int index, long nowMicros) {
        fields[index * FIELD_COUNT + CONFIRM_MICROS] = Math.min(getConfirmMicros(index), nowMicros);
        confirmedCount = Math.max(confirmedCount, index + 1);
    }

    public synchronized void recordPosition(int index, Position position) {
        Position first = position instanceof Position.Native ? findPosition(index) : findKafkaPosition(index);
        if (first != null) {
            if (firstConflict == null && !first.equals(position)) {
                firstConflict = new Conflict(index, first, position);
            }
            return;
        }
        int start = index * FIELD_COUNT;
        switch (position) {
            case Position.Native(long segmentId, long offset, long appendMicros) -> {
                fields[start + SEGMENT_ID] = segmentId;
                fields[start + OFFSET] = offset;
                fields[start + APPEND_MICROS] = appendMicros;
            }
            case Position.Kafka(int partition, long offset) ->
                fields[start + KAFKA_POSITION] = (offset << PARTITION_BIT_COUNT) | partition;
        }
    }

    public String getKey() {
        return key;
    }

    public synchronized int getSentCount() {
        return sentCount;
    }

    /** Returns the highest confirmed index plus one. */
    public synchronized int getConfirmedCount() {
        return confirmedCount;
    }

    public synchronized long getSendMicros(int index) {
        return fields[index * FIELD_COUNT + SEND_MICROS];
    }

    /** Returns {@link Interval#NEVER} for an event that may not be stored. */
    public synchronized long getConfirmMicros(int index) {
        return fields[index * FIELD_COUNT + CONFIRM_MICROS];
    }

    public synchronized Position.@Nullable Native findPosition(int index) {
        int start = index * FIELD_COUNT;
        return fields[start + SEGMENT_ID] == ABSENT
                ? null
                : new Position.Native(
                        fields[start + SEGMENT_ID], fields[start + OFFSET], fields[start + APPEND_MICROS]);
    }

    public synchronized Position.@Nullable Kafka findKafkaPosition(int index) {
        long packed = fields[index * FIELD_COUNT + KAFKA_POSITION];
        return packed == ABSENT
                ? null
                : new Position.Kafka((int) (packed & ((1 << PARTITION_BIT_COUNT) - 1)), packed >> PARTITION_BIT_COUNT);
    }

    public synchronized @Nullable Conflict findConflict() {
        return firstConflict;
    }
}
