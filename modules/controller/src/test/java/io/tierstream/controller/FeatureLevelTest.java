package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.ControllerMessage.DeclareNodeLost;
import io.tierstream.protocol.message.ControllerMessage.FinalizeUpgrade;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.Release;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Nodes only claim the next release here. {@code bin/check-upgrade} runs two real builds. */
class FeatureLevelTest {
    private static final int LEVEL = RecordCodec.FORMAT_VERSION;
    private static final Release NEXT_RELEASE = new Release("next", LEVEL + 1);

    private final TestCluster cluster = TestCluster.startCluster(1);

    @Test
    void finalizesOnlyAfterEveryNodeHasTheNextRelease() {
        setRelease(NEXT_RELEASE, 1, 2, 3);
        setRelease(Release.UNNAMED, 2);

        assertThat(((Failure) cluster.callController(new FinalizeUpgrade())).message())
                .contains("featureLevel=" + (LEVEL + 1), "nodeId=2")
                .doesNotContain("nodeId=1", "nodeId=3");
        assertThat(cluster.getView().featureLevel()).isEqualTo(LEVEL);

        setRelease(NEXT_RELEASE, 2);
        assertThat(cluster.getView().featureLevel()).isEqualTo(LEVEL);
        assertThat(cluster.callController(new FinalizeUpgrade())).isEqualTo(new Success());
        assertThat(cluster.callController(new FinalizeUpgrade())).isEqualTo(new Success());
        assertThat(cluster.getView().featureLevel()).isEqualTo(LEVEL + 1);
    }

    @Test
    void waitsForAStoppedNodeUntilItIsDeclaredLost() {
        TestNode stoppedNode = cluster.startNode(4);
        cluster.waitForState(stoppedNode, NodeState.UP);
        stoppedNode.process.kill();
        cluster.waitForState(stoppedNode, NodeState.DOWN);
        setRelease(NEXT_RELEASE, 1, 2, 3);

        assertThat(((Failure) cluster.callController(new FinalizeUpgrade())).message())
                .contains("nodeId=4");

        assertThat(cluster.callController(new DeclareNodeLost(1, 4))).isEqualTo(new Success());
        assertThat(cluster.callController(new FinalizeUpgrade())).isEqualTo(new Success());
    }

    @Test
    void refusesAnEarlierReleaseAfterwardsAndHaltsNoOtherNode() {
        setRelease(NEXT_RELEASE, 1, 2, 3);
        cluster.callController(new FinalizeUpgrade());

        TestNode earlierNode = cluster.startNode(4);
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(earlierNode.refusal).hasMessageContainingAll("featureLevel=" + (LEVEL + 1), "upgrade this node");
        assertThat(cluster.getView().findMember(4)).isNull();
        assertThat(cluster.nodes.values())
                .filteredOn(node -> node.refusal != null)
                .containsExactly(earlierNode);
    }

    private void setRelease(Release release, int... nodeIds) {
        for (int nodeId : nodeIds) {
            TestNode node = cluster.nodes.get(nodeId);
            node.agent.setNode(node.info.withRelease(release));
        }
        cluster.world.runFor(Duration.ofSeconds(2));
    }
}
