package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.FenceMessage.ConfirmObject;
import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.RetentionMessage.GetRetentionReport;
import io.tierstream.protocol.message.RetentionMessage.ListMarkedStreams;
import io.tierstream.protocol.message.RetentionMessage.MarkedStreams;
import io.tierstream.protocol.message.RetentionMessage.RetentionReport;
import io.tierstream.protocol.message.SegmentMessage;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.message.SegmentMessage.GetLoad;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.message.SegmentMessage.ReleaseHandoff;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.message.SegmentMessage.SegmentLoad;
import io.tierstream.protocol.message.SegmentMessage.SegmentSealed;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.message.SegmentMessage.UpdateStream;
import io.tierstream.protocol.message.SegmentMessage.WriteCheckpoint;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.CheckpointSpace;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/** The durable state of all containers. It asserts the order of the scaling steps, and reports a configurable load. */
final class FakeContainers {
    private static final int EVENT_BYTES = 1024;
    private static final double LOAD_PER_CPU_PERCENT = 3_500_000;

    final Map<Long, FakeSegment> segments = new TreeMap<>();
    final Map<Integer, Long> ownerEpochs = new TreeMap<>();
    final Map<Integer, StreamInfo> streamsByContainer = new TreeMap<>();

    /** The cost bytes per second of each key, in every stream. */
    final NavigableMap<Bytes, Double> keyLoads = new TreeMap<>();

    IntToLongFunction commitLatencyNanos = _ -> 0;
    IntUnaryOperator cpuPercent = containerId -> (int) Math.min(100, getLoad(containerId) / LOAD_PER_CPU_PERCENT);
    boolean acceptsSplits = true;
    boolean throttled;
    SegmentMessage.SplitEstimate splitEstimate = new SegmentMessage.SplitEstimate(0, 0, 0, 0, CheckpointSpace.UNKNOWN);
    final Set<Integer> unavailableContainerIds = new HashSet<>();
    CheckpointSpace checkpointSpace = new CheckpointSpace(16L << 30, 0, 1);

    /** Selects the containers whose recovery does not end: they are not ready, and serve no request. */
    IntPredicate isRecoveryBlocked = _ -> false;

    /** Requests for which containers answer with a retryable failure. */
    Predicate<Message> refusedRequests = _ -> false;

    /** Runs the task that handles and answers a request, at once or later. */
    BiConsumer<Message, Runnable> requestScheduler = (_, task) -> task.run();

    IntFunction<LoadReport> loadReporter = this::createReport;

    /** The latest time that the controller has made a lower bound on append times. */
    long maxClusterTimeMicros;

    /** Those of the latest {@link GetLoad}. */
    List<Integer> slowNodeIds = List.of();

    int checkpointCount;

    private final SimulatedWorld world;
    private final Map<Integer, Long> lastReportNanos = new TreeMap<>();
    private final Map<Integer, Long> meterRestartNanos = new TreeMap<>();

    enum Status {
        PENDING,
        ACTIVE,
        SEALED,
        RELEASED
    }

    static final class FakeSegment {
        final StreamInfo stream;
        final SegmentInfo info;
        Status status;
        List<SegmentInfo> successors = List.of();

        FakeSegment(StreamInfo stream, SegmentInfo info, Status status) {
            this.stream = stream;
            this.info = info;
            this.status = status;
        }
    }

    FakeContainers(SimulatedWorld world) {
        this.world = world;
    }

    /** Makes each next report cover only the time from now, but all events since the last one, as after a failover. */
    void restartLoadMeters() {
        lastReportNanos.keySet().forEach(containerId -> meterRestartNanos.put(containerId, world.getNanos()));
    }

    List<FakeSegment> getSegments(Status status) {
        return segments.values().stream()
                .filter(segment -> segment.status == status)
                .toList();
    }

    boolean isSettled() {
        return getSegments(Status.PENDING).isEmpty()
                && getSegments(Status.SEALED).isEmpty();
    }

    double getLoad(SegmentInfo segment) {
        return getKeyLoads(segment.range()).values().stream()
                .mapToDouble(load -> load)
                .sum();
    }

    double getLoad(int containerId) {
        return getSegments(Status.ACTIVE).stream()
                .filter(segment -> segment.info.containerId() == containerId)
                .mapToDouble(segment -> getLoad(segment.info))
                .sum();
    }

    Message handleRequest(int containerId, Message request) {
        if (unavailableContainerIds.contains(containerId)
                || isRecoveryBlocked.test(containerId)
                || refusedRequests.test(request)) {
            return new Failure(ErrorCode.UNAVAILABLE, "refused by the test");
        }
        switch (request) {
            case CreateSegments create -> createSegments(containerId, create);
            case SegmentMessage.EstimateSplit _ -> {
                return splitEstimate;
            }
            case FingerprintMessage.RebuildWriterEntries _ -> {
                return new FingerprintMessage.RebuiltWriterEntries(List.of(), null);
            }
            case SealSegment seal -> {
                return sealSegment(getSegment(containerId, seal.segmentId()), seal.successors());
            }
            case ActivateSegment activate ->
                activateSegment(getSegment(containerId, activate.segmentId()), activate.handoffs());
            case ReleaseHandoff(long segmentId) -> {
                FakeSegment parent = getSegment(containerId, segmentId);
                assertThat(parent.status).isIn(Status.SEALED, Status.RELEASED);
                assertThat(parent.successors)
                        .noneMatch(info -> segments.get(info.segmentId()).status == Status.PENDING);
                parent.status = Status.RELEASED;
            }
            case UpdateStream(StreamInfo stream) ->
                streamsByContainer.computeIfPresent(
                        containerId, (_, known) -> stream.configVersion() > known.configVersion() ? stream : known);
            case WriteCheckpoint _ -> checkpointCount++;
            case ExpireStream _, ConfirmObject _ -> {}
            case GetLoad poll -> {
                slowNodeIds = poll.slowNodeIds();
                return loadReporter.apply(containerId);
            }
            case GetRetentionReport poll -> {
                maxClusterTimeMicros = Math.max(maxClusterTimeMicros, poll.minAppendTimeMicros());
                return new RetentionReport(List.of());
            }
            case GetSegmentTails _ -> {
                return new SegmentTails(List.of());
            }
            case ListMarkedStreams _ -> {
                return new MarkedStreams(List.of());
            }
            default -> throw new AssertionError("unexpected request " + request);
        }
        return new Success();
    }

    private FakeSegment getSegment(int containerId, long segmentId) {
        FakeSegment segment = segments.get(segmentId);
        assertThat(segment.info.containerId()).isEqualTo(containerId);
        return segment;
    }

    private void createSegments(int containerId, CreateSegments request) {
        streamsByContainer.putIfAbsent(containerId, request.stream());
        for (SegmentInfo info : request.segments()) {
            if (request.active() && info.containerId() != containerId) {
                continue;
            }
            segments.putIfAbsent(
                    info.segmentId(),
                    new FakeSegment(request.stream(), info, request.active() ? Status.ACTIVE : Status.PENDING));
            assertThat(getSegment(containerId, info.segmentId()).info).isEqualTo(info);
        }
    }

    private SegmentSealed sealSegment(FakeSegment parent, List<SegmentInfo> successors) {
        assertThat(successors).allMatch(info -> segments.containsKey(info.segmentId()));
        if (parent.status == Status.ACTIVE) {
            parent.status = Status.SEALED;
            parent.successors = successors;
        }
        assertThat(parent.successors).isEqualTo(successors);
        List<WriterEntry> entries = parent.status == Status.RELEASED
                ? List.of()
                : List.of(new WriterEntry(new WriterSession("writer", 1, true), parent.info.range(), 1, 0));
        return new SegmentSealed(new Handoff(parent.info.segmentId(), 0, entries), null);
    }

    private void activateSegment(FakeSegment segment, List<Handoff> handoffs) {
        if (segment.status != Status.PENDING) {
            return;
        }
        List<Long> parentIds = new ArrayList<>();
        for (FakeSegment other : segments.values()) {
            if (other.stream.streamId() == segment.stream.streamId()
                    && other.info.range().overlaps(segment.info.range())) {
                assertThat(other.status).isNotEqualTo(Status.ACTIVE);
                if (other.successors.contains(segment.info)) {
                    parentIds.add(other.info.segmentId());
                }
            }
        }
        assertThat(handoffs).extracting(Handoff::segmentId).isNotEmpty().containsExactlyInAnyOrderElementsOf(parentIds);
        assertThat(handoffs).allMatch(handoff -> handoff.writerEntries().size() == 1);
        segment.status = Status.ACTIVE;
    }

    private LoadReport createReport(int containerId) {
        long intervalNanos = world.getNanos() - lastReportNanos.getOrDefault(containerId, 0L);
        lastReportNanos.put(containerId, world.getNanos());
        List<SegmentLoad> loads = new ArrayList<>();
        for (FakeSegment segment : getSegments(Status.ACTIVE)) {
            double load = segment.info.containerId() == containerId ? getLoad(segment.info) : 0;
            long eventCount = (long) (load * intervalNanos / 1e9 / (EVENT_BYTES + SegmentLoad.EVENT_COST_BYTES));
            if (eventCount > 0) {
                double overload = load / segment.stream.config().segmentTargetBytesPerSecond();
                List<Bytes> sample = sampleKeys(segment.info.range(), load, Math.clamp((long) (96 * overload), 1, 768));
                loads.add(new SegmentLoad(
                        segment.stream.streamId(),
                        segment.info.segmentId(),
                        eventCount,
                        eventCount * EVENT_BYTES,
                        0,
                        sample));
            }
        }
        Long restartNanos = meterRestartNanos.remove(containerId);
        return new LoadReport(
                restartNanos == null ? intervalNanos : world.getNanos() - restartNanos,
                loads,
                acceptsSplits,
                commitLatencyNanos.applyAsLong(containerId),
                cpuPercent.applyAsInt(containerId),
                checkpointSpace,
                throttled);
    }

    /** Draws independent keys in proportion to their load. */
    private List<Bytes> sampleKeys(KeyRange range, double totalLoad, int sampleSize) {
        double[] positions =
                world.getRandom().doubles(sampleSize, 0, totalLoad).sorted().toArray();
        List<Bytes> sample = new ArrayList<>();
        double cumulativeLoad = 0;
        for (Map.Entry<Bytes, Double> entry : getKeyLoads(range).entrySet()) {
            cumulativeLoad += entry.getValue();
            while (sample.size() < sampleSize && positions[sample.size()] < cumulativeLoad) {
                sample.add(entry.getKey());
            }
        }
        return sample;
    }

    private Map<Bytes, Double> getKeyLoads(KeyRange range) {
        return range.end() == null ? keyLoads.tailMap(range.start()) : keyLoads.subMap(range.start(), range.end());
    }
}
