package io.tierstream.simulation;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A {@link ScriptedCluster} under an open-loop load on all containers, which measures the longest wait of an append. */
final class LoadedCluster {
    private static final Duration APPEND_INTERVAL = Duration.ofMillis(50);
    private static final List<Bytes> KEYS =
            IntStream.range(10, 30).mapToObj(index -> Bytes.ofUtf8("k" + index)).toList();

    final SimulatedWorld world;
    final SimulatedCluster cluster;
    private final ScriptedCluster script;
    private final StreamWriter writer;
    private final byte[] value;
    private final NavigableMap<Long, Long> sendNanosBySequence = new TreeMap<>();
    private long eventCount;
    private long maxLatencyNanos;

    LoadedCluster(long seed, int nodeCount, int bytesPerSecond) {
        script = new ScriptedCluster(seed, nodeCount, StreamConfig.DEFAULT, KEYS);
        world = script.world;
        cluster = script.cluster;
        writer = script.awaitResult(new WriterFactory(script.writerClient, Duration.ZERO)
                .openWriter(ScriptedCluster.STREAM_NAME, WriterOptions.DEFAULT));
        value = new byte[(int) (bytesPerSecond * APPEND_INTERVAL.toMillis() / 1000 / KEYS.size())];
        runLoad(Duration.ofSeconds(5));
    }

    void runLoad(Duration duration) {
        for (long step = duration.dividedBy(APPEND_INTERVAL); step > 0; step--) {
            KEYS.forEach(this::appendEvent);
            world.runFor(APPEND_INTERVAL);
        }
    }

    /** Includes the appends that are still unacknowledged. */
    Duration getMaxLatency() {
        long pendingNanos = sendNanosBySequence.isEmpty()
                ? 0
                : world.getNanos() - sendNanosBySequence.firstEntry().getValue();
        return Duration.ofNanos(Math.max(maxLatencyNanos, pendingNanos));
    }

    /** Makes {@link #getMaxLatency} forget the appends that are acknowledged. */
    void resetMaxLatency() {
        maxLatencyNanos = 0;
    }

    ClusterStatus fetchStatus() {
        return script.awaitResult(script.admin.getClusterStatus());
    }

    long fetchEpoch() {
        return script.awaitResult(script.admin.getLayout(ScriptedCluster.STREAM_NAME))
                .epoch();
    }

    void drainNode(int nodeId) {
        script.awaitResult(script.admin.setNodeDraining(nodeId, true));
    }

    /** Returns the controller's leader, or else a follower. */
    SimulatedNode chooseVoter(boolean isLeader) {
        int leaderIndex = cluster.getConsensus().getLeaderId() - 1;
        return cluster.getNodes().get(isLeader ? leaderIndex : (leaderIndex + 1) % 3);
    }

    List<Ownership> fetchOwners() {
        return fetchStatus().view().containers();
    }

    long countContainers(SimulatedNode node) {
        return fetchOwners().stream()
                .filter(owner -> owner.nodeId() == node.getNodeId())
                .count();
    }

    /** Waits for all appends, and returns how many of them the stream lacks. */
    long countMissingEvents() {
        world.runUntil(sendNanosBySequence::isEmpty, Duration.ofSeconds(60));
        return eventCount
                - script.awaitResult(script.admin.describeStream(ScriptedCluster.STREAM_NAME))
                        .eventCount();
    }

    private void appendEvent(Bytes key) {
        long sequence = eventCount++;
        world.getRandom().nextBytes(value);
        sendNanosBySequence.put(sequence, world.getNanos());
        writer.append(
                sequence,
                EventRecord.encode(key.getArray(), value, EventRecord.NO_EVENT_TIME, List.of()),
                (_, error) -> {
                    if (error == null) {
                        long latencyNanos = world.getNanos() - sendNanosBySequence.remove(sequence);
                        maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
                    }
                },
                0);
    }
}
