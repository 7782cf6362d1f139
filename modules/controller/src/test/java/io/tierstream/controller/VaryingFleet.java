package io.tierstream.controller;

import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.message.SegmentMessage.SegmentLoad;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.model.WorkReport.Commits;
import io.tierstream.protocol.model.WorkReport.Delays;
import io.tierstream.protocol.model.WorkReport.Requests;
import io.tierstream.protocol.model.WorkReport.Uploads;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A cluster whose machines lose a varying part of their CPU to other tenants. That steal lengthens a store's delays, and makes it
 * stall and catch up, which distorts its load reports. All durations are virtual time.
 */
final class VaryingFleet {
    static final int KEY_COUNT = 2000;

    private static final Duration STEP = Duration.ofMillis(250);
    private static final double MEAN_PHASE_STEPS = 40;

    /** The limit of the random phases. Beyond it, a store counts as slow. */
    private static final double MAX_STEAL = 0.35;

    final TestCluster cluster;

    /** The part of each node's CPU that is stolen, instead of its random phases. */
    final Map<Integer, Double> fixedSteals = new HashMap<>();

    /** The delay of each node's appends, instead of the one that its steal causes. */
    final Map<Integer, Long> fixedAppendMicros = new HashMap<>();

    /** The delay of appends on a machine without steal. */
    long baseAppendMicros;

    private final Random random;
    private final Map<Integer, Machine> machines = new HashMap<>();
    private final Map<Integer, Double> backlogsByContainer = new HashMap<>();
    private final Map<Integer, Double> loadsByContainer = new HashMap<>();
    private List<SegmentInfo> segments = List.of();

    private static final class Machine {
        double medianSteal;
        double steal;
        double load;
        long appendMicros;
    }

    /** The machines' median steals are spread geometrically from a thirtieth of {@code maxMedianSteal} to it. */
    VaryingFleet(long seed, int nodeCount, long baseAppendMicros, double maxMedianSteal) {
        this.random = new Random(seed);
        this.baseAppendMicros = baseAppendMicros;
        cluster = TestCluster.startCluster(seed);
        IntStream.rangeClosed(4, nodeCount).forEach(cluster::startNode);
        cluster.awaitBalancedOwnership();
        for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
            var machine = new Machine();
            machine.medianSteal = maxMedianSteal / StrictMath.pow(30, random.nextDouble());
            machine.steal = machine.medianSteal;
            machines.put(nodeId, machine);
        }
        FakeContainers containers = cluster.containers;
        IntFunction<LoadReport> exactReporter = containers.loadReporter;
        containers.loadReporter = containerId -> addNoise(containerId, exactReporter.apply(containerId));
        containers.commitLatencyNanos = containerId -> getMachine(containerId).appendMicros * 1000;
        containers.cpuPercent = containerId -> {
            double load = loadsByContainer.getOrDefault(containerId, 0.0);
            return load == 0 ? 0 : (int) Math.min(100, (25 + load / 5e6) / (1 - getMachine(containerId).steal));
        };
        cluster.createStream("fleet");
    }

    /** Sets the load of the keys from {@code startIndex} to {@code endIndex}, exclusive, in cost bytes per second for each. */
    void setKeyLoads(int startIndex, int endIndex, double keyLoad) {
        for (int index = startIndex; index < endIndex; index++) {
            cluster.containers.keyLoads.put(Bytes.ofUtf8("truck-%05d".formatted(index)), keyLoad);
        }
    }

    /** Runs the cluster, and returns the number of segments that were replaced. */
    int runForSeconds(int seconds) {
        int replacedCount = 0;
        for (long step = Duration.ofSeconds(seconds).dividedBy(STEP); step > 0; step--) {
            machines.forEach(this::updateMachine);
            cluster.world.runFor(STEP);
            replacedCount += followLayout();
        }
        return replacedCount;
    }

    int getSegmentCount() {
        return segments.size();
    }

    double getLoad(int nodeId) {
        return machines.get(nodeId).load;
    }

    private void updateMachine(int nodeId, Machine machine) {
        if (random.nextDouble() < 1 / MEAN_PHASE_STEPS) {
            machine.steal = Math.min(MAX_STEAL, machine.medianSteal * drawFactor(0.6));
        }
        machine.steal = fixedSteals.getOrDefault(nodeId, machine.steal);
        // A machine without load has idle cores, and so shows less of the steal.
        double contention = machine.steal * machine.steal * (machine.load > 0 ? 1 : 0.3);
        machine.appendMicros = (long) (baseAppendMicros * (1 + 12 * contention) * drawFactor(0.2));
        machine.appendMicros = fixedAppendMicros.getOrDefault(nodeId, machine.appendMicros);
        long loopMicros = (long) ((200 + 12_000 * contention) * drawFactor(0.2));
        cluster.nodes.get(nodeId).work = new WorkReport(
                new Commits(0, (long) machine.load, List.of(), false),
                Requests.IDLE,
                Requests.IDLE,
                Uploads.IDLE,
                new Delays(machine.appendMicros, loopMicros, loopMicros, 100));
    }

    /** Returns the number of segments that were replaced since the previous call. */
    private int followLayout() {
        List<SegmentInfo> previous = segments;
        segments = cluster.getLayout("fleet").segments();
        machines.values().forEach(machine -> machine.load = 0);
        loadsByContainer.clear();
        for (SegmentInfo segment : segments) {
            loadsByContainer.merge(segment.containerId(), cluster.containers.getLoad(segment), Double::sum);
        }
        loadsByContainer.forEach((containerId, load) -> getMachine(containerId).load += load);
        Set<SegmentInfo> present = new HashSet<>(segments);
        return (int)
                previous.stream().filter(segment -> !present.contains(segment)).count();
    }

    /** A stall defers up to a whole report's events to the next report, and each segment's count varies by itself. */
    private LoadReport addNoise(int containerId, LoadReport report) {
        double backlog = random.nextDouble() < getMachine(containerId).steal / 4 ? random.nextDouble() : 0;
        double factor = 1 - backlog + backlogsByContainer.getOrDefault(containerId, 0.0);
        backlogsByContainer.put(containerId, backlog);
        List<SegmentLoad> loads = report.segments().stream()
                .map(load -> scaleLoad(load, factor * drawFactor(0.05)))
                .toList();
        return new LoadReport(
                report.intervalNanos(),
                loads,
                report.acceptsSplits(),
                report.commitLatencyNanos(),
                report.cpuPercent(),
                report.checkpointSpace(),
                report.throttled());
    }

    private static SegmentLoad scaleLoad(SegmentLoad load, double factor) {
        return new SegmentLoad(
                load.streamId(),
                load.segmentId(),
                Math.round(load.eventCount() * factor),
                Math.round(load.byteCount() * factor),
                0,
                load.keySample());
    }

    private double drawFactor(double logDeviation) {
        return StrictMath.exp(logDeviation * random.nextGaussian());
    }

    private Machine getMachine(int containerId) {
        return machines.get(cluster.getView().containers().get(containerId).nodeId());
    }
}
