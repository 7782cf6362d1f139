package io.tierstream.controller;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.View;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.message.SegmentMessage.SegmentLoad;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.model.WorkReport.Commits;
import io.tierstream.protocol.model.WorkReport.Delays;
import io.tierstream.protocol.model.WorkReport.Requests;
import io.tierstream.protocol.model.WorkReport.Uploads;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Measures the real controller with simulated nodes, network and consensus. Times are the CPU time of the leader's process,
 * with message encoding but without sockets and Raft. Arguments: nodes, segments, and sampled keys per segment and report.
 */
public final class ControllerScaleBenchmark {
    private static final int CONTAINERS_PER_NODE = 4;
    private static final int SEGMENTS_PER_STREAM = 10_000;
    private static final int EVENTS_PER_REPORT = 300;
    private static final long APPEND_MICROS = 12_000;
    private static final Duration PHASE_DURATION = Duration.ofSeconds(6);

    private final TestCluster cluster = new TestCluster(1);
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Map<Integer, List<SegmentLoad>> loadsByContainer = new HashMap<>();
    private int sampleSize;
    private long leaderCpuNanos;
    private long maxIterationNanos;

    private ControllerScaleBenchmark() {}

    public static void main(String[] arguments) {
        var benchmark = new ControllerScaleBenchmark();
        benchmark.startNodes(Integer.parseInt(arguments[0]));
        benchmark.createSegments(Integer.parseInt(arguments[1]));
        benchmark.reportLoads(Integer.parseInt(arguments[2]));
        benchmark.requestStatus();
        benchmark.slowDownNodes();
        benchmark.failNodes();
    }

    private void startNodes(int nodeCount) {
        cluster.containerCapacity = CONTAINERS_PER_NODE;
        cluster.backlogsChange = true;
        cluster.containers.loadReporter = containerId -> new LoadReport(
                cluster.config.scaling().pollInterval().toNanos(),
                loadsByContainer.getOrDefault(containerId, List.of()),
                true,
                APPEND_MICROS * 1000,
                50,
                cluster.containers.checkpointSpace,
                false);
        TestCluster.VOTER_IDS.forEach(cluster::startNode);
        cluster.awaitBalancedOwnership();
        timeProcess(cluster.getLeader());
        measurePhase("join of all nodes", () -> {
            IntStream.rangeClosed(TestCluster.VOTER_IDS.size() + 1, nodeCount).forEach(cluster::startNode);
            cluster.world.runFor(PHASE_DURATION);
        });
        cluster.awaitBalancedOwnership();
        measurePhase("heartbeats and empty load reports", () -> cluster.world.runFor(PHASE_DURATION));
        System.out.printf("view: %,d bytes%n", countBytes(new View(cluster.getView())));
    }

    private void createSegments(int segmentCount) {
        long heapBytes = measureLiveHeap();
        String[] boundaries = IntStream.range(1, SEGMENTS_PER_STREAM)
                .mapToObj("region-1/truck-%05d"::formatted)
                .toArray(String[]::new);
        measurePhase("creation of the segments", () -> {
            for (int index = 0; index < segmentCount / SEGMENTS_PER_STREAM; index++) {
                cluster.createStream("stream-" + index, boundaries);
            }
        });
        System.out.printf(
                "heap of a voter, with a third of the fake containers' state: %,d bytes%n",
                (measureLiveHeap() - heapBytes) / TestCluster.VOTER_IDS.size());
        Layout layout = cluster.getLayout("stream-0");
        System.out.printf(
                "layout of %,d segments: %,d bytes%n", layout.segments().size(), countBytes(layout));
    }

    private void updateLoads() {
        loadsByContainer.clear();
        for (FakeContainers.FakeSegment segment : cluster.containers.getSegments(FakeContainers.Status.ACTIVE)) {
            loadsByContainer
                    .computeIfAbsent(segment.info.containerId(), _ -> new ArrayList<>())
                    .add(new SegmentLoad(
                            segment.stream.streamId(),
                            segment.info.segmentId(),
                            EVENTS_PER_REPORT,
                            EVENTS_PER_REPORT * 1024L,
                            0,
                            Collections.nCopies(sampleSize, segment.info.range().start())));
        }
        cluster.world.schedule(cluster.config.scaling().pollInterval().toNanos(), this::updateLoads);
    }

    private void reportLoads(int newSampleSize) {
        sampleSize = newSampleSize;
        updateLoads();
        long roundBytes = loadsByContainer.keySet().stream()
                .mapToLong(id -> countBytes(cluster.containers.loadReporter.apply(id)))
                .sum();
        System.out.printf("load reports of one round: %,d bytes%n", roundBytes);
        cluster.world.runFor(PHASE_DURATION); // Compiles the code.
        measurePhase("every segment reports load", () -> cluster.world.runFor(PHASE_DURATION));
    }

    private void requestStatus() {
        measurePhase("ten status requests a second", () -> {
            for (int count = 0; count < 10 * PHASE_DURATION.toSeconds(); count++) {
                cluster.callController(new GetClusterStatus());
                cluster.world.runFor(Duration.ofMillis(100));
            }
        });
    }

    private void slowDownNodes() {
        long epoch = cluster.getLayout("stream-0").epoch();
        cluster.nodes.forEach((nodeId, node) -> node.work = new WorkReport(
                Commits.IDLE,
                Requests.IDLE,
                Requests.IDLE,
                Uploads.IDLE,
                new Delays(APPEND_MICROS, nodeId % 10 == 0 ? 10_000 : 200, 10_000, 0)));
        measurePhase("a tenth of the stores are slow", () -> cluster.world.runFor(PHASE_DURATION));
        System.out.printf(
                "moves in the first stream: %d%n", cluster.getLayout("stream-0").epoch() - epoch);
    }

    private void failNodes() {
        failNodes("failover of one node", List.of(cluster.nodes.get(cluster.nodes.size())));
        failNodes(
                "failover of a third of the nodes",
                cluster.nodes.values().stream()
                        .filter(node -> node.info.nodeId() > TestCluster.VOTER_IDS.size()
                                && node.info.nodeId() % 3 == 0
                                && node.process.isAlive())
                        .toList());
        TestNode leader = cluster.getLeader();
        TestCluster.VOTER_IDS.forEach(nodeId -> timeProcess(cluster.nodes.get(nodeId)));
        failNodes("failover of the leader, on both other voters", List.of(leader));
    }

    private void failNodes(String name, List<TestNode> victims) {
        measurePhase(name, () -> {
            victims.forEach(victim -> victim.process.kill());
            victims.forEach(victim -> cluster.waitForState(victim, NodeState.DOWN));
        });
        if (victims.stream().anyMatch(victim -> cluster.countContainers(victim) > 0)) {
            throw new IllegalStateException(name + " left containers on a node that is down");
        }
        cluster.world.runFor(Duration.ofSeconds(1));
    }

    private void timeProcess(TestNode node) {
        node.process.setIterationRunner(iteration -> {
            long startNanos = threads.getCurrentThreadCpuTime();
            iteration.run();
            long nanos = threads.getCurrentThreadCpuTime() - startNanos;
            leaderCpuNanos += nanos;
            maxIterationNanos = Math.max(maxIterationNanos, nanos);
        });
    }

    private void measurePhase(String name, Runnable phase) {
        leaderCpuNanos = 0;
        maxIterationNanos = 0;
        long startNanos = cluster.world.getNanos();
        long startVersion = cluster.getView().version();
        phase.run();
        System.out.printf(
                "%s: %.0f ms of CPU in %.0f simulated ms, longest iteration %.1f ms, %d views%n",
                name,
                leaderCpuNanos / 1e6,
                (cluster.world.getNanos() - startNanos) / 1e6,
                maxIterationNanos / 1e6,
                cluster.getView().version() - startVersion);
    }

    private static long countBytes(Message message) {
        return RecordCodec.encodeToArray(Message.class, message).length;
    }

    private static long measureLiveHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
