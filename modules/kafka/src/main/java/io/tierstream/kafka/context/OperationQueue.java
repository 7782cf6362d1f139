package io.tierstream.kafka.context;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tierstream.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/** Runs a few operations at a time, each of which can hold much memory. Confined to its event loop. */
public final class OperationQueue {
    private static final int MAX_PARALLEL_OPERATIONS = 4;

    private final EventLoop loop;
    private final Errors deadlineError;
    private final CompletableFuture<?>[] latestOperations = new CompletableFuture<?>[MAX_PARALLEL_OPERATIONS];
    private int nextIndex;

    public OperationQueue(EventLoop loop, Errors deadlineError) {
        this.loop = loop;
        this.deadlineError = deadlineError;
        Arrays.fill(latestOperations, CompletableFuture.allOf());
    }

    /** Fails with {@link #deadlineError} if the turn of {@code operation} comes after {@code deadlineNanos}. */
    public <T> CompletableFuture<T> submitOperation(long deadlineNanos, Supplier<CompletableFuture<T>> operation) {
        int index = nextIndex;
        nextIndex = (index + 1) % MAX_PARALLEL_OPERATIONS;
        CompletableFuture<T> result = latestOperations[index].thenComposeAsync(
                _ -> deadlineNanos - loop.getNanos() > 0
                        ? operation.get()
                        : failedFuture(deadlineError.exception(
                                "the operation did not start within " + TokenContext.REQUEST_TIMEOUT)),
                loop);
        latestOperations[index] = result.handle((_, _) -> true);
        return result;
    }
}
