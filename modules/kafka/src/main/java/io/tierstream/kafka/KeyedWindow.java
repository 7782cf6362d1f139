package io.tierstream.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WithdrawableCallback;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the batches of producers without idempotence to a native writer, only as fast as it stores them.
 * Confined to its event loop.
 *
 * <p>Such a producer repeats a failed batch in full. If the writer held the whole backlog, its timeout would leave every batch
 * stored in part, and the duplicates could use up a quota. Here a backlog times out before any of its records is sent, and a
 * started batch continues while the writer makes progress and the connection is open. Waiting for a quota is progress.
 * Batches with {@code acks=0} have a window of their own, in which nothing expires.
 *
 * <p>Connections send one batch each in round-robin order, so only one batch is sent in part at a time. While the window is full,
 * whole batches can use a bypass window of the same size, shortest queue first, so that they do not wait for another connection's backlog.
 */
final class KeyedWindow {
    /** The unit in which a batch is sent, and the smallest window. */
    private static final int PART_BYTES = 32 << 10;

    /** The window grows while parts are acknowledged within this time, and shrinks otherwise. */
    private static final long TARGET_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long TIMEOUT_NANOS = Backend.REQUEST_TIMEOUT.toNanos();

    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final StreamWriter writer;
    private final boolean expirable;

    /** The connections that have unsent or unacknowledged records. */
    private final Map<ProducePipeline, ConnectionQueue> queuesByPipeline = new HashMap<>();

    /** The queues that are not empty, in round-robin order. Only the first batch of the first can have started. */
    private final Deque<ConnectionQueue> waitingQueues = new ArrayDeque<>();

    private long nextSequence;
    private long windowBytes = PART_BYTES;

    /** Excludes {@link #bypassInFlightBytes}. */
    private long inFlightBytes;

    private long bypassInFlightBytes;
    private boolean tickScheduled;

    private static final class ConnectionQueue {
        final ProducePipeline pipeline;

        /** The batches that have unsent records, oldest first. */
        final Deque<PendingBatch> batches = new ArrayDeque<>();

        long unsentBytes;

        /** The total of both windows. */
        long inFlightBytes;

        ConnectionQueue(ProducePipeline pipeline) {
            this.pipeline = pipeline;
        }
    }

    private static final class PendingBatch {
        final CompletableFuture<Void> result = new CompletableFuture<>();
        final ProducedBatch source;
        final ByteBuf records;
        final BooleanSupplier abandoned;
        final long arrivalNanos;
        int unacknowledgedBytes;

        PendingBatch(ProducedBatch source, BooleanSupplier abandoned, long arrivalNanos) {
            this.source = source;
            this.records = Unpooled.wrappedBuffer(source.records().getArray());
            this.abandoned = abandoned;
            this.unacknowledgedBytes = records.readableBytes();
            this.arrivalNanos = arrivalNanos;
        }
    }

    KeyedWindow(EventLoop loop, StreamWriter writer, boolean expirable) {
        this.loop = loop;
        this.writer = writer;
        this.expirable = expirable;
        var _ = writer.getTermination().thenAccept(this::failBatches);
    }

    /**
     * Returns a future that completes when every record of {@code batch} is durable.
     *
     * @param pipeline identifies the connection
     */
    CompletableFuture<Void> appendBatch(ProducedBatch batch, ProducePipeline pipeline, BooleanSupplier abandoned) {
        var pending = new PendingBatch(batch, abandoned, loop.getNanos());
        ConnectionQueue queue = queuesByPipeline.computeIfAbsent(pipeline, ConnectionQueue::new);
        if (queue.batches.isEmpty()) {
            waitingQueues.add(queue);
        }
        queue.batches.add(pending);
        queue.unsentBytes += pending.records.readableBytes();
        sendBatches();
        scheduleTick();
        return pending.result;
    }

    /** After a pause of {@link #TIMEOUT_NANOS}, a producer may have left without its close reaching this node. */
    private void scheduleTick() {
        if (tickScheduled || !expirable || queuesByPipeline.isEmpty()) {
            return;
        }
        tickScheduled = true;
        long startNanos = loop.getNanos();
        loop.schedule(TICK_NANOS, () -> {
            tickScheduled = false;
            if (loop.getNanos() - startNanos >= TIMEOUT_NANOS) {
                writer.abort(new TierstreamException(
                        ErrorCode.TIMEOUT,
                        "this node has paused for %d s or more".formatted(Backend.REQUEST_TIMEOUT.toSeconds())));
            }
            sendBatches();
            scheduleTick();
        });
    }

    private void sendBatches() {
        if (expirable) {
            failExpiredBatches();
        }
        while (!waitingQueues.isEmpty()) {
            boolean bypass = inFlightBytes >= windowBytes;
            ConnectionQueue queue = bypass ? findBypassQueue() : waitingQueues.element();
            if (queue == null) {
                return;
            }
            PendingBatch batch = queue.batches.element();
            if (batch.abandoned.getAsBoolean()) {
                removeBatch(queue, batch);
                batch.result.completeExceptionally(KeyedSession.createAbandonedException(batch.source));
            } else {
                sendPart(queue, batch, bypass);
            }
        }
    }

    /** Returns the shortest queue whose first batch keeps its connection within {@link #windowBytes}, if the bypass window has capacity for it. */
    private @Nullable ConnectionQueue findBypassQueue() {
        ConnectionQueue shortest = null;
        int batchBytes = 0;
        for (ConnectionQueue queue : waitingQueues) {
            ByteBuf records = queue.batches.element().records;
            if (records.readerIndex() == 0
                    && queue.inFlightBytes + records.readableBytes() <= windowBytes
                    && (shortest == null || queue.unsentBytes < shortest.unsentBytes)) {
                shortest = queue;
                batchBytes = records.readableBytes();
            }
        }
        return bypassInFlightBytes + batchBytes <= windowBytes ? shortest : null;
    }

    /** The later batches of the same connection fail too, since they would overtake the repeat. */
    private void failExpiredBatches() {
        List<PendingBatch> failedBatches = new ArrayList<>();
        for (ConnectionQueue queue : List.copyOf(waitingQueues)) {
            for (int count = countExpiredBatches(queue); count > 0; count--) {
                failedBatches.add(queue.batches.getLast());
                removeBatch(queue, queue.batches.getLast());
            }
        }
        if (!failedBatches.isEmpty()) {
            var error = new TierstreamException(
                    ErrorCode.TIMEOUT,
                    "a batch has waited %d s for the acknowledgement of earlier records"
                            .formatted(Backend.REQUEST_TIMEOUT.toSeconds()));
            failedBatches.reversed().forEach(batch -> batch.result.completeExceptionally(error));
        }
    }

    /** Counts the first expired batch of {@code queue} and all later ones. A started batch does not expire. */
    private int countExpiredBatches(ConnectionQueue queue) {
        int remainingCount = queue.batches.size();
        for (PendingBatch batch : queue.batches) {
            if (batch.records.readerIndex() == 0) { // The others arrived later.
                return loop.getNanos() - batch.arrivalNanos >= TIMEOUT_NANOS ? remainingCount : 0;
            }
            remainingCount--;
        }
        return 0;
    }

    private void failBatches(TierstreamException error) {
        List<PendingBatch> failedBatches = new ArrayList<>();
        while (!waitingQueues.isEmpty()) {
            ConnectionQueue queue = waitingQueues.element();
            failedBatches.add(queue.batches.element());
            removeBatch(queue, queue.batches.element());
        }
        failedBatches.forEach(batch -> batch.result.completeExceptionally(error));
    }

    private void removeBatch(ConnectionQueue queue, PendingBatch batch) {
        queue.batches.remove(batch);
        queue.unsentBytes -= batch.records.readableBytes();
        if (queue.batches.isEmpty()) {
            waitingQueues.remove(queue);
            removeQueueIfIdle(queue);
        }
    }

    private void removeQueueIfIdle(ConnectionQueue queue) {
        if (queue.batches.isEmpty() && queue.inFlightBytes == 0) {
            queuesByPipeline.remove(queue.pipeline, queue);
        }
    }

    /** With {@code bypass}, the part is the whole batch. */
    private void sendPart(ConnectionQueue queue, PendingBatch batch, boolean bypass) {
        ByteBuf records = batch.records;
        int startIndex = records.readerIndex();
        int endIndex = startIndex;
        int eventCount = 0;
        while (endIndex < records.writerIndex() && (bypass || endIndex - startIndex < PART_BYTES)) {
            endIndex += EventRecord.getLength(records, endIndex);
            eventCount++;
        }
        int partBytes = endIndex - startIndex;
        queue.unsentBytes -= partBytes;
        addInFlightBytes(queue, bypass, partBytes);
        if (!records.readerIndex(endIndex).isReadable()) {
            removeBatch(queue, batch);
            if (!bypass && !queue.batches.isEmpty()) {
                waitingQueues.add(waitingQueues.remove());
            }
        }
        var callback = new PartCallback(queue, batch, bypass, partBytes, eventCount);
        for (int index = startIndex; index < endIndex; ) {
            byte[] record = ByteBufUtil.getBytes(records, index, EventRecord.getLength(records, index));
            index += record.length;
            writer.append(nextSequence++, record, callback, 0);
        }
    }

    private void addInFlightBytes(ConnectionQueue queue, boolean bypass, int deltaBytes) {
        queue.inFlightBytes += deltaBytes;
        if (bypass) {
            bypassInFlightBytes += deltaBytes;
        } else {
            inFlightBytes += deltaBytes;
        }
    }

    private final class PartCallback implements WithdrawableCallback {
        private final long startNanos = loop.getNanos();
        private final ConnectionQueue queue;
        private final PendingBatch batch;
        private final boolean bypass;
        private final int partBytes;
        private int remainingCount;

        PartCallback(ConnectionQueue queue, PendingBatch batch, boolean bypass, int partBytes, int eventCount) {
            this.queue = queue;
            this.batch = batch;
            this.bypass = bypass;
            this.partBytes = partBytes;
            this.remainingCount = eventCount;
        }

        @Override
        public boolean isWithdrawn() {
            return batch.abandoned.getAsBoolean();
        }

        @Override
        public void onComplete(long context, @Nullable TierstreamException error) {
            if (error != null) { // The record was withdrawn, or the writer's session has ended.
                batch.result.completeExceptionally(error);
            }
            if (--remainingCount == 0) {
                completePart();
            }
        }

        private void completePart() {
            addInFlightBytes(queue, bypass, -partBytes);
            removeQueueIfIdle(queue);
            if (loop.getNanos() - startNanos > TARGET_LATENCY_NANOS) {
                windowBytes = Math.max(PART_BYTES, windowBytes - partBytes);
            } else if (!bypass && !waitingQueues.isEmpty() && !batch.result.isDone()) {
                windowBytes += partBytes;
            }
            if (!waitingQueues.isEmpty()) {
                loop.execute(KeyedWindow.this::sendBatches); // Not from inside the writer's callback.
            }
            batch.unacknowledgedBytes -= partBytes;
            if (batch.unacknowledgedBytes == 0) {
                batch.result.complete(null);
            }
        }
    }
}
