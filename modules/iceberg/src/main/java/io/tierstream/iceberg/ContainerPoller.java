package io.tierstream.iceberg;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Asks all containers in rounds, in which one that does not answer cannot delay the others. Blocking, and for one thread. */
final class ContainerPoller<T> {
    private final IntFunction<CompletableFuture<T>> requestSender;
    private final Duration roundTimeout;
    private final Map<Integer, CompletableFuture<T>> pendingCalls = new HashMap<>();

    ContainerPoller(IntFunction<CompletableFuture<T>> requestSender, Duration roundTimeout) {
        this.requestSender = requestSender;
        this.roundTimeout = roundTimeout;
    }

    /** Returns the completed calls by container id. A call that takes over {@code roundTimeout} is returned by a later round. */
    Map<Integer, CompletableFuture<T>> pollContainers(int containerCount) {
        List<CompletableFuture<T>> newCalls = new ArrayList<>();
        for (int containerId = 0; containerId < containerCount; containerId++) {
            if (!pendingCalls.containsKey(containerId)) {
                newCalls.add(pendingCalls.computeIfAbsent(containerId, requestSender::apply));
            }
        }
        Blocking.awaitResult(CompletableFuture.allOf(newCalls.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(false, roundTimeout.toNanos(), TimeUnit.NANOSECONDS));
        Map<Integer, CompletableFuture<T>> completedCalls = new TreeMap<>(pendingCalls);
        completedCalls.values().removeIf(call -> !call.isDone());
        pendingCalls.keySet().removeAll(completedCalls.keySet());
        return completedCalls;
    }
}
