package io.tierstream.kafka.produce;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Holds a request while a quota throttles one of its idempotent producers of ordered or hashed streams. Their batches are admitted
 * whole, since librdkafka renumbers the records of one that outlasts its message timeout. The wait precedes the reservation of
 * sequences, so its timeout changes nothing. Confined to its event loop.
 */
record QuotaWait(TokenContext context, ProducePipeline pipeline) {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The index of the producer id in a record batch. */
    private static final int PRODUCER_ID_INDEX = 43;

    private record Producer(StreamInfo stream, ProducerKey key) {}

    /** {@code layouts} has a completed future for each topic of {@code request}. */
    CompletableFuture<Void> awaitProducers(ProduceRequestData request, List<CompletableFuture<Layout>> layouts) {
        var result = new CompletableFuture<Void>();
        pollProducers(
                listProducers(request, layouts), context.getCluster().getLoop().getNanos(), result);
        return result;
    }

    private void pollProducers(List<Producer> producers, long startNanos, CompletableFuture<Void> result) {
        EventLoop loop = context.getCluster().getLoop();
        long waitNanos = loop.getNanos() - startNanos;
        if (producers.isEmpty()
                || producers.stream()
                        .noneMatch(
                                producer -> ProducerPool.of(context).mustWaitForQuota(producer.stream, producer.key))) {
            result.complete(null);
        } else if (pipeline.isExpired() || waitNanos >= TokenContext.REQUEST_TIMEOUT.toNanos()) {
            result.completeExceptionally(new TierstreamException(
                    ErrorCode.TIMEOUT,
                    "a request has waited %d ms for its stream's quota"
                            .formatted(TimeUnit.NANOSECONDS.toMillis(waitNanos))));
        } else {
            loop.schedule(POLL_NANOS, () -> pollProducers(producers, startNanos, result));
        }
    }

    /** A malformed batch fails later, when it is decoded. */
    private static List<Producer> listProducers(ProduceRequestData request, List<CompletableFuture<Layout>> layouts) {
        List<Producer> producers = new ArrayList<>(0);
        Iterator<CompletableFuture<Layout>> layoutIterator = layouts.iterator();
        for (TopicProduceData topic : request.topicData()) {
            CompletableFuture<Layout> layout = layoutIterator.next();
            if (layout.isCompletedExceptionally()
                    || layout.join().stream().config().isPartitioned()) {
                continue;
            }
            for (PartitionProduceData partition : topic.partitionData()) {
                if (partition.records() instanceof MemoryRecords records
                        && records.sizeInBytes() >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD) {
                    long producerId = records.buffer().slice().getLong(PRODUCER_ID_INDEX);
                    if (producerId >= 0) {
                        StreamInfo stream = layout.join().stream();
                        producers.add(new Producer(
                                stream, new ProducerKey(stream.streamId(), producerId, partition.index())));
                    }
                }
            }
        }
        return producers;
    }
}
