package io.tierstream.kafka.produce;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The open native writers of a {@link KeyedProducer}. Confined to its event loop. */
sealed interface ProducerSession permits KeyedSession, KeyedWindow {
    /**
     * Returns a future that completes when every record of {@code batch} is durable, or null if earlier sequences are missing, and
     * the answer could change when they arrive.
     *
     * @param pipeline identifies the connection
     */
    @Nullable
    CompletableFuture<Void> tryAppend(
            ProducedBatch batch,
            boolean permanentGap,
            ProducePipeline pipeline,
            long pipelineId,
            BooleanSupplier abandoned);

    /** Returns a future that completes when the batches that can precede a gap have been answered. */
    default CompletableFuture<Void> awaitEarlierBatches() {
        return CompletableFuture.allOf();
    }

    boolean hasFailed();

    /** Returns whether no batch is unanswered. */
    boolean isIdle();

    /** Waits briefly if the session is still learning what an earlier one has stored. Returns false if a new session would know more. */
    default CompletableFuture<Boolean> continueRecovery() {
        return CompletableFuture.completedFuture(false);
    }

    /** Returns whether the session is ahead of its stream's quota. */
    boolean isThrottled();

    /** Fails the batches in flight. The result completes, perhaps with a failure, when the next session can be opened. */
    CompletableFuture<?> close();
}
