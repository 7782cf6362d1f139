package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.JournalLoad;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairTargetTest {
    private static final int CAPACITY_BYTES = 1 << 20;

    @Test
    void largeJournalWithSpaceRanksBeforeAFullSmallOne() {
        Map<Integer, JournalLoad> loads = Map.of(0, createLoad(128, 7), 1, createLoad(512, 35), 2, createLoad(128, 50));
        List<Member> members = IntStream.range(0, 3)
                .mapToObj(nodeId -> new NodeInfo(nodeId, 1, new Address("host", 1), "a", List.of(Role.JOURNAL), 1))
                .map(node -> new Member(node, NodeState.UP))
                .toList();
        var view = new ClusterView("test", 1, List.of(), members, List.of());

        assertThat(Placement.rankBySpace(view, List.of(0, 1), 1, loads)).containsExactly(2, 1, 0);
    }

    @Test
    void repairWithoutLoadsTriesEveryNodeThatHasNotRefused() {
        var cluster = new TestCluster(1, 3, JournalConfig.createSmall(3, CAPACITY_BYTES));
        TestOwner owner = cluster.recoverOwner(0);
        cluster.fillJournal(owner, 50);
        cluster.addNode();
        cluster.config = JournalConfig.createSmall(3, CAPACITY_BYTES / 16);
        for (int count = 0; count < 16; count++) {
            cluster.addNode();
        }

        cluster.getNode(2).stop();

        cluster.waitUntil(() -> cluster.getExtents().stream()
                .map(Extent::getNodeIds)
                .allMatch(nodeIds -> nodeIds.size() == 3 && !nodeIds.contains(2)));
        cluster.verifyLog(owner);
    }

    private static JournalLoad createLoad(long capacityMebibytes, int freePercent) {
        long capacityBytes = capacityMebibytes << 20;
        return new JournalLoad(0, capacityBytes, capacityBytes / 100 * freePercent, 0, 0);
    }
}
