package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.Flow;
import io.tierstream.bench.load.LatencyRecorder.Latencies;
import io.tierstream.bench.load.RunClock;
import io.tierstream.bench.load.WriterSet;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.model.ContainerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * One stream for each key of the load, so that a few are busy and most are nearly idle. Further streams are created on an
 * open-loop schedule while the load runs. Every stream is then flushed and verified, or with a retention must become empty.
 */
public final class ManyStreamsScenario {
    private ManyStreamsScenario() {}

    public static Report runScenario(
            BenchOptions options, int creationsPerSecond, Duration retention, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        BenchOptions.checkRange("creation rate", creationsPerSecond, 1, 10_000);
        try (BenchCluster cluster = launcher.launchCluster(Map.of(), options.estimateAppendedBytes());
                TierstreamClient client = TierstreamClient.connect(
                        cluster.getEndpoints(),
                        cluster.getClientOptions().withThreadCount(Measurement.getMaxThreadCount()))) {
            var keySpace = new KeySpace(options.keyCount(), options.skew(), options.seed());
            var streams = new StreamSet(options, keySpace, retention, client);
            var setupClock = new RunClock();
            WriterSet writers = WriterSet.assignRoundRobin(streams.createStreams());
            Flow flow =
                    Flow.createRamp(keySpace, options.rate(), options.warmup().dividedBy(2));
            StreamProbe probe = () -> {
                ClusterStatus status = client.getAdmin().getClusterStatus();
                int segmentCount = status.containers().stream()
                        .mapToInt(ContainerStatus::segmentCount)
                        .sum();
                return new StreamProbe.StreamState(
                        segmentCount, 0, new ClusterSnapshot(status).getTotalUntieredBytes());
            };
            var subject = new Measurement.Subject("many-streams", keySpace, List.of(flow), writers, cluster, probe);
            var measurement = new Measurement(
                    options,
                    RunSettings.DEFAULT,
                    subject,
                    Measurement.chooseThreadCount(options.rate(), options.payloadFormat()));
            Report report = measurement.getReport();
            report.put("stream_count", options.keyCount());
            report.putDecimal("setup_s", setupClock.getMicros() / 1e6);

            long setupWriteCount = countObjectWrites(cluster);
            measurement.start();
            int createdCount = (int) (options.warmup().plus(options.duration()).toSeconds() * creationsPerSecond);
            Latencies creation = streams.createOnSchedule(createdCount, creationsPerSecond, measurement.getClock())
                    .getLatencies(options.warmup().toSeconds(), Long.MAX_VALUE);
            report.putDecimal("create_to_acknowledgement_p50_ms", creation.p50Millis());
            report.putDecimal("create_to_acknowledgement_p99_ms", creation.p99Millis());
            long loadWriteCount = countObjectWrites(cluster) - setupWriteCount;
            measurement.finish();
            if (cluster.findFaultControl().isPresent()) {
                report.putDecimal(
                        "load_object_writes_per_gb",
                        loadWriteCount * 1e9 / measurement.getGenerator().getSentValueBytes());
            }
            List.of("tail_p50_ms", "tail_p99_ms", "split_count").forEach(name -> report.put(name, null));
            if (retention.isZero()) {
                streams.verifyStreams(options.keyCount() + createdCount, measurement.getGenerator(), report);
            } else {
                streams.awaitExpiry(options.keyCount() + createdCount, report);
            }
            measurement.addObjectWriteFigures();
            return report;
        }
    }

    private static long countObjectWrites(BenchCluster cluster) throws IOException {
        FaultControl faults = cluster.findFaultControl().orElse(null);
        return faults == null ? 0 : faults.getObjectStoreCounters().putCount();
    }
}
