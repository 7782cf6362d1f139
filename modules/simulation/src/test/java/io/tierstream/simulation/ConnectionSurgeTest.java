package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.ClusterConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writers with backlogs connect at once, beside a stream of small events in the same containers. */
class ConnectionSurgeTest {
    private static final long DISK_BYTES_PER_SECOND = 200_000_000;
    private static final int WRITER_COUNT = 1200;
    private static final int EVENTS_PER_WRITER = 8;
    private static final int EVENT_BYTES = 8000;
    private static final Duration STEP = Duration.ofMillis(2);
    private static final List<Bytes> KEYS =
            IntStream.range(10, 16).mapToObj(index -> Bytes.ofUtf8("k" + index)).toList();

    private final SimulatedWorld world = new SimulatedWorld(1);
    private SimulatedCluster cluster;
    private long sequence;
    private long maxLatencyNanos;
    private int uploadedCount;

    @Test
    void firstRequestsOfNewConnectionsDoNotQueueAtTheDisks() {
        startCluster();
        StreamWriter dispatch = openWriters("dispatch", 1).getFirst();
        List<StreamWriter> uploaders = openWriters("backlog", WRITER_COUNT);
        IntStream.range(0, 500).forEach(_ -> runStep(dispatch));

        maxLatencyNanos = 0;
        long startNanos = world.getNanos();
        for (int index = 0; index < WRITER_COUNT * EVENTS_PER_WRITER; index++) {
            int writerIndex = index % WRITER_COUNT;
            appendEvent(uploaders.get(writerIndex), writerIndex, EVENT_BYTES, () -> uploadedCount++);
        }
        for (int step = 0; step < 1000 && uploadedCount < WRITER_COUNT * EVENTS_PER_WRITER; step++) {
            runStep(dispatch);
        }
        long bytesPerSecond = 1_000_000_000L * uploadedCount * EVENT_BYTES / (world.getNanos() - startNanos);
        awaitResult(dispatch.flush());

        assertThat(uploadedCount).isEqualTo(WRITER_COUNT * EVENTS_PER_WRITER);
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(60));
        assertThat(bytesPerSecond).isGreaterThan(DISK_BYTES_PER_SECOND / 2);
    }

    private void runStep(StreamWriter writer) {
        long startNanos = world.getNanos();
        appendEvent(
                writer,
                world.getRandom().nextInt(KEYS.size()),
                100,
                () -> maxLatencyNanos = Math.max(maxLatencyNanos, world.getNanos() - startNanos));
        world.runFor(STEP);
    }

    private void appendEvent(StreamWriter writer, int keyIndex, int valueBytes, Runnable onAcknowledged) {
        byte[] value = new byte[valueBytes];
        world.getRandom().nextBytes(value);
        byte[] key = KEYS.get(keyIndex % KEYS.size()).getArray();
        writer.append(
                sequence++,
                EventRecord.encode(key, value, EventRecord.NO_EVENT_TIME, List.of()),
                (_, error) -> {
                    if (error == null) {
                        onAcknowledged.run();
                    }
                },
                0);
    }

    private void startCluster() {
        ClusterConfig small = ScriptedCluster.createConfig(3, StoreConfig.createDefault(256 << 20));
        JournalConfig journal = JournalConfig.createDefault(3, 512 << 20);
        cluster = new SimulatedCluster(
                world,
                new ClusterConfig(3, 3, 1, small.controller(), journal, small.store(), small.historyMemoryBytes()));
        world.runFor(Duration.ofSeconds(20));
        world.getNetwork().setSocketBufferBytes(1 << 20);
        cluster.getNodes().forEach(node -> node.getDisk().setBytesPerSecond(DISK_BYTES_PER_SECOND));
    }

    private List<StreamWriter> openWriters(String streamName, int writerCount) {
        var client = new ClusterClient(
                world.startProcess(streamName).createEventLoop(), cluster.getAddresses(), Duration.ofSeconds(30));
        awaitResult(new AdminOperations(client).createStream(streamName, StreamConfig.DEFAULT, KEYS));
        var factory = new WriterFactory(client, Duration.ZERO);
        WriterOptions options = WriterOptions.DEFAULT.withDedicatedConnections(true);
        List<CompletableFuture<StreamWriter>> writers = IntStream.range(0, writerCount)
                .mapToObj(index -> factory.openWriter(streamName, options.withWriterId(streamName + index)))
                .toList();
        return writers.stream().map(this::awaitResult).toList();
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, Duration.ofSeconds(5));
        return future.join();
    }
}
