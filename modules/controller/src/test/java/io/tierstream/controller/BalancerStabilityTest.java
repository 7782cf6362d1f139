package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.SegmentInfo;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Under a steady load, at most 1% of the segments are replaced in a minute. All durations are virtual time. */
class BalancerStabilityTest {
    private static final int SEGMENT_COUNT = 400;
    private static final double TOTAL_BYTES_PER_SECOND = 400e6;
    private static final Duration SLOW_PERIOD = Duration.ofSeconds(5);

    private final TestCluster cluster = TestCluster.startCluster(1);
    private final FakeContainers containers = cluster.containers;

    @Test
    void settlesOnMachinesOfConstantSpeed() {
        assertLayoutSettles(1);
    }

    @Test
    void settlesWhileOneMachineAtATimeRunsAtHalfSpeed() {
        assertLayoutSettles(2);
    }

    private void assertLayoutSettles(double slowdown) {
        List<String> keys = IntStream.range(0, SEGMENT_COUNT)
                .mapToObj("truck-%05d"::formatted)
                .toList();
        cluster.createStream("fleet", keys.subList(1, SEGMENT_COUNT).toArray(String[]::new));
        keys.forEach(key -> containers.keyLoads.put(Bytes.ofUtf8(key), TOTAL_BYTES_PER_SECOND / SEGMENT_COUNT));
        IntToDoubleFunction costFactor = containerId -> isOnSlowMachine(containerId) ? slowdown : 1;
        containers.cpuPercent =
                id -> (int) Math.min(100, containers.getLoad(id) * costFactor.applyAsDouble(id) / 1.5e6);
        cluster.world.runFor(Duration.ofMinutes(1));

        Set<SegmentInfo> segments = new HashSet<>();
        for (int second = 0; second <= 60; second++) {
            segments.addAll(cluster.getLayout("fleet").segments());
            cluster.world.runFor(Duration.ofSeconds(1));
        }

        assertThat(segments.size() - SEGMENT_COUNT)
                .as("the segments replaced in a minute")
                .isLessThanOrEqualTo(SEGMENT_COUNT / 100);
    }

    private boolean isOnSlowMachine(int containerId) {
        long slowNodeId = 1 + cluster.world.getNanos() / SLOW_PERIOD.toNanos() % cluster.nodes.size();
        return cluster.getView().containers().get(containerId).nodeId() == slowNodeId;
    }
}
