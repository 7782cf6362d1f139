package io.tierstream.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes the batches of producers without idempotence to a native writer, oldest first, and only as fast as it stores them.
 * Confined to its event loop.
 *
 * <p>Such a producer repeats a failed batch in full. If the writer held the whole backlog, its timeout would leave every batch
 * stored in part, and the duplicates could use up a quota. Here a backlog times out before any of its records is sent, and a
 * started batch continues while the writer makes progress and the connection is open.
 */
final class KeyedWindow {
    /** The unit in which a batch is sent, and the smallest window. */
    private static final int PART_BYTES = 32 << 10;

    /** The window grows while parts are acknowledged within this time, and shrinks otherwise. */
    private static final long TARGET_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long TIMEOUT_NANOS = Backend.REQUEST_TIMEOUT.toNanos();

    private final EventLoop loop;
    private final StreamWriter writer;

    /** The batches that have unsent records. Only the first can have started. */
    private final Deque<PendingBatch> batches = new ArrayDeque<>();

    private long nextSequence;
    private long windowBytes = PART_BYTES;
    private long inFlightBytes;

    private static final class PendingBatch {
        final CompletableFuture<Void> result = new CompletableFuture<>();
        final ProducedBatch source;
        final ByteBuf records;
        final BooleanSupplier abandoned;
        int unacknowledgedBytes;

        /** The time of the arrival, or at which the latest part was sent. */
        long progressNanos;

        PendingBatch(ProducedBatch source, BooleanSupplier abandoned, long arrivalNanos) {
            this.source = source;
            this.records = Unpooled.wrappedBuffer(source.records().getArray());
            this.abandoned = abandoned;
            this.unacknowledgedBytes = records.readableBytes();
            this.progressNanos = arrivalNanos;
        }
    }

    KeyedWindow(EventLoop loop, StreamWriter writer) {
        this.loop = loop;
        this.writer = writer;
    }

    /**
     * Returns a future that completes when every record of {@code batch} is durable.
     *
     * @param abandoned the same instance for all batches of one connection
     */
    CompletableFuture<Void> appendBatch(ProducedBatch batch, BooleanSupplier abandoned) {
        var pending = new PendingBatch(batch, abandoned, loop.getNanos());
        batches.add(pending);
        sendBatches();
        return pending.result;
    }

    private void sendBatches() {
        failExpiredBatches();
        while (!batches.isEmpty() && inFlightBytes < windowBytes) {
            PendingBatch batch = batches.element();
            if (batch.abandoned.getAsBoolean()) {
                batches.remove().result.completeExceptionally(KeyedSession.createAbandonedException(batch.source));
            } else {
                sendPart(batch);
            }
        }
    }

    /** The later batches of the same connection fail too, since they would overtake the repeat. */
    private void failExpiredBatches() {
        for (PendingBatch batch = findExpiredBatch(); batch != null; batch = findExpiredBatch()) {
            PendingBatch expired = batch;
            failBatches(
                    other -> other.equals(expired)
                            || (other.abandoned.equals(expired.abandoned) && other.records.readerIndex() == 0),
                    new TierstreamException(
                            ErrorCode.TIMEOUT,
                            "a batch has waited %d s for the acknowledgement of earlier records"
                                    .formatted(Backend.REQUEST_TIMEOUT.toSeconds())));
        }
    }

    private @Nullable PendingBatch findExpiredBatch() {
        for (PendingBatch batch : batches) {
            if (loop.getNanos() - batch.progressNanos >= TIMEOUT_NANOS) {
                return batch;
            }
            if (batch.records.readerIndex() == 0) {
                break; // The others arrived later.
            }
        }
        return null;
    }

    private void failBatches(Predicate<PendingBatch> condition, TierstreamException error) {
        List<PendingBatch> failedBatches = batches.stream().filter(condition).toList();
        batches.removeIf(condition);
        failedBatches.forEach(batch -> batch.result.completeExceptionally(error));
    }

    private void sendPart(PendingBatch batch) {
        ByteBuf records = batch.records;
        int startIndex = records.readerIndex();
        int endIndex = startIndex;
        int eventCount = 0;
        while (endIndex < records.writerIndex() && endIndex - startIndex < PART_BYTES) {
            endIndex += EventRecord.getLength(records, endIndex);
            eventCount++;
        }
        if (!records.readerIndex(endIndex).isReadable()) {
            batches.remove();
        }
        batch.progressNanos = loop.getNanos();
        inFlightBytes += endIndex - startIndex;
        var callback = new PartCallback(batch, endIndex - startIndex, eventCount);
        for (int index = startIndex; index < endIndex; ) {
            byte[] record = ByteBufUtil.getBytes(records, index, EventRecord.getLength(records, index));
            index += record.length;
            writer.append(nextSequence++, record, callback, 0);
        }
    }

    private final class PartCallback implements AppendCallback {
        private final long startNanos = loop.getNanos();
        private final PendingBatch batch;
        private final int partBytes;
        private int remainingCount;

        PartCallback(PendingBatch batch, int partBytes, int eventCount) {
            this.batch = batch;
            this.partBytes = partBytes;
            this.remainingCount = eventCount;
        }

        @Override
        public void onComplete(long context, @Nullable TierstreamException error) {
            if (error != null) { // The writer's session has ended.
                batch.result.completeExceptionally(error);
                if (!batches.isEmpty()) {
                    failBatches(_ -> true, error);
                }
            } else if (--remainingCount == 0) {
                completePart();
            }
        }

        private void completePart() {
            inFlightBytes -= partBytes;
            if (loop.getNanos() - startNanos > TARGET_LATENCY_NANOS) {
                windowBytes = Math.max(PART_BYTES, windowBytes - partBytes);
            } else if (!batches.isEmpty()) {
                windowBytes += partBytes;
            }
            if (!batches.isEmpty()) {
                loop.execute(KeyedWindow.this::sendBatches); // Not from inside the writer's callback.
            }
            batch.unacknowledgedBytes -= partBytes;
            if (batch.unacknowledgedBytes == 0) {
                batch.result.complete(null);
            }
        }
    }
}
