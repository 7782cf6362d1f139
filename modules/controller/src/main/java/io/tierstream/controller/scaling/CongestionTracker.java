package io.tierstream.controller.scaling;

import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Ownership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;

/**
 * Lowers the assumed capacity of a store whose commits are much slower than those of the others. A saturated store accepts
 * less than it is offered, so by load alone it would receive even more segments. Not thread-safe.
 */
final class CongestionTracker {
    private static final long MIN_CONGESTED_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int CONGESTED_MEDIAN_MULTIPLE = 3;
    private static final int REQUIRED_ROUNDS = 4;
    private static final double DECREASE_PER_ROUND = 0.9;
    private static final double INCREASE_PER_ROUND = 0.001;
    private static final double MIN_CAPACITY_FACTOR = 0.2;

    /** A container is loaded from this part of the highest load in its store. */
    private static final double MIN_LOAD_FRACTION = 0.5;

    private final Map<Integer, Long> latenciesByContainer = new HashMap<>();
    private final Map<Integer, StoreState> statesByNode = new HashMap<>();
    private long viewVersion;

    private static final class StoreState {
        int congestedRoundCount;
        double capacityFactor = 1;
    }

    void recordLatency(int containerId, long latencyNanos) {
        latenciesByContainer.put(containerId, latencyNanos);
    }

    /**
     * Runs one round. A store counts with its fastest loaded container: one slow container says nothing about the machine, and
     * an idle one has nothing to commit.
     */
    void updateFactors(ClusterView view, IntToDoubleFunction containerLoads) {
        if (view.version() != viewVersion) {
            viewVersion = view.version();
            latenciesByContainer.clear(); // They may be those of earlier owners.
        }
        Map<Integer, Long> latenciesByNode = new HashMap<>();
        Map<Integer, Double> maxLoadsByNode = new HashMap<>();
        for (Ownership container : view.containers()) {
            maxLoadsByNode.merge(container.nodeId(), containerLoads.applyAsDouble(container.containerId()), Math::max);
        }
        for (Ownership container : view.containers()) {
            double minLoad = MIN_LOAD_FRACTION * maxLoadsByNode.getOrDefault(container.nodeId(), 0.0);
            if (containerLoads.applyAsDouble(container.containerId()) >= minLoad) {
                latenciesByNode.merge(
                        container.nodeId(), latenciesByContainer.getOrDefault(container.containerId(), 0L), Math::min);
            }
        }
        statesByNode.keySet().retainAll(latenciesByNode.keySet());
        List<Long> latencies = latenciesByNode.values().stream()
                .filter(latencyNanos -> latencyNanos > 0)
                .sorted()
                .toList();
        long medianNanos = latencies.isEmpty() ? 0 : latencies.get((latencies.size() - 1) / 2);
        long limitNanos = Math.max(MIN_CONGESTED_LATENCY_NANOS, CONGESTED_MEDIAN_MULTIPLE * medianNanos);
        latenciesByNode.forEach((nodeId, latencyNanos) -> {
            StoreState state = statesByNode.computeIfAbsent(nodeId, _ -> new StoreState());
            state.congestedRoundCount = latencyNanos > limitNanos ? state.congestedRoundCount + 1 : 0;
            double factor = state.congestedRoundCount >= REQUIRED_ROUNDS
                    ? state.capacityFactor * DECREASE_PER_ROUND
                    : state.capacityFactor + INCREASE_PER_ROUND;
            state.capacityFactor = Math.clamp(factor, MIN_CAPACITY_FACTOR, 1);
        });
    }

    /** Returns the part of its nominal capacity that a store is assumed to have. */
    double getCapacityFactor(int nodeId) {
        StoreState state = statesByNode.get(nodeId);
        return state == null ? 1 : state.capacityFactor;
    }
}
