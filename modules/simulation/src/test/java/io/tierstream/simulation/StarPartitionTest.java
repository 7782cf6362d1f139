package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.Latency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Five nodes, of which four reach only the controller's leader. The client reaches all of them. */
class StarPartitionTest {
    private static final List<Bytes> KEYS =
            IntStream.range(10, 50).mapToObj(index -> Bytes.ofUtf8("k" + index)).toList();

    @Test
    void appendsWithFiveReplicasCompleteDuringThePartition() {
        ScriptedCluster script = appendDuringPartition(5);

        assertThatCode(script::flushWriter)
                .as("the appends during the partition")
                .doesNotThrowAnyException();
    }

    @Test
    void appendsWithFiveReplicasCompleteAfterThePartition() {
        ScriptedCluster script = appendDuringPartition(5);

        script.world.getNetwork().heal();

        script.assertAllEventsStored();
    }

    @Test
    void appendsWithThreeReplicasCompleteDuringThePartition() {
        appendDuringPartition(3).assertAllEventsStored();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, true", "4, true"})
    void containersStayOnTheLeaderDuringThePartitionAndSpreadAfterIt(long seed, boolean refusesConnections) {
        var load = new LoadedCluster(seed, 5, 5, 100_000);
        SimulatedNode leader = load.chooseVoter(true);
        List<SimulatedNode> others = new ArrayList<>(load.cluster.getNodes());
        others.remove(leader);

        for (SimulatedNode source : others) {
            for (SimulatedNode destination : others) {
                if (refusesConnections && !source.equals(destination)) {
                    load.world.getNetwork().refuseConnections(source.getAddress(), destination.getAddress());
                } else {
                    load.world.getNetwork().blockLink(source.getAddress(), destination.getAddress());
                }
            }
        }
        load.runLoad(Duration.ofSeconds(10));
        List<Ownership> owners = load.fetchOwners();
        load.runLoad(Duration.ofSeconds(40));

        assertThat(owners).extracting(Ownership::nodeId).containsOnly(leader.getNodeId());
        assertThat(load.fetchOwners()).isEqualTo(owners);
        assertThat(load.fetchStatus().problems())
                .filteredOn(problem -> problem.code() == ProblemCode.JOURNALS_UNREACHABLE)
                .extracting(Problem::nodeId)
                .containsExactlyElementsOf(
                        others.stream().map(SimulatedNode::getNodeId).toList());
        load.world.getNetwork().heal();
        load.runLoad(Duration.ofSeconds(25));
        assertThat(load.cluster.getNodes()).extracting(load::countContainers).containsOnly(2L);
        assertThat(load.fetchStatus().problems()).isEmpty();
        assertThat(load.getMaxLatency()).isLessThan(Duration.ofSeconds(5));
        assertThat(load.countMissingEvents()).isZero();
    }

    @Test
    void overloadAndObjectStoreOutageMoveNoContainerWithFiveReplicas() {
        var load = new LoadedCluster(1, 5, 5, 1_000_000);
        List<Ownership> owners = load.fetchOwners();

        load.cluster.getObjectStore().setOutage(true);
        load.runLoad(Duration.ofSeconds(10));
        Latency diskLatency = Latency.between(Duration.ofMillis(500), Duration.ofSeconds(3));
        load.cluster.getNodes().forEach(node -> node.getDisk().setLatency(diskLatency));
        load.runLoad(Duration.ofSeconds(15));

        assertThat(load.getMaxLatency()).isGreaterThan(Duration.ofSeconds(5));
        assertThat(load.fetchOwners()).isEqualTo(owners);
    }

    @Test
    void slowLinkMovesOnlyTheContainersOfItsNodeWithFiveReplicas() {
        var load = new LoadedCluster(1, 5, 5, 1_000_000);
        SimulatedNode victim = load.chooseVoter(false);
        List<Ownership> owners = load.fetchOwners().stream()
                .filter(owner -> owner.nodeId() != victim.getNodeId())
                .toList();

        load.world.getNetwork().limitBandwidth(victim.getAddress(), 100_000);
        load.runLoad(Duration.ofSeconds(12));

        assertThat(load.countContainers(victim)).isZero();
        assertThat(load.fetchOwners()).containsAll(owners);
    }

    private static ScriptedCluster appendDuringPartition(int replicationFactor) {
        var script = new ScriptedCluster(1, 5, replicationFactor, StreamConfig.DEFAULT, KEYS);
        script.appendKeys(KEYS);
        script.flushWriter();
        List<Address> addresses = new ArrayList<>(script.cluster.getAddresses());
        addresses.remove(script.cluster.getConsensus().getLeaderId() - 1);
        for (int index = 1; index < addresses.size(); index++) {
            script.world.getNetwork().partition(addresses.subList(0, index), List.of(addresses.get(index)));
        }
        script.appendKeys(KEYS);
        script.world.runFor(Duration.ofSeconds(25));
        return script;
    }
}
