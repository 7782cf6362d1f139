package io.tierstream.store.index;

import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Control flow for futures that complete on one event loop. */
public final class Tasks {
    public static final int MAX_PARALLEL_TASKS = 16;

    private Tasks() {}

    /** Runs {@code step} until its result is false, without growing the stack. */
    public static CompletableFuture<Void> repeatWhileTrue(Supplier<CompletableFuture<Boolean>> step) {
        var result = new CompletableFuture<Void>();
        continueSteps(step, result);
        return result;
    }

    /** Applies {@code task} to the elements of {@code inputs}, a bounded number at a time, and keeps their order. */
    public static <T, R> CompletableFuture<List<R>> mapInParallel(
            List<T> inputs, Function<T, CompletableFuture<R>> task) {
        List<CompletableFuture<R>> results = new ArrayList<>(inputs.size());
        return repeatWhileTrue(() -> {
                    var batch = inputs
                            .subList(results.size(), Math.min(results.size() + MAX_PARALLEL_TASKS, inputs.size()))
                            .stream()
                            .map(task)
                            .toList();
                    results.addAll(batch);
                    return CompletableFuture.allOf(batch.toArray(CompletableFuture<?>[]::new))
                            .thenApply(_ -> results.size() < inputs.size());
                })
                .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
    }

    /**
     * Calls one of two callbacks as soon as {@code future} completes, which may be now. Any other exception, of the future
     * or of a callback, is a defect, and reaches the error handler of {@code loop}.
     */
    public static <T> void handleOutcome(
            EventLoop loop, CompletableFuture<T> future, Consumer<T> onResult, Consumer<TierstreamException> onError) {
        var _ = future.handle((result, failure) -> {
                    if (failure == null) {
                        onResult.accept(result);
                    } else if (Completions.unwrapFailure(failure) instanceof TierstreamException exception) {
                        onError.accept(exception);
                    } else {
                        throw new IllegalStateException(failure);
                    }
                    return true;
                })
                .exceptionally(defect -> {
                    loop.execute(() -> {
                        throw new IllegalStateException("an index task failed", defect);
                    });
                    return false;
                });
    }

    private static void continueSteps(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> result) {
        CompletableFuture<Boolean> pending;
        do {
            pending = CompletableFuture.completedFuture(true).thenCompose(_ -> step.get());
        } while (pending.state() == CompletableFuture.State.SUCCESS && pending.resultNow());
        var _ = pending.whenComplete((repeat, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (repeat) {
                continueSteps(step, result);
            } else {
                result.complete(null);
            }
        });
    }
}
