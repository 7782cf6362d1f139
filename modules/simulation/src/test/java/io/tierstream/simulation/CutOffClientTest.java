package io.tierstream.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.message.IcebergMessage;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client loses its link to one of three nodes, one of which leads the controller. Each step has 5 s. */
class CutOffClientTest {
    private static final List<Bytes> KEYS =
            IntStream.range(10, 30).mapToObj(index -> Bytes.ofUtf8("k" + index)).toList();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void writerContinuesThroughAnotherNodeAndReturnsToTheDirectPath(int nodeIndex) {
        var script = new ScriptedCluster(1, 3, StreamConfig.DEFAULT, KEYS);
        SimulatedProcess victim = script.cluster.getNodes().get(nodeIndex).getProcess();
        appendFor(script, 1);
        List<?> owners =
                script.awaitResult(script.admin.getClusterStatus()).view().containers();

        script.world.getNetwork().partition(List.of(ScriptedCluster.WRITER_ADDRESS), List.of(victim.getAddress()));
        appendFor(script, 10);
        assertThat(countForwardedMessages(script)).isPositive();
        script.world.getNetwork().heal();
        appendFor(script, 5);

        assertThat(countForwardedMessages(script)).isZero();
        assertThat(script.awaitResult(script.admin.getClusterStatus()).view().containers())
                .isEqualTo(owners);
        script.assertAllEventsStored();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void newClientOpensAWriterAndReadsThroughAnotherNode(int nodeIndex) {
        var script = new ScriptedCluster(2, 3, StreamConfig.DEFAULT, KEYS);
        appendFor(script, 1);
        SimulatedProcess process = script.world.startProcess(new Address("reader", 1));
        script.world
                .getNetwork()
                .partition(
                        List.of(process.getAddress()),
                        List.of(script.cluster.getAddresses().get(nodeIndex)));
        var client =
                new ClusterClient(process.createEventLoop(), script.cluster.getAddresses(), Duration.ofSeconds(30));

        script.awaitResult(new WriterFactory(client, Duration.ZERO)
                .openWriter(ScriptedCluster.STREAM_NAME, WriterOptions.DEFAULT));

        assertThat(ScriptedCluster.readEvents(script.world, client, process.getWorkers(), ScriptedCluster.STREAM_NAME))
                .hasSize(10 * KEYS.size());
    }

    @Test
    void clientFlushesATableThroughAnotherNode() {
        var script = new ScriptedCluster(1, 3, StreamConfig.DEFAULT, KEYS);
        Address owner = requireNonNull(script.awaitResult(script.admin.getClusterStatus())
                .view()
                .findOwnerAddress(IcebergMessage.PUBLISHER_CONTAINER_ID));
        SimulatedProcess process =
                requireNonNull(script.cluster.findNode(owner)).getProcess();
        process.getServiceRegistry().register(Service.ICEBERG, process.createEventLoop(), _ -> new ConnectionHandler() {
            @Override
            public void onMessage(Connection connection, Message message) {
                if (message instanceof Message.Request(long requestId, IcebergMessage.PublishTable _)) {
                    connection.send(new Message.Response(requestId, new Message.Success()));
                }
            }

            @Override
            public void onClosed(Connection connection) {}
        });
        script.world.getNetwork().partition(List.of(ScriptedCluster.ADMIN_ADDRESS), List.of(owner));

        script.awaitResult(script.admin.flushTable(ScriptedCluster.STREAM_NAME));
    }

    /** Returns how many messages pass through a forwarder in the next second. */
    private static int countForwardedMessages(ScriptedCluster script) {
        var count = new AtomicInteger();
        script.world
                .getNetwork()
                .addObserver(
                        (_, _, service, _) -> count.addAndGet(service.kind().isForwarded() ? 1 : 0));
        appendFor(script, 1);
        return count.get();
    }

    private static void appendFor(ScriptedCluster script, int secondCount) {
        for (int step = 0; step < 10 * secondCount; step++) {
            script.appendKeys(KEYS);
            script.flushWriter();
            script.world.runFor(Duration.ofMillis(100));
        }
    }
}
