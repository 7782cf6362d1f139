package io.tierstream.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchPolicyTest {
    @ParameterizedTest
    @CsvSource({"2000, 0, 2000", "2000, 5, 2000", "2000, 15, 6000", "2000, 1000, 10000", "0, 1000, 0"})
    void lengthensThePushIntervalWithTheReaders(long baseMicros, int readerCount, long expectedMicros) {
        assertThat(BatchPolicy.computePushNanos(1000 * baseMicros, readerCount)).isEqualTo(1000 * expectedMicros);
    }
}
