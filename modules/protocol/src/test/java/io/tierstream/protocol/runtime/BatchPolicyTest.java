package io.tierstream.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchPolicyTest {
    @ParameterizedTest
    @CsvSource({"3, 30000, 2000", "24, 5000, 6000", "24, 10000, 8000", "24, 12500, 10000", "24, 30000, 12000"})
    void lengthensOnlyTheLongestRoundsWithTheRoundTrip(int containerCount, long roundTripMicros, long expectedMicros) {
        assertThat(BatchPolicy.computeRoundNanos(2_000_000, containerCount, 1000 * roundTripMicros, 12_000_000))
                .isEqualTo(1000 * expectedMicros);
    }

    @ParameterizedTest
    @CsvSource({
        "10, 200, 200",
        "10, 700, 300",
        "10, 1200, 0",
        "180, 1200, 300",
        "300, 1000, 1000",
        "300, 1500, 500",
        "900, 4000, 0"
    })
    void delaysAWriteForTheRestOfItsIntervalButNoLongerThanTheLastOneTook(
            long megabytesPerSecond, long writeMicros, long expectedMicros) {
        assertThat(BatchPolicy.computeWriteDelayNanos(1_000_000 * megabytesPerSecond, 1000 * writeMicros))
                .isEqualTo(1000 * expectedMicros);
    }

    @ParameterizedTest
    @CsvSource({"2000, 0, 2000", "2000, 5, 2000", "2000, 15, 6000", "2000, 1000, 10000", "0, 1000, 0"})
    void lengthensThePushIntervalWithTheReaders(long baseMicros, int readerCount, long expectedMicros) {
        assertThat(BatchPolicy.computePushNanos(1000 * baseMicros, readerCount)).isEqualTo(1000 * expectedMicros);
    }
}
