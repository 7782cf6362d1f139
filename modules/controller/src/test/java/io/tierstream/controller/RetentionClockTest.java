package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.ControllerMessage.SetNodeDraining;
import io.tierstream.protocol.model.ClusterView.Ownership;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The time by which events expire. */
class RetentionClockTest {
    private static final long CORRECT_MICROS = 1_000_000;
    private static final long FUTURE_MICROS = 1_000_000_000_000L;

    private final TestCluster cluster = TestCluster.startCluster(1);

    @BeforeEach
    void createStreamWithRetention() {
        cluster.containers.clockMicrosByContainer = _ -> CORRECT_MICROS;
        cluster.createStream("fleet");
        cluster.callController(new ConfigureStream("fleet", null, 5000L, null, null, null));
    }

    @Test
    void ignoresAMinorityOfFastClocksWhileOtherStoresAreDown() {
        List<TestNode> addedNodes = List.of(cluster.startNode(4), cluster.startNode(5));
        cluster.awaitBalancedOwnership();
        cluster.containers.clockMicrosByContainer = containerId ->
                cluster.getView().containers().get(containerId).nodeId() <= 2 ? FUTURE_MICROS : CORRECT_MICROS;

        addedNodes.forEach(node -> node.process.kill());
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.containers.maxClusterTimeMicros).isEqualTo(CORRECT_MICROS);
    }

    @Test
    void advancesWhileDrainedStoresAreSwitchedOff() {
        List<TestNode> addedNodes = List.of(cluster.startNode(4), cluster.startNode(5), cluster.startNode(6));
        cluster.awaitBalancedOwnership();
        for (int nodeId = 4; nodeId <= 6; nodeId++) {
            cluster.callController(new SetNodeDraining(nodeId, true));
        }
        cluster.world.runFor(Duration.ofSeconds(5));
        addedNodes.forEach(node -> node.process.kill());
        cluster.world.runFor(Duration.ofSeconds(5));

        cluster.containers.clockMicrosByContainer = _ -> 2 * CORRECT_MICROS;
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(cluster.containers.maxClusterTimeMicros).isEqualTo(2 * CORRECT_MICROS);
    }

    /** A container's clock starts at the wall time, so only the older containers of a store limit a forward jump. */
    @Test
    void ignoresAForwardJumpThatOnlyMovedContainersReport() {
        List<Ownership> initialOwners = cluster.getView().containers();
        cluster.containers.clockMicrosByContainer = containerId ->
                cluster.getView().containers().get(containerId).equals(initialOwners.get(containerId))
                        ? CORRECT_MICROS
                        : FUTURE_MICROS;

        cluster.getFollower().process.kill();
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.containers.maxClusterTimeMicros).isEqualTo(CORRECT_MICROS);
    }
}
