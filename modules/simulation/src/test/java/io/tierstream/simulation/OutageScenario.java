package io.tierstream.simulation;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.AppendMessage.AppendResult;
import io.tierstream.protocol.message.AppendMessage.BatchPaced;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.ClusterConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A cluster that takes incompressible events of 1 KB during an outage of the object store. */
final class OutageScenario {
    static final int REPLICA_COUNT = 3;
    static final int COPY_BYTES = 1050;
    static final int BLOCK_BYTES = 4096;

    private static final int VALUE_BYTES = 1000;
    private static final Duration MAX_BACKLOG = Duration.ofMillis(500);

    final SimulatedWorld world;
    final SimulatedCluster cluster;

    private final List<StreamWriter> writers = new ArrayList<>();
    private final List<Integer> batchSizes;
    private final Duration interval;
    private long appendedCount;
    private long acknowledgedCount;
    private boolean throttled;

    /**
     * Starts the nodes. Their journals have the proportions of the smallest that a node accepts, of which an eighth is reserved.
     *
     * @param batchSizes for each stream, the events that it gets in every {@code interval}
     */
    OutageScenario(
            long seed, int nodeCount, int zoneCount, int capacityBytes, List<Integer> batchSizes, Duration interval) {
        this.world = new SimulatedWorld(seed);
        this.batchSizes = batchSizes;
        this.interval = interval;
        ClusterConfig small = ScriptedCluster.createConfig(nodeCount, StoreConfig.createDefault(32 << 20));
        this.cluster = new SimulatedCluster(
                world,
                new ClusterConfig(
                        nodeCount,
                        zoneCount,
                        1,
                        small.controller(),
                        createJournalConfig(capacityBytes),
                        small.store(),
                        small.historyMemoryBytes()));
        cluster.getNodes().forEach(node -> node.getDisk().setBlockBytes(BLOCK_BYTES));
        cluster.getNodes().forEach(SimulatedNode::restart);
        world.runFor(Duration.ofSeconds(20));
        world.getNetwork().setSocketBufferBytes(1 << 20);
        world.getNetwork().addObserver((_, _, _, message) -> throttled |= isThrottling(message));
        var client = new ClusterClient(
                world.startProcess("writer").createEventLoop(), cluster.getAddresses(), Duration.ofSeconds(30));
        while (writers.size() < batchSizes.size()) {
            String name = "fleet" + writers.size();
            awaitResult(new AdminOperations(client).createStream(name, StreamConfig.DEFAULT, List.of()));
            writers.add(awaitResult(new WriterFactory(client, Duration.ZERO).openWriter(name, WriterOptions.DEFAULT)));
        }
        cluster.getObjectStore().setOutage(true);
    }

    /** Appends until {@code totalCount} events are sent, or a writer is paced, refused or behind. Returns the events sent so far. */
    long appendUntilThrottled(long totalCount) {
        long maxPendingCount = batchSizes.stream().mapToInt(Integer::intValue).sum() * MAX_BACKLOG.dividedBy(interval);
        while (appendedCount < totalCount && !throttled && appendedCount - acknowledgedCount < maxPendingCount) {
            for (int streamIndex = 0; streamIndex < writers.size(); streamIndex++) {
                for (int count = 0; count < batchSizes.get(streamIndex); count++) {
                    appendEvent(writers.get(streamIndex));
                }
            }
            world.runFor(interval);
        }
        return appendedCount;
    }

    private static boolean isThrottling(Message message) {
        return message instanceof BatchPaced
                || (message instanceof AppendResult result
                        && result.refusals().stream()
                                .anyMatch(refusal -> refusal.failure().code() == ErrorCode.THROTTLED));
    }

    private static JournalConfig createJournalConfig(int capacityBytes) {
        JournalConfig production = JournalConfig.createDefault(REPLICA_COUNT, 128 << 20);
        return new JournalConfig(
                REPLICA_COUNT,
                capacityBytes,
                capacityBytes / 32,
                capacityBytes / 8,
                capacityBytes / 64,
                production.extentBytes(),
                capacityBytes / 4,
                capacityBytes / 4,
                production.tickNanos(),
                production.replicaTimeoutNanos(),
                production.repairIntervalNanos(),
                production.maxFileAgeNanos());
    }

    private void appendEvent(StreamWriter writer) {
        byte[] value = new byte[VALUE_BYTES];
        world.getRandom().nextBytes(value);
        long sequence = appendedCount++;
        writer.append(
                sequence,
                EventRecord.encode(new byte[] {(byte) sequence}, value, EventRecord.NO_EVENT_TIME, List.of()),
                (_, error) -> acknowledgedCount += error == null ? 1 : 0,
                0);
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, Duration.ofSeconds(5));
        return future.join();
    }
}
