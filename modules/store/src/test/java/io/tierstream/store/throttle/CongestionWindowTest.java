package io.tierstream.store.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionWindowTest {
    private static final long INTERVAL_NANOS = 50_000_000;

    private final CongestionWindow window = new CongestionWindow(16 << 20);

    @Test
    void growsToContainerLimitOnLongIdleLink() {
        runIntervals(30, 30e6);

        assertThat(window.getBytes()).isEqualTo(16 << 20);
    }

    @Test
    void settlesWhereItsOwnQueueAddsFewMilliseconds() {
        double bytesPerNano = 0.2;
        window.recordInterval(1e6, 0, INTERVAL_NANOS, false);
        for (int index = 0; index < 12_000; index++) {
            runIntervals(1, 1e6 + window.getBytes() / bytesPerNano);
            assertThat(window.getBytes() / bytesPerNano).isBetween(2e6, 5e6);
        }
    }

    @Test
    void keepsGuaranteedRateWhenSomethingElseSlowsCommits() {
        window.recordInterval(1e6, 0, INTERVAL_NANOS, false);

        runIntervals(20, 100e6);

        assertThat(window.getBytes()).isEqualTo((32 << 20) / 10);
    }

    @Test
    void guaranteesOnlyItsPartOfTheRateOfItsNode() {
        window.recordInterval(1e6, 0, INTERVAL_NANOS, false);
        window.setNodeFraction(0.25);

        runIntervals(20, 100e6);

        assertThat(window.getBytes()).isEqualTo((8 << 20) / 10);
    }

    @Test
    void keepsItsBaseLatencyDuringASurgeInAnotherContainer() {
        window.setBaseLatencyNanos(1e6);

        for (int index = 0; index < 20; index++) {
            window.recordSurge();
            window.recordInterval(10e6, 0, INTERVAL_NANOS, false);
        }

        assertThat(window.getBaseLatencyNanos()).isLessThan(1.5e6);
    }

    @Test
    void growsAgainWhenShrinkingDoesNotLowerLatency() {
        window.recordInterval(1e6, 0, INTERVAL_NANOS, false);

        runIntervals(50, 15e6);

        assertThat(window.getBytes()).isEqualTo(16 << 20);
    }

    @Test
    void staysSmallWhileOversizedRequestsCauseLatency() {
        window.recordInterval(1e6, 0, INTERVAL_NANOS, false);

        for (int index = 0; index < 50; index++) {
            window.recordRequest(4 << 20);
            runIntervals(1, 15e6);
        }

        assertThat(window.getBytes()).isLessThan(1 << 20);
    }

    @Test
    void shrinksWhileLoopIsNearlySaturated() {
        runIntervals(30, 1e6);

        for (int index = 0; index < 20; index++) {
            window.recordInterval(1e6, 90, INTERVAL_NANOS, true);
        }

        assertThat(window.getBytes()).isEqualTo(64 << 10);
    }

    private void runIntervals(int count, double latencyNanos) {
        for (int index = 0; index < count; index++) {
            window.recordInterval(latencyNanos, 0, INTERVAL_NANOS, true);
        }
    }
}
