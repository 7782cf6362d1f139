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
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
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

/** After an outage of the object store, a backlog is read back from disks of whose bandwidth the appends need half. */
class BacklogDrainTest {
    private static final String STREAM_NAME = "fleet";
    private static final int SEGMENT_COUNT = 24;
    private static final int EVENT_BYTES = 40_000;
    private static final Duration MAX_LATENCY = Duration.ofMillis(250);
    private static final Duration STEP = Duration.ofMillis(2);
    private static final long APPENDED_BYTES_PER_SECOND =
            EVENT_BYTES * Duration.ofSeconds(1).dividedBy(STEP);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private SimulatedCluster cluster;
    private StreamWriter writer;
    private long sequence;
    private long maxLatencyNanos;

    @Test
    void readingABacklogLeavesTheDisksEnoughTimeForAppends() {
        startCluster();
        runLoad(Duration.ofSeconds(1));
        cluster.getObjectStore().setOutage(true);
        runLoad(Duration.ofSeconds(8));
        assertThat(Duration.ofNanos(maxLatencyNanos))
                .as("latency during the outage")
                .isLessThan(MAX_LATENCY);

        cluster.getObjectStore().setOutage(false);
        runLoad(Duration.ofSeconds(2));
        awaitResult(writer.flush());

        assertThat(Duration.ofNanos(maxLatencyNanos))
                .as("latency during the drain")
                .isLessThan(MAX_LATENCY);
    }

    private void runLoad(Duration duration) {
        for (long step = duration.dividedBy(STEP); step > 0; step--) {
            byte[] value = new byte[EVENT_BYTES];
            world.getRandom().nextBytes(value);
            byte[] key = {(byte) world.getRandom().nextInt(SEGMENT_COUNT)};
            long startNanos = world.getNanos();
            writer.append(
                    sequence++,
                    EventRecord.encode(key, value, EventRecord.NO_EVENT_TIME, List.of()),
                    (_, _) -> maxLatencyNanos = Math.max(maxLatencyNanos, world.getNanos() - startNanos),
                    0);
            world.runFor(STEP);
        }
    }

    private void startCluster() {
        ClusterConfig small = ScriptedCluster.createConfig(3, StoreConfig.createDefault(32 << 20));
        JournalConfig journal = JournalConfig.createDefault(3, 512 << 20);
        cluster = new SimulatedCluster(
                world,
                new ClusterConfig(3, 3, 1, small.controller(), journal, small.store(), small.historyMemoryBytes()));
        world.runFor(Duration.ofSeconds(20));
        world.getNetwork().setSocketBufferBytes(1 << 20);
        cluster.getNodes().forEach(node -> node.getDisk().setBytesPerSecond(2 * APPENDED_BYTES_PER_SECOND));
        var client = new ClusterClient(
                world.startProcess("writer").createEventLoop(), cluster.getAddresses(), Duration.ofSeconds(30));
        List<Bytes> splitKeys = IntStream.range(1, SEGMENT_COUNT)
                .mapToObj(index -> Bytes.wrap(new byte[] {(byte) index}))
                .toList();
        awaitResult(new AdminOperations(client)
                .createStream(
                        STREAM_NAME, new StreamConfig(Routing.ORDERED, 1_000_000, 0, Priority.NORMAL), splitKeys));
        writer = awaitResult(new WriterFactory(client, Duration.ZERO).openWriter(STREAM_NAME, WriterOptions.DEFAULT));
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, Duration.ofSeconds(5));
        return future.join();
    }
}
