package io.tierstream.store.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendPacerTest {
    private static final int BATCH_BYTES = 10_000;
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long AMPLE_BYTES = 1L << 40;

    private final AppendPacer pacer = new AppendPacer(0);
    private long nowNanos;

    @Test
    void spreadsTheRemainingSpaceOverFourSeconds() {
        sendBatches(5, 10_000_000, false, AMPLE_BYTES);

        assertThat(sendBatches(1, 10_000_000, true, 8_000_000)).isBetween(2_000_000L, 2_100_000L);
    }

    @Test
    void limitsTheCatchUpToAboutTwiceTheEarlierRateUntilWritersHaveCaughtUp() {
        assertThat(sendBatches(5, 10_000_000, false, AMPLE_BYTES)).isEqualTo(50_000_000);
        sendBatches(5, 10_000_000, true, 1_000_000);

        assertThat(sendBatches(1, 1_000_000_000, false, AMPLE_BYTES)).isBetween(19_000_000L, 23_000_000L);
        sendBatches(3, 10_000_000, false, AMPLE_BYTES);
        assertThat(sendBatches(1, 1_000_000_000, false, AMPLE_BYTES)).isEqualTo(1_000_000_000);
    }

    @Test
    void catchesUpAlthoughTheLoadExceedsTheRateOfItsShareOfTheSpace() {
        sendBatches(5, 10_000_000, false, 20_000_000);
        sendBatches(5, 10_000_000, true, 1_000_000);

        sendBatches(4, 1_000_000_000, false, 20_000_000);

        assertThat(sendBatches(1, 1_000_000_000, false, 20_000_000)).isGreaterThan(20_000_000);
    }

    @Test
    void catchesUpWithALoadThatBeganJustBeforePacing() {
        sendBatches(9, 100_000, false, AMPLE_BYTES);
        sendBatches(1, 50_000_000, false, AMPLE_BYTES);
        sendBatches(5, 50_000_000, true, 1_000_000);

        assertThat(sendBatches(1, 1_000_000_000, false, AMPLE_BYTES)).isGreaterThan(90_000_000);
    }

    @Test
    void keepsMostOfTheCatchUpRateThroughABriefShortage() {
        sendBatches(5, 10_000_000, false, 4_000_000);
        sendBatches(1, 1_000_000_000, true, 1_000_000);

        assertThat(sendBatches(1, 1_000_000_000, false, 4_000_000)).isGreaterThan(7_000_000);
    }

    @Test
    void lowersTheRateWithTheDepthAndTheDurationOfAShortage() {
        sendBatches(5, 10_000_000, false, 2_000_000);

        assertThat(sendBatches(1, 10_000_000, true, 1_900_000)).isBetween(6_000_000L, 9_000_000L);
        assertThat(sendBatches(1, 10_000_000, true, 1_000_000)).isBetween(1_000_000L, 1_500_000L);
        sendBatches(5, 10_000_000, true, 1_000_000);
        assertThat(sendBatches(1, 10_000_000, true, 1_000_000)).isBetween(240_000L, 260_000L);
    }

    /** Sends as a writer that obeys each delay, and returns the accepted bytes. */
    private long sendBatches(int seconds, long offeredBytesPerSecond, boolean spaceShort, long admissibleBytes) {
        long acceptedBytes = 0;
        for (long endNanos = nowNanos + seconds * SECOND_NANOS; nowNanos < endNanos; acceptedBytes += BATCH_BYTES) {
            pacer.updateRate(nowNanos, spaceShort, admissibleBytes);
            assertThat(pacer.isOverLimit()).isFalse();
            nowNanos += Math.max(pacer.chargeBatch(BATCH_BYTES), BATCH_BYTES * SECOND_NANOS / offeredBytesPerSecond);
        }
        return acceptedBytes;
    }
}
