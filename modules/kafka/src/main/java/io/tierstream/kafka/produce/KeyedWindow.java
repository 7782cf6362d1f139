package io.tierstream.kafka.produce;

import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WithdrawableCallback;
import io.tierstream.kafka.context.TokenContext;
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
 * Passes the batches of producers without idempotence to native writers, only as fast as they store them.
 * Confined to its event loop.
 *
 * <p>Such a producer repeats a failed batch in full, so a batch must not wait while it is stored in part. Here it waits, and can
 * time out, before any of its records is sent. The writers are self-throttled: a quota admits a started batch whole, and delays the
 * next one. Batches with {@code acks=0} have an instance of their own, in which nothing expires.
 *
 * <p>Connections send one batch each in round-robin order. While the main writer is throttled or its window is full, small batches
 * use a bypass writer, shortest queue first, so that they do not wait for another connection's backlog. A connection has batches in
 * only one writer at a time, which keeps their order.
 */
final class KeyedWindow implements ProducerSession {
    private static final int MIN_WINDOW_BYTES = 32 << 10;

    /** The window grows while batches are acknowledged within this time and the quota, and shrinks otherwise. */
    private static final long TARGET_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long TIMEOUT_NANOS = TokenContext.REQUEST_TIMEOUT.toNanos();

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final Sender main;
    private final Sender bypass;
    private final boolean expirable;

    /** The connections that have unsent or unacknowledged batches. */
    private final Map<ProducePipeline, ConnectionQueue> queuesByPipeline = new HashMap<>();

    /** The queues that are not empty, in round-robin order. */
    private final Deque<ConnectionQueue> waitingQueues = new ArrayDeque<>();

    private long windowBytes = MIN_WINDOW_BYTES;
    private boolean tickScheduled;

    private static final class Sender {
        final StreamWriter writer;
        long nextSequence;
        long inFlightBytes;

        Sender(StreamWriter writer) {
            this.writer = writer;
        }
    }

    private static final class ConnectionQueue {
        final ProducePipeline pipeline;

        /** The unsent batches, oldest first. */
        final Deque<PendingBatch> batches = new ArrayDeque<>();

        long unsentBytes;
        long inFlightBytes;

        /** That of the latest sent batch. */
        @Nullable
        Sender sender;

        ConnectionQueue(ProducePipeline pipeline) {
            this.pipeline = pipeline;
        }

        boolean canUse(Sender candidate) {
            return inFlightBytes == 0 || candidate.equals(sender);
        }
    }

    private record PendingBatch(
            ProducedBatch source, BooleanSupplier abandoned, long arrivalNanos, CompletableFuture<Void> result) {
        int getLength() {
            return source.getByteCount();
        }
    }

    /** Takes two unused writers of one stream. {@code expirable} is false for the producers with {@code acks=0}. */
    KeyedWindow(EventLoop loop, StreamWriter mainWriter, StreamWriter bypassWriter, boolean expirable) {
        this.loop = loop;
        this.main = new Sender(mainWriter);
        this.bypass = new Sender(bypassWriter);
        this.expirable = expirable;
        for (StreamWriter writer : List.of(mainWriter, bypassWriter)) {
            writer.enableSelfThrottling();
            if (expirable) {
                writer.enableWithdrawal();
            } else {
                writer.disableDeliveryTimeout();
            }
            var _ = writer.getTermination().thenAccept(this::failBatches);
        }
    }

    @Override
    public CompletableFuture<Void> tryAppend(
            ProducedBatch batch,
            boolean permanentGap,
            ProducePipeline pipeline,
            long pipelineId,
            BooleanSupplier abandoned) {
        var pending = new PendingBatch(batch, abandoned, loop.getNanos(), new CompletableFuture<>());
        ConnectionQueue queue = queuesByPipeline.computeIfAbsent(pipeline, ConnectionQueue::new);
        if (queue.batches.isEmpty()) {
            waitingQueues.add(queue);
        }
        queue.batches.add(pending);
        queue.unsentBytes += pending.getLength();
        sendBatches();
        scheduleTick();
        return pending.result;
    }

    @Override
    public boolean hasFailed() {
        return main.writer.getTermination().isDone();
    }

    @Override
    public boolean isIdle() {
        return queuesByPipeline.isEmpty();
    }

    @Override
    public boolean isThrottled() {
        return main.writer.isThrottled() || bypass.writer.isThrottled();
    }

    @Override
    public CompletableFuture<?> close() {
        main.writer.close();
        return CompletableFuture.allOf();
    }

    /** After a pause of {@link #TIMEOUT_NANOS}, a producer may have left without its close reaching this node. */
    private void scheduleTick() {
        if (tickScheduled || queuesByPipeline.isEmpty()) {
            return;
        }
        tickScheduled = true;
        long startNanos = loop.getNanos();
        loop.schedule(TICK_NANOS, () -> {
            tickScheduled = false;
            if (expirable && loop.getNanos() - startNanos >= TIMEOUT_NANOS) {
                failBatches(new TierstreamException(
                        ErrorCode.TIMEOUT,
                        "this node has paused for %d s or more".formatted(TokenContext.REQUEST_TIMEOUT.toSeconds())));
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
            ConnectionQueue mainQueue = findMainQueue();
            ConnectionQueue queue = mainQueue == null ? findBypassQueue() : mainQueue;
            if (queue == null) {
                return;
            }
            sendBatch(queue, mainQueue == null ? bypass : main);
        }
    }

    private @Nullable ConnectionQueue findMainQueue() {
        if (main.inFlightBytes >= windowBytes || main.writer.isThrottled()) {
            return null;
        }
        for (ConnectionQueue queue : waitingQueues) {
            if (queue.canUse(main)) {
                return queue;
            }
        }
        return null;
    }

    /** Returns the shortest queue whose first batch keeps its connection within {@link #windowBytes}, if the bypass writer has capacity for it. */
    private @Nullable ConnectionQueue findBypassQueue() {
        ConnectionQueue shortest = null;
        int batchBytes = 0;
        for (ConnectionQueue queue : waitingQueues) {
            int length = queue.batches.element().getLength();
            if (queue.canUse(bypass)
                    && queue.inFlightBytes + length <= windowBytes
                    && (shortest == null || queue.unsentBytes < shortest.unsentBytes)) {
                shortest = queue;
                batchBytes = length;
            }
        }
        return bypass.inFlightBytes + batchBytes <= windowBytes && !bypass.writer.isThrottled() ? shortest : null;
    }

    /** The later batches of the same connection fail too, since they would overtake the repeat. */
    private void failExpiredBatches() {
        for (ConnectionQueue queue : List.copyOf(waitingQueues)) {
            PendingBatch oldest = queue.batches.peek();
            long waitNanos = oldest == null ? 0 : loop.getNanos() - oldest.arrivalNanos;
            if (oldest != null && (queue.pipeline.isExpired() || waitNanos >= TIMEOUT_NANOS)) {
                String cause =
                        main.writer.isThrottled() ? "the stream's quota" : "the acknowledgement of earlier records";
                failQueue(
                        queue,
                        new TierstreamException(
                                ErrorCode.TIMEOUT,
                                "a batch has waited %d ms for %s"
                                        .formatted(TimeUnit.NANOSECONDS.toMillis(waitNanos), cause)));
            }
        }
    }

    /** Ends both writers. */
    private void failBatches(TierstreamException error) {
        main.writer.abort(error);
        bypass.writer.abort(error);
        while (!waitingQueues.isEmpty()) {
            failQueue(waitingQueues.element(), error);
        }
    }

    private void failQueue(ConnectionQueue queue, TierstreamException error) {
        List<PendingBatch> failedBatches = new ArrayList<>(queue.batches);
        queue.batches.clear();
        queue.unsentBytes = 0;
        waitingQueues.remove(queue);
        removeQueueIfIdle(queue);
        failedBatches.forEach(batch -> batch.result.completeExceptionally(error));
    }

    private void removeQueueIfIdle(ConnectionQueue queue) {
        if (queue.batches.isEmpty() && queue.inFlightBytes == 0) {
            queuesByPipeline.remove(queue.pipeline, queue);
        }
    }

    private void sendBatch(ConnectionQueue queue, Sender sender) {
        PendingBatch batch = queue.batches.remove();
        queue.unsentBytes -= batch.getLength();
        queue.inFlightBytes += batch.getLength();
        queue.sender = sender;
        sender.inFlightBytes += batch.getLength();
        if (queue.batches.isEmpty()) {
            waitingQueues.remove(queue);
        } else if (sender.equals(main)) {
            waitingQueues.remove(queue);
            waitingQueues.add(queue);
        }
        var callback = new BatchCallback(queue, batch, sender);
        long startSequence = sender.nextSequence;
        sender.nextSequence += batch.source.getEventCount();
        batch.source.appendEvents(sender.writer, startSequence, callback);
    }

    private final class BatchCallback implements WithdrawableCallback {
        private final long startNanos = loop.getNanos();
        private final ConnectionQueue queue;
        private final PendingBatch batch;
        private final Sender sender;
        private int remainingCount;

        BatchCallback(ConnectionQueue queue, PendingBatch batch, Sender sender) {
            this.queue = queue;
            this.batch = batch;
            this.sender = sender;
            this.remainingCount = batch.source.getEventCount();
        }

        @Override
        public boolean isWithdrawn() {
            return batch.abandoned.getAsBoolean();
        }

        @Override
        public void onComplete(long context, @Nullable TierstreamException error) {
            if (error != null) { // The record was withdrawn or dropped, or the writer's session has ended.
                batch.result.completeExceptionally(error);
            }
            if (--remainingCount == 0) {
                completeBatch();
            }
        }

        private void completeBatch() {
            queue.inFlightBytes -= batch.getLength();
            sender.inFlightBytes -= batch.getLength();
            removeQueueIfIdle(queue);
            if (loop.getNanos() - startNanos > TARGET_LATENCY_NANOS || sender.writer.isThrottled()) {
                windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes - batch.getLength());
            } else if (sender.equals(main) && !waitingQueues.isEmpty() && !batch.result.isDone()) {
                windowBytes += batch.getLength();
            }
            if (!waitingQueues.isEmpty()) {
                loop.execute(KeyedWindow.this::sendBatches); // Not from inside the writer's callback.
            }
            batch.result.complete(null);
        }
    }
}
