package io.tierstream.cli.cluster;

import io.tierstream.client.Credentials;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.s3emulator.S3EmulatorClient;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import io.tierstream.server.security.ClusterAuthority;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Node processes and an S3 emulator on loopback. All state is in one directory, so any process can open the cluster:
 *
 * <pre>
 * cluster.properties   the {@link ClusterSpec}
 * config/              node-N.properties, generated at each start
 * data/node-N/         a node's data directory, which holds nothing that the launcher needs
 * objects/             the emulator's default data directory
 * security/            the files of a {@link ClusterAuthority}, if the cluster is secured
 * logs/, pids/         one file for each process
 * </pre>
 *
 * <p>Thread-safe. {@link #start} and {@link #stop} also exclude those of other processes.
 */
public final class LocalCluster {
    private static final String SPEC_FILE_NAME = "cluster.properties";
    private static final String DATA_DIRECTORY_NAME = "data";
    private static final Duration START_TIMEOUT = Duration.ofSeconds(90);
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(200);

    private final Path directory;
    private final boolean temporary;
    private final ManagedProcess objectStore;
    private final List<ManagedProcess> nodes = new CopyOnWriteArrayList<>();
    private volatile ClusterSpec spec;
    private volatile boolean destroyed;

    /** Describes a cluster whose processes outlive this one. Creates {@code directory}, and starts nothing. */
    public LocalCluster(Path directory, ClusterSpec spec) throws IOException {
        this(directory, spec, false);
    }

    /** Describes a cluster whose processes end with this one if it is {@code temporary}. */
    LocalCluster(Path directory, ClusterSpec spec, boolean temporary) throws IOException {
        // The real path is the same for every spelling of the directory, and identifies the processes.
        this.directory = Files.createDirectories(directory).toRealPath();
        this.spec = spec;
        this.temporary = temporary;
        int port = spec.getObjectStorePort();
        objectStore = new ManagedProcess(
                this.directory,
                "object-store",
                List.of("object-store", "serve", "--port=" + port, "--data-dir=" + getObjectStoreDirectory()),
                List.of(port));
        spec.getNodeIds().forEach(this::addNodeProcess);
    }

    /** Returns whether a cluster has been started in {@code directory}. */
    public static boolean hasCluster(Path directory) {
        return Files.exists(directory.resolve(SPEC_FILE_NAME));
    }

    /** Opens the cluster that was started in {@code directory}, running or not. */
    public static LocalCluster openDirectory(Path directory) throws IOException {
        if (!hasCluster(directory)) {
            throw new IOException("directory=%s has no cluster; pass --dir, or run `tierstream cluster start`"
                    .formatted(directory.toAbsolutePath()));
        }
        return new LocalCluster(directory, ClusterSpec.readFile(directory.resolve(SPEC_FILE_NAME)));
    }

    public Path getDirectory() {
        return directory;
    }

    public Path getLogDirectory() {
        return Objects.requireNonNull(objectStore.getLogFile().getParent());
    }

    public ClusterSpec getSpec() {
        return spec;
    }

    /** Returns {@code host:port,...} of all nodes. */
    public String getEndpoints() {
        return spec.getEndpoints();
    }

    /** Returns the process of a node. Ids start at 1. */
    public ManagedProcess getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    public Path getNodeDataDirectory(int nodeId) {
        return directory.resolve(DATA_DIRECTORY_NAME).resolve("node-" + nodeId);
    }

    /** Returns the validated settings of a node. */
    public NodeConfig getNodeConfig(int nodeId) {
        return NodeConfig.of(getNodeSettings(nodeId));
    }

    public ClusterAuthority getAuthority() {
        return new ClusterAuthority(directory.resolve("security"));
    }

    /** Returns null unless the cluster is secured. */
    public @Nullable Credentials findAdminCredentials() {
        return spec.isSecure()
                ? Credentials.readFiles(
                        getAuthority().getCaFile(), getAuthority().getAdminTokenFile())
                : null;
    }

    /** Returns credentials that also work while the cluster accepts no token, or null unless it is secured. */
    public @Nullable Credentials findNodeCredentials() {
        return spec.isSecure()
                ? Credentials.ofNode(
                        getNodeConfig(1).getValue(Settings.SECURITY_DIRECTORY).orElseThrow())
                : null;
    }

    public ManagedProcess getObjectStore() {
        return objectStore;
    }

    /** Returns the directory in which the object {@code s3://bucket/key} is the file {@code bucket/key}. */
    public Path getObjectStoreDirectory() {
        return Objects.requireNonNullElse(spec.objectStoreDirectory(), directory.resolve("objects"));
    }

    public S3EmulatorClient createObjectStoreClient() {
        return new S3EmulatorClient(spec.getObjectStoreUrl());
    }

    /**
     * Starts the processes that are not running, saves the spec, and returns when appends work. After a failure, the
     * processes that this call started have ended, and the saved spec is the previous one.
     *
     * @return the processes that this call started
     */
    public synchronized List<ManagedProcess> start() throws IOException {
        validateSettings();
        try (FileChannel lockFile = openLockFile()) {
            lockFile.lock();
            List<ManagedProcess> stoppedProcesses = new ArrayList<>();
            for (ManagedProcess process : getProcesses()) {
                if (!process.isRunning()) {
                    process.checkPortsAreFree();
                    stoppedProcesses.add(process);
                }
            }
            startProcesses(stoppedProcesses);
            return stoppedProcesses;
        }
    }

    /** Launches one node of a cluster that has been started before, unless it is running. Does not wait for it. */
    public synchronized void launchNode(int nodeId) throws IOException {
        ManagedProcess node = getNode(nodeId);
        if (!destroyed && !node.isRunning()) {
            node.checkPortsAreFree();
            node.launch(temporary);
        }
    }

    /** Launches an additional node of a cluster that has been started, and returns its id. Does not wait for it. */
    public synchronized int addNode() throws IOException {
        spec = spec.withNodeCount(spec.nodeCount() + 1);
        addNodeProcess(spec.nodeCount());
        spec.writeFile(directory.resolve(SPEC_FILE_NAME));
        writeConfiguration();
        launchNode(spec.nodeCount());
        return spec.nodeCount();
    }

    /** Adds a setting for every node, which takes effect with the next {@link #start}. */
    public synchronized void addSetting(String name, String value) {
        Map<String, String> overrides = new TreeMap<>(spec.overrides());
        overrides.put(name, value);
        spec = new ClusterSpec(spec.nodeCount(), spec.basePort(), spec.objectStoreDirectory(), overrides);
    }

    /** Ends all processes, and keeps the data. */
    public synchronized void stop() throws IOException {
        try (FileChannel lockFile = openLockFile()) {
            lockFile.lock();
            ManagedProcess.terminateAll(nodes);
            ManagedProcess.terminateAll(List.of(objectStore));
        }
    }

    /** Aborts a concurrent {@link #start}, kills all processes and deletes all data. */
    void destroy() throws IOException {
        destroyed = true;
        synchronized (this) {
            for (ManagedProcess process : getProcesses().reversed()) {
                process.kill();
            }
            Directories.deleteRecursively(getObjectStoreDirectory());
            Directories.deleteRecursively(directory);
        }
    }

    /** Returns the emulator and then the nodes. */
    public List<ManagedProcess> getProcesses() {
        List<ManagedProcess> processes = new ArrayList<>(nodes);
        processes.addFirst(objectStore);
        return processes;
    }

    private void addNodeProcess(int nodeId) {
        List<String> arguments =
                List.of("node", "--config", getConfigFile(nodeId).toString());
        nodes.add(new ManagedProcess(directory, "node-" + nodeId, arguments, spec.getNodePorts(nodeId)));
    }

    /** Returns when no node runs the load of its warm-up, which may outlast the start, or after a timeout. */
    public void waitUntilWarmedUp() throws IOException {
        try (var probe = new ClusterProbe(getEndpoints(), findNodeCredentials())) {
            var _ = Polling.waitUntil(
                    () -> probe.fetchStatus(PROBE_TIMEOUT)
                            .filter(status -> status.warmingUpNodeIds().isEmpty())
                            .isPresent(),
                    START_TIMEOUT);
        }
    }

    private void validateSettings() {
        for (int nodeId : spec.getNodeIds()) {
            int replicationFactor = getNodeConfig(nodeId).getValue(Settings.REPLICATION_FACTOR);
            if (replicationFactor > spec.nodeCount()) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "setting %s=%d exceeds --nodes=%d"
                                .formatted(Settings.REPLICATION_FACTOR.name(), replicationFactor, spec.nodeCount()));
            }
        }
    }

    private void startProcesses(List<ManagedProcess> processes) throws IOException {
        Path specFile = directory.resolve(SPEC_FILE_NAME);
        // Saved before the launch, so that `cluster stop` finds the processes even if this one is killed.
        ClusterSpec previousSpec = hasCluster(directory) ? ClusterSpec.readFile(specFile) : null;
        Path dataDirectory = directory.resolve(DATA_DIRECTORY_NAME);
        boolean hadData = Files.exists(dataDirectory);
        spec.writeFile(specFile);
        try {
            writeConfiguration();
            for (ManagedProcess process : processes) {
                process.launch(temporary);
            }
            waitUntilReady(processes);
        } catch (IOException | RuntimeException exception) {
            for (ManagedProcess process : processes) {
                process.kill();
            }
            if (previousSpec != null) {
                previousSpec.writeFile(specFile);
            } else if (!hadData) {
                // The Raft logs name these ports, and would prevent a second attempt with other options.
                Directories.deleteRecursively(dataDirectory);
                Files.delete(specFile);
            }
            throw exception;
        }
    }

    private Map<String, String> getNodeSettings(int nodeId) {
        Map<String, String> settings = spec.getNodeSettings(nodeId, getNodeDataDirectory(nodeId));
        if (spec.isSecure()) {
            settings.put(
                    Settings.SECURITY_DIRECTORY.name(),
                    getAuthority().getNodeDirectory(ClusterSpec.HOST).toString());
        }
        return settings;
    }

    private void writeConfiguration() throws IOException {
        if (spec.isSecure()) {
            getAuthority().generateFiles(List.of(ClusterSpec.HOST));
        }
        Optional<String> bucket = getNodeConfig(1).getValue(Settings.OBJECT_STORE_BUCKET);
        Files.createDirectories(getObjectStoreDirectory().resolve(bucket.orElse("")));
        for (int nodeId : spec.getNodeIds()) {
            Directories.writeProperties(
                    getConfigFile(nodeId),
                    getNodeSettings(nodeId),
                    "Generated at each start. Change a setting with `tierstream cluster start --set KEY=VALUE`.");
        }
    }

    private void waitUntilReady(List<ManagedProcess> startedProcesses) throws IOException {
        try (var probe = new ClusterProbe(getEndpoints(), findNodeCredentials())) {
            if (!Polling.waitUntil(
                    () -> findPendingStep(startedProcesses, probe).isEmpty(), START_TIMEOUT)) {
                throw new IOException("the cluster was not ready within %d s: %s; see the logs in %s"
                        .formatted(
                                START_TIMEOUT.toSeconds(),
                                findPendingStep(startedProcesses, probe).orElse("its state is unstable"),
                                getLogDirectory()));
            }
        }
    }

    /** Describes the first step of the start-up that is incomplete. A node that ran before may be paused or down. */
    private Optional<String> findPendingStep(List<ManagedProcess> startedProcesses, ClusterProbe probe)
            throws IOException {
        if (destroyed) {
            throw new IOException("the cluster was deleted during start-up");
        }
        for (ManagedProcess process : startedProcesses) {
            process.checkNotExited();
        }
        for (ManagedProcess process : startedProcesses) {
            if (!process.isListening()) {
                return Optional.of(process.getName() + " is not listening");
            }
        }
        ClusterStatus status = probe.fetchStatus(PROBE_TIMEOUT).orElse(null);
        if (status == null || !ClusterProbe.hasLeader(status)) {
            return Optional.of(status == null ? "no controller answers" : "no controller leader: " + status.awaited());
        }
        for (Problem problem : status.problems()) {
            if (problem.code() == ProblemCode.BUCKET_DIVERGED) {
                throw new IOException(problem.message());
            }
            if (problem.code() == ProblemCode.TOKENS_UNAVAILABLE
                    && spec.getNodeIds().contains(problem.nodeId())
                    && startedProcesses.contains(getNode(problem.nodeId()))) {
                return Optional.of("node-%d: %s".formatted(problem.nodeId(), problem.message()));
            }
        }
        for (int nodeId : spec.getNodeIds()) {
            Member member = status.view().findMember(nodeId);
            if (startedProcesses.contains(getNode(nodeId)) && (member == null || !member.isRunning())) {
                return Optional.of("node-%d has not registered with the controller".formatted(nodeId));
            }
        }
        return ClusterProbe.areAllContainersReady(status)
                ? Optional.empty()
                : Optional.of("not all containers are ready: " + status.containers());
    }

    private Path getConfigFile(int nodeId) {
        return directory.resolve("config").resolve("node-" + nodeId + ".properties");
    }

    private FileChannel openLockFile() throws IOException {
        return FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
}
