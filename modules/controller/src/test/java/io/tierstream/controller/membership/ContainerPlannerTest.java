package io.tierstream.controller.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.NodeInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContainerPlannerTest {
    @ParameterizedTest
    @CsvSource({"20, 20, 1", "20, 0, 3", "0, 0, 3"})
    void returningStoreGetsTheContainerThatEvensOutTheSegments(int firstCount, int secondCount, int expectedId) {
        List<Member> members = IntStream.of(1, 2)
                .mapToObj(nodeId -> new Member(
                        new NodeInfo(nodeId, 1, new Address("host", nodeId), "zone", List.of(NodeInfo.Role.STORE), 2),
                        NodeState.UP))
                .toList();
        List<Ownership> containers =
                IntStream.range(0, 4).mapToObj(id -> new Ownership(id, 1, 1, 1)).toList();
        int[] segmentCounts = {firstCount, secondCount, 0, 0};

        var move = new ContainerPlanner(members, containers, _ -> false)
                .findImbalance(_ -> true)
                .planMove(id -> segmentCounts[id]);

        assertThat(move.containerId()).isEqualTo(expectedId);
        assertThat(move.nodeId()).isEqualTo(2);
    }
}
