package io.tierstream.kafka.produce;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.partition.UnverifiedRetryException;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.kafka.produce.ProducerProgress.BatchDigest;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The native writer session of an idempotent {@link KeyedProducer}. Confined to its event loop.
 *
 * <p>Kafka's epoch and sequence become a caller-supplied sequence, so segments drop repeated events. That is safe only if a
 * sequence always names the same event, and a session never starts after an event that the producer will send again. A batch
 * spans segments, none of which can tell. So the {@link ProducerProgress} reserves each batch before it is sent and marks it as
 * stored before it is acknowledged, and a new session continues from there.
 */
final class KeyedSession implements ProducerSession {
    private final StreamWriter writer;
    private final ProducerProgress progress;
    private long nextSequence;
    private boolean progressFailed;

    /** Completes when all batches so far have been passed to the writer, or refused. */
    private CompletableFuture<?> lastDispatch = CompletableFuture.allOf();

    /** Completes when all batches so far are stored. */
    private CompletableFuture<Void> lastStored = CompletableFuture.allOf();

    /** Completes when the progress includes all batches so far. */
    private CompletableFuture<Void> lastResult = CompletableFuture.allOf();

    KeyedSession(StreamWriter writer, ProducerProgress progress) {
        writer.makeDeliveryTimeoutAbsolute(); // The producer's repeat adds no duplicate.
        writer.enableSelfThrottling(); // See QuotaWait.
        if (progress.hasReservedAllBatches()) {
            writer.disableContentSearch(); // A producer need not have the read right.
        }
        this.writer = writer;
        this.progress = progress;
        this.nextSequence = progress.getStoredEndSequence();
    }

    @Override
    public boolean hasFailed() {
        return progressFailed || writer.getTermination().isDone();
    }

    @Override
    public boolean isIdle() {
        return lastResult.isDone() && lastDispatch.isDone();
    }

    @Override
    public boolean isThrottled() {
        return writer.isThrottled();
    }

    @Override
    public void close() {
        writer.close();
    }

    @Override
    public @Nullable CompletableFuture<Void> tryAppend(
            ProducedBatch batch,
            boolean permanentGap,
            ProducePipeline pipeline,
            long pipelineId,
            BooleanSupplier abandoned) {
        long reservedEnd = progress.getReservedEndSequence();
        if (batch.producerEpoch() < ProducerProgress.getEpoch(reservedEnd)) {
            return refuseAfterSave(Errors.INVALID_PRODUCER_EPOCH.exception(
                    "producerEpoch=%d is not the latest".formatted(batch.producerEpoch())));
        }
        long epochStart = ProducerProgress.getFirstSequence(batch.producerEpoch());
        long freeSequence = Math.max(reservedEnd, epochStart);
        long expectedSequence = progress.getExpectedSequence(batch.producerEpoch());
        long firstSequence =
                epochStart + PartitionBatch.unwrapSequence(batch.firstSequence(), expectedSequence - epochStart);
        var digest = new BatchDigest(batch.eventCount(), batch.computeChecksum());
        if (firstSequence < freeSequence) {
            if (progress.isStoredUnverified(firstSequence, batch.eventCount())) {
                return failedFuture(new UnverifiedRetryException(PartitionResult.UNKNOWN_OFFSET));
            }
            if (!progress.isReserved(firstSequence, digest)) {
                return refuseAfterSave(new TierstreamException(
                        ErrorCode.SEQUENCE_REUSED,
                        "producerId=%d has already used sequence=%d, and the batch is not one of its last %d"
                                .formatted(
                                        batch.producerId(),
                                        batch.firstSequence(),
                                        PartitionMessage.MAX_RECENT_BATCH_COUNT)));
            }
            // A reserved batch may be stored in part, so it gets no error that makes the producer renumber it.
            if (firstSequence < progress.getSkippedEndSequence() || (firstSequence > nextSequence && !permanentGap)) {
                return null;
            }
            if (firstSequence > nextSequence) {
                progress.skipBatchesBefore(firstSequence);
            }
            return acknowledgeBatch(
                    batch, firstSequence < nextSequence ? lastResult : storeBatch(batch, firstSequence, abandoned));
        }
        boolean follows = firstSequence == freeSequence && Math.max(nextSequence, epochStart) == freeSequence;
        if (!progress.hasEpochEnded(batch.producerEpoch()) && (follows || (permanentGap && reservedEnd == 0))) {
            progress.reserveBatch(firstSequence, digest, pipelineId);
            return acknowledgeBatch(batch, storeBatch(batch, firstSequence, abandoned));
        }
        if (!permanentGap) {
            return null;
        }
        progress.endEpoch(batch.producerEpoch());
        queueSave();
        return refuseAfterSave(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.exception(describeGap(batch)));
    }

    static String describeGap(ProducedBatch batch) {
        return "sequence=%d of producerId=%d does not follow its stored records"
                .formatted(batch.firstSequence(), batch.producerId());
    }

    static TierstreamException createAbandonedException(ProducedBatch batch) {
        return new TierstreamException(
                ErrorCode.CLOSED,
                "producerId=%d has closed the connection of sequence=%d"
                        .formatted(batch.producerId(), batch.firstSequence()));
    }

    /**
     * librdkafka takes a success as the acknowledgement of all earlier batches of the epoch, which is wrong after a skipped one.
     * {@code DUPLICATE_SEQUENCE_NUMBER} acknowledges only {@code batch}.
     */
    private CompletableFuture<Void> acknowledgeBatch(ProducedBatch batch, CompletableFuture<Void> stored) {
        if (progress.getSkippedEndSequence() <= ProducerProgress.getFirstSequence(batch.producerEpoch())) {
            return stored;
        }
        return stored.thenCompose(_ -> failedFuture(Errors.DUPLICATE_SEQUENCE_NUMBER.exception(
                "sequence=%d of producerId=%d is stored, but an earlier batch of its epoch may not be"
                        .formatted(batch.firstSequence(), batch.producerId()))));
    }

    /** A refusal is final only if the progress that it follows from is durable. */
    private CompletableFuture<Void> refuseAfterSave(RuntimeException refusal) {
        return lastDispatch.thenCompose(_ -> failedFuture(refusal));
    }

    /** Makes all later steps wait for an update of the table. Its failure ends the session, so that no later batch leaves a gap. */
    private void queueSave() {
        lastDispatch = CompletableFuture.allOf(
                lastDispatch, progress.saveProgress().whenComplete((_, error) -> progressFailed |= error != null));
    }

    /** The producer may renumber the records of an abandoned batch, so that one ends the session before they are sent. */
    private CompletableFuture<Void> storeBatch(ProducedBatch batch, long firstSequence, BooleanSupplier abandoned) {
        if (batch.firstSequence() == 0) {
            lastDispatch =
                    CompletableFuture.allOf(lastDispatch, lastStored); // A stalled segment must not collect epochs.
        }
        long endSequence = firstSequence + batch.eventCount();
        nextSequence = endSequence;
        queueSave(); // Also for a retry, since the update fails if another node has started a later epoch.
        CompletableFuture<CompletableFuture<Void>> dispatch = lastDispatch.thenApply(_ -> {
            if (abandoned.getAsBoolean()) {
                progressFailed = true;
                throw createAbandonedException(batch);
            }
            return sendEvents(batch, firstSequence);
        });
        lastDispatch = dispatch;
        lastStored = CompletableFuture.allOf(lastStored, dispatch.thenCompose(Function.identity()));
        lastResult = lastStored
                .thenCompose(_ -> {
                    progress.markStored(endSequence);
                    return progress.saveProgress();
                })
                .whenComplete((_, error) -> progressFailed |= error != null);
        return lastResult;
    }

    private CompletableFuture<Void> sendEvents(ProducedBatch batch, long firstSequence) {
        var callback = new BatchCallback(batch.eventCount());
        ByteBuf records = Unpooled.wrappedBuffer(batch.records().getArray());
        long sequence = firstSequence;
        for (int index = 0; index < records.writerIndex(); index += EventRecord.getLength(records, index)) {
            writer.append(
                    sequence++,
                    ByteBufUtil.getBytes(records, index, EventRecord.getLength(records, index)),
                    callback,
                    0);
        }
        return callback.result;
    }

    private static final class BatchCallback implements AppendCallback {
        final CompletableFuture<Void> result = new CompletableFuture<>();
        int remainingCount;

        BatchCallback(int eventCount) {
            this.remainingCount = eventCount;
        }

        @Override
        public void onComplete(long context, @Nullable TierstreamException error) {
            if (error != null) {
                result.completeExceptionally(error);
            } else if (--remainingCount == 0) {
                result.complete(null);
            }
        }
    }
}
