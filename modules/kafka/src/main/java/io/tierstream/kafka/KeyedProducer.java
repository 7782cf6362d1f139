package io.tierstream.kafka;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.partition.TableHandle;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Routes the records of one Kafka producer and partition by key, into an ordered or hashed stream. All producers without
 * idempotence share one instance. Confined to its event loop.
 *
 * <p>Kafka's epoch and sequence become a caller-supplied sequence, so segments drop repeated events. That is safe only
 * if a session never starts after an event that is missing. A batch spans segments, none of which can tell, so the
 * producer's <i>progress</i>, the sequence below which everything is stored, is written to a table before each
 * acknowledgement. A new session, on any node, accepts only the batch that continues it. A segment fences
 * only the sessions before one that has written to it, so the progress is also read before each batch is sent.
 */
final class KeyedProducer {
    private static final int SEQUENCE_BITS = 47;
    private static final String PROGRESS_KEY = "progress";

    private final Backend backend;
    private final String streamName;
    private final Key key;
    private final Deque<WaitingBatch> waitingBatches = new ArrayDeque<>();
    private @Nullable Session session;
    private boolean opening;
    private boolean used;

    /** {@code producerId} is negative for the producers without idempotence. */
    record Key(long streamId, long producerId, int partition) {}

    private record WaitingBatch(ProducedBatch batch, CompletableFuture<CompletableFuture<Void>> dispatch) {}

    record Progress(long nextSequence) {}

    private record ProgressTable(TableHandle handle, Supplier<CompletableFuture<Long>> reader) {}

    KeyedProducer(Backend backend, String streamName, Key key) {
        this.backend = backend;
        this.streamName = streamName;
        this.key = key;
    }

    /** Returns a future that completes when every record of the batch is durable. */
    CompletableFuture<Void> appendBatch(ProducedBatch batch) {
        used = true;
        if (session != null && !session.hasFailed()) {
            CompletableFuture<Void> result = session.tryAppend(batch);
            if (result != null) {
                return result;
            }
            if (!session.lastResult.isDone()) {
                return failedFuture(
                        Errors.NOT_LEADER_OR_FOLLOWER.exception("the producer's earlier batches are still running"));
            }
        }
        // Only progress that is read after a batch has arrived can prove a gap, since another node may have advanced
        // it.
        var waiting = new WaitingBatch(batch, new CompletableFuture<>());
        waitingBatches.add(waiting);
        openSession();
        return waiting.dispatch.thenCompose(Function.identity());
    }

    /** Closes the session if it was not used since the previous call, and returns whether it did. */
    boolean closeIfIdle() {
        boolean idle = !used && !opening && (session == null || session.lastResult.isDone());
        used = false;
        if (idle) {
            closeSession();
        }
        return idle;
    }

    private void closeSession() {
        if (session != null) {
            session.writer.close();
            session = null;
        }
    }

    private void openSession() {
        if (opening) {
            return;
        }
        opening = true;
        closeSession();
        int batchCount = waitingBatches.size();
        Futures.handleOutcome(
                backend.getCluster().getLoop(), createSession(), opened -> startSession(opened, batchCount), error -> {
                    opening = false;
                    while (!waitingBatches.isEmpty()) {
                        waitingBatches.remove().dispatch.completeExceptionally(error);
                    }
                });
    }

    /** The first {@code earlierBatchCount} waiting batches arrived before the session's progress was read. */
    private void startSession(Session opened, int earlierBatchCount) {
        opening = false;
        session = opened;
        for (int index = 0; !waitingBatches.isEmpty(); index++) {
            WaitingBatch waiting = waitingBatches.remove();
            CompletableFuture<Void> result = opened.tryAppend(waiting.batch);
            if (result == null) {
                Errors error =
                        index < earlierBatchCount ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER : Errors.NOT_LEADER_OR_FOLLOWER;
                result = failedFuture(error.exception("sequence=%d of producerId=%d does not follow its stored records"
                        .formatted(waiting.batch.firstSequence(), key.producerId)));
            }
            waiting.dispatch.complete(result);
        }
    }

    private CompletableFuture<Session> createSession() {
        WriterOptions options = WriterOptions.DEFAULT.withDeliveryTimeout(Backend.REQUEST_TIMEOUT);
        if (key.producerId < 0) {
            return backend.getWriterFactory()
                    .openWriter(streamName, options)
                    .thenApply(writer -> new Session(writer, null, 0));
        }
        ClusterClient cluster = backend.getCluster();
        int containerId = ProduceRequests.getProgressContainerId(key.producerId);
        String tableName = "kafka-producer/%d/%d/%d".formatted(key.streamId, key.producerId, key.partition);
        String writerId = "kafka-%d-%d".formatted(key.producerId, key.partition);
        return TableHandle.fetchTable(cluster, containerId, tableName).thenCompose(table -> {
            long nextSequence = decodeProgress(table.entries());
            var handle = new TableHandle(cluster, containerId, tableName, table.version(), Limits.DEDUPLICATION_WINDOW);
            var progress = new ProgressTable(
                    handle,
                    () -> TableHandle.fetchTable(cluster, containerId, tableName)
                            .thenApply(latest -> decodeProgress(latest.entries())));
            return backend.getWriterFactory()
                    .openWriter(streamName, options.withCallerSequences(writerId))
                    .thenApply(writer -> new Session(writer, progress, nextSequence));
        });
    }

    private static long decodeProgress(List<TableEntry> entries) {
        return entries.isEmpty()
                ? 0
                : TableCodec.decode(Progress.class, entries.getFirst()).nextSequence();
    }

    private static final class Session {
        final StreamWriter writer;
        final @Nullable ProgressTable progress;
        long nextSequence;
        long storedSequence;
        boolean progressFailed;

        /** Completes when all batches so far have been passed to the writer, or refused. */
        CompletableFuture<?> lastDispatch = CompletableFuture.allOf();

        /** Completes when all batches so far are stored. */
        CompletableFuture<Void> lastStored = CompletableFuture.allOf();

        /** Completes when the progress includes all batches so far. */
        CompletableFuture<Void> lastResult = CompletableFuture.allOf();

        Session(StreamWriter writer, @Nullable ProgressTable progress, long nextSequence) {
            this.writer = writer;
            this.progress = progress;
            this.nextSequence = nextSequence;
        }

        boolean hasFailed() {
            return progressFailed || writer.getTermination().isDone();
        }

        /** Returns null if the batch neither continues the session nor repeats a part of it. */
        @Nullable
        CompletableFuture<Void> tryAppend(ProducedBatch batch) {
            if (progress == null) {
                lastResult = sendEvents(batch, nextSequence);
                nextSequence += batch.eventCount();
                return lastResult;
            }
            long epochStart = (long) batch.producerEpoch() << SEQUENCE_BITS;
            if (batch.producerEpoch() < nextSequence >>> SEQUENCE_BITS) {
                return failedFuture(Errors.INVALID_PRODUCER_EPOCH.exception(
                        "producerEpoch=%d is not the latest".formatted(batch.producerEpoch())));
            }
            long expectedSequence = Math.max(nextSequence, epochStart);
            long firstSequence =
                    epochStart + PartitionBatch.unwrapSequence(batch.firstSequence(), expectedSequence - epochStart);
            long endSequence = firstSequence + batch.eventCount();
            if (endSequence <= expectedSequence) {
                return lastResult;
            }
            if (firstSequence != expectedSequence) {
                return null;
            }
            nextSequence = endSequence;
            lastStored =
                    CompletableFuture.allOf(lastStored, sendUnlessFenced(batch, firstSequence, progress.reader.get()));
            lastResult = lastStored.thenCompose(_ -> saveProgress(progress.handle, endSequence));
            return lastResult;
        }

        /** Sends in the order of the calls. A refusal ends the session, so that no later batch leaves a gap. */
        private CompletableFuture<Void> sendUnlessFenced(
                ProducedBatch batch, long firstSequence, CompletableFuture<Long> latestProgress) {
            CompletableFuture<CompletableFuture<Void>> dispatch = CompletableFuture.allOf(lastDispatch, latestProgress)
                    .handle((_, error) -> {
                        progressFailed |=
                                error != null || batch.producerEpoch() < latestProgress.join() >>> SEQUENCE_BITS;
                        return hasFailed()
                                ? failedFuture(Errors.NOT_LEADER_OR_FOLLOWER.exception(
                                        "producerEpoch=%d was not confirmed as the latest"
                                                .formatted(batch.producerEpoch())))
                                : sendEvents(batch, firstSequence);
                    });
            lastDispatch = dispatch;
            return dispatch.thenCompose(Function.identity());
        }

        private CompletableFuture<Void> saveProgress(TableHandle table, long endSequence) {
            storedSequence = Math.max(storedSequence, endSequence); // Dependents of a future run in no fixed order.
            return table.updateEntries(
                            List.of(TableCodec.encode(PROGRESS_KEY, Progress.class, new Progress(storedSequence))))
                    .whenComplete((_, error) -> progressFailed |= error != null);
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
