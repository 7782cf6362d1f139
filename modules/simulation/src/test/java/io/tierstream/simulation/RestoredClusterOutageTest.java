package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.RestoreMessage.ListManifestStreams;
import io.tierstream.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A container that is added after a restore has no manifest, so it needs no object store to recover. */
class RestoredClusterOutageTest {
    private static final String STREAM_NAME = "fleet";
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(20);

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);

    @BeforeEach
    void restoreWithoutTheLastNode() {
        scenario.createStream(STREAM_NAME, 2);
        scenario.appendEvents(STREAM_NAME);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.startNewCluster(4, scenario.fetchClusterId());
        getLastNode().getProcess().losePower();
        scenario.world.runFor(OBSERVATION_TIME);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void containerThatIsAddedDuringAnOutageRecovers(boolean restartsCluster) {
        scenario.restoreCluster();
        scenario.world.runFor(OBSERVATION_TIME);
        int containerCount = fetchStatus().view().containers().size();
        scenario.setObjectStoreOutage(true);

        if (restartsCluster) {
            scenario.stopCluster();
            scenario.startCluster(scenario.getCluster());
        } else {
            getLastNode().start();
        }
        scenario.waitUntilReady();

        assertThat(fetchStatus().view().containers()).hasSizeGreaterThan(containerCount);
        scenario.setObjectStoreOutage(false);
        scenario.createStream("other", 6);
        scenario.checkOperation();
    }

    @Test
    void containerAwaitsTheBucketDuringTheRestoreAndStatusNamesThat() {
        scenario.interruptRestore(step -> step instanceof ListManifestStreams);
        scenario.setObjectStoreOutage(true);

        getLastNode().start();
        scenario.world.runFor(OBSERVATION_TIME);

        assertThat(fetchStatus().containers().getLast().toString())
                .contains("ready=false", "the manifest from the object store");
    }

    private SimulatedNode getLastNode() {
        return scenario.getCluster().getNodes().getLast();
    }

    private ClusterStatus fetchStatus() {
        return scenario.awaitResult(scenario.getAdmin().getClusterStatus());
    }
}
