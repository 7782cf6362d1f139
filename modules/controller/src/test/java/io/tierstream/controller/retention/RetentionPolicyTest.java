package io.tierstream.controller.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.RetentionMessage.StoredInterval;
import io.tierstream.protocol.model.StreamConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionPolicyTest {
    private static final long NONE = Long.MIN_VALUE;

    @Test
    void expiresByAgeOnlyInStepsAndOnlyWhenEventsAreDue() {
        StreamConfig config = StreamConfig.DEFAULT.withRetention(64, 0);
        List<StoredInterval> intervals = List.of(new StoredInterval(10_000, 500_000, 1));

        assertThat(RetentionPolicy.computeStartTime(config, NONE, 75_000, intervals))
                .isEqualTo(NONE);
        assertThat(RetentionPolicy.computeStartTime(config, NONE, 75_001, intervals))
                .isEqualTo(11_001);
        assertThat(RetentionPolicy.computeStartTime(config, 11_001, 76_001, intervals))
                .isEqualTo(11_001);
        assertThat(RetentionPolicy.computeStartTime(config, NONE, 900_000, List.of()))
                .isEqualTo(NONE);
        assertThat(RetentionPolicy.computeStartTime(config.withRetention(Long.MAX_VALUE, 0), NONE, 900_000, intervals))
                .isEqualTo(NONE);
    }

    @Test
    void keepsAtLeastTheSizeLimitWhenIntervalsOverlap() {
        List<StoredInterval> intervals = List.of(
                new StoredInterval(0, 9, 100),
                new StoredInterval(10, 24, 100),
                new StoredInterval(20, 29, 100),
                new StoredInterval(30, 39, 100));

        assertThat(computeSizeBound(100, intervals)).isEqualTo(30);
        assertThat(computeSizeBound(101, intervals)).isEqualTo(10);
        assertThat(computeSizeBound(301, intervals)).isEqualTo(NONE);
    }

    private static long computeSizeBound(long limitBytes, List<StoredInterval> intervals) {
        return RetentionPolicy.computeStartTime(
                StreamConfig.DEFAULT.withRetention(0, limitBytes), NONE, 1000, intervals);
    }
}
