package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.ClusterConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Journals that are sized as in docs/operations.md take appends for at least 80% of their outage of the object store. */
class JournalSizingTest {
    private static final String STREAM_NAME = "fleet";
    private static final int CAPACITY_BYTES = 64 << 20;
    private static final int VALUE_BYTES = 1000;
    private static final int COPY_BYTES = 1050;
    private static final int BLOCK_BYTES = 4096;
    private static final int REPLICA_COUNT = 3;
    private static final Duration MAX_BACKLOG = Duration.ofMillis(500);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private SimulatedCluster cluster;
    private StreamWriter writer;
    private long acknowledgedCount;

    @Test
    void threeJournalsLastWithLargeBatches() {
        assertOutageIsCovered(3, 100, Duration.ofMillis(20));
    }

    @Test
    @ExpectedFailure(bug = "packing-defeats-journal-sizing", message = "unacknowledged events at")
    void twelveJournalsLastWithLargeBatches() {
        assertOutageIsCovered(12, 100, Duration.ofMillis(20));
    }

    @Test
    @ExpectedFailure(bug = "padding-defeats-journal-sizing", message = "unacknowledged events at")
    void threeJournalsLastWithEvenlySpacedEvents() {
        assertOutageIsCovered(3, 1, Duration.ofMillis(2));
    }

    private void assertOutageIsCovered(int nodeCount, int batchSize, Duration interval) {
        startCluster(nodeCount);
        long sizedEventCount = (long) (0.65 * nodeCount * CAPACITY_BYTES / REPLICA_COUNT / COPY_BYTES);
        long maxPendingCount = batchSize * MAX_BACKLOG.dividedBy(interval);
        cluster.getObjectStore().setOutage(true);

        for (long sequence = 0; sequence < 0.8 * sizedEventCount; sequence += batchSize) {
            for (int index = 0; index < batchSize; index++) {
                appendEvent(sequence + index);
            }
            world.runFor(interval);
            assertThat(sequence + batchSize - acknowledgedCount)
                    .as("unacknowledged events at %d%% of the sized outage", 100 * sequence / sizedEventCount)
                    .isLessThan(maxPendingCount);
        }
    }

    private void appendEvent(long sequence) {
        byte[] value = new byte[VALUE_BYTES];
        world.getRandom().nextBytes(value);
        writer.append(
                sequence,
                EventRecord.encode(new byte[] {(byte) sequence}, value, EventRecord.NO_EVENT_TIME, List.of()),
                (_, error) -> acknowledgedCount += error == null ? 1 : 0,
                0);
    }

    private void startCluster(int nodeCount) {
        ClusterConfig small = ScriptedCluster.createConfig(nodeCount, StoreConfig.createDefault(32 << 20));
        JournalConfig journal = JournalConfig.createDefault(REPLICA_COUNT, CAPACITY_BYTES);
        cluster = new SimulatedCluster(
                world,
                new ClusterConfig(
                        nodeCount,
                        nodeCount,
                        1,
                        small.controller(),
                        journal,
                        small.store(),
                        small.historyMemoryBytes()));
        cluster.getNodes().forEach(node -> node.getDisk().setBlockBytes(BLOCK_BYTES));
        cluster.getNodes().forEach(SimulatedNode::restart);
        world.runFor(Duration.ofSeconds(20));
        world.getNetwork().setSocketBufferBytes(1 << 20);
        var client = new ClusterClient(
                world.startProcess("writer").createEventLoop(), cluster.getAddresses(), Duration.ofSeconds(30));
        awaitResult(new AdminOperations(client).createStream(STREAM_NAME, StreamConfig.DEFAULT, List.of()));
        writer = awaitResult(new WriterFactory(client, Duration.ZERO).openWriter(STREAM_NAME, WriterOptions.DEFAULT));
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, Duration.ofSeconds(5));
        return future.join();
    }
}
