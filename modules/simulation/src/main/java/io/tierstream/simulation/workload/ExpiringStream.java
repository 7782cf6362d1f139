package io.tierstream.simulation.workload;

import io.tierstream.client.Event;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.simulation.history.Violation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** What is known of one stream that is truncated and deleted. Events are numbered in the order in which they are sent. */
final class ExpiringStream {
    static final int KEY_COUNT = 4;

    final StreamInfo info;
    final NavigableSet<Integer> acknowledgedNumbers = new TreeSet<>();
    final Map<Integer, Long> appendTimesByNumber = new TreeMap<>();
    int sentCount;

    /** The latest time of a truncation that was requested, and of one that was acknowledged. */
    long requestedStartMicros = Long.MIN_VALUE;

    long confirmedStartMicros = Long.MIN_VALUE;
    boolean deletionRequested;

    ExpiringStream(StreamInfo info) {
        this.info = info;
    }

    static byte[] getKey(int number) {
        return new byte[] {(byte) ('a' + number % KEY_COUNT)};
    }

    byte[] encodeValue(int number) {
        return ByteBuffer.allocate(200).putLong(info.streamId()).putInt(number).array();
    }

    /** Returns the number of an event, which must be one of this stream. */
    int decodeNumber(Event event) {
        int number = ByteBuffer.wrap(Objects.requireNonNull(event.value())).getInt(Long.BYTES);
        if (number >= sentCount
                || !Arrays.equals(event.value(), encodeValue(number))
                || !Arrays.equals(event.key(), getKey(number))) {
            throw new Violation(Violation.Kind.UNKNOWN_EVENT, "%s is not an event of %s".formatted(event, info));
        }
        return number;
    }

    /** Returns a time at or after the stream's start, as far as that is known without asking the controller. */
    long getMaxStartMicros() {
        return info.config().retentionMillis() > 0 || info.config().retentionBytes() > 0
                ? Long.MAX_VALUE
                : requestedStartMicros;
    }

    /** Accepts an error that faults or the deletion explain. */
    void checkError(String operation, TierstreamException error) {
        checkError(operation, error, _ -> false, Long.MIN_VALUE);
    }

    /** Also accepts {@code DATA_EXPIRED} if an unread event at or after {@code fromMicros} can have expired. */
    void checkError(String operation, TierstreamException error, IntPredicate isUnread, long fromMicros) {
        boolean explained = switch (error.getCode()) {
            case STREAM_NOT_FOUND -> deletionRequested;
            case DATA_EXPIRED ->
                deletionRequested
                        || IntStream.range(0, sentCount)
                                .filter(isUnread)
                                .anyMatch(number -> mayHaveExpired(number, fromMicros));
            default -> error.isRetryable();
        };
        if (!explained) {
            throw new Violation(
                    Violation.Kind.UNEXPECTED_ERROR,
                    "%s of %s failed with %s: %s".formatted(operation, info, error.getCode(), error.getMessage()));
        }
    }

    /** An event that no reader has seen can have any append time. */
    private boolean mayHaveExpired(int number, long fromMicros) {
        long timeMicros = appendTimesByNumber.getOrDefault(number, fromMicros);
        return timeMicros >= fromMicros && timeMicros < getMaxStartMicros();
    }
}
