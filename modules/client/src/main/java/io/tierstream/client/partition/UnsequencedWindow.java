package io.tierstream.client.partition;

import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the unanswered batches of a writer's own session to those whose offsets a partition keeps, so that a retry gets its
 * offset. The batches that wait are concatenated, so the limit does not bound their rate. Confined to its event loop.
 */
final class UnsequencedWindow {
    private static final int MAX_CONCATENATED_BYTES = 1 << 20;

    private final Sender sender;
    private final Deque<WaitingBatch> waitingBatches = new ArrayDeque<>(0);

    /** The batches from the oldest unanswered one on. */
    private final Deque<SentBatch> sentBatches = new ArrayDeque<>(0);

    private long nextBatchIndex;

    interface Sender {
        CompletableFuture<Long> sendBatch(
                int eventCount, Bytes records, @Nullable Bytes original, BooleanSupplier abandoned);
    }

    private record WaitingBatch(
            int eventCount,
            Bytes records,
            @Nullable Bytes original,
            BooleanSupplier abandoned,
            CompletableFuture<Long> result) {
        boolean isAbandoned() {
            return abandoned.getAsBoolean();
        }
    }

    private record SentBatch(List<WaitingBatch> parts, long index, CompletableFuture<Long> result) {}

    UnsequencedWindow(Sender sender) {
        this.sender = sender;
    }

    CompletableFuture<Long> appendBatch(
            int eventCount, Bytes records, @Nullable Bytes original, BooleanSupplier abandoned) {
        var batch = new WaitingBatch(eventCount, records, original, abandoned, new CompletableFuture<>());
        waitingBatches.add(batch);
        sendWaitingBatches();
        return batch.result;
    }

    private void sendWaitingBatches() {
        while (!sentBatches.isEmpty() && sentBatches.element().result.isDone()) {
            sentBatches.remove();
        }
        while (!waitingBatches.isEmpty() && sentBatches.size() < PartitionMessage.MAX_RECENT_BATCH_COUNT) {
            if (waitingBatches.element().isAbandoned()) {
                waitingBatches
                        .remove()
                        .result
                        .completeExceptionally(
                                new TierstreamException(ErrorCode.CLOSED, "the producer has closed its connection"));
                continue;
            }
            List<WaitingBatch> parts = new ArrayList<>(1);
            int byteCount = 0;
            do {
                byteCount += waitingBatches.element().records.getLength();
                parts.add(waitingBatches.remove());
            } while (!waitingBatches.isEmpty()
                    && !waitingBatches.element().isAbandoned()
                    && byteCount + waitingBatches.element().records.getLength() <= MAX_CONCATENATED_BYTES);
            long index = nextBatchIndex++;
            CompletableFuture<Long> result = sendParts(parts, byteCount, () -> canDropBatch(parts, index));
            sentBatches.add(new SentBatch(parts, index, result));
            result.whenComplete((offset, error) -> {
                if (error == null) {
                    completeParts(parts, offset);
                } else {
                    if (!areAllAbandoned(parts)) {
                        // The waiting batches have no timeout of their own, and must not overtake the failed one.
                        parts.addAll(waitingBatches);
                        waitingBatches.clear();
                    }
                    parts.forEach(part -> part.result.completeExceptionally(error));
                }
                sendWaitingBatches();
            });
        }
    }

    private CompletableFuture<Long> sendParts(List<WaitingBatch> parts, int byteCount, BooleanSupplier abandoned) {
        if (parts.size() == 1) {
            WaitingBatch batch = parts.get(0);
            return sender.sendBatch(batch.eventCount, batch.records, batch.original, abandoned);
        }
        ByteBuffer records = ByteBuffer.allocate(byteCount);
        parts.forEach(part -> records.put(part.records.getArray()));
        return sender.sendBatch(
                parts.stream().mapToInt(WaitingBatch::eventCount).sum(), Bytes.wrap(records.array()), null, abandoned);
    }

    /**
     * A concatenated batch is sent as long as any of its producers waits. The earlier batches of all its producers are then kept
     * too, so that what is stored of each connection is a prefix.
     */
    private boolean canDropBatch(List<WaitingBatch> parts, long index) {
        if (!areAllAbandoned(parts)) {
            return false;
        }
        Set<BooleanSupplier> keptProducers = new HashSet<>();
        for (Iterator<SentBatch> iterator = sentBatches.descendingIterator(); iterator.hasNext(); ) {
            SentBatch batch = iterator.next();
            if (batch.index > index && isAnyPartKept(batch.parts, keptProducers)) {
                batch.parts.forEach(part -> keptProducers.add(part.abandoned));
            }
        }
        return !isAnyPartKept(parts, keptProducers);
    }

    private static boolean isAnyPartKept(List<WaitingBatch> parts, Set<BooleanSupplier> keptProducers) {
        return parts.stream().anyMatch(part -> !part.isAbandoned() || keptProducers.contains(part.abandoned));
    }

    private static boolean areAllAbandoned(List<WaitingBatch> parts) {
        return parts.stream().allMatch(WaitingBatch::isAbandoned);
    }

    private static void completeParts(List<WaitingBatch> parts, long firstOffset) {
        long offset = firstOffset;
        for (WaitingBatch part : parts) {
            part.result.complete(firstOffset == PartitionResult.UNKNOWN_OFFSET ? firstOffset : offset);
            offset += part.eventCount;
        }
    }
}
