package io.tierstream.kafka.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.testkit.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The retry rule of kafkajs 2.2.4: it splits a send by leader, and never repeats it at a broker id that has answered. */
class LeaderChangeTest {
    private static final int PARTITION_COUNT = 6;
    private static final int KILLED_NODE_ID = 2;

    @Test
    @ExpectedFailure(bug = "kafkajs-loses-records-at-node-kill", message = "the partitions that the retry omits")
    void retryReachesEveryPartitionOfAKilledNode() {
        Brokers before = createBrokers(List.of(1, 2, 3));
        Brokers after = createBrokers(List.of(1, 3));
        List<Integer> answeredIds = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(before::chooseInTurn)
                .filter(nodeId -> nodeId != KILLED_NODE_ID)
                .toList();

        assertThat(IntStream.range(0, PARTITION_COUNT)
                        .filter(partition -> before.chooseInTurn(partition) == KILLED_NODE_ID)
                        .filter(partition -> answeredIds.contains(after.chooseInTurn(partition))))
                .as("the partitions that the retry omits")
                .isEmpty();
    }

    private static Brokers createBrokers(List<Integer> runningIds) {
        List<Member> members = IntStream.rangeClosed(1, 3)
                .mapToObj(nodeId -> new Member(
                        new NodeInfo(nodeId, 1, new Address("node" + nodeId, 1), "", List.of(), 0, 9092, null),
                        runningIds.contains(nodeId) ? NodeState.UP : NodeState.DOWN))
                .toList();
        return Brokers.of(new ClusterView("cluster", 1, List.of(), members, List.of()));
    }
}
