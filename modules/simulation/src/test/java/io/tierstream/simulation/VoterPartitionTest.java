package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.controller.ControllerConfig;
import io.tierstream.controller.ControllerConfig.Voter;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.ClusterConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.store.StoreConfig;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes, of which voters 1 and 2 lose contact with the others. The client reaches all of them. */
class VoterPartitionTest {
    private static final Address ADMIN_ADDRESS = new Address("admin", 1);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final List<Bytes> KEYS =
            IntStream.range(10, 50).mapToObj(index -> Bytes.ofUtf8("k" + index)).toList();

    private SimulatedWorld world;
    private long eventCount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyContainerAcceptsAppendsDuringThePartition(long seed) {
        world = new SimulatedWorld(seed);
        List<Address> addresses = new SimulatedCluster(world, createConfig()).getAddresses();
        var client =
                new ClusterClient(world.startProcess("client").createEventLoop(), addresses, Duration.ofSeconds(30));
        var admin = new AdminOperations(new ClusterClient(
                world.startProcess(ADMIN_ADDRESS).createEventLoop(), addresses, Duration.ofSeconds(30)));
        world.runFor(Duration.ofSeconds(20));
        awaitResult(admin.createStream("fleet", StreamConfig.DEFAULT, KEYS));
        StreamWriter writer =
                awaitResult(new WriterFactory(client, Duration.ZERO).openWriter("fleet", WriterOptions.DEFAULT));
        appendToEveryKey(writer);

        world.getNetwork().partition(addresses.subList(0, 2), addresses.subList(2, 5));
        world.getNetwork().blockLink(ADMIN_ADDRESS, addresses.get(2)); // Voter 3 would answer with a stale status.
        for (int second = 0; second < 10; second++) {
            appendToEveryKey(writer);
            world.runFor(Duration.ofSeconds(1));
        }
        assertThat(awaitResult(admin.getClusterStatus()).containers())
                .filteredOn(status -> !status.ready())
                .isNotEmpty()
                .allSatisfy(status -> assertThat(status.awaited()).contains("declare-lost"));

        world.getNetwork().heal();
        world.runFor(Duration.ofSeconds(20));
        appendToEveryKey(writer);
        assertThat(awaitResult(admin.getClusterStatus()).containers())
                .hasSize(10)
                .allMatch(ContainerStatus::ready);
        assertThat(awaitResult(admin.describeStream("fleet")).eventCount()).isEqualTo(eventCount);
    }

    private void appendToEveryKey(StreamWriter writer) {
        for (Bytes key : KEYS) {
            byte[] record = EventRecord.encode(key.getArray(), new byte[1], EventRecord.NO_EVENT_TIME, List.of());
            writer.append(eventCount++, record, (_, _) -> {}, 0);
        }
        awaitResult(writer.flush());
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, TIMEOUT);
        return future.join();
    }

    private static ClusterConfig createConfig() {
        List<Voter> voters = IntStream.rangeClosed(1, 3)
                .mapToObj(nodeId -> new Voter(nodeId, ClusterConfig.getAddress(nodeId)))
                .toList();
        return new ClusterConfig(
                5,
                5,
                2,
                ControllerConfig.createDefault(voters),
                JournalConfig.createSmall(3, 32 << 20),
                StoreConfig.createDefault(64 << 20),
                16 << 20);
    }
}
