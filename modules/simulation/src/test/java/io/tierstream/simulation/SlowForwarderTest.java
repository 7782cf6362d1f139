package io.tierstream.simulation;

import static io.tierstream.simulation.ScriptedCluster.WRITER_ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.testkit.SimulatedNetwork;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer is cut off from one of four nodes, and its path to the forwarder becomes slow. Times are virtual. */
class SlowForwarderTest {
    private static final Duration MAX_STALL = Duration.ofSeconds(5);

    private LoadedCluster load;
    private SimulatedNetwork network;
    private Address owner;
    private Address forwarder;

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "1, false", "2, false"})
    void writerLeavesASlowForwarder(long seed, boolean isDirectPathHealed) {
        startForwarding(seed, () -> network.blockLink(WRITER_ADDRESS, owner));

        network.limitPathBandwidth(WRITER_ADDRESS, forwarder, 32_000);
        load.runLoad(Duration.ofMillis(500));
        if (isDirectPathHealed) {
            network.unblockLink(WRITER_ADDRESS, owner);
        }
        load.runLoad(Duration.ofSeconds(20));

        assertThat(load.getMaxLatency()).isLessThan(MAX_STALL);
        assertThat(load.countMissingEvents()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void writerReturnsFromASaturatedForwarderThatDelaysNoPoll(long seed) {
        startForwarding(seed, () -> network.blockLink(WRITER_ADDRESS, owner));

        limitEachConnection(load.world, forwarder, 125_000);
        load.runLoad(Duration.ofSeconds(1));
        network.unblockLink(WRITER_ADDRESS, owner);
        load.runLoad(Duration.ofSeconds(20));

        assertThat(load.getMaxLatency()).isLessThan(MAX_STALL);
        assertThat(load.countMissingEvents()).isZero();
    }

    /** The requests of the backlog take longer than the bound, so the writer cannot wait for the end of one. */
    @Test
    void writerReturnsInTheMiddleOfARequest() {
        startForwarding(1, () -> network.blockLink(WRITER_ADDRESS, owner));

        limitEachConnection(load.world, forwarder, 2_000);
        load.runLoad(Duration.ofMillis(200));
        network.unblockLink(WRITER_ADDRESS, owner);
        load.runLoad(Duration.ofSeconds(10));

        assertThat(load.getMaxLatency()).isLessThan(MAX_STALL);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void writerPrefersAForwarderThatOwnsContainers(long seed) {
        load = new LoadedCluster(seed, 4, 1_000_000);
        network = load.world.getNetwork();
        List<Address> nodes = load.cluster.getAddresses();
        load.drainNode(4);
        load.runLoad(Duration.ofSeconds(10));

        limitEachConnection(load.world, nodes.get(3), 125_000);
        for (int round = 0; round < 3; round++) {
            network.blockLink(WRITER_ADDRESS, nodes.get(round));
            load.runLoad(Duration.ofSeconds(8));
            network.unblockLink(WRITER_ADDRESS, nodes.get(round));
            load.runLoad(Duration.ofSeconds(3));
        }

        assertThat(load.getMaxLatency()).isLessThan(MAX_STALL);
    }

    /** A cut during a transfer starts a bypass too. The later rounds need the limit of forwarder changes to be reset. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void writerLeavesASlowForwarderDuringEachBypass(long seed) {
        startForwarding(seed, () -> network.limitPathBandwidth(WRITER_ADDRESS, owner, 32_000));

        for (int round = 0; round < 4; round++) {
            network.heal();
            network.limitPathBandwidth(WRITER_ADDRESS, forwarder, 32_000);
            load.runLoad(Duration.ofSeconds(8));
            network.heal();
            network.limitPathBandwidth(WRITER_ADDRESS, owner, 32_000);
            load.runLoad(Duration.ofSeconds(8));
        }

        assertThat(load.getMaxLatency()).isLessThan(MAX_STALL);
        assertThat(load.countMissingEvents()).isZero();
    }

    /** One of the three nodes is the owner. An event takes 7.5 s, which is longer than either state of the path. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void writerDeliversALargeEventWhileOneOfItsPathsFlaps(int nodeIndex) {
        var script = new ScriptedCluster(1, 3, StreamConfig.DEFAULT, List.of());
        network = script.world.getNetwork();
        List<Address> nodes = script.cluster.getAddresses();
        nodes.forEach(node -> limitEachConnection(script.world, node, 200_000));
        StreamWriter writer = script.awaitResult(new WriterFactory(script.writerClient, Duration.ZERO)
                .openWriter(ScriptedCluster.STREAM_NAME, WriterOptions.DEFAULT));
        byte[] value = new byte[1_500_000];
        script.world.getRandom().nextBytes(value);

        writer.append(0, EventRecord.encode(new byte[1], value, EventRecord.NO_EVENT_TIME, List.of()), (_, _) -> {}, 0);
        CompletableFuture<?> flush = writer.flush();
        for (int period = 0; period < 5; period++) {
            network.blockLink(WRITER_ADDRESS, nodes.get(nodeIndex));
            script.world.runFor(Duration.ofSeconds(6));
            network.unblockLink(WRITER_ADDRESS, nodes.get(nodeIndex));
            script.world.runFor(Duration.ofSeconds(3));
        }

        assertThat(flush).isCompleted();
    }

    /** Runs {@code ownerPathFault}, and drains the {@link #forwarder}, so that no direct route uses its path. */
    private void startForwarding(long seed, Runnable ownerPathFault) {
        load = new LoadedCluster(seed, 4, 1_000_000);
        network = load.world.getNetwork();
        owner = load.chooseVoter(false).getAddress();
        network.addObserver((source, destination, service, _) -> {
            if (source.equals(WRITER_ADDRESS) && service.kind() == Service.Kind.FORWARDED_CONTAINER) {
                forwarder = destination;
            }
        });
        ownerPathFault.run();
        load.runLoad(Duration.ofSeconds(6));
        Address firstForwarder = forwarder;
        load.drainNode(load.cluster.getAddresses().indexOf(forwarder) + 1);
        load.runLoad(Duration.ofSeconds(10));
        assertThat(forwarder).isEqualTo(firstForwarder);
    }

    /** Models fair queueing: a new limit has an empty queue, so no connection waits for another. */
    private void limitEachConnection(SimulatedWorld world, Address node, long bytesPerSecond) {
        network.limitPathBandwidth(WRITER_ADDRESS, node, bytesPerSecond);
        world.schedule(20_000, () -> limitEachConnection(world, node, bytesPerSecond));
    }
}
