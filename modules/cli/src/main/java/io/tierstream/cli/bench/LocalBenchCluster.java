package io.tierstream.cli.bench;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.FaultControl;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.cli.output.Output;
import io.tierstream.client.ClientOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A local cluster that exists for one benchmark run. */
public final class LocalBenchCluster implements BenchCluster {
    /** Stored bytes and the journals, as a multiple of the appended bytes of a long run. */
    private static final double SPACE_FACTOR = 1.15;

    private final TemporaryCluster temporary;
    private final LocalCluster cluster;
    private final LocalFaultControl faultControl;

    /** Starts clusters in new subdirectories of the given ones, with the user's {@code overrides}. */
    public record Launcher(
            Path directory, @Nullable Path objectStoreDirectory, int nodeCount, Map<String, String> overrides)
            implements BenchCluster.Launcher {
        @Override
        public BenchCluster launchCluster(Map<String, String> settings, long appendedBytes) throws IOException {
            Path objectDirectory = Files.createDirectories(Objects.requireNonNullElse(objectStoreDirectory, directory));
            long requiredBytes = (long) (appendedBytes * SPACE_FACTOR);
            long freeBytes = Files.getFileStore(objectDirectory).getUsableSpace();
            if (requiredBytes > freeBytes) {
                throw new IOException(
                        "the run stores about %s, but directory=%s has %s free; lower --rate or --duration"
                                .formatted(
                                        Output.formatSize(requiredBytes),
                                        objectDirectory,
                                        Output.formatSize(freeBytes)));
            }
            Map<String, String> allSettings = new TreeMap<>(settings);
            allSettings.putAll(overrides);
            var temporary = TemporaryCluster.start(directory, objectStoreDirectory, nodeCount, allSettings);
            temporary.getCluster().waitUntilWarmedUp();
            return new LocalBenchCluster(temporary);
        }
    }

    private LocalBenchCluster(TemporaryCluster temporary) {
        this.temporary = temporary;
        this.cluster = temporary.getCluster();
        this.faultControl = new LocalFaultControl(cluster);
    }

    @Override
    public ClientOptions getClientOptions() {
        return ClientOptions.DEFAULT.withCredentials(cluster.findAdminCredentials());
    }

    @Override
    public String getEndpoints() {
        return cluster.getEndpoints();
    }

    @Override
    public List<ProcessHandle> getNodeProcesses() throws IOException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (int nodeId : cluster.getSpec().getNodeIds()) {
            cluster.getNode(nodeId).findHandle().ifPresent(processes::add);
        }
        return processes;
    }

    @Override
    public List<ProcessHandle> getObjectStoreProcesses() throws IOException {
        return cluster.getObjectStore().findHandle().stream().toList();
    }

    @Override
    public List<String> listOutliers(Instant from, Instant to) throws IOException {
        return OutlierLines.listOutliers(cluster.getLogDirectory(), from, to);
    }

    @Override
    public String describeStorage() throws IOException {
        String type = Files.getFileStore(cluster.getDirectory()).type();
        return type.equals("tmpfs") ? "tmpfs (not durable)" : type;
    }

    @Override
    public Optional<FaultControl> findFaultControl() {
        return Optional.of(faultControl);
    }

    @Override
    public void close() {
        faultControl.close();
        temporary.close();
    }
}
