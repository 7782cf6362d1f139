package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes, of which voters 1 and 2 lose contact with the others. The client reaches all of them. */
class VoterPartitionTest {
    private static final List<Bytes> KEYS =
            IntStream.range(10, 50).mapToObj(index -> Bytes.ofUtf8("k" + index)).toList();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyContainerAcceptsAppendsDuringThePartition(long seed) {
        var script = new ScriptedCluster(seed, 5, StreamConfig.DEFAULT, KEYS);
        SimulatedWorld world = script.world;
        List<Address> addresses = script.cluster.getAddresses();
        script.appendKeys(KEYS);
        script.flushWriter();

        world.getNetwork().partition(addresses.subList(0, 2), addresses.subList(2, 5));
        // Voter 3 would answer with a stale status.
        world.getNetwork().blockLink(ScriptedCluster.ADMIN_ADDRESS, addresses.get(2));
        for (int second = 0; second < 10; second++) {
            script.appendKeys(KEYS);
            script.flushWriter();
            world.runFor(Duration.ofSeconds(1));
        }
        assertThat(script.awaitResult(script.admin.getClusterStatus()).containers())
                .filteredOn(status -> !status.ready())
                .isNotEmpty()
                .allSatisfy(status -> assertThat(status.awaited()).contains("declare-lost"));

        world.getNetwork().heal();
        world.runFor(Duration.ofSeconds(20));
        script.appendKeys(KEYS);
        script.assertAllEventsStored();
        assertThat(script.awaitResult(script.admin.getClusterStatus()).containers())
                .hasSize(10)
                .allMatch(ContainerStatus::ready);
    }
}
