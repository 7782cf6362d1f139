package io.tierstream.cli.bench;

import io.tierstream.bench.FaultControl;
import io.tierstream.bench.FaultControl.ObjectStoreCounters;
import io.tierstream.bench.FaultControl.ObjectStoreFaults;
import io.tierstream.cli.cluster.ClusterProbe;
import io.tierstream.cli.cluster.Directories;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.MetricsMessage.ContainerMetrics;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.s3emulator.EmulatorCounters;
import io.tierstream.s3emulator.FaultSettings;
import io.tierstream.server.config.Settings;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Injects faults into a local cluster, with signals and file operations. */
final class LocalFaultControl implements FaultControl, AutoCloseable {
    private static final int MAX_FLIP_COUNT_EXPONENT = 10;

    private final LocalCluster cluster;
    private final ClusterProbe probe;

    LocalFaultControl(LocalCluster cluster) {
        this.cluster = cluster;
        this.probe = new ClusterProbe(cluster.getEndpoints(), cluster.findAdminCredentials());
    }

    @Override
    public List<Integer> getNodeIds() {
        return cluster.getSpec().getNodeIds();
    }

    @Override
    public int getReplicationFactor() {
        return cluster.getNodeConfig(1).getValue(Settings.REPLICATION_FACTOR);
    }

    @Override
    public boolean isNodeRunning(int nodeId) throws IOException {
        return cluster.getNode(nodeId).isRunning();
    }

    @Override
    public void killNode(int nodeId) throws IOException {
        cluster.getNode(nodeId).kill();
    }

    @Override
    public void stopNode(int nodeId) throws IOException {
        cluster.getNode(nodeId).terminate();
    }

    @Override
    public void pauseNode(int nodeId) throws IOException {
        cluster.getNode(nodeId).pause();
    }

    @Override
    public void resumeNode(int nodeId) throws IOException {
        cluster.getNode(nodeId).resume();
    }

    @Override
    public void startNode(int nodeId) throws IOException {
        cluster.launchNode(nodeId);
    }

    @Override
    public int addNode() throws IOException {
        return cluster.addNode();
    }

    @Override
    public void wipeDisk(int nodeId) throws IOException {
        Directories.deleteRecursively(cluster.getNodeDataDirectory(nodeId));
    }

    @Override
    public void saveDiskCopy(int nodeId) throws IOException {
        Directories.deleteRecursively(getCopyDirectory(nodeId));
        Directories.copyRecursively(cluster.getNodeDataDirectory(nodeId), getCopyDirectory(nodeId));
    }

    @Override
    public void restoreDiskCopy(int nodeId) throws IOException {
        wipeDisk(nodeId);
        Files.move(getCopyDirectory(nodeId), cluster.getNodeDataDirectory(nodeId));
    }

    @Override
    public void corruptJournal(int nodeId, RandomGenerator random) throws IOException {
        List<Path> files;
        try (Stream<Path> paths =
                Files.list(cluster.getNodeDataDirectory(nodeId).resolve("journal"))) {
            files = paths.filter(path -> path.toFile().length() > 0).sorted().toList();
        }
        for (int count = 1 << random.nextInt(MAX_FLIP_COUNT_EXPONENT); count > 0; count--) {
            try (var file =
                    new RandomAccessFile(files.get(random.nextInt(files.size())).toFile(), "rw")) {
                long position = random.nextLong(file.length());
                file.seek(position);
                int flippedByte = file.read() ^ (1 << random.nextInt(Byte.SIZE));
                file.seek(position);
                file.write(flippedByte);
            }
        }
    }

    @Override
    public void pauseObjectStore() throws IOException {
        cluster.getObjectStore().pause();
    }

    @Override
    public void resumeObjectStore() throws IOException {
        cluster.getObjectStore().resume();
    }

    @Override
    public void restartObjectStore() throws IOException {
        cluster.getObjectStore().kill();
        cluster.start();
    }

    @Override
    public void setObjectStoreFaults(ObjectStoreFaults faults) throws IOException {
        cluster.createObjectStoreClient()
                .setFaults(new FaultSettings(
                        faults.putLatency(), faults.getLatency(), faults.writeBytesPerSecond(), faults.errorRate()));
    }

    @Override
    public ObjectStoreCounters getObjectStoreCounters() throws IOException {
        EmulatorCounters counters = cluster.createObjectStoreClient().getCounters();
        return new ObjectStoreCounters(
                counters.putCount(),
                counters.putBytes(),
                counters.getCount(),
                counters.getBytes(),
                counters.copiedBytes());
    }

    @Override
    public Optional<ClusterStatus> fetchStatus(Duration timeout) {
        return probe.fetchStatus(timeout);
    }

    @Override
    public List<ContainerMetrics> fetchContainerMetrics(ClusterView view, Duration timeout) {
        return probe.fetchContainerMetrics(view, timeout);
    }

    @Override
    public Path getDataDirectory(int nodeId) {
        return cluster.getNodeDataDirectory(nodeId);
    }

    @Override
    public Path getBucketDirectory() {
        return cluster.getObjectStoreDirectory()
                .resolve(cluster.getNodeConfig(1)
                        .getValue(Settings.OBJECT_STORE_BUCKET)
                        .orElseThrow());
    }

    @Override
    public Path saveLogs() throws IOException {
        Path directory = cluster.getDirectory();
        Path copy = directory.resolveSibling(directory.getFileName() + "-logs");
        Directories.deleteRecursively(copy);
        Directories.copyRecursively(cluster.getLogDirectory(), copy);
        return copy;
    }

    @Override
    public void close() {
        probe.close();
    }

    private Path getCopyDirectory(int nodeId) {
        Path directory = cluster.getNodeDataDirectory(nodeId);
        return directory.resolveSibling(directory.getFileName() + "-copy");
    }
}
