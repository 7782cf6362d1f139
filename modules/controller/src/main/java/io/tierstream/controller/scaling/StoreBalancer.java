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
import org.jspecify.annotations.Nullable;

/**
 * Moves load from the most to the least loaded store, by replacing segments with successors of the same range. It acts
 * only on an imbalance that lasts for several rounds, and never moves more than evens the two out. Not thread-safe.
 */
final class StoreBalancer {
    private static final double MIN_IMBALANCE_RATIO = 1.25;

    /** A smaller difference per unit of capacity, in cost bytes per second, is not worth a pause of any key. */
    private static final double MIN_IMBALANCE_LOAD = 2_000_000;

    private static final int REQUIRED_ROUNDS = 4;
    private static final int MAX_MOVES_PER_ROUND = 64;

    /** A segment with less than this share of the imbalance between two stores is not worth moving. */
    private static final double MIN_MOVE_FRACTION = 0.002;

    private final StreamCatalog catalog;
    private final Placement placement;
    private final Map<Integer, List<MeasuredSegment>> segmentsByContainer = new HashMap<>();
    private long observedViewVersion;
    private int imbalancedRoundCount;

    record MeasuredSegment(long segmentId, double load) {}

    /** A store's load as it will be after the moves that are planned so far, and its unmoved segments by load. */
    private static final class StoreLoad {
        final Store store;
        final List<MeasuredSegment> segments;
        double load;

        StoreLoad(Store store, List<MeasuredSegment> segments) {
            this.store = store;
            this.segments = segments;
            this.load = segments.stream().mapToDouble(MeasuredSegment::load).sum();
        }

        double getUtilization() {
            return load / store.capacity();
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
        List<StoreLoad> stores =
                placement.getStores().stream().map(this::measureStore).toList();
        Comparator<StoreLoad> byUtilization = Comparator.comparingDouble(StoreLoad::getUtilization);
        double highest = Collections.max(stores, byUtilization).getUtilization();
        double lowest = Collections.min(stores, byUtilization).getUtilization();
        boolean imbalanced = highest > lowest * MIN_IMBALANCE_RATIO && highest - lowest > MIN_IMBALANCE_LOAD;
        imbalancedRoundCount = imbalanced && viewVersion == observedViewVersion ? imbalancedRoundCount + 1 : 0;
        observedViewVersion = viewVersion;
        if (imbalancedRoundCount < REQUIRED_ROUNDS) {
            return List.of();
        }
        resetObservation();

        List<StartEpoch> moves = new ArrayList<>();
        List<StoreLoad> sources = new ArrayList<>(stores);
        sources.forEach(source -> source.segments.sort(Comparator.comparingDouble(MeasuredSegment::load)));
        while (!sources.isEmpty() && moves.size() < MAX_MOVES_PER_ROUND) {
            StoreLoad source = Collections.max(sources, byUtilization);
            StartEpoch move = planMove(source, Collections.min(stores, byUtilization));
            if (move == null) {
                sources.remove(source);
            } else {
                moves.add(move);
            }
        }
        return moves;
    }

    /** Moves the largest segment that leaves {@code source} at least as loaded as {@code target}. */
    private @Nullable StartEpoch planMove(StoreLoad source, StoreLoad target) {
        double difference = source.getUtilization() - target.getUtilization();
        if (difference < Math.max(MIN_IMBALANCE_LOAD, target.getUtilization() * (MIN_IMBALANCE_RATIO - 1)) / 4) {
            return null;
        }
        double maxLoad = difference / (1.0 / source.store.capacity() + 1.0 / target.store.capacity());
        while (!source.segments.isEmpty() && source.segments.getLast().load >= maxLoad * MIN_MOVE_FRACTION) {
            MeasuredSegment candidate = source.segments.removeLast();
            Segment segment = catalog.findSegment(candidate.segmentId);
            if (candidate.load <= maxLoad && segment != null && !catalog.isPending(segment)) {
                source.load -= candidate.load;
                target.load += candidate.load;
                placement.addLoad(segment.info().containerId(), -candidate.load);
                var successor = new NewSegment(segment.getStart(), placement.assignLoad(target.store, candidate.load));
                return ScalingPolicy.createEpoch(List.of(segment), List.of(successor));
            }
        }
        return null;
    }

    private StoreLoad measureStore(Store store) {
        List<MeasuredSegment> segments = new ArrayList<>();
        store.containerIds().forEach(id -> segments.addAll(segmentsByContainer.getOrDefault(id, List.of())));
        return new StoreLoad(store, segments);
    }
}
