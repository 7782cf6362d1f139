package io.tierstream.kafka;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.client.partition.PartitionWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.security.EdgeSession;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The client state machines of one token on one event loop. The services that they call enforce its rights. */
final class Backend {
    /** Below the clients' default {@code request.timeout.ms}, so that they receive an error and keep their connection. */
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration MAX_BATCH_DELAY = Duration.ofMillis(1);

    private final KafkaLoop loop;
    private final EdgeSession session;
    private final ClusterClient cluster;
    private final LayoutCache layouts;
    private final PartitionClient partitions;
    private final WriterFactory writerFactory;
    private final SequenceGaps sequenceGaps;
    private final Map<PartitionKey, PartitionWriter> partitionWriters = new HashMap<>();
    private final Map<ProducerKey, KeyedProducer> keyedProducers = new HashMap<>();
    private Set<Long> recentStreamIds = new HashSet<>();
    private boolean revoked;

    private record PartitionKey(long streamId, int partition) {}

    Backend(KafkaLoop loop, EdgeSession session) {
        this.loop = loop;
        this.session = session;
        this.cluster = new ClusterClient(
                session.wrapLoop(loop.getEventLoop()),
                List.of(loop.getConfig().self().address()),
                REQUEST_TIMEOUT);
        cluster.getViewTracker().offerView(loop.getBrokers().view());
        this.layouts = new LayoutCache(cluster);
        this.partitions = new PartitionClient(cluster, layouts);
        this.writerFactory = new WriterFactory(cluster, MAX_BATCH_DELAY);
        this.sequenceGaps = new SequenceGaps(loop.getEventLoop());
    }

    KafkaLoop getLoop() {
        return loop;
    }

    KafkaConfig getConfig() {
        return loop.getConfig();
    }

    ClusterClient getCluster() {
        return cluster;
    }

    LayoutCache getLayouts() {
        return layouts;
    }

    PartitionClient getPartitions() {
        return partitions;
    }

    WriterFactory getWriterFactory() {
        return writerFactory;
    }

    SequenceGaps getSequenceGaps() {
        return sequenceGaps;
    }

    PartitionWriter getPartitionWriter(Layout layout, int partition) {
        recentStreamIds.add(layout.stream().streamId());
        return partitionWriters.computeIfAbsent(
                new PartitionKey(layout.stream().streamId(), partition),
                _ -> partitions.createWriter(layout, partition));
    }

    KeyedProducer getKeyedProducer(StreamInfo stream, long producerId, int partition) {
        var key = new ProducerKey(stream.streamId(), producerId, producerId < 0 ? 0 : partition);
        return keyedProducers.computeIfAbsent(key, _ -> new KeyedProducer(this, stream.name(), key));
    }

    /**
     * Frees the writers that were not used since the previous call. Returns true if the backend has closed, which it does
     * one call after its token was revoked, when its last requests have failed.
     */
    boolean sweep() {
        partitionWriters
                .entrySet()
                .removeIf(entry -> entry.getValue().isIdle() && !recentStreamIds.contains(entry.getKey().streamId));
        recentStreamIds = new HashSet<>();
        keyedProducers.values().removeIf(KeyedProducer::closeIfIdle);
        sequenceGaps.removeExpiredRefusals();
        if (revoked && keyedProducers.isEmpty()) {
            cluster.close();
            return true;
        }
        revoked = session.isRevoked();
        return false;
    }
}
