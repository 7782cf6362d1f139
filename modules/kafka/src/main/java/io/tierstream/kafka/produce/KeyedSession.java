package io.tierstream.kafka.produce;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tierstream.client.AppendCallback;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.partition.UnverifiedRetryException;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.produce.ProducerProgress.BatchDigest;
import io.tierstream.kafka.produce.StoredEvents.Match;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WriterSession;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The native writer session of an idempotent {@link KeyedProducer}. Confined to its event loop.
 *
 * <p>Kafka's epoch and sequence become a caller-supplied sequence, so segments drop repeated events. That is safe only if a
 * session never starts after an event that the producer will send again. A batch spans segments, none of which can tell. So the
 * session that holds the {@link ProducerLease} checks the sequences in memory, and a batch takes one round trip to the journal. If it
 * ends without a release, the next session learns from the {@link StoredEvents} how far it came. A batch that it may have sent
 * gets no error that makes the producer renumber it.
 */
final class KeyedSession implements ProducerSession {
    /** After this time, batches no longer wait for a container that has not listed its events. Segments verify their resends too. */
    private static final Duration MAX_RECOVERY_WAIT = Duration.ofSeconds(2);

    private final ClusterClient cluster;
    private final ProducerProgress progress;
    private final ProducerLease lease;
    private final Function<WriterSession, StreamWriter> writerFactory;

    /** Null until the first update of the table, which gives the session its epoch. */
    private @Nullable StreamWriter writer;

    /** What earlier sessions have stored beyond the table's progress. Null if they have released their leases, or once passed. */
    private @Nullable StoredEvents inheritedEvents;

    private long nextSequence;
    private boolean failed;
    private boolean releaseScheduled;

    /** Whether the search has outlasted the last wait for it. Its result is then used once, however old it is. */
    private boolean searchOverdue;

    /** Completes when all batches so far have been passed to the writer, or refused. */
    private CompletableFuture<?> lastDispatch = CompletableFuture.allOf();

    /** Completes when all batches so far are stored. */
    private CompletableFuture<Void> lastResult = CompletableFuture.allOf();

    KeyedSession(
            ClusterClient cluster, ProducerProgress progress, Function<WriterSession, StreamWriter> writerFactory) {
        this.cluster = cluster;
        this.progress = progress;
        this.lease = new ProducerLease(cluster.getLoop(), progress);
        this.writerFactory = writerFactory;
        this.nextSequence = progress.getStoredEndSequence();
        if (progress.getLeases().getInheritedEndSequence() > nextSequence) {
            inheritedEvents = new StoredEvents(
                    cluster, progress, nextSequence, progress.getLeases().getInheritedEndSequence());
        }
    }

    /** Returns this session once it has searched the journals, and for a {@code permanentGap} the bucket too. */
    CompletableFuture<ProducerSession> awaitRecovery(boolean permanentGap) {
        StoredEvents events = inheritedEvents;
        return events == null
                ? CompletableFuture.completedFuture(this)
                : events.awaitCondition(
                                permanentGap ? events::isFinished : events::hasSearchedJournals, MAX_RECOVERY_WAIT)
                        .thenApply(reached -> {
                            searchOverdue = !reached;
                            return this;
                        });
    }

    @Override
    public boolean hasFailed() {
        return failed
                || lease.hasFailed()
                || (writer != null && writer.getTermination().isDone());
    }

    @Override
    public boolean isIdle() {
        return lastResult.isDone() && lastDispatch.isDone();
    }

    /** The search cannot find what another node has stored since it began, so an update of the table ends it. */
    @Override
    public CompletableFuture<Boolean> continueRecovery() {
        return inheritedEvents == null || !(isRecovering() || (searchOverdue && writer == null)) || hasFailed()
                ? CompletableFuture.completedFuture(false)
                : inheritedEvents
                        .awaitCondition(inheritedEvents::isFinished, MAX_RECOVERY_WAIT)
                        .thenCompose(finished -> {
                            searchOverdue = !finished;
                            return progress.detectForeignUpdate();
                        })
                        .thenApply(updated -> !updated && !hasFailed());
    }

    private boolean isRecovering() {
        return inheritedEvents != null && writer == null && !inheritedEvents.isFinished();
    }

    @Override
    public CompletableFuture<Void> awaitEarlierBatches() {
        return CompletableFuture.allOf(lastResult, lastDispatch);
    }

    @Override
    public boolean isThrottled() {
        return writer != null && writer.isThrottled();
    }

    @Override
    public CompletableFuture<?> close() {
        CompletableFuture<?> released = endLease();
        failed = true;
        if (writer != null) {
            writer.close();
        }
        if (inheritedEvents != null) {
            inheritedEvents.close();
        }
        return released;
    }

    @Override
    public @Nullable CompletableFuture<Void> tryAppend(
            ProducedBatch batch,
            boolean permanentGap,
            ProducePipeline pipeline,
            long pipelineId,
            BooleanSupplier abandoned) {
        long reservedEnd = progress.getReservedEndSequence();
        if (batch.getProducerEpoch() < ProducerProgress.getEpoch(reservedEnd)) {
            return refuseAfterSave(Errors.INVALID_PRODUCER_EPOCH.exception(
                    "producerEpoch=%d is not the latest".formatted(batch.getProducerEpoch())));
        }
        long epochStart = ProducerProgress.getFirstSequence(batch.getProducerEpoch());
        long freeSequence = Math.max(reservedEnd, epochStart);
        long expectedSequence = progress.getExpectedSequence(batch.getProducerEpoch());
        long firstSequence =
                epochStart + PartitionBatch.unwrapSequence(batch.getFirstSequence(), expectedSequence - epochStart);
        var digest = new BatchDigest(batch.getEventCount(), batch.computeChecksum());
        if (firstSequence < freeSequence) {
            return tryRepeatBatch(batch, firstSequence, digest, permanentGap, pipelineId, abandoned);
        }
        if (!progress.hasEpochEnded(batch.getProducerEpoch())) {
            if (matchInheritedEvents(batch, firstSequence) == Match.CONFLICT) {
                return refuseAfterSave(createReuseException(batch));
            }
            if (firstSequence == epochStart
                    || (permanentGap && reservedEnd == 0)
                    || tryAdvance(firstSequence, permanentGap)) {
                progress.reserveBatch(firstSequence, digest, pipelineId);
                return acknowledgeBatch(batch, storeBatch(batch, firstSequence, pipelineId, abandoned));
            }
        }
        if (!permanentGap || !isIdle() || isRecovering() || mayHaveBeenSent(firstSequence)) {
            return null;
        }
        progress.endEpoch(batch.getProducerEpoch());
        lastDispatch = CompletableFuture.allOf(lastDispatch, lease.releaseLease(), lease.saveProgress());
        return refuseAfterSave(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.exception(describeGap(batch)));
    }

    /** Does the same for a batch whose first sequence has been used. */
    private @Nullable CompletableFuture<Void> tryRepeatBatch(
            ProducedBatch batch,
            long firstSequence,
            BatchDigest digest,
            boolean permanentGap,
            long pipelineId,
            BooleanSupplier abandoned) {
        if (progress.isStoredUnverified(firstSequence, batch.getEventCount())) {
            return failedFuture(new UnverifiedRetryException(PartitionResult.UNKNOWN_OFFSET));
        }
        long epochStart = ProducerProgress.getFirstSequence(batch.getProducerEpoch());
        if (firstSequence >= epochStart && firstSequence < progress.getSkippedEndSequence()) {
            return null;
        }
        if (!progress.isReserved(firstSequence, digest)) {
            return firstSequence >= epochStart
                            && firstSequence + batch.getEventCount() <= nextSequence
                            && !progress.overlapsReservation(firstSequence, batch.getEventCount())
                    ? acknowledgeBatch(batch, lastResult.thenCompose(_ -> verifyStoredBatch(batch, firstSequence)))
                    : refuseAfterSave(createReuseException(batch));
        }
        if (firstSequence < nextSequence) {
            return acknowledgeBatch(batch, lastResult);
        }
        return tryAdvance(firstSequence, permanentGap)
                ? acknowledgeBatch(batch, storeBatch(batch, firstSequence, pipelineId, abandoned))
                : null;
    }

    /**
     * Returns whether the session can continue at {@code firstSequence}. That needs the events before it to be stored. If they are
     * missing for good, and an earlier session may have sent the batch, they are skipped.
     */
    private boolean tryAdvance(long firstSequence, boolean permanentGap) {
        if (firstSequence == nextSequence) {
            return true;
        }
        if (!isIdle()) {
            return false;
        }
        if (inheritedEvents != null && inheritedEvents.containsRange(nextSequence, firstSequence)) {
            progress.markStored(firstSequence);
            return true;
        }
        if (!permanentGap || isRecovering() || !mayHaveBeenSent(firstSequence)) {
            return false;
        }
        progress.skipBatchesBefore(firstSequence);
        lastDispatch = CompletableFuture.allOf(lastDispatch, lease.saveProgress());
        return true;
    }

    private boolean mayHaveBeenSent(long sequence) {
        return sequence
                < Math.max(
                        progress.getReservedEndSequence(), progress.getLeases().getInheritedEndSequence());
    }

    private Match matchInheritedEvents(ProducedBatch batch, long firstSequence) {
        return inheritedEvents == null ? Match.INCOMPLETE : inheritedEvents.matchBatch(batch, firstSequence);
    }

    /** Compares a batch with the stored events, since no digest of it is known. */
    private CompletableFuture<Void> verifyStoredBatch(ProducedBatch batch, long firstSequence) {
        var events = new StoredEvents(cluster, progress, firstSequence, firstSequence + batch.getEventCount());
        BooleanSupplier decided =
                () -> events.isFinished() || events.containsRange(firstSequence, firstSequence + batch.getEventCount());
        return events.awaitCondition(decided, TokenContext.REQUEST_TIMEOUT).thenAccept(known -> {
            events.close();
            if (!known) {
                throw new TierstreamException(
                        ErrorCode.TIMEOUT,
                        "the lookup of sequence=%d of producerId=%d has not finished"
                                .formatted(batch.getFirstSequence(), batch.getProducerId()));
            }
            if (events.matchBatch(batch, firstSequence) != Match.STORED) {
                throw createReuseException(batch);
            }
        });
    }

    static String describeGap(ProducedBatch batch) {
        return "sequence=%d of producerId=%d does not follow its stored records"
                .formatted(batch.getFirstSequence(), batch.getProducerId());
    }

    static TierstreamException createAbandonedException(ProducedBatch batch) {
        return new TierstreamException(
                ErrorCode.CLOSED,
                "producerId=%d has closed the connection of sequence=%d"
                        .formatted(batch.getProducerId(), batch.getFirstSequence()));
    }

    private static TierstreamException createReuseException(ProducedBatch batch) {
        return new TierstreamException(
                ErrorCode.SEQUENCE_REUSED,
                "producerId=%d has already used sequence=%d for other records"
                        .formatted(batch.getProducerId(), batch.getFirstSequence()));
    }

    /**
     * librdkafka takes a success as the acknowledgement of all earlier batches of the epoch, which is wrong after a skipped one.
     * {@code DUPLICATE_SEQUENCE_NUMBER} acknowledges only {@code batch}.
     */
    private CompletableFuture<Void> acknowledgeBatch(ProducedBatch batch, CompletableFuture<Void> stored) {
        if (progress.getSkippedEndSequence() <= ProducerProgress.getFirstSequence(batch.getProducerEpoch())) {
            return stored;
        }
        return stored.thenCompose(_ -> failedFuture(Errors.DUPLICATE_SEQUENCE_NUMBER.exception(
                "sequence=%d of producerId=%d is stored, but an earlier batch of its epoch may not be"
                        .formatted(batch.getFirstSequence(), batch.getProducerId()))));
    }

    /** A refusal is final only if the progress that it follows from is durable. */
    private CompletableFuture<Void> refuseAfterSave(RuntimeException refusal) {
        return lastDispatch.thenCompose(_ -> failedFuture(refusal));
    }

    /** The producer may renumber the records of an abandoned batch, so that one ends the session before they are sent. */
    private CompletableFuture<Void> storeBatch(
            ProducedBatch batch, long firstSequence, long pipelineId, BooleanSupplier abandoned) {
        if (batch.getFirstSequence() == 0) {
            // A stalled segment must not collect epochs, and no other node may start a batch of an earlier one.
            lastDispatch = CompletableFuture.allOf(
                    lastDispatch, lastResult, batch.getProducerEpoch() > 0 ? lease.awaitEarlierLeases() : lastResult);
        }
        long endSequence = firstSequence + batch.getEventCount();
        boolean stored = matchInheritedEvents(batch, firstSequence) == Match.STORED;
        if (!stored && writer == null) {
            lastDispatch = CompletableFuture.allOf(lastDispatch, lease.awaitOtherNodes());
        }
        nextSequence = endSequence;
        CompletableFuture<CompletableFuture<Void>> dispatch = CompletableFuture.allOf(
                        lastDispatch, lease.coverBatch(endSequence, batch.getEventCount(), pipelineId))
                .thenApply(_ -> {
                    if (failed || abandoned.getAsBoolean()) {
                        failed = true;
                        throw createAbandonedException(batch);
                    }
                    return stored ? CompletableFuture.allOf() : sendEvents(batch, firstSequence);
                });
        lastDispatch = dispatch.whenComplete((_, _) -> {
            if (hasFailed()) {
                lease.abandonLease(nextSequence);
            }
        });
        lastResult = CompletableFuture.allOf(lastResult, dispatch.thenCompose(Function.identity()))
                .thenCompose(_ -> {
                    progress.markStored(endSequence);
                    return lease.coverAcknowledgement(endSequence);
                });
        endRecovery(stored);
        scheduleRelease(lease.getRemainingNanos());
        return lastResult;
    }

    /** A search that has the bucket left to read ends with the first batch that it has not found. */
    private void endRecovery(boolean batchFound) {
        if (inheritedEvents != null && !batchFound) {
            inheritedEvents.close();
            if (nextSequence >= progress.getLeases().getInheritedEndSequence()) {
                inheritedEvents = null;
            }
        }
    }

    private void scheduleRelease(long delayNanos) {
        if (releaseScheduled) {
            return;
        }
        releaseScheduled = true;
        cluster.getLoop().schedule(delayNanos, () -> {
            releaseScheduled = false;
            if (!hasFailed() && (lease.getRemainingNanos() > 0 || !isIdle())) {
                scheduleRelease(Math.max(lease.getRemainingNanos(), TokenContext.RETRY_DELAY.toNanos()));
            } else {
                var _ = endLease();
            }
        });
    }

    /** Unless the release succeeds, the session takes no further batch. */
    private CompletableFuture<?> endLease() {
        if (isIdle() && !hasFailed()) {
            return lease.releaseLease().whenComplete((_, error) -> {
                if (error != null) {
                    lease.abandonLease(nextSequence);
                }
            });
        }
        lease.abandonLease(nextSequence);
        return CompletableFuture.allOf();
    }

    private CompletableFuture<Void> sendEvents(ProducedBatch batch, long firstSequence) {
        if (writer == null) {
            writer = writerFactory.apply(progress.createWriterSession());
            writer.makeDeliveryTimeoutAbsolute(); // The producer's repeat adds no duplicate.
            writer.enableSelfThrottling(); // See QuotaWait.
            if (progress.hasReservedAllBatches()) {
                writer.disableContentSearch(); // A producer need not have the read right.
            }
        }
        var callback = new BatchCallback(batch.getEventCount());
        batch.appendEvents(writer, firstSequence, callback);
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
                // Other segments may have stored their part, so a refusal by one leaves the outcome unknown.
                result.completeExceptionally(
                        error.getCode() == ErrorCode.SEQUENCE_REUSED
                                ? new TierstreamException(ErrorCode.CLOSED, String.valueOf(error.getMessage()), error)
                                : error);
            } else if (--remainingCount == 0) {
                result.complete(null);
            }
        }
    }
}
