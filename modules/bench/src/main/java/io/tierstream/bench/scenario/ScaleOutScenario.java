package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.Flow;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adds a node to a cluster under steady ingest at the end of the warm-up, and measures when the load is even. */
public final class ScaleOutScenario {
    /** The load is even from the time after which no store has more than this multiple of another's. */
    private static final double MAX_EVEN_RATIO = 1.25;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private ScaleOutScenario() {}

    public static Report runScenario(BenchOptions options, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        var keySpace = new KeySpace(options.keyCount(), options.skew(), options.seed());
        List<Flow> flows = List.of(
                Flow.createRamp(keySpace, options.rate(), options.warmup().dividedBy(2)));
        var workload = new LoadRun.Workload("scale-out", keySpace, StreamConfig.DEFAULT, List.of(), flows);
        var offeredLoad = new OfferedLoad(keySpace, flows, options.estimateValueBytes());
        try (BenchCluster cluster = launcher.launchCluster(Map.of(), options.estimateAppendedBytes());
                var run = new LoadRun(options, cluster, workload)) {
            FaultControl control = cluster.getFaultControl("scale-out");
            run.start();
            run.getClock().sleepUntil(options.warmup());
            List<Double> initialShares = measureShares(run, offeredLoad, control.getNodeIds());
            System.err.printf("Adding nodeId=%d.%n", control.addNode());
            List<Double> shares = initialShares;
            double evenSeconds = Double.NaN;
            Duration elapsed = Duration.ZERO;
            while (elapsed.compareTo(options.duration()) < 0) {
                Thread.sleep(POLL_INTERVAL);
                shares = measureShares(run, offeredLoad, control.getNodeIds());
                elapsed = run.getClock().getElapsed().minus(options.warmup());
                if (Collections.max(shares) > Collections.min(shares) * MAX_EVEN_RATIO) {
                    evenSeconds = Double.NaN;
                } else if (Double.isNaN(evenSeconds)) {
                    evenSeconds = elapsed.toMillis() / 1000.0;
                }
            }
            Report report = run.finish();
            report.putDecimal("even_load_after_s", evenSeconds);
            report.put("initial_load_shares", initialShares);
            report.put("final_load_shares", shares);
            return report;
        }
    }

    /** Returns each node's share of the offered load, in the order of node ids. */
    private static List<Double> measureShares(LoadRun run, OfferedLoad offeredLoad, List<Integer> nodeIds) {
        List<SegmentInfo> segments =
                run.getAdmin().getLayout(run.getStreamName()).segments();
        ClusterView view = run.getAdmin().getClusterStatus().view();
        double second = run.getClock().getMicros() / 1e6;
        Map<Integer, Double> loadsByNode = new TreeMap<>();
        nodeIds.forEach(nodeId -> loadsByNode.put(nodeId, 0.0));
        for (SegmentInfo segment : segments) {
            int nodeId = view.containers().get(segment.containerId()).nodeId();
            loadsByNode.merge(nodeId, offeredLoad.computeLoad(segment.range(), second), Double::sum);
        }
        double totalLoad = offeredLoad.computeLoad(KeyRange.ALL, second);
        return loadsByNode.values().stream()
                .map(load -> Report.roundDecimal(load / totalLoad))
                .toList();
    }
}
