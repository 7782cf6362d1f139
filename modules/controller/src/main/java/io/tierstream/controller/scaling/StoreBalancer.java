package io.tierstream.controller.scaling;

import io.tierstream.controller.scaling.Placement.Store;
import io.tierstream.controller.state.Command.NewSegment;
import io.tierstream.controller.state.Command.StartEpoch;
import io.tierstream.controller.state.Segment;
import io.tierstream.controller.state.StreamCatalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Moves load from the most to the least loaded store, by replacing segments with successors of the same range. It does
 * the same among the active containers of each store, and empties the others. It acts only on an imbalance that lasts for several rounds, and never moves more than evens the two out. Not thread-safe.
 */
final class StoreBalancer {
    private static final double MIN_IMBALANCE_RATIO = 1.25;

    /** A smaller difference per unit of capacity, in cost bytes per second, is not worth a pause of any key. */
    private static final double MIN_IMBALANCE_LOAD = 2_000_000;

    private static final int REQUIRED_ROUNDS = 4;

    /** A full container is about to delay its appends, so these rounds are few, and splits do not restart them. */
    private static final int REQUIRED_CONTAINER_ROUNDS = 2;

    private static final int MAX_MOVES_PER_ROUND = 64;

    /** Emptying a container is not urgent. */
    private static final int MAX_PACKING_MOVES_PER_ROUND = 8;

    /** A segment with less than this share of the imbalance between two stores is not worth moving. */
    private static final double MIN_MOVE_FRACTION = 0.002;

    private static final Comparator<Bin> BY_UTILIZATION = Comparator.comparingDouble(Bin::getUtilization);

    private final StreamCatalog catalog;
    private final Placement placement;
    private final Map<Integer, List<MeasuredSegment>> segmentsByContainer = new HashMap<>();
    private long observedViewVersion;
    private int imbalancedRoundCount;
    private int unevenRoundCount;

    record MeasuredSegment(long streamId, long segmentId, double load) {}

    /** The load of a store or a container as it will be after the moves planned so far, and its unmoved segments. */
    private static final class Bin {
        final double capacity;
        final List<MeasuredSegment> segments;

        /** Adds a load, and returns the container that receives it. */
        final DoubleToIntFunction loadAssigner;

        double load;

        Bin(double capacity, List<MeasuredSegment> segments, DoubleToIntFunction loadAssigner) {
            this.capacity = capacity;
            this.segments = segments;
            this.loadAssigner = loadAssigner;
            this.load = segments.stream().mapToDouble(MeasuredSegment::load).sum();
        }

        double getUtilization() {
            return load / capacity;
        }
    }

    StoreBalancer(StreamCatalog catalog, Placement placement) {
        this.catalog = catalog;
        this.placement = placement;
    }

    void recordLoads(int containerId, List<MeasuredSegment> segments) {
        segmentsByContainer.put(containerId, segments);
    }

    /** Restarts the observation, because load is about to shift for another reason. */
    void resetObservation() {
        imbalancedRoundCount = 0;
    }

    /** Runs one round. At least one store is up, and every container has reported recently. */
    List<StartEpoch> planMoves(long viewVersion) {
        List<Bin> stores = placement.getStores().stream()
                .map(store -> new Bin(
                        store.capacity(),
                        collectSegments(store.containerIds()),
                        load -> placement.assignLoad(store, load)))
                .toList();
        List<List<Bin>> unevenStores = findUnevenContainers();
        boolean sameView = viewVersion == observedViewVersion;
        observedViewVersion = viewVersion;
        imbalancedRoundCount = sameView && isImbalanced(stores) ? imbalancedRoundCount + 1 : 0;
        unevenRoundCount = sameView && !unevenStores.isEmpty() ? unevenRoundCount + 1 : 0;
        List<StartEpoch> moves = new ArrayList<>();
        if (imbalancedRoundCount >= REQUIRED_ROUNDS) {
            resetObservation();
            addBalancingMoves(stores, moves);
        } else if (unevenRoundCount >= REQUIRED_CONTAINER_ROUNDS) {
            unevenStores.forEach(containers -> addBalancingMoves(containers, moves));
        } else {
            placement.getStores().forEach(store -> addPackingMoves(store, moves));
            return moves;
        }
        unevenRoundCount = -1; // The next reports are from before the moves.
        return moves;
    }

    /** Returns the active containers of each store in which their load is high and uneven. */
    private List<List<Bin>> findUnevenContainers() {
        return placement.getStores().stream()
                .map(Store::packer)
                .filter(ContainerPacker::isNearlyFull)
                .map(packer -> packer.getActiveIds().stream()
                        .map(this::measureContainer)
                        .toList())
                .filter(StoreBalancer::isImbalanced)
                .toList();
    }

    private static boolean isImbalanced(List<Bin> bins) {
        double highest = Collections.max(bins, BY_UTILIZATION).getUtilization();
        double lowest = Collections.min(bins, BY_UTILIZATION).getUtilization();
        return highest > lowest * MIN_IMBALANCE_RATIO && highest - lowest > MIN_IMBALANCE_LOAD;
    }

    private void addBalancingMoves(List<Bin> bins, List<StartEpoch> moves) {
        List<Bin> sources = new ArrayList<>(bins);
        sources.forEach(source -> sortByPreference(source.segments));
        while (!sources.isEmpty() && moves.size() < MAX_MOVES_PER_ROUND) {
            Bin source = Collections.max(sources, BY_UTILIZATION);
            StartEpoch move = planMove(source, Collections.min(bins, BY_UTILIZATION));
            if (move == null) {
                sources.remove(source);
            } else {
                moves.add(move);
            }
        }
    }

    /**
     * Puts the segments to move first at the end: the largest of the stream with the newest segment. A move pauses keys, and
     * should pause those of the stream whose load has changed.
     */
    private static void sortByPreference(List<MeasuredSegment> segments) {
        Map<Long, Long> newestIdsByStream = new HashMap<>();
        segments.forEach(segment -> newestIdsByStream.merge(segment.streamId, segment.segmentId, Math::max));
        segments.sort(Comparator.<MeasuredSegment>comparingLong(
                        segment -> newestIdsByStream.getOrDefault(segment.streamId, 0L))
                .thenComparingDouble(MeasuredSegment::load));
    }

    /** An idle segment causes no requests, and so stays where it is. */
    private void addPackingMoves(Store store, List<StartEpoch> moves) {
        for (MeasuredSegment candidate : collectSegments(store.packer().getInactiveIds())) {
            StartEpoch move = moves.size() < MAX_PACKING_MOVES_PER_ROUND
                    ? tryMove(candidate, load -> placement.assignLoad(store, load))
                    : null;
            if (move != null) {
                moves.add(move);
            }
        }
    }

    /** Moves the most preferred segment that leaves {@code source} at least as loaded as {@code target}. */
    private @Nullable StartEpoch planMove(Bin source, Bin target) {
        double difference = source.getUtilization() - target.getUtilization();
        if (difference < Math.max(MIN_IMBALANCE_LOAD, target.getUtilization() * (MIN_IMBALANCE_RATIO - 1)) / 4) {
            return null;
        }
        double maxLoad = difference / (1.0 / source.capacity + 1.0 / target.capacity);
        while (!source.segments.isEmpty()) {
            MeasuredSegment candidate = source.segments.removeLast();
            boolean fits = candidate.load >= maxLoad * MIN_MOVE_FRACTION && candidate.load <= maxLoad;
            StartEpoch move = fits ? tryMove(candidate, target.loadAssigner) : null;
            if (move != null) {
                source.load -= candidate.load;
                target.load += candidate.load;
                return move;
            }
        }
        return null;
    }

    /** Returns null if the segment has been replaced, or is not active yet. */
    private @Nullable StartEpoch tryMove(MeasuredSegment candidate, DoubleToIntFunction loadAssigner) {
        Segment segment = catalog.findSegment(candidate.segmentId);
        if (segment == null || catalog.isPending(segment)) {
            return null;
        }
        placement.addLoad(segment.info().containerId(), -candidate.load);
        var successor = new NewSegment(segment.getStart(), loadAssigner.applyAsInt(candidate.load));
        return ScalingPolicy.createEpoch(List.of(segment), List.of(successor));
    }

    private Bin measureContainer(int containerId) {
        return new Bin(1, collectSegments(List.of(containerId)), load -> {
            placement.addLoad(containerId, load);
            return containerId;
        });
    }

    private List<MeasuredSegment> collectSegments(List<Integer> containerIds) {
        List<MeasuredSegment> segments = new ArrayList<>();
        containerIds.forEach(id -> segments.addAll(segmentsByContainer.getOrDefault(id, List.of())));
        return segments;
    }
}
