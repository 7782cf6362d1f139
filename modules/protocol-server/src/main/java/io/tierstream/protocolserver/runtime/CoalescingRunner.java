package io.tierstream.protocolserver.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs at most one asynchronous task for each key, so that repeated requests add no work. The requests during a run share the
 * next one, since the run in progress may not see what has happened after its start. Thread-safe.
 */
public final class CoalescingRunner<K, V> {
    private final Function<K, CompletableFuture<V>> task;

    /** The requests that await the next run, for each key with a run in progress. */
    private final Map<K, List<CompletableFuture<V>>> waitingResultsByKey = new HashMap<>();

    public CoalescingRunner(Function<K, CompletableFuture<V>> task) {
        this.task = task;
    }

    /** Returns the outcome of a run for {@code key} that starts during or after this call. */
    public CompletableFuture<V> requestRun(K key) {
        var result = new CompletableFuture<V>();
        synchronized (this) {
            List<CompletableFuture<V>> waitingResults = waitingResultsByKey.putIfAbsent(key, new ArrayList<>());
            if (waitingResults != null) {
                waitingResults.add(result);
                return result;
            }
        }
        startRun(key, List.of(result));
        return result;
    }

    private void startRun(K key, List<CompletableFuture<V>> results) {
        var unused = CompletableFuture.completedFuture(key).thenCompose(task).whenComplete((value, failure) -> {
            List<CompletableFuture<V>> waitingResults = takeWaitingResults(key);
            if (!waitingResults.isEmpty()) {
                startRun(key, waitingResults);
            }
            for (CompletableFuture<V> result : results) {
                if (failure == null) {
                    result.complete(value);
                } else {
                    result.completeExceptionally(failure);
                }
            }
        });
    }

    private synchronized List<CompletableFuture<V>> takeWaitingResults(K key) {
        List<CompletableFuture<V>> waitingResults = Objects.requireNonNull(waitingResultsByKey.remove(key));
        if (!waitingResults.isEmpty()) {
            waitingResultsByKey.put(key, new ArrayList<>());
        }
        return waitingResults;
    }
}
