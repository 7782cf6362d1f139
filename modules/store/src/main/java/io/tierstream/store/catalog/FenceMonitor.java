package io.tierstream.store.catalog;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocol.runtime.Timer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Reports why a container does not pass the checks of one bucket. Confined to the container's loop. */
final class FenceMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(FenceMonitor.class);
    private static final long MAX_DELAY_SECONDS = 10;
    private static final String NO_ANSWER = "it still awaits the object store, a commit or a worker thread";

    private final CatalogContext context;
    private final int bucketIndex;
    private final ProblemRegistry.Reporter incompleteReporter;
    private final ProblemRegistry.Reporter delayReporter;

    /** Runs from the first check after a passed one. */
    private @Nullable Timer delayTimer;

    private boolean delayed;
    private boolean chunkMissing;
    private String cause = NO_ANSWER;

    FenceMonitor(CatalogContext context, int bucketIndex) {
        this.context = context;
        this.bucketIndex = bucketIndex;
        ProblemRegistry problems = context.getLoop().getProblemRegistry();
        this.incompleteReporter = problems.createReporter(ProblemCode.BUCKET_INCOMPLETE);
        this.delayReporter = problems.createReporter(ProblemCode.BUCKET_CHECK_DELAYED);
    }

    /** Raises a problem if neither {@code check} nor a later one passes in time. The caller repeats a failed check. */
    <T> CompletableFuture<T> observeCheck(CompletableFuture<T> check) {
        if (delayTimer == null) {
            delayTimer = context.getLoop().schedule(TimeUnit.SECONDS.toNanos(MAX_DELAY_SECONDS), () -> {
                delayed = true;
                reportDelay();
            });
        }
        return check.whenComplete((_, failure) -> {
            if (failure == null) {
                clearProblems();
            } else {
                recordFailure(failure);
            }
        });
    }

    /** Raises {@code bucket_incomplete}, and returns the error of the check. It is retryable, since the real bucket may return. */
    TierstreamException reportMissingObject(String key, String description) {
        String message =
                ("the bucket with index=%d lacks key='%s', %s. containerId=%d releases no events to it and deletes nothing"
                                + " there until the object is back. See 'Old copies of a bucket' in docs/history.md")
                        .formatted(bucketIndex, key, description, context.keys().getContainerId());
        incompleteReporter.raiseProblem(message);
        return new TierstreamException(
                ErrorCode.UNAVAILABLE, message, new TierstreamException(ErrorCode.OBJECT_NOT_FOUND, key));
    }

    /** Like {@link #reportMissingObject}, but only {@link #clearMissingChunk} ends the problem, since each attempt checks the records first. */
    TierstreamException reportMissingChunk(String key) {
        TierstreamException error = reportMissingObject(key, "one of a stream's newest chunks");
        chunkMissing = true;
        return error;
    }

    /** Returns whether {@code failure} is a result of {@link #reportMissingObject}. */
    static boolean isMissingObject(Throwable failure) {
        return Completions.unwrapFailure(failure).getCause() instanceof TierstreamException cause
                && cause.getCode() == ErrorCode.OBJECT_NOT_FOUND;
    }

    void clearMissingObject() {
        if (!chunkMissing) {
            incompleteReporter.clearProblem();
        }
    }

    void clearMissingChunk() {
        chunkMissing = false;
        clearMissingObject();
    }

    void clearProblems() {
        clearMissingChunk();
        clearDelay();
        cause = NO_ANSWER;
    }

    private void recordFailure(Throwable failure) {
        String message = String.valueOf(Completions.unwrapFailure(failure).getMessage());
        boolean reportedOtherwise = isMissingObject(failure) || Completions.hasCode(failure, ErrorCode.FOREIGN_BUCKET);
        // Status shows only one container of each node. Other errors can differ at each attempt, by a request id.
        if (cause.equals(NO_ANSWER) || (isMissingObject(failure) && !cause.equals(message))) {
            LOGGER.atLevel(Completions.hasCode(failure, ErrorCode.FOREIGN_BUCKET) ? Level.INFO : Level.WARN)
                    .log(
                            "The check of bucketIndex={} by containerId={} failed and will be repeated: {}",
                            bucketIndex,
                            context.keys().getContainerId(),
                            message);
        }
        cause = message;
        if (reportedOtherwise) {
            clearDelay();
        } else if (delayed) {
            reportDelay();
        }
    }

    /** An outage, which the node reports already, needs no second problem. */
    private void reportDelay() {
        if (context.getLoop().getProblemRegistry().listProblems(0).stream()
                .anyMatch(problem -> problem.code() == ProblemCode.OBJECT_STORE_FAILING)) {
            clearDelay();
            return;
        }
        delayReporter.raiseProblem(
                "containerId=%d has not passed its check of the bucket with index=%d for over %d s, and tiers nothing to it: %s"
                        .formatted(context.keys().getContainerId(), bucketIndex, MAX_DELAY_SECONDS, cause));
    }

    private void clearDelay() {
        if (delayTimer != null) {
            delayTimer.cancel();
            delayTimer = null;
        }
        delayed = false;
        delayReporter.clearProblem();
    }
}
