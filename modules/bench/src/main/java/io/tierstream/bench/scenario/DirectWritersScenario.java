package io.tierstream.bench.scenario;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.KeyGroup;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One writer and one connection for each key, without batching in the client. */
public final class DirectWritersScenario {
    /** File descriptors for everything but the writers. */
    private static final int RESERVED_DESCRIPTOR_COUNT = 1000;

    private static final int MIN_SEGMENT_COUNT = 30;

    private DirectWritersScenario() {}

    /** Runs the scenario with {@code options.keyCount()} writers, and saves a shard's result in {@code resultFile}. */
    public static Report runScenario(
            BenchOptions requestedOptions,
            RunSettings requested,
            @Nullable Path resultFile,
            BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        BenchOptions options = requestedOptions.withWriterCount(requestedOptions.keyCount());
        RunSettings settings = requested
                .boundStorage(options, IngestScenario.DEFAULT_RETENTION)
                .withoutBatching();
        checkDescriptorLimit(settings.shard().countOwnItems(options.writerCount()));
        var steady = LoadRun.Workload.createSteady("direct-writers", options, StreamConfig.DEFAULT);
        KeySpace keySpace = steady.keySpace();
        // With one segment, all connections would go to one node, and exhaust the client's ports for that address.
        List<Bytes> splitKeys = KeyGroup.divideKeys(keySpace, keySpace.getKeyCount() / MIN_SEGMENT_COUNT).stream()
                .skip(1)
                .map(group -> Bytes.ofUtf8(group.prefix()))
                .toList();
        var workload =
                new LoadRun.Workload(steady.scenarioName(), keySpace, steady.config(), splitKeys, steady.flows());
        try (BenchCluster cluster = settings.launchCluster(launcher, options)) {
            Map<String, Long> memory = cluster.getNodeProcesses().isEmpty()
                    ? Map.of()
                    : IdleConnectionMemory.measureConnections(cluster, keySpace, splitKeys);
            try (var run = new LoadRun(options, settings, cluster, workload)) {
                run.start();
                Report report = run.finish();
                memory.forEach(report::put);
                run.saveResult(resultFile);
                return report;
            }
        }
    }

    private static void checkDescriptorLimit(int connectionCount) {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && connectionCount + RESERVED_DESCRIPTOR_COUNT > system.getMaxFileDescriptorCount()) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "connectionCount=%d needs %d file descriptors, over this process's limit of %d; lower --keys, or use --shard"
                            .formatted(
                                    connectionCount,
                                    connectionCount + RESERVED_DESCRIPTOR_COUNT,
                                    system.getMaxFileDescriptorCount()));
        }
    }
}
