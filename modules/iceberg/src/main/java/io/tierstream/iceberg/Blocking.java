package io.tierstream.iceberg;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Waits that end with {@code UNAVAILABLE} when the thread is interrupted, as it is when another node takes the tables over. */
final class Blocking {
    private Blocking() {}

    /** Returns the result of {@code future}, or throws its failure. */
    static <T> T awaitResult(Future<T> future) {
        try {
            return future.get();
        } catch (InterruptedException exception) {
            throw handleInterrupt(exception);
        } catch (ExecutionException exception) {
            throw Completions.unwrapFailure(exception) instanceof RuntimeException cause
                    ? cause
                    : new IllegalStateException(exception);
        }
    }

    /** Returns whether {@code future} has completed, normally or not, within {@code timeout}. */
    static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
        return awaitResult(
                future.handle((_, _) -> true).completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS));
    }

    static void awaitDelay(Duration delay) {
        try {
            Thread.sleep(delay);
        } catch (InterruptedException exception) {
            throw handleInterrupt(exception);
        }
    }

    /** Applies {@code task} to the elements of {@code inputs} on {@code executor}, and keeps their order. */
    static <T, R> List<R> mapInParallel(ExecutorService executor, Collection<T> inputs, Function<T, R> task) {
        List<Future<R>> results = inputs.stream()
                .map(input -> executor.submit(() -> task.apply(input)))
                .toList();
        try {
            return results.stream().map(Blocking::awaitResult).toList();
        } finally {
            results.forEach(result -> result.cancel(false));
        }
    }

    static TierstreamException handleInterrupt(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new TierstreamException(ErrorCode.UNAVAILABLE, "this node has stopped writing the tables", cause);
    }
}
