package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.SegmentInfo;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A store is late while it compiles the code for its first load, so it gets none without need. All durations are virtual time. */
class ColdStoreTest {
    private static final int KEY_COUNT = 1000;
    private static final long PROMPT_NANOS = 2_700_000;
    private static final long LATE_NANOS = 9_000_000;

    private final TestCluster cluster = TestCluster.startCluster(1);
    private final FakeContainers containers = cluster.containers;

    ColdStoreTest() {
        IntStream.rangeClosed(4, 12).forEach(cluster::startNode);
        cluster.awaitBalancedOwnership();
        containers.cpuPercent = _ -> 50;
        containers.commitLatencyNanos = _ -> PROMPT_NANOS;
        cluster.createStream("fleet");
        setLoad(200e6);
        cluster.world.runFor(Duration.ofSeconds(8));
    }

    @Test
    void highLoadWithPromptCommitsStaysOnThreeStores() {
        setLoad(1000e6);
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(getUsedContainerIds()).hasSize(3);
    }

    @Test
    void stallThatAppearsInThreeReportsAddsNoStore() {
        long epoch = cluster.getLayout("fleet").epoch();

        containers.commitLatencyNanos = _ -> LATE_NANOS;
        cluster.world.runFor(Duration.ofMillis(750));
        containers.commitLatencyNanos = _ -> PROMPT_NANOS;
        cluster.world.runFor(Duration.ofSeconds(2));

        assertThat(cluster.getLayout("fleet").epoch()).isEqualTo(epoch);
    }

    @Test
    void addedStoresThatAreLateAddNoFurtherOnes() {
        Set<Integer> warmIds = getUsedContainerIds();
        containers.commitLatencyNanos = _ -> LATE_NANOS;
        cluster.runUntil(() -> containers.segments.values().stream()
                .skip(containers.segments.size() - 1L)
                .anyMatch(segment -> !warmIds.contains(segment.info.containerId())));

        containers.commitLatencyNanos = id -> warmIds.contains(id) ? 5_000_000 : LATE_NANOS;
        cluster.world.runFor(Duration.ofSeconds(2));

        assertThat(getUsedContainerIds()).hasSize(6);
    }

    private Set<Integer> getUsedContainerIds() {
        return cluster.getLayout("fleet").segments().stream()
                .map(SegmentInfo::containerId)
                .collect(Collectors.toSet());
    }

    private void setLoad(double totalLoad) {
        for (int index = 0; index < KEY_COUNT; index++) {
            containers.keyLoads.put(Bytes.ofUtf8("truck-%05d".formatted(index)), totalLoad / KEY_COUNT);
        }
    }
}
