package io.tierstream.kafka.produce;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Routes the records of one Kafka producer and partition by key, into an ordered or hashed stream. All producers without
 * idempotence share one instance, or another with {@code acks=0}. Confined to its event loop.
 */
public final class KeyedProducer {
    /** With {@code acks=0} nothing times out, but segments recognize a resend for 1.5 times this long. */
    private static final Duration UNACKNOWLEDGED_DELIVERY_TIMEOUT = Duration.ofMinutes(40);

    private final TokenContext context;
    private final StreamInfo stream;
    private final ProducerKey key;
    private final Deque<WaitingBatch> waitingBatches = new ArrayDeque<>();
    private @Nullable ProducerSession session;
    private CompletableFuture<?> sessionClosed = CompletableFuture.allOf();
    private boolean opening;
    private boolean used;
    private BooleanSupplier latestAbandoned = () -> false;

    private record WaitingBatch(
            ProducedBatch batch,
            boolean permanentGap,
            ProducePipeline pipeline,
            long pipelineId,
            BooleanSupplier abandoned,
            CompletableFuture<CompletableFuture<Void>> dispatch) {}

    public KeyedProducer(TokenContext context, StreamInfo stream, ProducerKey key) {
        this.context = context;
        this.stream = stream;
        this.key = key;
    }

    /**
     * Returns a future that completes when every record of the batch is durable. It fails with {@code OUT_OF_ORDER} if earlier
     * sequences are missing and may still arrive.
     */
    CompletableFuture<Void> appendBatch(
            ProducedBatch batch, boolean permanentGap, ProducePipeline pipeline, BooleanSupplier abandoned) {
        used = true;
        latestAbandoned = abandoned;
        long pipelineId = pipeline.getId(); // It can change while the batch waits for a session.
        if (session != null && !session.hasFailed()) {
            // Only a session that has just learnt what other nodes have stored may take a gap for permanent.
            CompletableFuture<Void> result = session.tryAppend(batch, false, pipeline, pipelineId, abandoned);
            if (result != null) {
                return result;
            }
            if (!session
                    .isIdle()) { // An immediate refusal would use up the attempts of a producer while the session is
                // stalled.
                return session.awaitEarlierBatches().exceptionally(_ -> null).thenCompose(_ -> refuseBatch(batch));
            }
        }
        // Another node may have advanced the progress.
        var waiting = new WaitingBatch(batch, permanentGap, pipeline, pipelineId, abandoned, new CompletableFuture<>());
        waitingBatches.add(waiting);
        openSession();
        return waiting.dispatch.thenCompose(Function.identity());
    }

    public boolean isThrottled() {
        return session != null && session.isThrottled();
    }

    /** Returns whether the connection of the latest batch has closed. */
    public boolean isDisconnected() {
        return latestAbandoned.getAsBoolean();
    }

    /** Closes the session if it was not used since the previous call, and returns whether it did. */
    public boolean closeIfUnused() {
        boolean closed = !used && closeIfIdle();
        used = false;
        return closed;
    }

    /** Closes the session unless a batch is in flight or it has a quota debt, and returns whether it did. */
    public boolean closeIfIdle() {
        boolean idle = !opening && waitingBatches.isEmpty() && (session == null || session.isIdle()) && !isThrottled();
        if (idle) {
            closeSession();
        }
        return idle;
    }

    /** Fails the batches in flight. */
    public void closeSession() {
        if (session != null) {
            sessionClosed = session.close().exceptionally(_ -> null);
            session = null;
        }
    }

    private void openSession() {
        if (opening) {
            return;
        }
        opening = true;
        Futures.handleOutcome(context.getCluster().getLoop(), updateSession(), this::startSession, error -> {
            if (!key.isExpirable() && error.isRetryable() && !context.isRevoked()) {
                context.getCluster().getLoop().schedule(TokenContext.RETRY_DELAY.toNanos(), () -> {
                    opening = false;
                    openSession();
                });
                return;
            }
            opening = false;
            while (!waitingBatches.isEmpty()) {
                waitingBatches.remove().dispatch.completeExceptionally(error);
            }
        });
    }

    private void startSession(ProducerSession opened) {
        opening = false;
        session = opened;
        while (!waitingBatches.isEmpty()) {
            WaitingBatch waiting = waitingBatches.remove();
            if (waiting.abandoned.getAsBoolean()) {
                waiting.dispatch.completeExceptionally(KeyedSession.createAbandonedException(waiting.batch));
                continue;
            }
            CompletableFuture<Void> result = opened.tryAppend(
                    waiting.batch, waiting.permanentGap, waiting.pipeline, waiting.pipelineId, waiting.abandoned);
            waiting.dispatch.complete(result == null ? refuseBatch(waiting.batch) : result);
        }
    }

    private static CompletableFuture<Void> refuseBatch(ProducedBatch batch) {
        return failedFuture(new TierstreamException(ErrorCode.OUT_OF_ORDER, KeyedSession.describeGap(batch)));
    }

    private CompletableFuture<ProducerSession> updateSession() {
        ProducerSession current = session;
        return current == null
                ? createSession()
                : current.continueRecovery()
                        .thenCompose(kept -> kept ? CompletableFuture.completedFuture(current) : createSession());
    }

    private CompletableFuture<ProducerSession> createSession() {
        closeSession();
        WriterOptions options = WriterOptions.DEFAULT.withDeliveryTimeout(
                key.isExpirable() ? TokenContext.REQUEST_TIMEOUT : UNACKNOWLEDGED_DELIVERY_TIMEOUT);
        WriterFactory factory = ProducerPool.of(context).getWriterFactory();
        if (key.producerId() < 0) {
            return fetchLayout()
                    .thenApply(layout -> new KeyedWindow(
                            context.getCluster().getLoop(),
                            factory.createAnonymousWriter(layout, options),
                            factory.createAnonymousWriter(layout, options),
                            key.isExpirable()));
        }
        ClusterClient cluster = context.getCluster();
        boolean permanentGap = waitingBatches.stream().anyMatch(WaitingBatch::permanentGap);
        return sessionClosed
                .thenCompose(_ -> fetchLayout())
                .thenCompose(layout -> (permanentGap
                                ? ProducerLease.fetchSettledProgress(context, key)
                                : ProducerProgress.fetchProgress(context, key))
                        .thenCompose(progress -> new KeyedSession(
                                        cluster,
                                        progress,
                                        writerSession -> factory.createWriter(layout, writerSession, options))
                                .awaitRecovery(permanentGap)));
    }

    /** Needs no controller quorum. */
    private CompletableFuture<Layout> fetchLayout() {
        return context.getLayouts()
                .getRecentLayout(stream.name())
                .thenApply(layout -> StreamStarts.checkSameStream(stream, layout));
    }
}
