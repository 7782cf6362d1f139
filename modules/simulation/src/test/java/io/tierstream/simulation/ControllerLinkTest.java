package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.runtime.Service;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The controller's leader cannot connect to one node, whose own connections work. Each step has 5 s. */
class ControllerLinkTest {
    private static final List<Bytes> KEYS =
            IntStream.range(10, 50).mapToObj(index -> Bytes.ofUtf8("k" + index)).toList();

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 5"})
    void leaderScalesThroughAnotherNodeAndReturnsToTheDirectRoute(long seed, int nodeCount) {
        var script = new ScriptedCluster(seed, nodeCount, StreamConfig.DEFAULT, List.of());
        List<Address> addresses = script.cluster.getAddresses();
        int leaderId = script.cluster.getConsensus().getLeaderId();
        int targetId = leaderId == nodeCount ? nodeCount - 1 : nodeCount; // The first follower would call an election.
        script.world.getNetwork().refuseConnections(addresses.get(leaderId - 1), addresses.get(targetId - 1));

        script.awaitResult(script.admin.scaleStream(ScriptedCluster.STREAM_NAME, KEYS, List.of()));
        script.appendKeys(KEYS);
        script.assertAllEventsStored();

        assertThat(script.readEvents()).hasSameSizeAs(KEYS);
        assertThat(script.cluster.getConsensus().getLeaderId()).isEqualTo(leaderId);
        assertThat(script.awaitResult(script.admin.getClusterStatus()).problems())
                .extracting(Problem::code)
                .isEqualTo(nodeCount == 3 ? List.of(ProblemCode.UNDER_REPLICATED) : List.of());
        script.world.getNetwork().heal();
        script.world.runFor(Duration.ofSeconds(5));
        Set<Service> services = new HashSet<>();
        script.world.getNetwork().addObserver((_, _, service, _) -> services.add(service));
        script.awaitResult(script.admin.deleteStream(ScriptedCluster.STREAM_NAME));
        assertThat(services).isNotEmpty().noneMatch(service -> service.kind().isForwarded());
    }
}
