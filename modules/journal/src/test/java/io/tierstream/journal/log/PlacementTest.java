package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private final List<Member> members = new ArrayList<>();

    @Test
    void takesPreferredNodesFirstAndOneNodeOfEachZone() {
        addNodes(NodeState.UP, "a", "a", "b", "b", "c");
        assertThat(chooseNodes(3, 0, 1, 0, 3)).containsExactly(1, 3, 4);
    }

    @Test
    void leavesASlotVacantWhileItsZoneIsDown() {
        addNodes(NodeState.UP, "a", "a", "b");
        addNodes(NodeState.DOWN, "c");
        assertThat(chooseNodes(3, 0, 0)).containsExactly(0, 2);
    }

    @Test
    void spreadsFiveReplicasOverThreeZones() {
        addNodes(NodeState.UP, "a", "a", "a", "b", "b", "b", "c");
        assertThat(chooseNodes(5, 0, 0, 1, 2, 3, 4, 5)).containsExactly(0, 1, 3, 4, 6);
    }

    @Test
    void usesDrainingNodesOnlyToReachAMajority() {
        addNodes(NodeState.DRAINING, "a", "b");
        addNodes(NodeState.UP, "c");
        assertThat(chooseNodes(3, 0, 0, 1)).containsExactly(2, 0);
    }

    @Test
    void skipsNodesWithoutTheJournalRole() {
        addNodes(NodeState.UP, "a", "b");
        members.add(new Member(new NodeInfo(2, 1, new Address("host", 1), "c", List.of(Role.STORE), 1), NodeState.UP));
        assertThat(chooseNodes(3, 0, 2)).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void spreadsContainersEvenly() {
        addNodes(NodeState.UP, "a", "b", "c", "d", "e", "f");
        int[] extentCounts = new int[members.size()];
        for (int containerId = 0; containerId < 1000; containerId++) {
            chooseNodes(3, Placement.createSeed(containerId, 1)).forEach(nodeId -> extentCounts[nodeId]++);
        }
        assertThat(Arrays.stream(extentCounts)).allMatch(count -> count > 430);
    }

    @Test
    void givesEveryNodeEquallyManyReplicasWhenOwnersTakeTheirSuccessors() {
        addNodes(NodeState.UP, "a", "a", "a", "b", "b", "b", "c", "c", "c", "d", "d");
        addNodes(NodeState.DOWN, "d");
        var view = new ClusterView("test", 1, List.of(), members, List.of());
        int[] extentCounts = new int[11];
        for (int ownerId = 0; ownerId < extentCounts.length; ownerId++) {
            List<Integer> preferredNodeIds = new ArrayList<>(Placement.listSuccessors(view, ownerId));
            preferredNodeIds.addFirst(ownerId);
            chooseNodes(3, ownerId, preferredNodeIds.toArray(Integer[]::new)).forEach(nodeId -> extentCounts[nodeId]++);
        }
        assertThat(extentCounts).containsOnly(3);
    }

    private void addNodes(NodeState state, String... zones) {
        for (String zone : zones) {
            members.add(new Member(
                    new NodeInfo(members.size(), 1, new Address("host", 1), zone, List.of(Role.JOURNAL, Role.STORE), 1),
                    state));
        }
    }

    private List<Integer> chooseNodes(int replicationFactor, long seed, Integer... preferredNodeIds) {
        var view = new ClusterView("test", 1, List.of(), members, List.of());
        return Placement.chooseNodes(view, replicationFactor, List.of(preferredNodeIds), seed, nodeId -> true);
    }
}
