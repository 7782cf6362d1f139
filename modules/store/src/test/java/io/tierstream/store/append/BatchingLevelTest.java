package io.tierstream.store.append;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingLevelTest {
    private final BatchingLevel level = new BatchingLevel(0);

    @ParameterizedTest
    @CsvSource({"1, 0", "12, 0", "21, 30", "30, 60", "100, 60", "250, 80", "400, 100", "5000, 100"})
    void growsWithTheEventRate(int eventsPerMilli, int expectedPercent) {
        recordOneSecond(eventsPerMilli);

        assertThat(level.getPercent()).isEqualTo(expectedPercent);
    }

    @Test
    void returnsToZeroWithTheFirstEventAfterAnIdlePeriod() {
        recordOneSecond(100);

        level.recordEvents(1, TimeUnit.SECONDS.toNanos(2));

        assertThat(level.getPercent()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"40, 3000, 60, 0", "40, 7000, 100, 100", "21, 7000, 50, 50", "5, 7000, 0, 0"})
    void growsWithTheTransitTimeOnlyWhileBusy(
            int eventsPerMilli, int transitMicros, int expectedPercent, int expectedSlowNetworkPercent) {
        for (int index = 0; index < 1000; index++) {
            level.recordCommit(transitMicros);
        }

        recordOneSecond(eventsPerMilli);

        assertThat(level.getPercent()).isEqualTo(expectedPercent);
        assertThat(level.getSlowNetworkPercent()).isEqualTo(expectedSlowNetworkPercent);
    }

    private void recordOneSecond(int eventsPerMilli) {
        for (int millis = 0; millis < 1000; millis++) {
            level.recordEvents(eventsPerMilli, TimeUnit.MILLISECONDS.toNanos(millis));
        }
    }
}
