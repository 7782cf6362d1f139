package io.tierstream.bench.chaos;

import io.tierstream.bench.KeySpace;
import io.tierstream.bench.check.EventLedger;
import io.tierstream.bench.payload.PayloadFormat;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * A stream, and the record of what its clients have sent and received. Thread-safe.
 *
 * @param sentCounts for each key index, the number of events handed to a writer
 * @param acknowledgedCounts for each key index, the number of first events that are acknowledged
 */
record CheckedStream(
        String name,
        KeySpace keySpace,
        PayloadFormat format,
        long seed,
        IntUnaryOperator sentCounts,
        IntUnaryOperator acknowledgedCounts,
        EventLedger ledger) {
    /** Returns the present value of {@code counts} for each key index. */
    int[] copyCounts(IntUnaryOperator counts) {
        return IntStream.range(0, keySpace.getKeyCount()).map(counts).toArray();
    }

    long sumCounts(IntUnaryOperator counts) {
        return IntStream.range(0, keySpace.getKeyCount())
                .mapToLong(counts::applyAsInt)
                .sum();
    }

    /** Describes the first key whose count is below the expected one. */
    Optional<String> findLaggingKey(IntUnaryOperator counts, int[] expectedCounts) {
        return IntStream.range(0, expectedCounts.length)
                .filter(keyIndex -> counts.applyAsInt(keyIndex) < expectedCounts[keyIndex])
                .mapToObj(keyIndex -> "stream=%s key=%s has count=%d of expected=%d"
                        .formatted(
                                name,
                                keySpace.getKeys().get(keyIndex),
                                counts.applyAsInt(keyIndex),
                                expectedCounts[keyIndex]))
                .findFirst();
    }
}
