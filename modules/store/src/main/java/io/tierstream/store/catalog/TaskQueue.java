package io.tierstream.store.catalog;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs asynchronous tasks one at a time, in the order of their submission. Confined to the container's loop. */
final class TaskQueue {
    private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);

    <T> CompletableFuture<T> submitTask(Supplier<CompletableFuture<T>> task) {
        var finished = new CompletableFuture<Void>();
        CompletableFuture<?> previous = lastTask;
        lastTask = finished;
        return previous.thenCompose(_ -> task.get()).whenComplete((_, _) -> finished.complete(null));
    }
}
