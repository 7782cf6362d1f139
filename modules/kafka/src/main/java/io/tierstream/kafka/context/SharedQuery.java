package io.tierstream.kafka.context;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one query at a time for any number of callers. Those that arrive during a query share the next one, so that no result is older
 * than its request, or else the failure of the running one. Confined to its event loop.
 */
public final class SharedQuery<T> {
    private boolean running;
    private @Nullable CompletableFuture<T> nextResult;

    /** All callers pass equivalent queries, and none modifies the result. */
    public CompletableFuture<T> fetchResult(Supplier<CompletableFuture<T>> query) {
        if (nextResult == null) {
            nextResult = new CompletableFuture<>();
        }
        CompletableFuture<T> result = nextResult;
        if (!running) {
            startQuery(query);
        }
        return result;
    }

    private void startQuery(Supplier<CompletableFuture<T>> query) {
        CompletableFuture<T> result = Objects.requireNonNull(nextResult);
        nextResult = null;
        running = true;
        CompletableFuture.completedFuture(query).thenCompose(Supplier::get).whenComplete((value, error) -> {
            running = false;
            CompletableFuture<T> waiting = nextResult;
            if (error == null) {
                if (waiting != null) {
                    startQuery(query);
                }
                result.complete(value);
            } else {
                nextResult = null;
                result.completeExceptionally(error);
                if (waiting != null) {
                    waiting.completeExceptionally(error);
                }
            }
        });
    }
}
