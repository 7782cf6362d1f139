package io.tierstream.controller.scaling;

import io.tierstream.controller.scaling.ContainerLoad.Use;
import io.tierstream.controller.scaling.ContainerPacker.Activation;
import io.tierstream.controller.state.Command.NewSegment;
import io.tierstream.controller.state.Command.StartEpoch;
import io.tierstream.controller.state.Segment;
import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.controller.state.StreamState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Evens out the utilization of the active containers and empties the draining ones, by replacing segments with successors of
 * the same range. It moves runs of neighbouring segments, and never more than evens two containers out. Under a steady load, only
 * an imbalance that lasts earns moves, one at a time. Not thread-safe.
 */
final class LoadBalancer {
    /** A smaller difference of utilization, in cost bytes per second, is not worth a pause of any key. */
    private static final double MIN_IMBALANCE_LOAD = 2_000_000;

    private static final int REQUIRED_ROUNDS = 8;

    /** Replaces {@link #REQUIRED_ROUNDS} if the fullest container is about to delay its appends. */
    private static final int URGENT_ROUNDS = 2;

    /** Each move takes time on the loops of both containers. */
    private static final int MAX_MOVES_PER_SOURCE = 48;

    /** Replaces {@link #MAX_MOVES_PER_SOURCE} for a container of a healthy store that is emptied, which is not urgent. */
    private static final int MAX_PACKING_MOVES_PER_SOURCE = 12;

    private static final int MAX_MOVES_PER_ROUND = 512;

    /** A segment with less than this share of the imbalance between two containers is not worth moving. */
    private static final double MIN_MOVE_FRACTION = 0.002;

    /** The part of the loaded segments that a minute of imbalance may move under a steady load. */
    private static final double STEADY_MOVE_FRACTION_PER_MINUTE = 0.005;

    /** The time for filling the containers of an {@link Activation#MANY}, in which that limit does not apply. */
    private static final long GROWTH_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final StreamCatalog catalog;
    private final long pollIntervalNanos;
    private int imbalancedRoundCount;
    private long remainingGrowthNanos;

    /** The moves that the present imbalance has earned under a steady load. */
    private double moveCredit;

    private record Candidate(Segment segment, double load) {}

    /** Segments of one container and stream, with no segment of another container between them, in the order to move. */
    private record Run(List<Candidate> candidates, long newestSegmentIdOfStream, boolean touchesTarget) {}

    LoadBalancer(StreamCatalog catalog, long pollIntervalNanos) {
        this.catalog = catalog;
        this.pollIntervalNanos = pollIntervalNanos;
    }

    /** Called once per poll interval. An imbalance for which a container has been activated needs no observation. */
    void onContainersPacked(Activation activation) {
        imbalancedRoundCount = activation == Activation.NONE ? imbalancedRoundCount : REQUIRED_ROUNDS;
        remainingGrowthNanos = activation == Activation.MANY ? GROWTH_NANOS : remainingGrowthNanos - pollIntervalNanos;
    }

    /**
     * Runs one round.
     *
     * @param containers the ready containers
     * @param candidates those that may receive load; not empty
     * @param replacedIds the segments that this round already replaces, to which the moved ones are added
     * @param steady the verdict of the {@link LoadChangeDetector}
     */
    Map<EpochCause, List<StartEpoch>> planMoves(
            List<ContainerLoad> containers, List<ContainerLoad> candidates, Set<Long> replacedIds, boolean steady) {
        EpochCause cause =
                !steady ? EpochCause.LOAD_CHANGE : remainingGrowthNanos > 0 ? EpochCause.GROWTH : EpochCause.IMBALANCE;
        // Moves off a slow store have no rate limit, so noise would move what it receives back and forth.
        List<ContainerLoad> targets = steady && !candidates.stream().allMatch(ContainerLoad::isOnSlowStore)
                ? candidates.stream().filter(target -> !target.isOnSlowStore()).toList()
                : candidates;
        var round = new Round(targets, replacedIds, cause);
        for (ContainerLoad container : containers) {
            if (container.use == Use.DRAINING && !candidates.contains(container)) {
                round.emptyContainer(container);
            }
        }
        List<ContainerLoad> sources = new ArrayList<>(containers);
        sources.removeIf(container -> container.use != Use.ACTIVE || container.storeWeight == 0);
        if (sources.isEmpty()) {
            return round.moves;
        }
        ContainerLoad fullest = Collections.max(sources, Placement.BY_UTILIZATION);
        boolean imbalanced = isImbalanced(fullest, Collections.min(targets, Placement.BY_UTILIZATION), 1);
        imbalancedRoundCount = imbalanced ? imbalancedRoundCount + 1 : 0;
        double earnedCredit = ContainerLoad.computeSum(
                        sources, source -> source.getLoadedSegments().size())
                * (STEADY_MOVE_FRACTION_PER_MINUTE * pollIntervalNanos / TimeUnit.MINUTES.toNanos(1));
        moveCredit = imbalanced ? Math.min(moveCredit, 1) + earnedCredit : 0;
        boolean urgent = fullest.cpuPercent >= ContainerDemand.MAX_CPU_PERCENT || fullest.storeWeight < 1;
        if (imbalancedRoundCount >= (urgent ? URGENT_ROUNDS : REQUIRED_ROUNDS)) {
            round.balanceContainers(sources);
        }
        return round.moves;
    }

    /** Returns whether two containers differ by {@code fraction} of what starts balancing. */
    private static boolean isImbalanced(ContainerLoad source, ContainerLoad target, double fraction) {
        double tolerance = Math.max(MIN_IMBALANCE_LOAD, target.getUtilization() * (Placement.MAX_IMBALANCE_RATIO - 1));
        return source.getUtilization() - target.getUtilization() > tolerance * fraction;
    }

    private final class Round {
        final List<ContainerLoad> targets;
        final Set<Long> replacedIds;
        final EpochCause balancingCause;
        final Map<EpochCause, List<StartEpoch>> moves = new EnumMap<>(EpochCause.class);
        final Map<ContainerLoad, Integer> moveCountsBySource = new HashMap<>();
        int moveCount;

        Round(List<ContainerLoad> targets, Set<Long> replacedIds, EpochCause balancingCause) {
            this.targets = targets;
            this.replacedIds = replacedIds;
            this.balancingCause = balancingCause;
        }

        /** An idle segment causes no requests, and so stays where it is. */
        void emptyContainer(ContainerLoad source) {
            if (source.getLoadedSegments().isEmpty()) {
                return;
            }
            int maxCount = source.storeWeight < 1 ? MAX_MOVES_PER_SOURCE : MAX_PACKING_MOVES_PER_SOURCE;
            double meanUtilization = Placement.computeMeanUtilization(targets, source.getLoad());
            ContainerLoad target = Collections.min(targets, Placement.BY_UTILIZATION);
            for (Candidate candidate : listCandidates(source, target)) {
                if (target.getUtilization() > meanUtilization) {
                    target = Collections.min(targets, Placement.BY_UTILIZATION);
                }
                if (!tryMove(candidate, source, target, maxCount)) {
                    return;
                }
            }
        }

        void balanceContainers(List<ContainerLoad> sources) {
            double meanUtilization = Placement.computeMeanUtilization(sources, 0);
            sources.removeIf(source -> !hasCredit(source));
            while (!sources.isEmpty() && moveCount < MAX_MOVES_PER_ROUND) {
                ContainerLoad source = Collections.max(sources, Placement.BY_UTILIZATION);
                ContainerLoad target = Collections.min(targets, Placement.BY_UTILIZATION);
                if (!isImbalanced(source, target, 0.25)) {
                    return;
                }
                int previousCount = moveCount;
                transferLoad(source, target, meanUtilization);
                if (moveCount == previousCount) {
                    sources.remove(source);
                }
            }
        }

        /** Moves segments until either container has crossed {@code meanUtilization}. */
        private void transferLoad(ContainerLoad source, ContainerLoad target, double meanUtilization) {
            List<Candidate> candidates = listCandidates(source, target);
            for (Candidate candidate : candidates) {
                if (candidate.segment.streamId()
                                != candidates.getFirst().segment.streamId()
                        && !isImbalanced(source, target, 1)) {
                    return; // The rest is not worth a pause of another stream.
                }
                double maxLoad = (source.getUtilization() - target.getUtilization())
                        / (1 / source.getCapacity() + 1 / target.getCapacity());
                if (candidate.load >= maxLoad * MIN_MOVE_FRACTION
                        && candidate.load <= maxLoad
                        && (!tryMove(candidate, source, target, MAX_MOVES_PER_SOURCE)
                                || source.getUtilization() <= meanUtilization
                                || target.getUtilization() >= meanUtilization)) {
                    return;
                }
            }
        }

        private boolean tryMove(Candidate candidate, ContainerLoad source, ContainerLoad target, int maxCount) {
            if (moveCount >= MAX_MOVES_PER_ROUND
                    || !hasCredit(source)
                    || moveCountsBySource.merge(source, 1, Integer::sum) > maxCount) {
                return false;
            }
            EpochCause cause = getCause(source);
            moveCredit -= cause == EpochCause.IMBALANCE ? 1 : 0;
            moveCount++;
            source.planRemoval(candidate.load);
            target.planAddition(candidate.load);
            replacedIds.add(candidate.segment.getId());
            moves.computeIfAbsent(cause, _ -> new ArrayList<>())
                    .add(ScalingPolicy.createEpoch(
                            List.of(candidate.segment),
                            List.of(new NewSegment(candidate.segment.getStart(), target.containerId))));
            return true;
        }

        private boolean hasCredit(ContainerLoad source) {
            return getCause(source) != EpochCause.IMBALANCE || moveCredit >= 1;
        }

        private EpochCause getCause(ContainerLoad source) {
            if (source.isOnSlowStore()) {
                return EpochCause.SLOW_STORE;
            }
            return source.use == Use.DRAINING ? EpochCause.PACKING : balancingCause;
        }

        /**
         * Returns the loaded segments of {@code source} in the order to move. A move pauses keys, and should pause those of the
         * stream whose load has changed, which has the newest segment. Runs that extend one of {@code target} follow, and short ones.
         */
        private List<Candidate> listCandidates(ContainerLoad source, ContainerLoad target) {
            Map<Long, List<Candidate>> candidatesByStream = new HashMap<>();
            for (SegmentHistory history : source.getLoadedSegments()) {
                Segment segment = catalog.findSegment(history.segmentId);
                if (segment != null && !catalog.isPending(segment) && !replacedIds.contains(history.segmentId)) {
                    candidatesByStream
                            .computeIfAbsent(segment.streamId(), _ -> new ArrayList<>())
                            .add(new Candidate(segment, history.recentLoad));
                }
            }
            List<Run> runs = new ArrayList<>();
            candidatesByStream.forEach(
                    (streamId, candidates) -> addRuns(catalog.getStream(streamId), candidates, target, runs));
            runs.sort(Comparator.comparingLong((Run run) -> -run.newestSegmentIdOfStream)
                    .thenComparing(run -> !run.touchesTarget)
                    .thenComparingInt(run -> run.candidates.size()));
            return runs.stream().flatMap(run -> run.candidates.stream()).toList();
        }
    }

    private static void addRuns(StreamState stream, List<Candidate> candidates, ContainerLoad target, List<Run> runs) {
        candidates.sort(Comparator.comparing(candidate -> candidate.segment.getStart()));
        long newestId = candidates.stream()
                .mapToLong(candidate -> candidate.segment.getId())
                .max()
                .orElseThrow();
        int startIndex = 0;
        for (int index = 0; index < candidates.size(); index++) {
            Segment segment = candidates.get(index).segment;
            Segment next = stream.findNextSegment(segment);
            if (index == candidates.size() - 1
                    || !isInContainer(next, segment.info().containerId())) {
                List<Candidate> run = candidates.subList(startIndex, index + 1);
                boolean followsTarget =
                        isInContainer(stream.findPreviousSegment(run.getFirst().segment), target.containerId);
                runs.add(new Run(
                        followsTarget ? run : run.reversed(),
                        newestId,
                        followsTarget || isInContainer(next, target.containerId)));
                startIndex = index + 1;
            }
        }
    }

    private static boolean isInContainer(@Nullable Segment segment, int containerId) {
        return segment != null && segment.info().containerId() == containerId;
    }
}
