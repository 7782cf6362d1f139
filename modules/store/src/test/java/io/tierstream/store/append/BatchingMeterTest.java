package io.tierstream.store.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.runtime.BatchPolicy.Intervals;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingMeterTest {
    private final BatchingMeter meter = new BatchingMeter(0);

    @ParameterizedTest
    @CsvSource({"1, 0", "8, 0", "16, 35", "24, 70", "50, 70", "175, 85", "300, 100", "5000, 100"})
    void lengthensTheIntervalsWithTheEventRate(int eventsPerMilli, int expectedPercent) {
        recordOneSecond(eventsPerMilli, 1);

        assertIntervals(expectedPercent);
    }

    @ParameterizedTest
    @CsvSource({"1, 250, 350", "4, 250, 700", "64, 250, 2800", "64, 40, 1120", "64, 4, 0"})
    void lengthensTheRequestIntervalWithTheRootsOfConnectionsAndEvents(
            int connectionCount, int eventsPerMilli, long expectedMicros) {
        recordOneSecond(eventsPerMilli, connectionCount);

        assertThat(meter.getIntervals().requestNanos()).isEqualTo(1000 * expectedMicros);
    }

    @Test
    void returnsToZeroWithTheFirstEventAfterAnIdlePeriod() {
        recordOneSecond(100, 1);

        meter.recordEvents(1, TimeUnit.SECONDS.toNanos(3));

        assertThat(meter.getIntervals()).isEqualTo(Intervals.NONE);
    }

    @ParameterizedTest
    @CsvSource({"40, 3000, 70", "40, 7000, 175", "16, 7000, 87", "5, 7000, 0"})
    void lengthensTheIntervalsWithTheTransitTimeOnlyWhileBusy(
            int eventsPerMilli, int transitMicros, int expectedPercent) {
        for (int index = 0; index < 1000; index++) {
            meter.recordCommit(transitMicros, 0);
        }

        recordOneSecond(eventsPerMilli, 1);

        assertIntervals(expectedPercent);
    }

    @ParameterizedTest
    @CsvSource({"300, 1000, 1000, 1000", "300, 3000, 1850, 1950", "300, 15000, 2000, 2000", "5, 15000, 0, 0"})
    void cutsLessOftenForSlowSyncsOnlyWhileBusy(int eventsPerMilli, int syncMicros, long minMicros, long maxMicros) {
        for (int index = 0; index < 1000; index++) {
            meter.recordCommit(0, syncMicros);
        }

        recordOneSecond(eventsPerMilli, 1);

        assertThat(meter.getIntervals().cutNanos()).isBetween(1000 * minMicros, 1000 * maxMicros);
    }

    private void assertIntervals(long expectedPercent) {
        assertThat(meter.getIntervals().cutNanos()).isEqualTo(10_000 * expectedPercent);
        assertThat(meter.getIntervals().pushNanos()).isEqualTo(30_000 * expectedPercent);
    }

    private void recordOneSecond(int eventsPerMilli, int connectionCount) {
        int[] windowNumbers = new int[connectionCount];
        for (int millis = 0; millis < 1000; millis++) {
            for (int index = 0; index < connectionCount; index++) {
                windowNumbers[index] = meter.recordRequest(windowNumbers[index]);
            }
            meter.recordEvents(eventsPerMilli, TimeUnit.MILLISECONDS.toNanos(millis));
        }
    }
}
