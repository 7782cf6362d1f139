package io.tierstream.s3emulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BandwidthLimiterTest {
    private long nowNanos;
    private final BandwidthLimiter limiter = new BandwidthLimiter(() -> nowNanos);

    @Test
    void grantsReservationsInOrderAtTheRate() {
        limiter.setRate(1_000_000);
        long first = limiter.reserveBytes(1000);
        long second = limiter.reserveBytes(1000);

        assertThat(limiter.getDelayNanos(second)).isEqualTo(2_000_000);
        nowNanos += 1_000_000;
        assertThat(limiter.getDelayNanos(first)).isZero();
        assertThat(limiter.getDelayNanos(second)).isEqualTo(1_000_000);
    }

    @Test
    void keepsOnlyTenMillisecondsOfUnusedCapacity() {
        limiter.setRate(1_000_000);
        nowNanos += 60_000_000_000L;

        assertThat(limiter.getDelayNanos(limiter.reserveBytes(11_000))).isEqualTo(1_000_000);
    }

    @Test
    void appliesANewRateToWaitingReservations() {
        limiter.setRate(1);
        long reservation = limiter.reserveBytes(1000);
        assertThat(limiter.getDelayNanos(reservation)).isEqualTo(BandwidthLimiter.MAX_DELAY_NANOS);

        limiter.setRate(0);

        assertThat(limiter.getDelayNanos(reservation)).isZero();
    }
}
