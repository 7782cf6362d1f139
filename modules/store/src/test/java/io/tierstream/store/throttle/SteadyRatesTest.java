package io.tierstream.store.throttle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class SteadyRatesTest {
    private static final long INTERVAL_NANOS = 50_000_000;
    private static final int INTERVAL_COUNT = 400;

    @Test
    void countsNothingOfStreamThatAnyContainerHoldsBack() {
        var rates = new SteadyRates();
        for (long index = 0; index < INTERVAL_COUNT; index++) {
            long nowNanos = index * INTERVAL_NANOS;
            rates.recordBytes(1, 500_000, false, nowNanos);
            rates.recordBytes(1, 500_000, false, nowNanos);
            rates.recordBytes(2, 500_000, true, nowNanos);
            rates.recordBytes(2, 500_000, false, nowNanos);
        }

        long endNanos = INTERVAL_COUNT * INTERVAL_NANOS;
        assertThat(rates.getBytesPerSecond(1, endNanos)).isCloseTo(20e6, withinPercentage(3));
        assertThat(rates.getBytesPerSecond(2, endNanos)).isZero();
    }

    @Test
    void keepsRateOfStreamThatIsHeldBackWhileItCatchesUp() {
        var rates = new SteadyRates();
        for (long index = 0; index < 2 * INTERVAL_COUNT; index++) {
            boolean paused = index >= INTERVAL_COUNT;
            rates.recordBytes(1, paused ? 1_500_000 : 1_000_000, paused, index * INTERVAL_NANOS);
        }

        assertThat(rates.getBytesPerSecond(1, 2 * INTERVAL_COUNT * INTERVAL_NANOS))
                .isCloseTo(20e6, withinPercentage(3));
    }

    @Test
    void streamIsAloneOnceOthersHaveBeenIdle() {
        var rates = new SteadyRates();
        rates.recordAppend(1, 0);
        assertThat(rates.hasOtherStreams(1, 0)).isFalse();
        assertThat(rates.hasOtherStreams(2, 0)).isTrue();

        rates.recordAppend(2, 20_000_000_000L);
        assertThat(rates.hasOtherStreams(2, 29_000_000_000L)).isTrue();
        assertThat(rates.hasOtherStreams(2, 31_000_000_000L)).isFalse();
        assertThat(rates.hasOtherStreams(1, 31_000_000_000L)).isTrue();
    }
}
