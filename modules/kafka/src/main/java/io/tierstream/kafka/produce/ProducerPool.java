package io.tierstream.kafka.produce;

import io.tierstream.client.partition.PartitionWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.kafka.context.HeapLimit;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;

/** The writers of one token context's producers. A closed producer's next batch continues from its stored progress. */
public final class ProducerPool implements TokenContext.Component {
    private static final Duration MAX_BATCH_DELAY = Duration.ofMillis(1);

    /** An estimate for a native writer with a few segment queues, and the producer's progress. */
    static final long KEYED_PRODUCER_BYTES = 8 << 10;

    private final TokenContext context;
    private final KafkaLoop loop;
    private final WriterFactory writerFactory;
    private final SequenceGaps sequenceGaps;
    private final Map<PartitionKey, PartitionWriter> partitionWriters = new HashMap<>();
    private final Map<ProducerKey, KeyedProducer> keyedProducers = new LinkedHashMap<>(16, 0.75f, true);
    private Set<Long> recentStreamIds = new HashSet<>();

    private record PartitionKey(long streamId, int partition) {}

    private ProducerPool(TokenContext context) {
        this.context = context;
        this.loop = context.getLoop();
        this.writerFactory = new WriterFactory(context.getCluster(), MAX_BATCH_DELAY);
        this.sequenceGaps = new SequenceGaps(loop.getEventLoop(), loop.getHeap().gaps());
    }

    public static ProducerPool of(TokenContext context) {
        return context.getComponent(ProducerPool.class, ProducerPool::new);
    }

    public WriterFactory getWriterFactory() {
        return writerFactory;
    }

    SequenceGaps getSequenceGaps() {
        return sequenceGaps;
    }

    PartitionWriter getPartitionWriter(Layout layout, int partition) {
        recentStreamIds.add(layout.stream().streamId());
        return partitionWriters.computeIfAbsent(
                new PartitionKey(layout.stream().streamId(), partition),
                _ -> context.getPartitions().createWriter(layout, partition));
    }

    /** A producer that is not expirable may exceed the limit on the heap. Its requests then count it in {@link ProduceMemory}. */
    KeyedProducer getKeyedProducer(StreamInfo stream, ProducerKey key) {
        KeyedProducer producer = keyedProducers.get(key);
        if (producer == null) {
            HeapLimit heap = loop.getHeap().producers();
            if (!heap.hasCapacity(KEYED_PRODUCER_BYTES) && !loop.closeIdleProducer() && key.isExpirable()) {
                throw Errors.REQUEST_TIMED_OUT.exception(heap.describeUsage());
            }
            heap.addBytes(KEYED_PRODUCER_BYTES);
            producer = new KeyedProducer(context, stream, key);
            keyedProducers.put(key, producer);
        }
        return producer;
    }

    /** A new idempotent producer waits for the quota debts of those that have left, so that short-lived producers keep to the quota. */
    boolean mustWaitForQuota(StreamInfo stream, ProducerKey key) {
        if (writerFactory.isStreamThrottled(key.streamId())) {
            return true;
        }
        KeyedProducer producer = keyedProducers.get(key);
        if (producer != null) {
            return producer.isThrottled();
        }
        return stream.config().quotaBytesPerSecond() > 0
                && keyedProducers.entrySet().stream()
                        .anyMatch(entry -> entry.getKey().streamId() == key.streamId()
                                && entry.getKey().producerId() >= 0
                                && entry.getValue().isDisconnected()
                                && entry.getValue().isThrottled());
    }

    @Override
    public boolean closeIdleProducer() {
        for (Iterator<KeyedProducer> producers = keyedProducers.values().iterator(); producers.hasNext(); ) {
            if (producers.next().closeIfIdle()) {
                producers.remove();
                loop.getHeap().producers().addBytes(-KEYED_PRODUCER_BYTES);
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean evictIdleState(boolean revoked) {
        if (revoked) { // Batches with acks=0 have no timeout.
            var error = new TierstreamException(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
            partitionWriters.values().forEach(writer -> writer.failBatches(error));
            keyedProducers.values().forEach(KeyedProducer::closeSession);
        }
        partitionWriters
                .entrySet()
                .removeIf(entry -> entry.getValue().isIdle() && !recentStreamIds.contains(entry.getKey().streamId));
        recentStreamIds = new HashSet<>();
        long producerCount = keyedProducers.size();
        keyedProducers.values().removeIf(KeyedProducer::closeIfUnused);
        loop.getHeap().producers().addBytes((keyedProducers.size() - producerCount) * KEYED_PRODUCER_BYTES);
        sequenceGaps.removeExpiredRefusals();
        return keyedProducers.isEmpty();
    }

    @Override
    public void close() {
        sequenceGaps.close();
    }
}
