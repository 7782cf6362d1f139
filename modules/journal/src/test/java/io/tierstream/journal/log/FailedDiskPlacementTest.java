package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.replica.ReplicaSupervisor;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.testkit.SimulatedDisk;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailedDiskPlacementTest {
    @Test
    void leavesASlotVacantWhileTheOnlyDiskOfItsZoneHasFailed() {
        var world = new SimulatedWorld(1);
        var disk = new SimulatedDisk(world);
        SimulatedProcess process = world.startProcess("node3");
        List<ReplicaSupervisor.Status> statuses = new ArrayList<>();
        disk.setFailingSyncs(true);
        new ReplicaSupervisor(
                        process.createEventLoop(),
                        createNode(3, "c"),
                        JournalConfig.createSmall(3, 1 << 20),
                        disk.attach(process),
                        process.getServiceRegistry(),
                        statuses::add)
                .onViewChanged(createView(createNode(3, "c")));
        world.runUntil(() -> !statuses.isEmpty(), Duration.ofSeconds(5));

        ClusterView view = createView(statuses.getLast().node());

        assertThat(Placement.chooseNodes(view, 3, List.of(0, 1), 0, nodeId -> true))
                .containsExactly(0, 2);
    }

    private static ClusterView createView(NodeInfo nodeInZoneC) {
        List<Member> members = Stream.of(createNode(0, "a"), createNode(1, "a"), createNode(2, "b"), nodeInZoneC)
                .map(node -> new Member(node, NodeState.UP))
                .toList();
        return new ClusterView("test", 1, List.of(), members, List.of());
    }

    private static NodeInfo createNode(int nodeId, String zone) {
        return new NodeInfo(nodeId, 1, new Address("node" + nodeId, 1), zone, List.of(Role.JOURNAL), 0);
    }
}
