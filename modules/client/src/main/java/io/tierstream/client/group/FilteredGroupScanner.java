package io.tierstream.client.group;

import io.tierstream.client.Event;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.GroupSnapshot;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.message.GroupMessage.PendingSkip;
import io.tierstream.protocol.message.GroupMessage.SegmentState;
import io.tierstream.protocol.message.GroupMessage.SkipExcludedEvents;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.EventTimeRanges;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Timer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads, for each filtered group of a stream, its unprocessed events that are about to expire. The group skips those that the
 * filter excludes, once it has committed the others. Nothing could tell them apart after their deletion. Confined to its cluster client's loop.
 */
public final class FilteredGroupScanner {
    private static final int PENDING_SKIP_FEATURE_LEVEL = 5;
    private static final long BUFFER_BYTES = 16 << 20;
    private static final long GROUP_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Bounds the delay of an expiry by repeated resets. */
    private static final int MAX_PASS_COUNT = 4;

    private final ClusterClient cluster;
    private final Executor workers;

    private record ScannedStart(GroupKey group, long startGeneration) {}

    /** {@code workers} decode slices. */
    public FilteredGroupScanner(ClusterClient cluster, Executor workers) {
        this.cluster = cluster;
        this.workers = workers;
    }

    /**
     * Scans the events before {@code timeMicros}, to which none can be added any more. It waits for the object store if a group has
     * not passed the tiered ones, and fails only with a retryable error. {@code groupListener} receives the name of each group before its scan.
     */
    public CompletableFuture<Void> scanGroups(Layout start, long timeMicros, Consumer<String> groupListener) {
        return ignorePermanentFailure(scanNewStarts(
                new StreamGroups(cluster, start), timeMicros, groupListener, new HashSet<>(), MAX_PASS_COUNT));
    }

    /** A group can be created or reset while events are read, so each pass that has found a filter is followed by another. */
    private CompletableFuture<Void> scanNewStarts(
            StreamGroups stream,
            long timeMicros,
            Consumer<String> groupListener,
            Set<ScannedStart> scannedStarts,
            int maxPassCount) {
        int previousCount = scannedStarts.size();
        return stream.listGroups().thenCompose(groups -> {
            CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
            for (GroupSummary group : groups.groups()) {
                result = result.thenCompose(ignored -> {
                    groupListener.accept(group.name());
                    return ignorePermanentFailure(stream.fetchSnapshot(group.name())
                            .thenCompose(snapshot -> needsScan(snapshot, timeMicros)
                                            && scannedStarts.add(
                                                    new ScannedStart(snapshot.group(), snapshot.startGeneration()))
                                    ? scanGroup(stream, snapshot, timeMicros)
                                    : CompletableFuture.completedFuture(null)));
                });
            }
            return result.thenCompose(ignored -> scannedStarts.size() > previousCount && maxPassCount > 1
                    ? scanNewStarts(stream, timeMicros, groupListener, scannedStarts, maxPassCount - 1)
                    : CompletableFuture.completedFuture(null));
        });
    }

    private static boolean needsScan(GroupSnapshot group, long timeMicros) {
        GroupFilter filter = group.findWidestFilter();
        PendingSkip pending = group.pendingSkip();
        return filter != null
                && !filter.equals(GroupFilter.ALL)
                && group.findFromMicros() < timeMicros
                && (pending == null || pending.timeMicros() < timeMicros);
    }

    private CompletableFuture<Void> scanGroup(StreamGroups stream, GroupSnapshot group, long timeMicros) {
        GroupFilter filter = Objects.requireNonNull(group.findWidestFilter());
        PendingSkip pending = group.pendingSkip();
        // Without members, nobody can commit expired events, so the read starts at those and fails.
        long fromMicros = pending == null || group.members().isEmpty()
                ? group.findFromMicros()
                : Math.max(group.findFromMicros(), pending.timeMicros());
        var cut = GroupStart.Cut.ofStream(
                stream.getStream(),
                group.segments().stream().map(SegmentState::position).toList(),
                fromMicros);
        return fetchMaxPositionCount().thenCompose(maxPositionCount -> {
            var canSkip = new CompletableFuture<Boolean>();
            var collector = new EndCollector(maxPositionCount, canSkip);
            readEvents(
                    stream.getStream().name(),
                    createOptions(filter).withFromCut(cut).withToTime(convertTime(timeMicros)),
                    collector);
            scheduleGroupCheck(stream, group, canSkip);
            return canSkip.thenCompose(complete -> complete
                    ? stream.sendCommand(new SkipExcludedEvents(
                            group.group(),
                            group.startGeneration(),
                            timeMicros,
                            pending == null && collector.ends.isEmpty() ? null : List.copyOf(collector.ends.values())))
                    : CompletableFuture.completedFuture(null));
        });
    }

    /** Returns 0 below the feature level of a {@link PendingSkip}. The known view may precede the end of an upgrade. */
    private CompletableFuture<Integer> fetchMaxPositionCount() {
        ClusterView knownView = cluster.getViewTracker().getView();
        return (knownView.featureLevel() >= PENDING_SKIP_FEATURE_LEVEL
                        ? CompletableFuture.completedFuture(knownView)
                        : cluster.fetchView(Duration.ofNanos(cluster.getRequestTimeoutNanos())))
                .thenApply(
                        view -> view.featureLevel() >= PENDING_SKIP_FEATURE_LEVEL ? PendingSkip.MAX_POSITION_COUNT : 0);
    }

    /** Ends the scan once the group has been reset or deleted, since the coordinator would ignore its result. */
    private void scheduleGroupCheck(StreamGroups stream, GroupSnapshot group, CompletableFuture<Boolean> canSkip) {
        Timer timer = cluster.getLoop().schedule(GROUP_CHECK_INTERVAL_NANOS, () -> {
            var unused = stream.fetchSnapshot(group.group().name()).whenComplete((current, error) -> {
                if (error == null
                        ? current.startGeneration() != group.startGeneration()
                        : !Failures.unwrapError(error).isRetryable()) {
                    canSkip.complete(false);
                } else {
                    scheduleGroupCheck(stream, group, canSkip);
                }
            });
        });
        var unused = canSkip.whenComplete((ignoredResult, ignoredError) -> timer.cancel());
    }

    /** The read stops at any completion of the collector's result. */
    private void readEvents(String streamName, ReaderOptions options, EndCollector collector) {
        var unused = StreamReader.open(cluster, workers, streamName, options, collector)
                .thenCompose(reader -> collector.result.whenCompleteAsync(
                        (ignoredResult, ignoredError) -> reader.close(), cluster.getLoop()))
                .exceptionally(collector.result::completeExceptionally);
    }

    /** Finds the end of each segment's selected events. {@code result} is false if more than {@code maxCount} segments have any. */
    private static final class EndCollector implements StreamReader.Listener {
        final Map<Long, SegmentPosition> ends = new TreeMap<>();
        final CompletableFuture<Boolean> result;
        private final Map<Long, SegmentInfo> segmentsById = new HashMap<>();
        private final int maxCount;

        EndCollector(int maxCount, CompletableFuture<Boolean> result) {
            this.maxCount = maxCount;
            this.result = result;
        }

        @Override
        public void onSegmentStart(SegmentInfo segment) {
            segmentsById.put(segment.segmentId(), segment);
        }

        @Override
        public void onEvents(EventBatch batch) {
            for (Event event : batch.events()) {
                SegmentInfo segment = Objects.requireNonNull(segmentsById.get(event.segmentId()));
                ends.put(segment.segmentId(), new SegmentPosition(segment, event.offset() + 1));
            }
            if (ends.size() > maxCount) {
                result.complete(false);
            } else {
                batch.releaseAction().run();
            }
        }

        @Override
        public void onEnd() {
            result.complete(true);
        }

        @Override
        public void onFailure(TierstreamException error) {
            result.completeExceptionally(error);
        }
    }

    private static ReaderOptions createOptions(GroupFilter filter) {
        ReaderOptions options = ReaderOptions.DEFAULT.withFollow(false).withBufferBytes(BUFFER_BYTES);
        options = filter.exactKey() ? options.withKey(filter.keyPrefix()) : options.withKeyPrefix(filter.keyPrefix());
        EventTimeRanges.Range times = filter.eventTimes();
        return times == null
                ? options
                : options.withEventTimes(
                        convertTime(times.minMicros()),
                        times.maxMicros() == Long.MAX_VALUE ? null : convertTime(times.maxMicros() + 1));
    }

    private static Instant convertTime(long timeMicros) {
        return Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS);
    }

    /** A group that has been deleted, has expired or needs a corrupt chunk cannot continue in any case. */
    private static CompletableFuture<Void> ignorePermanentFailure(CompletableFuture<Void> scan) {
        return scan.exceptionallyCompose(
                failure -> Failures.unwrapError(failure).isRetryable()
                        ? CompletableFuture.failedFuture(failure)
                        : CompletableFuture.completedFuture(null));
    }
}
