package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Simulated nodes save no position, so an old controller log leads as it does after a declared loss. */
class OldControllerLogTest {
    private static final String STREAM_NAME = "fleet";

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(5), Duration.ofMinutes(10), 3);

    @Test
    void returnsUntieredEventsOfTheExtentsThatItLists() {
        assertAllEventsAreReadAfterRollback(() -> {});
    }

    @Test
    @ExpectedFailure(
            bug = "salvage-with-old-voter-misses-events",
            message = "the event count after the rollback|two values at one index")
    void returnsUntieredEventsOfLaterExtents() {
        assertAllEventsAreReadAfterRollback(() -> restartCluster(() -> {}));
    }

    private void assertAllEventsAreReadAfterRollback(Runnable changeAfterBackup) {
        scenario.createStream(STREAM_NAME, 1);
        scenario.appendEvents(STREAM_NAME);
        Runnable rollBack = scenario.getCluster().getConsensus().backUpStorage();
        scenario.setObjectStoreOutage(true);
        changeAfterBackup.run();
        scenario.appendEvents(STREAM_NAME);
        int expectedCount = scenario.readEvents(STREAM_NAME).size();

        restartCluster(rollBack);

        assertThat(scenario.readEvents(STREAM_NAME).size())
                .as("the event count after the rollback")
                .isEqualTo(expectedCount);
    }

    private void restartCluster(Runnable diskChange) {
        scenario.stopCluster();
        diskChange.run();
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
    }
}
