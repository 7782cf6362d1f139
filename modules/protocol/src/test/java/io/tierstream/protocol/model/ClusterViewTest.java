package io.tierstream.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterViewTest {
    @Test
    void findsAddressOnlyForOwnedContainer() {
        var address = new Address("node", 7400);
        var member = new Member(new NodeInfo(5, 1, address, "zone", List.of(), 1), NodeState.UP);
        List<Ownership> containers = List.of(new Ownership(0, 1, 5, 1), new Ownership(1, 1, ClusterView.NO_NODE, 0));
        var view = new ClusterView("cluster", 1, List.of(), List.of(member), containers);

        assertThat(view.findOwnerAddress(0)).isEqualTo(address);
        assertThat(view.findOwnerAddress(1)).isNull();
        assertThat(view.findOwnerAddress(2)).isNull();
        assertThat(view.findOwnerAddress(-1)).isNull();
    }

    @Test
    void advisesDeclaringALossOnlyIfNoAwaitedNodeRuns() {
        var address = new Address("node", 7400);
        List<Member> members = List.of(
                new Member(new NodeInfo(2, 1, address, "zone", List.of(), 1), NodeState.UP),
                new Member(new NodeInfo(3, 1, address, "zone", List.of(), 1), NodeState.DOWN));
        var view = new ClusterView("cluster", 1, List.of(), members, List.of());

        assertThat(view.describeAwaitedReplicas(List.of(2, 3))).doesNotContain("declare-lost");
        assertThat(view.describeAwaitedReplicas(List.of(3))).endsWith("declare-lost 3");
    }

    @Test
    void advisesStoppingAnAwaitedNodeWhoseJournalHasFailed() {
        var node = new NodeInfo(
                5, 1, new Address("node", 7400), "zone", List.of(), 1, 0, null, 0, false, true, null, null);
        var view = new ClusterView("cluster", 1, List.of(), List.of(new Member(node, NodeState.UP)), List.of());

        assertThat(view.describeAwaitedReplicas(List.of(5))).contains("stop it").endsWith("declare-lost 5");
    }
}
