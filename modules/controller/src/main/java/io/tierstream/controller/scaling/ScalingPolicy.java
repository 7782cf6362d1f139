package io.tierstream.controller.scaling;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.scaling.LoadTracker.Overload;
import io.tierstream.controller.scaling.SplitPlanner.Part;
import io.tierstream.controller.state.Command.NewSegment;
import io.tierstream.controller.state.Command.Replacement;
import io.tierstream.controller.state.Command.StartEpoch;
import io.tierstream.controller.state.Operation;
import io.tierstream.controller.state.Segment;
import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.controller.state.StreamState;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides on splits, merges and moves from load reports, for one leadership. It only reads the metadata, and returns
 * commands; one that has become stale is rejected when it is applied. Not thread-safe.
 *
 * <p>A segment splits above its stream's target, into parts of half the target. Neighbours merge after they have all been
 * below a quarter of the target for the merge delay, into at most 0.6 of it. So neither step triggers the other.
 */
public final class ScalingPolicy {
    static final double PREFERRED_FRACTION = 0.5;

    private static final Logger LOG = LoggerFactory.getLogger(ScalingPolicy.class);

    private static final double MERGED_FRACTION = 0.6;

    /** Lets a planned split commit, and growing keys pass the previous sample. */
    private static final long SPLIT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final int MAX_MERGE_PARENTS = 32;
    private static final int MAX_MERGE_CHECKS_PER_ROUND = 4096;

    /** Each parent's writer entries take time on the loops that serve appends, and no merge is urgent. */
    private static final int MERGE_PARENTS_PER_ROUND_AND_STORE = 16;

    private static final int MERGE_CHECKS_PER_DELAY = 8;

    private final StreamCatalog catalog;
    private final Placement placement;
    private final LoadTracker loads;
    private final LoadChangeDetector changes;
    private final ContainerPacker packer;
    private final LoadBalancer balancer;
    private final SplitRefusalMonitor refusals;
    private final long mergeDelayNanos;

    /** From the reports since the previous round. */
    private final Map<Integer, List<Overload>> overloadsByContainer = new TreeMap<>();

    /** The segments whose start is an automatic boundary, in the order of their next check. */
    private final Queue<MergeCheck> mergeChecks = new ArrayDeque<>();

    /** The segments that the present round replaces. */
    private final Set<Long> replacedIds = new HashSet<>();

    private record MergeCheck(long segmentId, long dueNanos) {}

    ScalingPolicy(
            ControllerConfig.Scaling config,
            StreamCatalog catalog,
            Placement placement,
            SplitRefusalMonitor refusals,
            long nowNanos) {
        long pollIntervalNanos = config.pollInterval().toNanos();
        this.refusals = refusals;
        this.catalog = catalog;
        this.placement = placement;
        this.loads = new LoadTracker(catalog, placement, pollIntervalNanos, nowNanos);
        this.changes = new LoadChangeDetector(pollIntervalNanos);
        this.packer = new ContainerPacker(pollIntervalNanos);
        this.balancer = new LoadBalancer(catalog, pollIntervalNanos);
        this.mergeDelayNanos = config.mergeDelay().toNanos();
        for (StreamState stream : catalog.getStreamsAfter("")) {
            stream.getSegments().forEach(segment -> scheduleMergeCheck(segment, nowNanos));
        }
    }

    /** Returns the load at which splits aim, which is also assumed for a segment that has never been measured. */
    public static double getPreferredLoad(StreamConfig config) {
        return config.segmentTargetBytesPerSecond() * PREFERRED_FRACTION;
    }

    /** Follows a committed operation. */
    void onSegmentsReplaced(Operation operation, long nowNanos) {
        loads.onSegmentsReplaced(operation, nowNanos);
        for (SegmentInfo successor : operation.successors()) {
            Segment segment = catalog.findSegment(successor.segmentId());
            if (segment != null) { // The successors of a resumed activation enter the layout after it.
                scheduleMergeCheck(segment, nowNanos);
            }
        }
    }

    void recordReport(int containerId, LoadReport report, long nowNanos) {
        overloadsByContainer.put(containerId, loads.recordReport(containerId, report, nowNanos));
    }

    /** Returns the splits, moves and merges that are due, the most urgent first. Called once per poll interval. */
    List<StartEpoch> planRound(long nowNanos) {
        placement.startRound();
        replacedIds.clear();
        if (placement.getStores().isEmpty()) {
            return List.of();
        }
        changes.runRound(placement.getStores());
        balancer.onContainersPacked(packer.runRound(placement.getStores(), changes.isSteady()));
        List<ContainerLoad> targets = placement.listTargetContainers();
        Map<EpochCause, List<StartEpoch>> epochs = new EnumMap<>(EpochCause.class);
        epochs.put(EpochCause.SPLIT, planSplits(targets, nowNanos));
        List<ContainerLoad> reportingTargets = targets.stream()
                .filter(container -> loads.hasRecentReport(container.containerId, nowNanos))
                .toList();
        if (!reportingTargets.isEmpty()) {
            List<ContainerLoad> containers = placement.getStores().stream()
                    .flatMap(store -> store.readyContainers().stream())
                    .toList();
            epochs.putAll(balancer.planMoves(containers, reportingTargets, replacedIds, changes.isSteady()));
        }
        epochs.put(EpochCause.MERGE, planMerges(targets, nowNanos));
        replacedIds.forEach(loads::recordPlannedReplacement);
        epochs.values().removeIf(List::isEmpty);
        if (!epochs.isEmpty()) {
            LOG.info(
                    "Planned epochs by cause: {}",
                    epochs.entrySet().stream()
                            .map(entry ->
                                    entry.getKey() + "=" + entry.getValue().size())
                            .collect(Collectors.joining(" ")));
        }
        return epochs.values().stream().flatMap(List::stream).toList();
    }

    private List<StartEpoch> planSplits(List<ContainerLoad> targets, long nowNanos) {
        List<StartEpoch> splits = new ArrayList<>();
        for (List<Overload> overloads : overloadsByContainer.values()) {
            for (Overload overload : overloads) {
                StartEpoch split = planSplit(overload, targets, nowNanos);
                if (split != null) {
                    splits.add(split);
                }
            }
        }
        overloadsByContainer.clear();
        return splits;
    }

    private @Nullable StartEpoch planSplit(Overload overload, List<ContainerLoad> targets, long nowNanos) {
        SegmentHistory history = overload.history();
        Segment segment = catalog.findSegment(history.segmentId);
        if (segment == null
                || nowNanos - history.nextSplitNanos < 0
                || catalog.getStream(segment.streamId()).getInfo().config().isPartitioned()) {
            return null;
        }
        KeyRange range = segment.info().range();
        List<Bytes> sample =
                overload.keySample().stream().filter(range::contains).sorted().toList();
        if (sample.isEmpty() || sample.getFirst().equals(sample.getLast())) {
            return null; // A split would pause the only key with load, and take none from its segment.
        }
        if (!overload.acceptsSplits()) {
            refusals.recordRefusal(
                    segment.streamId(),
                    "containerId=%d throttles appends, or its checkpoints need too much of journal.capacity"
                            .formatted(segment.info().containerId()));
            return null;
        }
        history.nextSplitNanos = nowNanos + SPLIT_RETRY_NANOS;
        // When keys only grow, every boundary lies behind the load and a split cannot spread it.
        Bytes previousGreatest = history.greatestSampledKey;
        history.greatestSampledKey = sample.getLast();
        if (previousGreatest != null && sample.get(sample.size() / 10).compareTo(previousGreatest) > 0) {
            return null;
        }
        List<Part> parts = SplitPlanner.planSplit(range, sample, overload.load() / loads.getTarget(segment));
        int segmentCount = catalog.getStream(segment.streamId()).getSegmentCount() + parts.size() - 1;
        if (parts.size() == 1 || segmentCount > Validation.MAX_SEGMENTS_PER_STREAM) {
            return null;
        }
        history.splitSample = sample;
        return replaceSegments(List.of(segment), parts, targets);
    }

    private List<StartEpoch> planMerges(List<ContainerLoad> targets, long nowNanos) {
        List<StartEpoch> merges = new ArrayList<>();
        int parentLimit = replacedIds.size()
                + MERGE_PARENTS_PER_ROUND_AND_STORE * placement.getStores().size();
        int checkLimit = Math.min(mergeChecks.size(), MAX_MERGE_CHECKS_PER_ROUND);
        for (int checkCount = 0; checkCount < checkLimit && replacedIds.size() < parentLimit; checkCount++) {
            if (mergeChecks.element().dueNanos - nowNanos > 0) {
                break;
            }
            Segment segment = catalog.findSegment(mergeChecks.remove().segmentId);
            if (segment == null || segment.userBoundary()) {
                continue;
            }
            scheduleMergeCheck(segment, nowNanos);
            // Neighbours cool a little apart, and a run that starts too early or in their middle leaves short pieces.
            if (!canMerge(segment, mergeDelayNanos + mergeDelayNanos / MERGE_CHECKS_PER_DELAY, nowNanos)) {
                continue;
            }
            StreamState stream = catalog.getStream(segment.streamId());
            Segment start = findColdStart(stream, segment, nowNanos);
            while (start != null && replacedIds.size() < parentLimit) {
                List<Segment> run = findColdRun(stream, start, nowNanos);
                if (run.size() > 1) {
                    merges.add(replaceSegments(run, List.of(new Part(start.getStart(), 1)), targets));
                }
                start = run.isEmpty() ? null : stream.findNextSegment(run.getLast());
                start = start == null || start.userBoundary() ? null : start;
            }
        }
        return merges;
    }

    private StartEpoch replaceSegments(List<Segment> parents, List<Part> parts, List<ContainerLoad> targets) {
        double load = 0;
        for (Segment parent : parents) {
            SegmentHistory history = loads.findHistory(parent);
            double parentLoad = history == null ? 0 : history.recentLoad;
            placement.getContainer(parent.info().containerId()).planRemoval(parentLoad);
            replacedIds.add(parent.getId());
            load += parentLoad;
        }
        ContainerLoad origin = placement.getContainer(parents.getFirst().info().containerId());
        return createEpoch(parents, Placement.placeParts(targets, origin, parts, load));
    }

    /** Returns the first of the consecutive cold segments that end with {@code segment}. */
    private Segment findColdStart(StreamState stream, Segment segment, long nowNanos) {
        Segment start = segment;
        while (!start.userBoundary()) {
            Segment previous = stream.findPreviousSegment(start);
            if (previous == null || !canMerge(previous, mergeDelayNanos, nowNanos)) {
                break;
            }
            start = previous;
        }
        return start;
    }

    /** Returns the consecutive segments from {@code start} on that can merge into one. */
    private List<Segment> findColdRun(StreamState stream, Segment start, long nowNanos) {
        List<Segment> run = new ArrayList<>();
        double load = 0;
        for (Segment next = start;
                next != null && run.size() < MAX_MERGE_PARENTS;
                next = stream.findNextSegment(next)) {
            SegmentHistory history = loads.findHistory(next);
            load += history == null ? 0 : history.sustainedLoad;
            if ((!run.isEmpty() && next.userBoundary())
                    || load > loads.getTarget(next) * MERGED_FRACTION
                    || !canMerge(next, mergeDelayNanos, nowNanos)) {
                break;
            }
            run.add(next);
        }
        return run;
    }

    private boolean canMerge(Segment segment, long coldNanos, long nowNanos) {
        return !replacedIds.contains(segment.getId())
                && !catalog.isPending(segment)
                && loads.isColdFor(segment, coldNanos, nowNanos);
    }

    private void scheduleMergeCheck(Segment segment, long nowNanos) {
        if (!segment.userBoundary()) {
            mergeChecks.add(new MergeCheck(segment.getId(), nowNanos + mergeDelayNanos / MERGE_CHECKS_PER_DELAY));
        }
    }

    static StartEpoch createEpoch(List<Segment> parents, List<NewSegment> successors) {
        List<Long> parentIds = parents.stream().map(Segment::getId).toList();
        return new StartEpoch(parents.getFirst().streamId(), List.of(new Replacement(parentIds, successors)), null);
    }
}
