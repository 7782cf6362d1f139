package io.tierstream.simulation;

import static io.tierstream.simulation.OutageScenario.BLOCK_BYTES;
import static io.tierstream.simulation.OutageScenario.COPY_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Journals that are sized as in docs/operations.md pace no writer for at least 80% of their outage of the object store. */
class JournalSizingTest {
    private static final int MIB = 1 << 20;
    private static final int ZONE_COUNT = 3;
    private static final Duration INTERVAL = Duration.ofMillis(100);
    private static final List<Integer> UNEVEN_BATCH_SIZES = List.of(128, 48, 16, 8);

    @Test
    void threeJournalsLastWithLargeBatches() {
        var scenario = new OutageScenario(1, 3, ZONE_COUNT, 64 * MIB, List.of(100), Duration.ofMillis(20));

        assertOutageIsCovered(scenario, computeSizedEventCount(1, 64 * MIB, COPY_BYTES));
    }

    @Test
    void threeJournalsLastWithEvenlySpacedEvents() {
        var scenario = new OutageScenario(1, 3, ZONE_COUNT, 16 * MIB, List.of(1), Duration.ofMillis(2));

        assertOutageIsCovered(scenario, computeSizedEventCount(1, 16 * MIB, COPY_BYTES + BLOCK_BYTES));
    }

    @Test
    void twelveJournalsLastWithLargeBatches() {
        var scenario = new OutageScenario(1, 12, 12, 16 * MIB, List.of(100), INTERVAL);

        assertOutageIsCovered(scenario, computeSizedEventCount(4, 16 * MIB, COPY_BYTES));
    }

    @Test
    void twelveJournalsLastWhenALoadedNodeFailsDuringTheOutage() {
        var scenario = new OutageScenario(1, 12, ZONE_COUNT, 16 * MIB, UNEVEN_BATCH_SIZES, INTERVAL);
        long sizedEventCount = computeSizedEventCount(3, 16 * MIB, COPY_BYTES);
        scenario.appendUntilThrottled(sizedEventCount / 2);
        findFullestNode(scenario).getProcess().kill();

        assertOutageIsCovered(scenario, sizedEventCount);
    }

    @Test
    void twentyFourJournalsLastWithUnevenLoad() {
        var scenario = new OutageScenario(1, 24, ZONE_COUNT, 16 * MIB, UNEVEN_BATCH_SIZES, INTERVAL);

        assertOutageIsCovered(scenario, computeSizedEventCount(8, 16 * MIB, COPY_BYTES));
    }

    /** Uses the pacing level of 65% instead of the manual's 60%, so the recovery reserve counts against the result. */
    private static long computeSizedEventCount(int runningNodesPerZone, int capacityBytes, int bytesPerEvent) {
        return (long) (0.65 * runningNodesPerZone * capacityBytes / bytesPerEvent);
    }

    private static SimulatedNode findFullestNode(OutageScenario scenario) {
        return scenario.cluster.getNodes().stream()
                .max(Comparator.comparingLong(node -> node.getDisk().getUsedBytes()))
                .orElseThrow();
    }

    private static void assertOutageIsCovered(OutageScenario scenario, long sizedEventCount) {
        assertThat(100 * scenario.appendUntilThrottled(sizedEventCount) / sizedEventCount)
                .as("percent of the sized outage before a writer was throttled")
                .isGreaterThanOrEqualTo(80);
    }
}
