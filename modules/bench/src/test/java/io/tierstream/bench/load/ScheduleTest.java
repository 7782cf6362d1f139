package io.tierstream.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tierstream.bench.KeySpace;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    @Test
    void threadsTogetherFollowTheRateAndTheKeyWeights() {
        var keySpace = new KeySpace(1000, 0.8, 1);
        Flow flow = Flow.createRamp(keySpace, 100_000, Duration.ofSeconds(2));
        long[] countsBySecond = new long[4];
        long[] countsByKey = new long[keySpace.getKeyCount()];

        for (int threadIndex : new int[] {0, 1, 2}) {
            var schedule = new Schedule(
                    flow,
                    1000,
                    keyIndex -> keyIndex % 3 == threadIndex,
                    Duration.ofSeconds(4),
                    new SplittableRandom(threadIndex));
            while (schedule.getDueMicros() != Long.MAX_VALUE) {
                countsBySecond[(int) (schedule.getDueMicros() / 1_000_000)]++;
                countsByKey[schedule.takeKeyIndex()]++;
            }
        }

        assertThat(countsBySecond[0]).isCloseTo(25_000, withinPercentage(3));
        assertThat(countsBySecond[3]).isCloseTo(100_000, withinPercentage(1));
        Arrays.sort(countsByKey);
        assertThat((double) countsByKey[999] / countsByKey[998]).isCloseTo(Math.pow(2, 0.8), withinPercentage(5));
    }

    @Test
    void threadWithoutKeysHasNoEvents() {
        Flow flow = Flow.createRamp(new KeySpace(10, 0, 1), 1000, Duration.ZERO);

        assertThat(new Schedule(flow, 10, _ -> false, Duration.ofSeconds(1), new SplittableRandom(1)).getDueMicros())
                .isEqualTo(Long.MAX_VALUE);
    }
}
