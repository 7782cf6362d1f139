package io.tierstream.kafka.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.partition.PartitionWriter;
import io.tierstream.client.partition.UnverifiedRetryException;
import io.tierstream.kafka.context.ContainerProbe;
import io.tierstream.kafka.context.KafkaErrors;
import io.tierstream.kafka.context.ProduceMemory;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.context.TopicPartitions;
import io.tierstream.kafkabatch.KafkaBatches;
import io.tierstream.protocol.message.ControllerMessage.AllocateSessionEpoch;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.SessionEpoch;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocol.runtime.Completions;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/**
 * Serves Produce and InitProducerId. Every {@code acks} value is stored like {@code all}.
 *
 * @param unavailabilityListener runs when a batch fails because this node has not reached a container in time
 */
public record ProduceRequests(TokenContext context, ProducePipeline pipeline, Runnable unavailabilityListener) {
    private static final long MAX_DECODED_REQUEST_BYTES = 64 << 20;

    /** An estimate of the heap that an unanswered batch takes besides its records. */
    private static final int BATCH_OVERHEAD_BYTES = 1 << 10;

    /** The low bits of a producer id name the container that records its progress in streams that are not partitioned. */
    private static final int CONTAINER_BITS = 12;

    public static int getProgressContainerId(long producerId) {
        return (int) producerId & ((1 << CONTAINER_BITS) - 1);
    }

    public CompletableFuture<InitProducerIdResponseData> initProducerId(InitProducerIdRequestData request) {
        var response = new InitProducerIdResponseData();
        if (request.transactionalId() != null) {
            return completedFuture(response.setErrorCode(Errors.UNSUPPORTED_VERSION.code()));
        }
        return context.getCluster()
                .callController(new AllocateSessionEpoch(), SessionEpoch.class)
                .thenCompose(unique -> context.getLoop().getBrokers().nodes().isEmpty()
                        ? completedFuture(response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()))
                        : createProducerId(unique.epoch()).thenApply(response::setProducerId))
                .exceptionally(error ->
                        response.setErrorCode((Failures.unwrapError(error).isRetryable()
                                        ? Errors.COORDINATOR_LOAD_IN_PROGRESS
                                        : Errors.CLUSTER_AUTHORIZATION_FAILED)
                                .code()));
    }

    private CompletableFuture<Long> createProducerId(long epoch) {
        ClusterView view = context.getLoop().getBrokers().view();
        int containerCount = Math.clamp(view.containers().size(), 1, 1 << CONTAINER_BITS);
        // A restored cluster counts from 0 again, and must not repeat the ids whose progress it has inherited.
        long number =
                epoch + UUID.nameUUIDFromBytes(view.clusterId().getBytes(UTF_8)).getMostSignificantBits();
        return ContainerProbe.findReadyContainer(context.getCluster(), (int) (epoch % containerCount), containerCount)
                .thenApply(containerId -> (number << CONTAINER_BITS & Long.MAX_VALUE) | containerId);
    }

    /**
     * Returns a future that completes once the layout of each topic is known or has failed, no {@link QuotaWait} holds the
     * request, and the loop has memory for the records. It fails only if that takes too long. With {@code acks=0} it has no timeout, and also waits for the token's
     * lease and for the end of each temporary failure of a layout.
     */
    public CompletableFuture<List<CompletableFuture<Layout>>> admitRequest(ProduceRequestData request) {
        var lookup = new CompletableFuture<List<CompletableFuture<Layout>>>();
        fetchLayouts(request, lookup);
        return lookup.thenCompose(layouts -> new QuotaWait(context, pipeline)
                .awaitProducers(request, layouts)
                .thenCompose(_ -> context.getLoop()
                        .getProduceMemory()
                        .admitRequest(getFirstTopic(request), () -> isExpirable(request)))
                .thenApply(_ -> layouts));
    }

    private boolean isExpirable(ProduceRequestData request) {
        return request.acks() != 0 || pipeline.isOverMemoryLimit() || context.isRevoked();
    }

    private void fetchLayouts(ProduceRequestData request, CompletableFuture<List<CompletableFuture<Layout>>> result) {
        List<CompletableFuture<Layout>> layouts =
                new ArrayList<>(request.topicData().size());
        request.topicData().forEach(topic -> layouts.add(fetchLayout(topic.name())));
        var _ = Futures.collectResults(layouts).whenComplete((_, error) -> {
            if (error != null
                    && !isExpirable(request)
                    && layouts.stream()
                            .anyMatch(layout -> layout.isCompletedExceptionally()
                                    && Failures.unwrapError(layout.exceptionNow())
                                            .isRetryable())) {
                context.getCluster()
                        .getLoop()
                        .schedule(TokenContext.RETRY_DELAY.toNanos(), () -> fetchLayouts(request, result));
            } else {
                result.complete(layouts);
            }
        });
    }

    private CompletableFuture<Layout> fetchLayout(String topic) {
        try {
            context.checkLease();
        } catch (TierstreamException exception) {
            return failedFuture(exception);
        }
        // With the layout of a deleted stream, the first batches would fail, and later ones overtake their retries.
        LayoutCache layouts = context.getLayouts();
        CompletableFuture<Layout> fresh = layouts.getFreshLayout(topic);
        return fresh.exceptionallyCompose(
                        error -> Failures.unwrapError(error).isRetryable() ? layouts.getLayout(topic) : fresh)
                .thenApply(layout -> {
                    if (layout.stream().findOwnPrefixTopic() != null) {
                        throw Errors.INVALID_TOPIC_EXCEPTION.exception(
                                "topic='%s' is a read-only prefix topic; produce to '%s'"
                                        .formatted(topic, PrefixTopic.findStreamName(topic)));
                    }
                    return layout;
                });
    }

    /** Returns whether {@link #appendRecords} has left batches in {@code request}, which must be admitted again. */
    public static boolean hasDeferredBatches(ProduceRequestData request) {
        return request.acks() == 0
                && request.topicData().stream()
                        .anyMatch(topic -> !topic.partitionData().isEmpty());
    }

    /**
     * Copies the records to their writers before it returns. With {@code acks=0} the result is null, or a failure, since
     * closing the connection is the only way to report one. Such a request is then left with only its batches beyond
     * {@link #MAX_DECODED_REQUEST_BYTES}.
     */
    public CompletableFuture<@Nullable ApiMessage> appendRecords(
            ProduceRequestData request, List<CompletableFuture<Layout>> layouts) {
        var response = new ProduceResponseData();
        List<CompletableFuture<?>> results = new ArrayList<>();
        Iterator<CompletableFuture<Layout>> layoutIterator = layouts.iterator();
        boolean acknowledged = request.acks() != 0;
        BooleanSupplier abandoned = acknowledged ? pipeline.getClosedCondition() : () -> false;
        long decodedBytes = 0;
        for (TopicProduceData topic : request.topicData()) {
            CompletableFuture<Layout> layout = layoutIterator.next();
            var topicResponse = new TopicProduceResponse().setName(topic.name());
            response.responses().add(topicResponse);
            List<PartitionProduceData> partitions = topic.partitionData();
            if (!acknowledged) {
                topic.setPartitionData(new ArrayList<>());
            }
            for (PartitionProduceData partition : partitions) {
                if (!acknowledged && decodedBytes > MAX_DECODED_REQUEST_BYTES) {
                    topic.partitionData().add(partition);
                    continue;
                }
                var result = new PartitionProduceResponse()
                        .setIndex(partition.index())
                        .setBaseOffset(-1);
                topicResponse.partitionResponses().add(result);
                try {
                    TopicPartitions.checkWritable(layout.join().stream(), partition.index());
                    MemoryRecords input =
                            partition.records() instanceof MemoryRecords records ? records : MemoryRecords.EMPTY;
                    ProducedBatch batch = decodeBatch(input, decodedBytes);
                    context.getLoop().recordProducedEvents(batch.getEventCount());
                    Bytes original = layout.join().stream().config().isPartitioned()
                            ? KafkaBatches.copyForJournal(input, batch.getByteCount())
                            : null;
                    decodedBytes +=
                            batch.getByteCount() + (original == null ? 0 : original.getLength()) + BATCH_OVERHEAD_BYTES;
                    CompletableFuture<Long> appended;
                    try {
                        appended =
                                appendBatch(layout.join(), partition.index(), batch, original, abandoned, acknowledged);
                    } finally {
                        batch.releaseScratch();
                    }
                    results.add(appended.handle((offset, error) -> error == null
                            ? result.setBaseOffset(offset)
                            : setAppendError(result, topic.name(), error)));
                } catch (RuntimeException exception) {
                    ApiError error = KafkaErrors.convertTopicError(exception);
                    if (error.exception() instanceof RetriableException) {
                        ProducerPool.of(context)
                                .getSequenceGaps()
                                .forgetRefusals(
                                        new TopicPartition(topic.name(), partition.index())); // It may fill a gap.
                    }
                    setError(result, error);
                }
            }
            if (!acknowledged
                    && !topicResponse.partitionResponses().isEmpty()
                    && !context.getLoop().getHeap().producers().hasCapacity(0)) {
                decodedBytes += ProducerPool.KEYED_PRODUCER_BYTES;
            }
        }
        long heldBytes = decodedBytes;
        String firstTopic = getFirstTopic(request);
        ProduceMemory memory = context.getLoop().getProduceMemory();
        memory.addBytes(firstTopic, heldBytes);
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .<@Nullable ApiMessage>handle((_, _) -> {
                    memory.addBytes(firstTopic, -heldBytes);
                    if (acknowledged) {
                        return response;
                    }
                    response.responses()
                            .forEach(topic -> topic.partitionResponses().forEach(ProduceRequests::throwError));
                    return null;
                });
    }

    /**
     * Throws, which closes the connection, if the producer may have timed out and sent later records through another node.
     * An idempotent producer may have renumbered the records. A producer with {@code acks=0} does not send them again.
     */
    public static void checkProducer(ProduceRequestData request, ChangeGuard guard) {
        if (request.acks() != 0) {
            guard.checkCaller();
        }
    }

    /** Returns the topic under which the memory of the whole request is counted. */
    private static String getFirstTopic(ProduceRequestData request) {
        return request.topicData().isEmpty()
                ? ""
                : request.topicData().iterator().next().name();
    }

    private ProducedBatch decodeBatch(MemoryRecords input, long earlierBytes) {
        if (earlierBytes > MAX_DECODED_REQUEST_BYTES) {
            throw Errors.REQUEST_TIMED_OUT.exception(
                    "the request exceeds %d bytes after decompression; the client sends this batch again"
                            .formatted(MAX_DECODED_REQUEST_BYTES));
        }
        return ProducedBatch.decode(input, context.getLoop().getScratchBuffer());
    }

    /**
     * A gap gets a retryable error until it is permanent. On {@code OUT_OF_ORDER_SEQUENCE_NUMBER} a client stops, or renumbers
     * its batches, so that error is sent only after the epoch has ended and no node can store a delayed copy of them.
     */
    private CompletableFuture<Long> appendBatch(
            Layout layout,
            int partition,
            ProducedBatch batch,
            @Nullable Bytes original,
            BooleanSupplier abandoned,
            boolean expirable) {
        if (!batch.isIdempotent()) {
            return writeBatch(layout, partition, batch, original, false, abandoned, expirable);
        }
        var producer = new ProducerKey(layout.stream().streamId(), batch.getProducerId(), partition);
        var topicPartition = new TopicPartition(layout.stream().name(), partition);
        SequenceGaps gaps = ProducerPool.of(context).getSequenceGaps();
        int refusalCount = gaps.recordArrival(topicPartition, producer, batch);
        boolean permanentGap = refusalCount >= SequenceGaps.REFUSALS_BEFORE_PERMANENT;
        boolean partitioned = layout.stream().config().isPartitioned();
        CompletableFuture<Long> result = writeBatch(layout, partition, batch, original, permanentGap, abandoned, true);
        if (refusalCount > 0) {
            result.thenRun(() -> gaps.recordSuccess(topicPartition, producer, batch));
        }
        return result.exceptionallyCompose(error -> {
            String message = Completions.unwrapFailure(error).getMessage();
            if (Completions.hasCode(error, ErrorCode.OUT_OF_ORDER)) {
                gaps.recordRefusal(topicPartition, producer, batch, refusalCount);
                return failedFuture(
                        partitioned && permanentGap ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.exception(message) : error);
            }
            // In a keyed stream, a later session is only another node's.
            boolean fenced = partitioned && Completions.hasCode(error, ErrorCode.SESSION_SUPERSEDED);
            return failedFuture(fenced ? Errors.INVALID_PRODUCER_EPOCH.exception(message) : error);
        });
    }

    private CompletableFuture<Long> writeBatch(
            Layout layout,
            int partition,
            ProducedBatch batch,
            @Nullable Bytes original,
            boolean permanentGap,
            BooleanSupplier abandoned,
            boolean expirable) {
        if (!layout.stream().config().isPartitioned()) {
            long streamId = layout.stream().streamId();
            ProducerKey key = batch.isIdempotent()
                    ? new ProducerKey(streamId, batch.getProducerId(), partition)
                    : ProducerKey.createUnsequenced(streamId, expirable);
            return ProducerPool.of(context)
                    .getKeyedProducer(layout.stream(), key)
                    .appendBatch(batch, permanentGap, pipeline, abandoned)
                    .thenApply(_ -> PartitionResult.UNKNOWN_OFFSET);
        }
        PartitionWriter writer = ProducerPool.of(context).getPartitionWriter(layout, partition);
        if (!batch.isIdempotent()) {
            return writer.appendUnsequenced(
                    batch.getEventCount(),
                    batch.getRecords(),
                    original,
                    expirable ? pipeline.getExpiredCondition() : abandoned,
                    expirable);
        }
        var session = new WriterSession(
                PartitionMessage.WRITER_ID_PREFIX + batch.getProducerId(), batch.getProducerEpoch(), false);
        return writer.append(
                session,
                batch.getFirstSequence(),
                permanentGap,
                pipeline.getId(),
                batch.getRecords(),
                original,
                abandoned);
    }

    private PartitionProduceResponse setAppendError(PartitionProduceResponse result, String topic, Throwable error) {
        if (Errors.maybeUnwrapException(error) instanceof UnverifiedRetryException retry) {
            // A client that never gives a sequence to other records takes this code for a success.
            return setError(
                    result.setBaseOffset(retry.getOffset()),
                    new ApiError(Errors.DUPLICATE_SEQUENCE_NUMBER, retry.getMessage()));
        }
        if (Completions.hasCode(error, ErrorCode.STREAM_NOT_FOUND)) {
            context.getLayouts().removeLayout(topic);
        } else if (Completions.hasCode(error, ErrorCode.TIMEOUT) || Completions.hasCode(error, ErrorCode.UNAVAILABLE)) {
            unavailabilityListener.run();
        }
        return setError(result, KafkaErrors.convertAppendError(error));
    }

    private PartitionProduceResponse setError(PartitionProduceResponse result, ApiError error) {
        if (!error.is(Errors.DUPLICATE_SEQUENCE_NUMBER)) { // That batch is not sent again.
            pipeline.startNextPipeline();
        }
        return result.setErrorCode(error.error().code()).setErrorMessage(error.message());
    }

    private static void throwError(PartitionProduceResponse result) {
        if (result.errorCode() != Errors.NONE.code()) {
            throw Errors.forCode(result.errorCode()).exception(result.errorMessage());
        }
    }
}
