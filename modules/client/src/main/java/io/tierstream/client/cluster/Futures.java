package io.tierstream.client.cluster;

import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Combines futures that complete on one event loop. */
public final class Futures {
    private Futures() {}

    /** Returns all results in order, or a failure, once every future has completed. */
    public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        ignored -> futures.stream().map(CompletableFuture::join).toList());
    }

    /**
     * Passes the outcome of {@code future} to one of two callbacks in a task of its own, so that an exception from a callback
     * reaches the loop's error handler instead of a discarded future.
     */
    public static <T> void handleOutcome(
            EventLoop loop, CompletableFuture<T> future, Consumer<T> onResult, Consumer<TierstreamException> onError) {
        future.whenComplete((result, error) -> loop.execute(() -> {
            if (error == null) {
                onResult.accept(result);
            } else {
                onError.accept(Failures.unwrapError(error));
            }
        }));
    }
}
