package io.tierstream.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.RetentionMessage.StoredInterval;
import java.util.List;
import org.junit.jupiter.api.Test;

class SizeHistogramTest {
    @Test
    void keepsTheTotalInFewIntervalsThatAreSmallBesideNewerOnes() {
        var histogram = new SizeHistogram(List.of());
        for (long time = 0; time < 100_000; time++) {
            histogram = histogram.addInterval(new StoredInterval(time, time, 1 << 20));
        }

        assertThat(histogram.intervals()).hasSize(64);
        long newerBytes = 0;
        for (StoredInterval interval : histogram.intervals().reversed()) {
            assertThat(interval.storedBytes()).isLessThanOrEqualTo(Math.max(newerBytes / 3, 1 << 20));
            newerBytes += interval.storedBytes();
        }
        assertThat(newerBytes).isEqualTo(100_000L << 20);
    }
}
