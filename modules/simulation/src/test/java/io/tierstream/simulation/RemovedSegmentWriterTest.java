package io.tierstream.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.client.partition.PartitionWriter;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A truncation removes the segment of an open writer, and then the controller stops answering. */
class RemovedSegmentWriterTest {
    private static final String STREAM_NAME = "fleet";
    private static final Address WRITER_ADDRESS = new Address("writer", 1);
    private static final List<Bytes> BOUNDARIES = List.of(Bytes.ofUtf8("g"), Bytes.ofUtf8("m"));

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofMillis(500), 3);
    private final SimulatedNetwork network = scenario.world.getNetwork();
    private final ClusterClient client = new ClusterClient(
            scenario.world.startProcess(WRITER_ADDRESS).createEventLoop(),
            scenario.getCluster().getAddresses(),
            Duration.ofSeconds(30));

    /** If the acknowledgement of sequence 1 is lost, the writer resends that event, which the truncation has removed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void streamWriterContinuesInOrderWithoutDuplicates(boolean isAcknowledgementLost) {
        scenario.createStream(STREAM_NAME, 1);
        StreamWriter writer = scenario.awaitResult(
                new WriterFactory(client, Duration.ZERO).openWriter(STREAM_NAME, WriterOptions.DEFAULT));
        appendEvent(writer, 0, "a");
        scenario.awaitResult(writer.flush());
        if (isAcknowledgementLost) {
            scenario.getCluster().getAddresses().forEach(node -> network.blockLink(node, WRITER_ADDRESS));
            appendEvent(writer, 1, "a");
            scenario.world.runFor(Duration.ofMillis(100));
            assertThat(scenario.readEvents(STREAM_NAME)).hasSize(2);
            network.resetConnections(WRITER_ADDRESS);
            network.partition(List.of(WRITER_ADDRESS), scenario.getCluster().getAddresses());
        }
        truncateAndBlockController(epoch -> scenario.awaitResult(scenario.getAdmin()
                .scaleStream(
                        STREAM_NAME,
                        epoch % 2 == 0 ? BOUNDARIES : List.of(),
                        epoch % 2 == 0 ? List.of() : BOUNDARIES)));

        for (int sequence = 2; sequence < 6; sequence++) {
            appendEvent(writer, sequence, sequence % 2 == 0 ? "a" : "z");
        }
        scenario.awaitResult(writer.flush());

        network.heal();
        assertThat(scenario.readEvents(STREAM_NAME).stream()
                        .collect(groupingBy(
                                event -> Bytes.wrap(requireNonNull(event.key())),
                                mapping(event -> (int) requireNonNull(event.value())[0], toList()))))
                .isEqualTo(Map.of(Bytes.ofUtf8("a"), List.of(2, 4), Bytes.ofUtf8("z"), List.of(3, 5)));
    }

    /** The segment of partition 1 has the greatest id of each layout. */
    @Test
    void partitionWriterContinuesInItsOwnPartition() {
        Layout layout = scenario.awaitResult(
                scenario.getAdmin().createStream(STREAM_NAME, StreamConfig.DEFAULT.withPartitions(2), List.of()));
        PartitionWriter writer = new PartitionClient(client, new LayoutCache(client)).createWriter(layout, 0);
        assertThat(appendBatch(writer, 0)).isZero();
        truncateAndBlockController(
                _ -> scenario.awaitResult(scenario.getAdmin().movePartitions(STREAM_NAME, List.of(0, 1))));

        assertThat(appendBatch(writer, 0)).as("the offset of a retry").isZero();
        assertThat(appendBatch(writer, 1))
                .as("the offset after the event of key z")
                .isEqualTo(2);
    }

    private void truncateAndBlockController(IntConsumer epochStarter) {
        for (int epoch = 0; epoch < 10; epoch++) {
            epochStarter.accept(epoch);
        }
        // Segments are removed only if a later one has a truncated event. This key belongs to partition 0.
        scenario.world.runFor(Duration.ofSeconds(1));
        scenario.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8("z")));
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.world.runFor(Duration.ofSeconds(2));
        scenario.truncateStream(STREAM_NAME);
        scenario.world.runFor(Duration.ofSeconds(10));
        network.heal();
        scenario.getCluster().getAddresses().forEach(node -> network.blockService(node, Service.CONTROLLER));
    }

    private long appendBatch(PartitionWriter writer, int sequence) {
        var session = new WriterSession(PartitionMessage.WRITER_ID_PREFIX + 1, 0, false);
        return scenario.awaitResult(
                writer.append(session, sequence, false, 0, Bytes.wrap(encodeRecord(sequence, "a")), null, () -> false));
    }

    private static void appendEvent(StreamWriter writer, int sequence, String key) {
        writer.append(sequence, encodeRecord(sequence, key), (_, _) -> {}, 0);
    }

    private static byte[] encodeRecord(int sequence, String key) {
        return EventRecord.encode(
                Bytes.ofUtf8(key).getArray(), new byte[] {(byte) sequence}, EventRecord.NO_EVENT_TIME, List.of());
    }
}
