package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ClockMessage.ConfirmClocks;
import io.tierstream.protocol.message.ControllerMessage.SetNodeDraining;
import io.tierstream.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The time by which events expire. */
class RetentionClockTest {
    /** Short enough to be followed when most clocks take it. */
    private static final Duration CLOCK_JUMP = Duration.ofMinutes(4);

    private final TestCluster cluster = TestCluster.startCluster(1);
    private final EventLoop correctLoop = cluster.world.startProcess("clock").createEventLoop();

    @BeforeEach
    void createStreamWithRetention() {
        cluster.createStream("fleet");
        cluster.callController(cluster.createRetentionRequest("fleet", 5000));
    }

    @Test
    void ignoresAMinorityOfFastClocksWhileOtherStoresAreDown() {
        List<TestNode> addedNodes = List.of(cluster.startNode(4), cluster.startNode(5));
        cluster.awaitBalancedOwnership();
        jumpClocks(1, 2);

        addedNodes.forEach(node -> node.process.kill());
        cluster.world.runFor(Duration.ofSeconds(10));

        assertClusterTime(Duration.ZERO);
    }

    @Test
    void advancesWhileDrainedStoresAreSwitchedOff() {
        List<TestNode> addedNodes = List.of(cluster.startNode(4), cluster.startNode(5), cluster.startNode(6));
        cluster.awaitBalancedOwnership();
        for (int nodeId = 4; nodeId <= 6; nodeId++) {
            cluster.callController(new SetNodeDraining(cluster.createToken(), nodeId, true));
        }
        cluster.world.runFor(Duration.ofSeconds(5));
        addedNodes.forEach(node -> node.process.kill());
        cluster.world.runFor(Duration.ofSeconds(5));

        jumpClocks(1, 2, 3);
        cluster.world.runFor(Duration.ofSeconds(5));

        assertClusterTime(CLOCK_JUMP);
    }

    @Test
    void ignoresAnImplausibleJumpOfAllClocksAcrossAChangeOfLeader() {
        cluster.nodes.values().forEach(node -> node.process.jumpWallClock(Duration.ofDays(12)));

        cluster.getLeader().process.kill();
        cluster.world.runFor(Duration.ofSeconds(10));

        assertClusterTime(Duration.ZERO);
    }

    @Test
    void operatorBreaksATieBetweenTheClocks() {
        cluster.startNode(4);
        cluster.awaitBalancedOwnership();
        cluster.nodes.get(1).process.jumpWallClock(Duration.ofHours(5));
        cluster.nodes.get(2).process.jumpWallClock(Duration.ofHours(5));
        cluster.world.runFor(Duration.ofSeconds(5));
        assertClusterTime(Duration.ZERO);

        cluster.callController(new ConfirmClocks(correctLoop.getWallTimeMicros() + TimeUnit.HOURS.toMicros(5)));
        cluster.world.runFor(Duration.ofSeconds(5));

        assertClusterTime(Duration.ofHours(5));
    }

    private void jumpClocks(int... nodeIds) {
        for (int nodeId : nodeIds) {
            cluster.nodes.get(nodeId).process.jumpWallClock(CLOCK_JUMP);
        }
    }

    /** The logged bound is that of an earlier round. */
    private void assertClusterTime(Duration expectedOffset) {
        long expectedMicros = correctLoop.getWallTimeMicros() + expectedOffset.toNanos() / 1000;
        assertThat(cluster.containers.maxClusterTimeMicros).isBetween(expectedMicros - 3_000_000, expectedMicros);
    }
}
