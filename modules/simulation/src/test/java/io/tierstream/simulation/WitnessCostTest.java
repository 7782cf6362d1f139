package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.testkit.Latency;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WitnessCostTest {
    private static final int NODE_COUNT = 32;
    private static final long CONTAINER_COUNT = 2 * NODE_COUNT;

    @Test
    void containersThatStartTogetherDoNotEachReadTheRecordsOfAllOthers() {
        var scenario = new RestoreScenario(1, Duration.ofSeconds(30), NODE_COUNT);
        scenario.world.runFor(Duration.ofSeconds(2));
        var bucket = scenario.getCluster().getObjectStore();
        bucket.setLatency(Latency.between(Duration.ofMillis(15), Duration.ofMillis(60)));
        scenario.stopCluster();
        long initialGetCount = bucket.getGetCount();
        long initialPutCount = bucket.getPutCount();

        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(Duration.ofSeconds(12));

        assertThat(bucket.getPutCount() - initialPutCount)
                .as("a record and a manifest of each container")
                .isGreaterThanOrEqualTo(2 * CONTAINER_COUNT);
        assertThat(bucket.getGetCount() - initialGetCount).isLessThan(CONTAINER_COUNT * CONTAINER_COUNT);
    }
}
