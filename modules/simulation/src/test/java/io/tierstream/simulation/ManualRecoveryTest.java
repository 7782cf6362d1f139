package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults that lose no event should need no operator. */
class ManualRecoveryTest {
    private static final String STREAM_NAME = "fleet";

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);

    @BeforeEach
    void createTieredStream() {
        scenario.createStream(STREAM_NAME, 6);
        scenario.appendEvents(STREAM_NAME);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.world.runFor(Duration.ofSeconds(10));
    }

    @Test
    @ExpectedFailure(bug = "lost-fence-record-stops-tiering", message = "the flush after the loss")
    void tieringContinuesAfterTheLossOfOneFenceRecord() {
        String lostKey = scenario.getCluster().getObjectStore().getKeys().stream()
                .filter(key -> key.startsWith("fence/bucket-0/container-0/"))
                .toList()
                .getLast();
        var _ = scenario.getCluster().getObjectStore().removeObjects(lostKey::equals);
        scenario.appendEvents(STREAM_NAME);

        var flush = scenario.getAdmin().flushStream(STREAM_NAME);
        scenario.world.runFor(Duration.ofMinutes(1));

        assertThat(flush).as("the flush after the loss").isCompleted();
    }

    /** A refusal of that node would pass. */
    @Test
    @ExpectedFailure(bug = "foreign-journal-halts-node", message = "an owner never writes two values at one index")
    void nodeWithAJournalOfAnotherHistoryAndNoPositionBreaksNoInvariant() {
        scenario.setObjectStoreOutage(true);
        scenario.stopCluster();
        Runnable rollBack = scenario.getCluster().backUpStorage();
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
        for (int round = 0; round < 20; round++) {
            scenario.appendEvents(STREAM_NAME);
        }
        scenario.stopCluster();
        SimulatedNode node = scenario.getCluster().getNodes().getLast();
        Runnable restoreNode = node.backUpStorage();
        rollBack.run();
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
        node.getProcess().losePower();
        restoreNode.run();
        node.deletePosition();

        node.start();
        for (int round = 0; round < 20; round++) {
            scenario.world.runFor(Duration.ofMillis(500));
            scenario.appendEvents(STREAM_NAME);
        }
    }
}
