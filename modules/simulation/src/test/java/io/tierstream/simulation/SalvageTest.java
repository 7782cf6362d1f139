package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.reader.UntieredReader;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster that has lost its bucket to a restore still serves the events that only its journal has. */
class SalvageTest {
    private static final String STREAM_NAME = "fleet";
    private static final int EVENTS_PER_APPEND = 6;

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);

    @BeforeEach
    void createHistory() {
        scenario.createStream(STREAM_NAME, 3);
        for (int count = 0; count <= LineageMark.INTERVAL_EPOCHS; count++) {
            scenario.scaleStream(STREAM_NAME);
            scenario.appendEvents(STREAM_NAME);
        }
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.world.runFor(Duration.ofSeconds(10));
    }

    @Test
    void seekIgnoresTheMarksOfTheRestoredCluster() {
        Instant outageTime = startOutage();
        scenario.appendEvents(STREAM_NAME);

        startSalvage(0);

        assertThat(scenario.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withFromTime(outageTime)))
                .hasSize(EVENTS_PER_APPEND);
    }

    @Test
    void retentionExpiresNothingDuringASalvage() {
        scenario.awaitResult(scenario.getAdmin().updateStream(STREAM_NAME, new StreamUpdate(null, 40_000L, null)));
        Instant outageTime = startOutage();
        scenario.appendEvents(STREAM_NAME);

        startSalvage(0);
        scenario.world.runFor(Duration.ofMinutes(2));

        assertThat(scenario.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withFromTime(outageTime)))
                .hasSize(EVENTS_PER_APPEND);
    }

    @Test
    void truncationDuringASalvageKeepsTheLaterEvents() {
        Instant outageTime = startOutage();
        scenario.appendEvents(STREAM_NAME);
        scenario.world.runFor(Duration.ofSeconds(1));
        Instant truncationTime = scenario.getWallTime();
        scenario.world.runFor(Duration.ofSeconds(1));
        scenario.appendEvents(STREAM_NAME);

        startSalvage(0);
        var _ = scenario.getAdmin().truncateStream(STREAM_NAME, truncationTime); // It never gets its manifests.
        scenario.world.runFor(Duration.ofSeconds(20));

        assertThat(scenario.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withFromTime(outageTime)))
                .hasSize(EVENTS_PER_APPEND);
    }

    @Test
    void seekNeedsNoObjectThatTheRestoredClusterHasDeleted() {
        Instant outageTime = startOutage();
        scenario.appendEvents(STREAM_NAME);

        startSalvage(20);

        assertThat(scenario.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withFromTime(outageTime)))
                .hasSize(EVENTS_PER_APPEND);
    }

    @Test
    void untieredReadReturnsEveryUntieredEventInKeyOrderWithoutTheOldObjects() {
        Instant outageTime = startOutage();
        for (int count = 0; count < 5; count++) {
            scenario.appendEvents(STREAM_NAME);
            scenario.scaleStream(STREAM_NAME);
        }
        List<Event> expected = scenario.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withFromTime(outageTime));

        startSalvage(20);
        scenario.getCluster().getObjectStore().removeObjects(key -> !key.startsWith("owner/"));

        SimulatedProcess process = scenario.world.startProcess("operator");
        var client = new ClusterClient(
                process.createEventLoop(), scenario.getCluster().getAddresses(), Duration.ofSeconds(30));
        List<Event> events = ScriptedCluster.collectEvents(
                scenario.world,
                client,
                listener -> UntieredReader.open(
                                client, process.getWorkers(), STREAM_NAME, ReaderOptions.DEFAULT, listener)
                        .thenApply(reader -> reader::close));
        assertThat(events).hasSize(5 * EVENTS_PER_APPEND);
        assertThat(RestoreScenario.groupByKey(events)).isEqualTo(RestoreScenario.groupByKey(expected));
    }

    private Instant startOutage() {
        scenario.setObjectStoreOutage(true);
        return scenario.getWallTime();
    }

    /** Restores a new cluster, lets it append and flush {@code flushCount} times, and starts the old one again. */
    private void startSalvage(int flushCount) {
        SimulatedCluster oldCluster = scenario.getCluster();
        String oldId = scenario.fetchClusterId();
        scenario.stopCluster();
        scenario.setObjectStoreOutage(false);
        scenario.startNewCluster(3, oldId);
        scenario.waitUntilReady();
        scenario.restoreCluster();
        scenario.world.runFor(Duration.ofSeconds(2));
        for (int count = 0; count < flushCount; count++) {
            scenario.appendEvents(STREAM_NAME);
            scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
            scenario.world.runFor(Duration.ofSeconds(5));
        }
        String newId = scenario.fetchClusterId();
        scenario.stopCluster();
        oldCluster.getNodes().forEach(node -> node.setRestoredClusterId(newId));
        scenario.startCluster(oldCluster);
        scenario.world.runFor(Duration.ofSeconds(10));
    }
}
