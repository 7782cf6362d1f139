package io.tierstream.kafka;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.model.TierstreamException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One native writer session of a {@link KeyedProducer}. Confined to its event loop.
 *
 * <p>Kafka's epoch and sequence become a caller-supplied sequence, so segments drop repeated events. That is safe only
 * if a session never starts after an event that the producer will send again. A batch spans segments, none of which can
 * tell, so the {@link ProducerProgress} is written before each acknowledgement, and a new session continues from it. A segment
 * fences only the sessions before one that has written to it, so the progress is also read before each batch is sent.
 */
final class KeyedSession {
    private final StreamWriter writer;
    private final @Nullable ProducerProgress progress;
    private long nextSequence;
    private boolean progressFailed;

    /** Completes when all batches so far have been passed to the writer, or refused. */
    private CompletableFuture<?> lastDispatch = CompletableFuture.allOf();

    /** Completes when all batches so far are stored. */
    private CompletableFuture<Void> lastStored = CompletableFuture.allOf();

    /** Completes when the progress includes all batches so far. */
    private CompletableFuture<Void> lastResult = CompletableFuture.allOf();

    /** {@code progress} is null for the producers without idempotence. */
    KeyedSession(StreamWriter writer, @Nullable ProducerProgress progress) {
        this.writer = writer;
        this.progress = progress;
        this.nextSequence = progress == null ? 0 : progress.getEndSequence();
    }

    boolean hasFailed() {
        return progressFailed || writer.getTermination().isDone();
    }

    boolean isIdle() {
        return lastResult.isDone();
    }

    void close() {
        writer.close();
    }

    /** Returns null if the batch starts before a gap that was skipped, or after one and {@code skipsGap} is false. */
    @Nullable
    CompletableFuture<Void> tryAppend(ProducedBatch batch, boolean skipsGap) {
        if (progress == null) {
            lastResult = sendEvents(batch, nextSequence, nextSequence);
            nextSequence += batch.eventCount();
            return lastResult;
        }
        if (batch.producerEpoch() < ProducerProgress.getEpoch(nextSequence)) {
            return failedFuture(Errors.INVALID_PRODUCER_EPOCH.exception(
                    "producerEpoch=%d is not the latest".formatted(batch.producerEpoch())));
        }
        long epochStart = ProducerProgress.getFirstSequence(batch.producerEpoch());
        long expectedSequence = Math.max(nextSequence, epochStart);
        long firstSequence =
                epochStart + PartitionBatch.unwrapSequence(batch.firstSequence(), expectedSequence - epochStart);
        long endSequence = firstSequence + batch.eventCount();
        if (firstSequence < progress.getStartSequence() || (firstSequence > expectedSequence && !skipsGap)) {
            return null;
        }
        if (endSequence <= expectedSequence) {
            return lastResult;
        }
        nextSequence = endSequence;
        CompletableFuture<Void> precondition = firstSequence > expectedSequence
                ? lastResult.thenCompose(_ -> progress.saveStartSequence(firstSequence))
                : progress.confirmEpoch(batch.producerEpoch());
        // Batches reach the writer in order. A refusal ends the session, so that no later batch leaves a gap.
        CompletableFuture<CompletableFuture<Void>> dispatch = CompletableFuture.allOf(lastDispatch, precondition)
                .whenComplete((_, error) -> progressFailed |= error != null)
                .thenApply(_ -> sendEvents(batch, firstSequence, expectedSequence));
        lastDispatch = dispatch;
        lastStored = CompletableFuture.allOf(lastStored, dispatch.thenCompose(Function.identity()));
        lastResult = lastStored
                .thenCompose(_ -> progress.saveEndSequence(endSequence))
                .whenComplete((_, error) -> progressFailed |= error != null);
        return lastResult;
    }

    /** Sends the events of {@code batch} from {@code minSequence} on. */
    private CompletableFuture<Void> sendEvents(ProducedBatch batch, long firstSequence, long minSequence) {
        var callback = new BatchCallback(batch.eventCount() - (int) Math.max(minSequence - firstSequence, 0));
        ByteBuf records = Unpooled.wrappedBuffer(batch.records().getArray());
        long sequence = firstSequence;
        for (int index = 0; index < records.writerIndex(); index += EventRecord.getLength(records, index)) {
            if (sequence >= minSequence) {
                writer.append(
                        sequence,
                        ByteBufUtil.getBytes(records, index, EventRecord.getLength(records, index)),
                        callback,
                        0);
            }
            sequence++;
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
