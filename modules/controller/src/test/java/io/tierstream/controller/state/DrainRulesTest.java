package io.tierstream.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.Drain;
import io.tierstream.protocol.message.ControllerMessage.Extents;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DrainRulesTest {
    private static final List<ContainerStatus> READY = List.of(new ContainerStatus(0, 1, true, 0, 0, ""));

    private MetadataState state = createState();
    private long extentsVersion;

    @Test
    void refusesDrainThatLeavesFewerNodesThanReplicas() {
        registerNodes(3, "a", "b", "c", "d");
        assertThat(drainNode(4)).isEqualTo(new Success());

        assertThat(((Failure) drainNode(3)).message()).contains("nodeId=3", "3 other journal nodes", "{a=1, b=1}");
        assertThat(state.getCluster().isDraining(3)).isFalse();
        assertThat(((Failure) drainNode(9)).message()).contains("nodeId=9 is not a member");
    }

    @Test
    void refusesDrainOfANeededNodeWhoseDiskHasFailed() {
        registerNodes(3, "a", "b", "c");
        var member = new Member(new NodeInfo(3, 1, new Address("node3", 1), "c", List.of(Role.STORE), 1), NodeState.UP);
        state.applyCommand(new Command.UpdateCluster("cluster", state.getView().version(), List.of(member), List.of()));

        assertThat(state.getView().findMember(3)).isEqualTo(member);
        assertThat(((Failure) drainNode(3)).message()).contains("3 other journal nodes");
    }

    @Test
    void refusesDrainOfTheLastNodeInANeededZone() {
        registerNodes(3, "a", "a", "b", "b", "c");

        assertThat(((Failure) drainNode(5)).message()).contains("at most 1 in a zone", "{a=2, b=2}");
        assertThat(drainNode(2)).isEqualTo(new Success());
    }

    @Test
    void refusesDrainOfTheLastNodeInANeededZoneAfterItsDiskHasFailed() {
        registerNodes(3, "a", "b", "c", "a");
        var member = new Member(state.getView().findMember(3).node().withFailedJournal(), NodeState.UP);
        state.applyCommand(new Command.UpdateCluster("cluster", state.getView().version(), List.of(member), List.of()));

        assertThat(((Failure) drainNode(3)).message()).contains("at most 1 in a zone", "{a=2, b=1}");
    }

    @Test
    void anExtentWithTooManyReplicasInOneZoneIsUnderReplicated() {
        registerNodes(3, "a", "a", "b", "c");
        assertThat(state.getCluster().countUnderReplicatedExtents()).isOne();

        storeExtent(List.of(1, 3, 4));
        assertThat(state.getCluster().countUnderReplicatedExtents()).isZero();
    }

    @Test
    void countsTwoReplicasInAZoneWhenFiveShareThreeZones() {
        registerNodes(5, "a", "a", "a", "b", "b", "c");

        assertThat(drainNode(4)).isInstanceOf(Failure.class);
        assertThat(drainNode(3)).isEqualTo(new Success());
    }

    @Test
    void drainAndRemovalWaitUntilNoExtentListsTheNode() {
        registerNodes(3, "a", "b", "c", "d");
        drainNode(3);
        setNodeState(3, NodeState.DOWN);
        assertThat(getDrain()).isEqualTo(new Drain(3, 0, 1, "1 extents to be copied to other nodes or tiered"));
        assertThat(((Failure) state.applyCommand(new Command.RemoveMember(3))).code())
                .isEqualTo(ErrorCode.UNAVAILABLE);

        setNodeState(4, NodeState.DOWN);
        assertThat(getDrain().awaited()).contains("start another node", "drain --cancel 3");

        storeExtent(List.of(1, 2, 4));
        assertThat(getDrain().awaited()).isEmpty();
        assertThat(state.getCluster().describeDrains(List.of()).getFirst().awaited())
                .isEqualTo("1 containers to recover");
        assertThat(state.applyCommand(new Command.RemoveMember(3))).isEqualTo(new Success());
        assertThat(state.getView().findMember(3)).isNull();
        assertThat(state.getCluster().describeDrains(READY)).isEmpty();
    }

    @Test
    void snapshotKeepsDrainsAndVotersWhateverTheSettingsSay() {
        registerNodes(3, "a", "b", "c", "d");
        drainNode(4);
        ClusterView view = state.getView();
        byte[] snapshot = state.captureSnapshot().get();

        state = createState();
        state.restoreSnapshot(snapshot);

        assertThat(state.getView()).isEqualTo(view);
        assertThat(view.voters()).containsExactly(new Address("node1", 1));
        assertThat(state.getCluster().isDraining(4)).isTrue();
    }

    private static MetadataState createState() {
        return new MetadataState(List.of(new Address("outdated", 1)), new MetadataState.Observer() {});
    }

    /** Node 1 becomes the voter and the owner of one container, whose extent is on the first nodes. */
    private void registerNodes(int replicationFactor, String... zones) {
        List<Member> members = new ArrayList<>();
        for (String zone : zones) {
            int nodeId = members.size() + 1;
            members.add(new Member(
                    new NodeInfo(nodeId, 1, new Address("node" + nodeId, 1), zone, List.of(Role.values()), 1),
                    NodeState.UP));
        }
        state.applyCommand(new Command.UpdateCluster("cluster", 0, members, List.of(new Command.Assignment(0, 1))));
        state.applyCommand(new Command.RecordVoters(List.of(1)));
        storeExtent(IntStream.rangeClosed(1, replicationFactor).boxed().toList());
    }

    private void storeExtent(List<Integer> nodeIds) {
        List<Extent.Replica> replicas =
                nodeIds.stream().map(nodeId -> new Extent.Replica(nodeId, 1)).toList();
        var extent = new Extent(1, 1, 0, 10, replicas.size(), replicas);
        state.applyCommand(new Command.ReplaceExtents(0, 1, new Extents(++extentsVersion, 0, List.of(extent))));
    }

    private void setNodeState(int nodeId, NodeState nodeState) {
        ClusterView view = state.getView();
        var member = new Member(view.findMember(nodeId).node(), nodeState);
        state.applyCommand(new Command.UpdateCluster("cluster", view.version(), List.of(member), List.of()));
    }

    private Message drainNode(int nodeId) {
        return state.applyCommand(new Command.SetDraining(nodeId, true));
    }

    private Drain getDrain() {
        return state.getCluster().describeDrains(READY).getFirst();
    }
}
