package io.tierstream.client.partition;

import io.tierstream.client.partition.ConcatenatedBatch.Part;
import io.tierstream.protocol.message.PartitionMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Limits the unanswered batches of a writer's own session to those whose offsets a partition keeps, so that a retry gets its
 * offset. The batches that wait are concatenated, so the limit does not bound their rate. Confined to its event loop.
 *
 * <p>Expirable batches and the others have a queue each. The queues alternate, and are never concatenated with each other.
 */
final class UnsequencedWindow {
    private static final int MAX_CONCATENATED_BYTES = 1 << 20;

    private final Function<ConcatenatedBatch, CompletableFuture<Long>> sender;
    private final Deque<Part> expirableParts = new ArrayDeque<>(0);
    private final Deque<Part> nonExpirableParts = new ArrayDeque<>(0);

    /** The batches from the oldest unanswered one on. */
    private final Deque<ConcatenatedBatch> sentBatches = new ArrayDeque<>(0);

    private boolean lastBatchExpirable;

    UnsequencedWindow(Function<ConcatenatedBatch, CompletableFuture<Long>> sender) {
        this.sender = sender;
    }

    CompletableFuture<Long> appendBatch(Part part, boolean expirable) {
        (expirable ? expirableParts : nonExpirableParts).add(part);
        sendWaitingBatches();
        return part.result;
    }

    /** The expirable batches that wait have no timeout of their own, and must not overtake a failed one. */
    void failExpirableBatches(Throwable error) {
        failParts(expirableParts, error);
    }

    void failWaitingBatches(Throwable error) {
        failParts(expirableParts, error);
        failParts(nonExpirableParts, error);
    }

    private static void failParts(Deque<Part> waitingParts, Throwable error) {
        List<Part> failedParts = List.copyOf(waitingParts);
        waitingParts.clear();
        failedParts.forEach(part -> part.result.completeExceptionally(error));
    }

    private void sendWaitingBatches() {
        while (!sentBatches.isEmpty() && sentBatches.element().isDone()) {
            sentBatches.remove();
        }
        while (!(expirableParts.isEmpty() && nonExpirableParts.isEmpty())
                && sentBatches.size() < PartitionMessage.MAX_RECENT_BATCH_COUNT) {
            boolean expirable = nonExpirableParts.isEmpty() || (!expirableParts.isEmpty() && !lastBatchExpirable);
            Deque<Part> waitingParts = expirable ? expirableParts : nonExpirableParts;
            if (waitingParts.element().isAbandoned()) {
                waitingParts.remove().failAsAbandoned();
                continue;
            }
            List<Part> parts = new ArrayList<>(1);
            int byteCount = 0;
            do {
                byteCount += waitingParts.element().records.getLength();
                parts.add(waitingParts.remove());
            } while (!waitingParts.isEmpty()
                    && !waitingParts.element().isAbandoned()
                    && byteCount + waitingParts.element().records.getLength() <= MAX_CONCATENATED_BYTES);
            lastBatchExpirable = expirable;
            sendBatch(new ConcatenatedBatch(parts, expirable));
        }
    }

    private void sendBatch(ConcatenatedBatch batch) {
        sentBatches.add(batch);
        sender.apply(batch).whenComplete((offset, error) -> {
            if (error == null) {
                batch.completeParts(offset);
            } else {
                batch.failParts(error);
                if (!batch.isAbandoned()) {
                    failExpirableBatches(error);
                }
            }
            sendWaitingBatches();
        });
    }
}
