package io.tierstream.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PollModeratorTest {
    private int cpuPercent;
    private long nowNanos;
    private final PollModerator moderator = new PollModerator(0, () -> cpuPercent);

    @Test
    void neverDelaysAQuietLoop() {
        assertThat(runWindow(10, 2_000_000)).isZero();
        assertThat(runWindow(100)).isZero();
    }

    @Test
    void delaysABusyLoopByItsCpuUse() {
        assertThat(runWindow(200)).isEqualTo(200_000);
        cpuPercent = 60;
        assertThat(runWindow(200, 0)).isEqualTo(500_000);
    }

    @Test
    void prefersAnAllowedDelayToTheCpuUse() {
        cpuPercent = 60;
        assertThat(runWindow(200, 300_000)).isEqualTo(300_000);
        assertThat(runWindow(200, 50_000)).isEqualTo(200_000);
    }

    @Test
    void usesTheShortestAllowedDelayForOneWindow() {
        assertThat(runWindow(50, 2_000_000)).isEqualTo(2_000_000);
        assertThat(runWindow(50, 2_000_000, 0, 2_000_000)).isZero();
        assertThat(runWindow(200, 600_000, 2_000_000)).isEqualTo(600_000);
        assertThat(runWindow(50)).isZero();
    }

    /** Returns the poll interval after 20 ms with {@code eventCount} socket events. */
    private long runWindow(int eventCount, long... allowedDelaysNanos) {
        LongStream.of(allowedDelaysNanos).forEach(moderator::allowPollDelay);
        nowNanos += 20_000_000;
        moderator.recordPoll(eventCount, nowNanos);
        return moderator.getNextPollNanos() - nowNanos;
    }
}
