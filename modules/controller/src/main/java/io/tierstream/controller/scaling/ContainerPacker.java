package io.tierstream.controller.scaling;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/**
 * Selects the containers of one store that receive load. Every writer sends each loaded container its own requests, so the
 * fewest that have headroom cost the least CPU (see {@code journal/container-packing.md}). Not thread-safe.
 */
final class ContainerPacker {
    /** A container is full at this load, in cost bytes per second. */
    private static final double MAX_LOAD = 300_000_000;

    /** A container is also full at this many segments, since containers recover in parallel after a failure. */
    private static final double MAX_SEGMENT_COUNT = 500;

    /**
     * Small requests, TLS or a slow machine fill a loop at a lower load. A loop at 70% is not yet full: its batches grow with the
     * load, and two loops would each use nearly as much.
     */
    private static final int MAX_CPU_PERCENT = 85;

    /** More than a burst, or the compilation of new code, lasts. */
    private static final int GROWTH_ROUNDS = 3;

    private static final int SHRINK_ROUNDS = 40;

    /** One container is emptied only if the others then stay below this part of each limit. */
    private static final double SHRINK_FRACTION = 0.8;

    private final IntToDoubleFunction loads;
    private final IntToDoubleFunction segmentCounts;
    private final Map<Integer, Integer> cpuPercents = new HashMap<>();

    /** The first {@link #activeCount} are active. */
    private List<Integer> containerIds = List.of();

    private int activeCount;
    private int busyRoundCount;
    private int sparseRoundCount;

    ContainerPacker(IntToDoubleFunction loads, IntToDoubleFunction segmentCounts) {
        this.loads = loads;
        this.segmentCounts = segmentCounts;
    }

    /** Sets the ready containers that the store owns. After a change, all that have segments are active. */
    void setContainers(List<Integer> ownedIds) {
        if (ownedIds.size() != containerIds.size() || !containerIds.containsAll(ownedIds)) {
            containerIds = new ArrayList<>(ownedIds);
            containerIds.sort(Comparator.comparingDouble(id -> -segmentCounts.applyAsDouble(id)));
            activeCount = Math.max(1, (int) ownedIds.stream()
                    .filter(id -> segmentCounts.applyAsDouble(id) > 0)
                    .count());
            cpuPercents.clear();
            sparseRoundCount = 0;
        }
    }

    List<Integer> getActiveIds() {
        return containerIds.subList(0, activeCount);
    }

    List<Integer> getInactiveIds() {
        return containerIds.subList(activeCount, containerIds.size());
    }

    void recordCpu(int containerId, int cpuPercent) {
        cpuPercents.put(containerId, cpuPercent);
    }

    /** Returns whether an active container is nearly full, so that uneven load among them matters. */
    boolean isNearlyFull() {
        return getActiveIds().stream()
                .anyMatch(id -> Math.max(getFill(id), cpuPercents.getOrDefault(id, 0) / (double) MAX_CPU_PERCENT)
                        > SHRINK_FRACTION);
    }

    /** Returns the container for another segment, and activates one if the active ones are full. */
    int selectContainer() {
        growToFit();
        return getActiveIds().stream()
                .min(Comparator.<Integer>comparingDouble(loads::applyAsDouble))
                .orElseThrow();
    }

    /** Activates or deactivates a container if its load has called for that long enough. Called once per poll interval. */
    void runRound() {
        growToFit();
        double cpuFill = getActiveIds().stream()
                        .mapToInt(id -> cpuPercents.getOrDefault(id, 0))
                        .sum()
                / (double) MAX_CPU_PERCENT;
        busyRoundCount = cpuFill > activeCount ? busyRoundCount + 1 : 0;
        boolean sparse = Math.max(cpuFill, getTotalFill()) < SHRINK_FRACTION * (activeCount - 1);
        sparseRoundCount = sparse ? sparseRoundCount + 1 : 0;
        if (busyRoundCount >= GROWTH_ROUNDS && activeCount < containerIds.size()) {
            activeCount++;
            busyRoundCount = 0;
        } else if (sparseRoundCount >= SHRINK_ROUNDS) {
            getActiveIds().sort(Comparator.comparingDouble(id -> -loads.applyAsDouble(id)));
            activeCount--;
            sparseRoundCount = 0;
        }
    }

    private void growToFit() {
        activeCount = Math.clamp((long) Math.ceil(getTotalFill()), activeCount, containerIds.size());
    }

    private double getTotalFill() {
        return containerIds.stream().mapToDouble(this::getFill).sum();
    }

    private double getFill(int containerId) {
        return Math.max(
                loads.applyAsDouble(containerId) / MAX_LOAD,
                segmentCounts.applyAsDouble(containerId) / MAX_SEGMENT_COUNT);
    }
}
