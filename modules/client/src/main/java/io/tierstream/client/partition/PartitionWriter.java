package io.tierstream.client.partition;

import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.message.SegmentMessage.GetSuccessors;
import io.tierstream.protocol.message.SegmentMessage.SegmentList;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Partitions;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the batches of any number of producers to one partition, pipelined and in order. After a refusal it waits for
 * the batches in flight, and sends all unanswered ones again. The segment decides what is a duplicate or a gap, so a
 * producer may repeat a batch through any other writer. Confined to its event loop.
 *
 * <p>A producer that gives up on a batch can send its records again under a new epoch, where no segment recognizes them. So
 * an abandoned batch is not sent again, and an epoch's first batch is sent only to a container that has just committed.
 */
public final class PartitionWriter {
    private static final long INITIAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final PartitionClient client;
    private final EventLoop loop;
    private final StreamInfo stream;
    private final Backoff backoff;
    private final Deque<Batch> batches = new ArrayDeque<>(4);
    private final UnsequencedWindow unsequencedWindow = new UnsequencedWindow(this::appendOwnBatch);
    private SegmentInfo segment;
    private WriterSession ownSession;
    private long ownSequence;
    private int inFlightCount;
    private boolean fetchingSuccessor;

    /** Set from a refusal, or the start of an epoch, until the batches are sent again. */
    private @Nullable Failure refusal;

    private static final class Batch {
        final CompletableFuture<Long> result = new CompletableFuture<>();
        final WriterSession session;
        final int firstSequence;
        final boolean permanentGap;
        final long pipelineId;
        final Bytes records;
        final @Nullable Bytes original;

        /** The time of the arrival, or of the latest timeout that the batch has outlasted. */
        long startNanos;

        final BooleanSupplier abandoned;

        /** Set in the writer's own session, where the other fields describe its first revision. */
        @Nullable
        ConcatenatedBatch source;

        /** Whether the first batch of a later epoch of its producer has arrived. */
        boolean superseded;

        /** Whether an attempt whose answer was lost may have stored it. */
        boolean mayBeStored;

        Batch(
                WriterSession session,
                int firstSequence,
                boolean permanentGap,
                long pipelineId,
                Bytes records,
                @Nullable Bytes original,
                long startNanos,
                BooleanSupplier abandoned) {
            this.session = session;
            this.firstSequence = firstSequence;
            this.permanentGap = permanentGap;
            this.pipelineId = pipelineId;
            this.records = records;
            this.original = original;
            this.startNanos = startNanos;
            this.abandoned = abandoned;
        }

        boolean isAbandoned() {
            return superseded || abandoned.getAsBoolean();
        }

        PartitionBatch createRequest(long segmentId, boolean skipsGap) {
            Bytes sentRecords = source == null ? records : source.getRecords();
            Bytes sentOriginal = source == null ? original : source.getOriginal();
            return new PartitionBatch(
                    segmentId,
                    session,
                    source == null ? firstSequence : (firstSequence + source.countRemovedEvents()) & Integer.MAX_VALUE,
                    permanentGap || skipsGap,
                    pipelineId,
                    sentOriginal == null ? sentRecords : sentOriginal,
                    sentOriginal != null,
                    sentOriginal == null ? null : sentRecords);
        }

        boolean isWithdrawn() {
            return source == null ? isAbandoned() : source.hasAbandonedPart();
        }

        boolean isExpirable() {
            return source == null || source.isExpirable();
        }

        boolean isFromProducer() {
            return !session.writerId().startsWith(PartitionMessage.LISTENER_ID_PREFIX);
        }

        boolean startsLaterEpoch() {
            return firstSequence == 0 && session.epoch() > 0 && isFromProducer();
        }
    }

    PartitionWriter(PartitionClient client, StreamInfo stream, SegmentInfo segment) {
        this.client = client;
        this.loop = client.getCluster().getLoop();
        this.stream = stream;
        this.segment = segment;
        this.backoff = new Backoff(loop, INITIAL_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
        this.ownSession = client.createOwnSession();
    }

    public boolean isIdle() {
        return batches.isEmpty();
    }

    /**
     * Appends a {@link PartitionBatch}, and returns the partition offset of its first event, or {@code UNKNOWN_OFFSET}. It
     * fails with {@code OUT_OF_ORDER} if earlier sequences are missing, and with {@code TIMEOUT} if the outcome is unknown.
     *
     * @param original the compressed Kafka batch that converts to {@code records} and is sent in their place, or null
     * @param abandoned whether the producer has stopped waiting for the result, after which the batch can fail with {@code CLOSED}
     */
    public CompletableFuture<Long> append(
            WriterSession session,
            int firstSequence,
            boolean permanentGap,
            long pipelineId,
            Bytes records,
            @Nullable Bytes original,
            BooleanSupplier abandoned) {
        return addBatch(new Batch(
                session, firstSequence, permanentGap, pipelineId, records, original, loop.getNanos(), abandoned));
    }

    /**
     * Like {@link #append} for a producer without sequences. The writer supplies its own, so that its retries add no duplicate.
     *
     * @param expirable whether the batch can fail with {@code TIMEOUT}. Only batches with the same value keep their order.
     */
    public CompletableFuture<Long> appendUnsequenced(
            int eventCount, Bytes records, @Nullable Bytes original, BooleanSupplier abandoned, boolean expirable) {
        return unsequencedWindow.appendBatch(
                new ConcatenatedBatch.Part(eventCount, records, original, abandoned), expirable);
    }

    private CompletableFuture<Long> appendOwnBatch(ConcatenatedBatch source) {
        int firstSequence = (int) ownSequence & Integer.MAX_VALUE;
        ownSequence += source.countEvents();
        var batch = new Batch(
                ownSession,
                firstSequence,
                false,
                0,
                source.getRecords(),
                source.getOriginal(),
                loop.getNanos(),
                source::isAbandoned);
        batch.source = source;
        return addBatch(batch);
    }

    private CompletableFuture<Long> addBatch(Batch batch) {
        batches.add(batch);
        if (batch.startsLaterEpoch()) {
            startEpoch(batch.session);
        } else if (refusal == null) {
            sendBatch(batch);
        }
        return batch.result;
    }

    private void startEpoch(WriterSession session) {
        for (Batch batch : batches) {
            batch.superseded |=
                    batch.session.writerId().equals(session.writerId()) && batch.session.epoch() < session.epoch();
        }
        if (refusal == null) {
            refusal = new Failure(ErrorCode.OUT_OF_ORDER, "a new producer epoch waits for the earlier batches");
            if (inFlightCount == 0) {
                scheduleRetry(refusal);
            }
        }
    }

    /** Returns whether no unanswered batch can fill a gap before {@code batch}. */
    private boolean isFirstOfSession(Batch batch) {
        return batches.stream()
                .takeWhile(other -> !other.equals(batch))
                .noneMatch(other -> other.session.equals(batch.session));
    }

    private void sendBatch(Batch batch) {
        boolean first = batch.equals(batches.peek());
        inFlightCount++;
        PartitionBatch request = batch.createRequest(segment.segmentId(), first && batch.session.equals(ownSession));
        long repeatCount = client.getCluster().getContainerRepeatCount();
        client.sendBatch(stream.streamId(), segment.containerId(), request, batch::isWithdrawn)
                .whenComplete((result, error) -> {
                    inFlightCount--;
                    Failure failure = error == null ? result.failure() : Failure.of(Failures.unwrapError(error));
                    batch.mayBeStored |= client.getCluster().getContainerRepeatCount() != repeatCount
                            || (error != null && Failures.unwrapError(error).isRetryable());
                    if (error == null && batch.source != null && batch.source.continueRevisionSearch(result)) {
                        sendBatch(batch);
                    } else if (failure == null) {
                        batches.remove(batch);
                        batch.result.complete(result.offset());
                    } else if (error == null && result.offset() != PartitionResult.UNKNOWN_OFFSET) {
                        failBatch(batch, new UnverifiedRetryException(result.offset()));
                    } else if (batch.isAbandoned()) {
                        failAbandonedBatch(batch);
                    } else if (batch.mayBeStored
                            && (failure.code() == ErrorCode.SESSION_SUPERSEDED
                                    || failure.code() == ErrorCode.SEQUENCE_REUSED)) {
                        failBatch(
                                batch,
                                new TierstreamException(
                                        ErrorCode.TIMEOUT,
                                        "an attempt had no answer, and a later one was refused: " + failure.message()));
                    } else if ((!failure.code().isRetryable() && failure.code() != ErrorCode.DATA_EXPIRED)
                            || (failure.code() == ErrorCode.OUT_OF_ORDER
                                    && (first || (batch.isFromProducer() && isFirstOfSession(batch))))) {
                        failBatch(
                                batch,
                                failure.toException()); // Behind another batch, a gap may be that batch's refusal.
                    } else {
                        refusal = refusal == null ? failure : refusal;
                        if (error == null && result.successor() != null) {
                            learnSegment(result.successor());
                        } else if (failure.code() == ErrorCode.SEGMENT_SEALED) {
                            fetchSuccessor();
                        }
                    }
                    if (inFlightCount == 0 && refusal != null) {
                        scheduleRetry(refusal);
                    } else if (refusal == null) {
                        backoff.reset();
                    }
                });
    }

    /** The refusal of an archived segment names no successor, and the controller may be unavailable. */
    private void fetchSuccessor() {
        if (fetchingSuccessor) {
            return;
        }
        fetchingSuccessor = true;
        Futures.handleOutcome(
                loop,
                client.getCluster()
                        .callContainer(
                                segment.containerId(),
                                new GetSuccessors(stream.streamId(), segment.segmentId()),
                                SegmentList.class),
                successors -> {
                    fetchingSuccessor = false;
                    successors.segments().forEach(this::learnSegment);
                },
                error -> fetchingSuccessor = false);
    }

    private void scheduleRetry(Failure cause) {
        if (cause.code() != ErrorCode.THROTTLED && cause.code() != ErrorCode.OUT_OF_ORDER) {
            Futures.handleOutcome(
                    loop, client.getLayouts().fetchLayout(stream.name()), this::learnLayout, this::handleLookupError);
        }
        backoff.scheduleRetry(() -> {
            failAbandonedBatches();
            long timeoutNanos = client.getCluster().getRequestTimeoutNanos();
            if (!batches.isEmpty() && loop.getNanos() - batches.element().startNanos > timeoutNanos) {
                expireBatches(new TierstreamException(
                        ErrorCode.TIMEOUT,
                        "an append to stream='%s', partition=%d was not acknowledged within %d ms; the last refusal was %s: %s"
                                .formatted(
                                        stream.name(),
                                        Partitions.getPartition(segment),
                                        timeoutNanos / 1_000_000,
                                        cause.code(),
                                        cause.message())));
            }
            if (batches.stream().noneMatch(Batch::startsLaterEpoch)) {
                resendBatches();
                return;
            }
            Futures.handleOutcome(
                    loop,
                    client.awaitCommit(stream.streamId(), segment.containerId()),
                    unused -> resendBatches(),
                    error -> {
                        if (error.isRetryable()) {
                            scheduleRetry(Failure.of(error));
                        } else {
                            resendBatches();
                        }
                    });
        });
    }

    private void resendBatches() {
        failAbandonedBatches();
        refusal = null;
        for (Batch batch : batches) {
            if (batch.source != null) {
                batch.source.removeAbandonedParts();
            }
            sendBatch(batch);
        }
    }

    /** Fails all expirable batches. If others remain, the own session continues, since they may be stored in it. */
    private void expireBatches(TierstreamException error) {
        List<Batch> expiredBatches = batches.stream().filter(Batch::isExpirable).toList();
        batches.removeIf(Batch::isExpirable);
        batches.forEach(batch -> batch.startNanos = loop.getNanos());
        if (batches.isEmpty()) {
            renewOwnSession();
        }
        unsequencedWindow.failExpirableBatches(error);
        expiredBatches.forEach(batch -> batch.result.completeExceptionally(error));
    }

    private void failAbandonedBatches() {
        batches.stream().filter(Batch::isAbandoned).toList().forEach(this::failAbandonedBatch);
    }

    /** The writer's own session continues: its next batch skips the gap, and other producers' batches do not fail. */
    private void failAbandonedBatch(Batch batch) {
        batches.remove(batch);
        batch.result.completeExceptionally(new TierstreamException(
                ErrorCode.CLOSED,
                "writerId=%s has closed its connection or started a later epoch than %d"
                        .formatted(batch.session.writerId(), batch.session.epoch())));
    }

    private void learnLayout(Layout layout) {
        if (layout.stream().streamId() == stream.streamId()) {
            learnSegment(layout.segments().get(Partitions.getPartition(segment)));
        } else if (layout.stream().streamId() > stream.streamId()) {
            failBatches(stream.createDeletedException());
        }
    }

    private void handleLookupError(TierstreamException error) {
        if (!error.isRetryable()) {
            failBatches(error);
        }
    }

    /** The answer for a removed segment has the segments of other partitions too. */
    private void learnSegment(SegmentInfo candidate) {
        if (candidate.segmentId() > segment.segmentId()
                && Partitions.getPartition(candidate) == Partitions.getPartition(segment)) {
            segment = candidate;
        }
    }

    /** Fails every unanswered batch, also those that are not expirable. */
    public void failBatches(TierstreamException error) {
        unsequencedWindow.failWaitingBatches(error);
        List.copyOf(batches).forEach(batch -> failBatch(batch, error));
    }

    private void failBatch(Batch batch, RuntimeException error) {
        batches.remove(batch);
        if (batch.session.equals(ownSession)) {
            renewOwnSession(); // The old session may have a gap now.
        }
        batch.result.completeExceptionally(error);
    }

    private void renewOwnSession() {
        ownSession = client.createOwnSession();
        ownSequence = 0;
    }
}
