package io.tierstream.controller.scaling;

import io.tierstream.controller.scaling.ContainerLoad.Use;
import io.tierstream.controller.scaling.Placement.Store;
import io.tierstream.controller.state.Command.NewSegment;
import io.tierstream.controller.state.Command.StartEpoch;
import io.tierstream.controller.state.Segment;
import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.protocol.model.Priority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reserves one container for the load of high-priority streams while other streams have load too. A log commits in order, and a loop
 * runs one step at a time, so in a shared container they would wait for every surge. See {@code journal/interference.md}. Not thread-safe.
 */
final class PriorityIsolator {
    /** A greater load, in cost bytes per second, is spread like any other. */
    private static final double MAX_LOAD = 100_000_000;

    /** The time without a reservation after one container has proved too small. */
    private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

    private static final int MAX_MOVES_PER_ROUND = 12;

    private final StreamCatalog catalog;
    private final long pollIntervalNanos;
    private @Nullable ContainerLoad reserved;
    private long remainingDelayNanos;

    /** The loaded segments of the ready containers in this round. */
    private final Map<ContainerLoad, Shares> sharesByContainer = new HashMap<>();

    private record LoadedSegment(Segment segment, double load) {}

    private record Shares(List<LoadedSegment> high, List<LoadedSegment> other) {}

    PriorityIsolator(StreamCatalog catalog, long pollIntervalNanos) {
        this.catalog = catalog;
        this.pollIntervalNanos = pollIntervalNanos;
    }

    /** Keeps, replaces or ends the reservation. Called once per poll interval, before the {@link ContainerPacker}. */
    void updateReservation(List<Store> stores) {
        sharesByContainer.clear();
        double highLoad = 0;
        double otherLoad = 0;
        int highCount = 0;
        for (ContainerLoad container : listReady(stores)) {
            Shares shares = divideSegments(container);
            sharesByContainer.put(container, shares);
            highLoad += sumLoads(shares.high);
            otherLoad += sumLoads(shares.other);
            highCount += shares.high.size();
        }
        boolean fits = highLoad <= MAX_LOAD && highCount <= ContainerDemand.MAX_SEGMENT_COUNT;
        remainingDelayNanos -= pollIntervalNanos;
        ContainerLoad container = reserved;
        if (container != null) {
            if (!fits || (container.averageCpuPercent >= ContainerDemand.MAX_CPU_PERCENT && canHost(container))) {
                remainingDelayNanos = OVERLOAD_DELAY_NANOS;
            } else if (highCount > 0 && sharesByContainer.containsKey(container) && !container.isOnSlowStore()) {
                return;
            }
            container.use = Use.SPARE;
            reserved = null;
        }
        if (highCount > 0 && fits && otherLoad >= ContainerDemand.MIN_LOAD && remainingDelayNanos <= 0) {
            reserveContainer(stores);
        }
    }

    /** Returns the containers for the successors of {@code parent}: the reserved one if it has high priority, or else {@code targets}. */
    List<ContainerLoad> selectTargets(Segment parent, List<ContainerLoad> targets) {
        return reserved != null && hasHighPriority(parent) ? List.of(reserved) : targets;
    }

    /**
     * Moves high-priority segments to the reserved container, and others from it to {@code targets} while their load is significant.
     *
     * @param replacedIds the segments that this round already replaces, to which the moved ones are added
     */
    List<StartEpoch> planMoves(List<Store> stores, List<ContainerLoad> targets, Set<Long> replacedIds) {
        List<StartEpoch> moves = new ArrayList<>();
        ContainerLoad container = reserved;
        if (container == null) {
            return moves;
        }
        for (ContainerLoad source : listReady(stores)) {
            if (!source.equals(container)) {
                getShares(source).high.forEach(loaded -> tryMove(loaded, source, container, replacedIds, moves));
            }
        }
        List<LoadedSegment> others = getShares(container).other;
        others.sort(Comparator.comparingDouble(loaded -> -loaded.load));
        double remainingLoad = targets.contains(container) ? 0 : sumLoads(others);
        for (int index = 0; index < others.size() && remainingLoad >= ContainerDemand.MIN_LOAD; index++) {
            ContainerLoad target = Collections.min(targets, Placement.BY_UTILIZATION);
            tryMove(others.get(index), container, target, replacedIds, moves);
            remainingLoad -= others.get(index).load;
        }
        return moves;
    }

    /** Prefers the container that needs the fewest moves, then a store that runs compiled code, and then the least loaded one. */
    private void reserveContainer(List<Store> stores) {
        Map<ContainerLoad, Store> candidates = new LinkedHashMap<>();
        for (Store store : stores) {
            for (ContainerLoad container : store.readyContainers()) {
                boolean hasLoop = container.use == Use.ACTIVE || store.countActive() < store.loopCount();
                if (hasLoop && store.loopCount() > 1 && !store.isSlow() && !store.suspect() && canHost(container)) {
                    candidates.put(container, store);
                }
            }
        }
        candidates.entrySet().stream()
                .min(Comparator.<Map.Entry<ContainerLoad, Store>>comparingDouble(
                                entry -> -sumLoads(getShares(entry.getKey()).high))
                        .thenComparing(entry -> entry.getKey().use == Use.ACTIVE)
                        .thenComparing(entry -> entry.getValue().countActive() == 0)
                        .thenComparingDouble(entry ->
                                entry.getValue().getLoad() / entry.getValue().weight()))
                .ifPresent(entry -> {
                    entry.getKey().use = Use.RESERVED;
                    reserved = entry.getKey();
                });
    }

    private boolean canHost(ContainerLoad container) {
        return !container.full && sumLoads(getShares(container).other) < ContainerDemand.MIN_LOAD;
    }

    private void tryMove(
            LoadedSegment loaded,
            ContainerLoad source,
            ContainerLoad target,
            Set<Long> replacedIds,
            List<StartEpoch> moves) {
        Segment segment = loaded.segment;
        if (moves.size() < MAX_MOVES_PER_ROUND
                && !target.full
                && !catalog.isPending(segment)
                && replacedIds.add(segment.getId())) {
            source.planRemoval(loaded.load);
            target.planAddition(loaded.load);
            moves.add(ScalingPolicy.createEpoch(
                    List.of(segment), List.of(new NewSegment(segment.getStart(), target.containerId))));
        }
    }

    private Shares getShares(ContainerLoad container) {
        return sharesByContainer.getOrDefault(container, new Shares(new ArrayList<>(), new ArrayList<>()));
    }

    private Shares divideSegments(ContainerLoad container) {
        var shares = new Shares(new ArrayList<>(), new ArrayList<>());
        for (SegmentHistory history : container.getLoadedSegments()) {
            Segment segment = catalog.findSegment(history.segmentId);
            if (segment != null) {
                (hasHighPriority(segment) ? shares.high : shares.other)
                        .add(new LoadedSegment(segment, history.recentLoad));
            }
        }
        return shares;
    }

    private boolean hasHighPriority(Segment segment) {
        return catalog.getStream(segment.streamId()).getInfo().config().priority() == Priority.HIGH;
    }

    private static List<ContainerLoad> listReady(List<Store> stores) {
        return stores.stream()
                .flatMap(store -> store.readyContainers().stream())
                .toList();
    }

    private static double sumLoads(List<LoadedSegment> segments) {
        return segments.stream().mapToDouble(LoadedSegment::load).sum();
    }
}
