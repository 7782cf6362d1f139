package io.tierstream.controller;

import static io.tierstream.controller.TestCluster.toKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.SegmentMessage.GetLoad;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No segment is placed in a container that is not ready. The containers of the added node 4 stay in recovery. */
class ReadyPlacementTest {
    private static final int FIRST_ADDED_ID = TestCluster.VOTER_IDS.size() * TestNode.CONTAINER_CAPACITY;
    private static final String[] BOUNDARIES = {"b", "c", "d", "e", "f", "g", "h"};

    private final TestCluster cluster = TestCluster.startCluster(1);
    private final FakeContainers containers = cluster.containers;

    @BeforeEach
    void addNodeWithBlockedRecovery() {
        containers.isRecoveryBlocked = containerId -> containerId >= FIRST_ADDED_ID;
        cluster.startNode(4);
        cluster.awaitBalancedOwnership();
    }

    @Test
    void creationUsesContainersAsSoonAsTheyAreReady() {
        assertUsesOnlyReadyContainers(cluster.createStream("before", BOUNDARIES));

        containers.isRecoveryBlocked = containerId -> containerId == FIRST_ADDED_ID;
        cluster.world.runFor(cluster.config.heartbeatInterval().multipliedBy(2));

        Layout layout = cluster.createStream("after", BOUNDARIES);
        assertUsesOnlyReadyContainers(layout);
        assertThat(layout.segments()).extracting(SegmentInfo::containerId).contains(FIRST_ADDED_ID + 1);
    }

    @Test
    void automaticSplitsAndMergesUseOnlyReadyContainers() {
        cluster.createStream("fleet");
        for (int index = 0; index < 1000; index++) {
            containers.keyLoads.put(Bytes.ofUtf8("key" + index), 50_000.0);
        }
        cluster.world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.getLayout("fleet").segments()).hasSizeGreaterThan(4);
        assertUsesOnlyReadyContainers(cluster.getLayout("fleet"));

        containers.keyLoads.clear();
        cluster.world.runFor(cluster.config.scaling().mergeDelay().multipliedBy(3));
        assertThat(cluster.getLayout("fleet").segments()).hasSize(1);
        assertUsesOnlyReadyContainers(cluster.getLayout("fleet"));
    }

    @Test
    void manualSplitsAndMovesUseOnlyReadyContainers() {
        long streamId = cluster.createStream("fleet").stream().streamId();

        assertUsesOnlyReadyContainers(
                (Layout) cluster.callController(cluster.createScaleRequest("fleet", toKeys(BOUNDARIES), List.of())));
        assertUsesOnlyReadyContainers((Layout) cluster.callController(
                new ScaleStream(cluster.createToken(), "fleet", streamId, List.of(), List.of(), toKeys(BOUNDARIES))));
    }

    @Test
    void newLeaderUsesOnlyReadyContainersWithoutLoadReports() {
        containers.refusedRequests = GetLoad.class::isInstance;
        TestNode leader = cluster.getLeader();
        leader.process.kill();
        cluster.waitForState(leader, NodeState.DOWN);

        assertUsesOnlyReadyContainers(cluster.createStream("fleet", BOUNDARIES));
    }

    @Test
    void creationWaitsForTheFirstReadyContainer() {
        containers.isRecoveryBlocked = _ -> true;
        cluster.world.runFor(Duration.ofSeconds(2));
        CompletableFuture<Message> creation = cluster.sendRequest(
                new CreateStream(cluster.createToken(), "fleet", StreamConfig.DEFAULT, toKeys(BOUNDARIES)));
        cluster.world.runFor(Duration.ofSeconds(2));

        containers.isRecoveryBlocked = containerId -> containerId != 1;

        assertUsesOnlyReadyContainers((Layout) cluster.awaitResult(creation));
    }

    private void assertUsesOnlyReadyContainers(Layout layout) {
        assertThat(layout.segments()).noneMatch(segment -> containers.isRecoveryBlocked.test(segment.containerId()));
    }
}
