package io.tierstream.server;

import static java.util.Objects.requireNonNull;

import io.netty.util.internal.PlatformDependent;
import io.tierstream.client.reader.ReadMemory;
import io.tierstream.compression.SequenceLibrary;
import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.ratis.RatisConfig;
import io.tierstream.controller.ratis.RatisConsensus;
import io.tierstream.http.HttpConfig;
import io.tierstream.http.HttpListener;
import io.tierstream.iceberg.IcebergService;
import io.tierstream.iceberg.TableConfig;
import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.disk.FileDisk;
import io.tierstream.journal.replica.JournalReplica;
import io.tierstream.kafka.KafkaListener;
import io.tierstream.kafka.context.KafkaConfig;
import io.tierstream.protocol.message.ControllerMessage.StatePosition;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.netty.NettyServer;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import io.tierstream.server.config.Voter;
import io.tierstream.server.objectstore.BackgroundThreads;
import io.tierstream.server.objectstore.BucketSet;
import io.tierstream.server.objectstore.S3ObjectStore;
import io.tierstream.server.objectstore.S3Settings;
import io.tierstream.server.objectstore.SecurityModeGuard;
import io.tierstream.server.objectstore.TimeSlice;
import io.tierstream.text.Units;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystemException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: a {@link NodeAssembly} on real threads, sockets, files, Raft and S3. Thread-safe. */
public final class NodeProcess implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);

    /** A loop that uses less of its core has the time for all its work. See {@code journal/container-packing.md}. */
    private static final int SIDE_THREAD_CPU_PERCENT = 35;

    /** Covers a drain in steps and a recovery. A node normally waits this long only when the others are stopping too. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

    /** Exceeds the read memory, whose large responses are part of the backlog. */
    private static final long MIN_BACKLOG_BYTES = 128 << 20;

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(5);

    /** Covers the restart of another node. With the termination, it is below the 30 s that supervisors commonly allow. */
    private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(20);

    private final NodeConfig config;
    private final Consumer<Throwable> fatalErrorHandler;
    private final ResourceStack resources;
    private final DataDirectory dataDirectory;
    private final ExecutorService workers;
    private final RetryingWriter identityWriter;
    private final PositionWriter positionWriter;
    private final NodeSecurity security;
    private final NodeAssembly assembly;
    private @Nullable KafkaListener kafkaListener;
    private @Nullable HttpListener httpListener;
    private @Nullable IcebergService icebergService;
    private final CompletableFuture<LongFunction<ObjectStore>> guardedBucket = new CompletableFuture<>();

    private NodeProcess(NodeConfig config, Consumer<Throwable> fatalErrorHandler, ResourceStack resources)
            throws IOException, ExecutionException {
        this.config = config;
        this.fatalErrorHandler = fatalErrorHandler;
        this.resources = resources;
        checkMemoryBudget(config.getValue(Settings.MEMORY_BUDGET));
        this.dataDirectory = resources.addResource(
                DataDirectory.open(config.getValue(Settings.DATA_DIRECTORY), config.getValue(Settings.NODE_ID)));
        this.identityWriter = resources.addResource(new RetryingWriter());
        this.positionWriter = resources.addResource(new PositionWriter(dataDirectory.getPositionPath()));
        this.security = resources.addResource(new NodeSecurity(config));
        dataDirectory.recordSecurity(config.getValue(Settings.SECURITY_ENABLED));
        this.workers = resources.addResource(createWorkers());
        NodeSpec spec = NodeSpec.of(
                config,
                chooseJournalCapacity(),
                new SecureRandom().nextLong(1, Long.MAX_VALUE),
                dataDirectory.getClusterId(),
                dataDirectory.getVoters());
        this.assembly = new NodeAssembly(spec, openResources(spec.self(), spec.journal()), new AssemblyListener());
        resources.addResource((AutoCloseable) () -> waitForCallback(assembly::close, CLOSE_TIMEOUT));
        resources.addResource(new MemoryGovernor(config.getValue(Settings.MEMORY_BUDGET), assembly::limitStoreMemory));
        if (icebergService != null) {
            resources.addResource((AutoCloseable) icebergService::close);
        }
        security.startTokenUpdates(assembly, dataDirectory, workers);
        LOGGER.info("Started {}", spec.self());
    }

    /**
     * Starts a node, and returns without waiting for it to join its cluster.
     *
     * @param fatalErrorHandler receives, on any thread, a defect or refusal after which the node must not continue
     * @throws TierstreamException when a resource cannot be opened; nothing then stays open
     */
    public static NodeProcess start(NodeConfig config, Consumer<Throwable> fatalErrorHandler) {
        var resources = new ResourceStack();
        try {
            return new NodeProcess(config, fatalErrorHandler, resources);
        } catch (IOException | ExecutionException | TierstreamException exception) {
            resources.close();
            Throwable cause =
                    exception instanceof ExecutionException ? requireNonNull(exception.getCause()) : exception;
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "node.id=%d cannot start: %s".formatted(config.getValue(Settings.NODE_ID), describeError(cause)),
                    cause);
        }
    }

    /**
     * Runs a node as the whole JVM, and never returns. SIGTERM or SIGINT drains the node and exits with status 0. A fatal
     * error is logged and halts the JVM with status 1, so that the cluster fails over as after a crash.
     *
     * @param warmUp until it completes, the node receives only containers that have lost their owner
     * @throws TierstreamException as {@link #start} does
     */
    public static void runUntilTerminated(NodeConfig config, CompletableFuture<?> warmUp) {
        AddressSpaceHolder.startProcess();
        TimeSlice.SHORTEST.applyToCollector();
        NettyRuntime.getLargeBufferPool()
                .enableReserve(Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("buffer-reserve").daemon().factory()));
        TimeSlice.SHORT.applyToCurrentThread();
        NodeProcess node = start(config, NodeProcess::haltOnError);
        node.assembly.setWarmingUp(true);
        warmUp.whenComplete((_, _) -> {
            node.assembly.setWarmingUp(false);
            BackgroundThreads.lowerCompilerPriority();
        });
        Runtime.getRuntime().addShutdownHook(new Thread(node::terminate, "shutdown"));
        new CompletableFuture<Void>().join();
    }

    /** Hands this node's containers to other nodes, waiting only briefly for them, and then closes it. */
    public void drainAndClose() {
        if (!waitForCallback(assembly::startDrain, DRAIN_TIMEOUT)) {
            LOGGER.info("The containers were not handed over within {}", Units.formatDuration(DRAIN_TIMEOUT));
        }
        close();
    }

    /** Stops the node without a drain. Nothing that was acknowledged depends on an orderly stop. */
    @Override
    public void close() {
        resources.close();
    }

    /** A full journal only throttles writers. A full file system would stop every replica in an object store outage. */
    private long chooseJournalCapacity() throws IOException {
        long configuredBytes = config.getValue(Settings.JOURNAL_CAPACITY);
        long spaceBytes = Math.max(dataDirectory.measureJournalSpace(), Settings.MIN_JOURNAL_CAPACITY_BYTES);
        if (!config.hasRole(Role.JOURNAL) || configuredBytes <= spaceBytes) {
            return configuredBytes;
        }
        LOGGER.warn(
                "journal.capacity={} exceeds the free space of data.directory; using {} MiB",
                Units.formatBytes(configuredBytes),
                spaceBytes >> 20);
        return spaceBytes;
    }

    private static void checkMemoryBudget(long budgetBytes) {
        long limitBytes = PlatformDependent.maxDirectMemory();
        if (budgetBytes > limitBytes) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "memory.budget=%s exceeds the direct memory limit of %s; raise -XX:MaxDirectMemorySize"
                            .formatted(Units.formatBytes(budgetBytes), Units.formatBytes(limitBytes)));
        }
    }

    /** Opens the slow resources in parallel, and the event loops last, so that the loops are closed before them. */
    private NodeResources openResources(NodeInfo self, JournalConfig journalConfig)
            throws IOException, ExecutionException {
        var runtime = new NettyRuntime(fatalErrorHandler, security.getNodePortTls());
        runtime.setMaxBacklogBytes(Math.max(config.getValue(Settings.MEMORY_BUDGET) / 8, MIN_BACKLOG_BYTES));
        var raftResources = new ResourceStack();
        try (ExecutorService starter = Executors.newCachedThreadPool()) {
            Future<@Nullable RatisConsensus> consensus = starter.submit(() -> openConsensus(raftResources));
            Future<@Nullable ObjectStore> objectStore =
                    starter.submit(() -> openObjectStore(runtime.getProblemRegistry()));
            Future<@Nullable FileDisk> disk = starter.submit(() -> openDisk(journalConfig));
            DescriptorTable.reserveCapacity();
            runtime.enableSideThreads(SIDE_THREAD_CPU_PERCENT, new DescriptorDuplicator());
            NettyServer server = runtime.listen(
                    config.getValue(Settings.LISTEN_HOST),
                    config.getValue(Settings.LISTEN_PORT),
                    config.getValue(Settings.ADVERTISED_HOST));
            var readMemory = new ReadMemory(Runtime.getRuntime().maxMemory() / 8);
            if (self.httpUrl() != null) {
                var httpConfig = new HttpConfig(
                        self,
                        config.getValue(Settings.LISTEN_HOST),
                        config.getValue(Settings.HTTP_PORT),
                        config.getValue(Settings.HTTP_LOOP_COUNT),
                        findOtherEndpoints(config));
                httpListener = new HttpListener(
                        httpConfig,
                        runtime::createLoop,
                        server,
                        security.createEdgeSecurity(),
                        createDecoders(
                                "http",
                                Math.min(Runtime.getRuntime().availableProcessors(), 2 * httpConfig.loopCount())),
                        readMemory);
            }
            ServiceRegistry registry = security.protectServer(server);
            if (self.kafkaPort() > 0) {
                kafkaListener = openKafkaListener(self, runtime, server, registry, readMemory);
            }
            if (config.hasRole(Role.STORE)) {
                icebergService = createIcebergService(self, runtime, registry);
            }
            return new NodeResources(
                    name -> createLoop(runtime, name),
                    registry,
                    disk.get(),
                    objectStore.get(),
                    consensus.get(),
                    workers);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("the starting thread was interrupted", exception);
        } finally {
            // Closing the S3 client can take a second, in which a Raft server without its controller could win an
            // election.
            resources.addResource(raftResources);
            resources.addResource(runtime);
        }
    }

    private IcebergService createIcebergService(NodeInfo self, NettyRuntime runtime, ServiceRegistry registry) {
        var tableConfig = new TableConfig(
                config.getValue(Settings.TABLE_ENABLED),
                config.getValue(Settings.CATALOG_INTERVAL),
                config.getValue(Settings.DELETION_DELAY));
        return new IcebergService(
                createBackgroundLoop(runtime, "iceberg"),
                registry,
                self,
                tableConfig,
                epoch -> guardedBucket.resultNow().apply(epoch));
    }

    private static EventLoop createLoop(NettyRuntime runtime, String name) {
        if (name.equals(NodeAssembly.HISTORY_LOOP_NAME)) {
            return createBackgroundLoop(runtime, name);
        }
        EventLoop loop = runtime.createLoop(name);
        if (name.equals(NodeAssembly.JOURNAL_LOOP_NAME)) {
            loop.execute(TimeSlice.SHORTEST::applyToCurrentThread); // It starts the disk's threads.
        }
        return loop;
    }

    private static EventLoop createBackgroundLoop(NettyRuntime runtime, String name) {
        EventLoop loop = runtime.createLoop(name);
        loop.execute(BackgroundThreads::lowerPriority);
        return loop;
    }

    private KafkaListener openKafkaListener(
            NodeInfo self, NettyRuntime runtime, NettyServer server, ServiceRegistry registry, ReadMemory readMemory)
            throws IOException {
        var kafkaConfig = new KafkaConfig(
                self,
                config.getValue(Settings.LISTEN_HOST),
                config.getValue(Settings.KAFKA_LOOP_COUNT),
                config.getValue(Settings.KAFKA_AUTO_CREATE_PARTITIONS));
        return new KafkaListener(
                kafkaConfig,
                runtime::createLoop,
                server,
                registry,
                security.createEdgeSecurity(),
                createDecoders("kafka", kafkaConfig.loopCount()),
                readMemory);
    }

    private ExecutorService createDecoders(String listenerName, int threadCount) {
        return resources.addResource(Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().name(listenerName + "-decoder-", 0).daemon().factory()));
    }

    private @Nullable RatisConsensus openConsensus(ResourceStack raftResources) throws IOException {
        if (!config.hasRole(Role.CONTROLLER)) {
            return null;
        }
        var ratisConfig = new RatisConfig(
                config.getValue(Settings.NODE_ID),
                config.getValue(Settings.VOTERS).stream().collect(Collectors.toMap(Voter::nodeId, Voter::raftAddress)),
                config.getValue(Settings.LISTEN_HOST),
                dataDirectory.getRaftPath(),
                security.getRaftPortTls());
        return raftResources.addResource(new RatisConsensus(ratisConfig, fatalErrorHandler));
    }

    private @Nullable ObjectStore openObjectStore(ProblemRegistry problems) {
        if (!config.hasRole(Role.STORE)) {
            return null;
        }
        SequenceLibrary.loadLibrary(); // A failure at its first use would stop the node under load.
        var objectStore = openBuckets(config, resources, problems);
        // Reports a wrong setting now, and loads the SDK, which takes over a second, before the first upload.
        var _ = objectStore.listKeys("start-up-check/", "").exceptionally(failure -> {
            LOGGER.warn("The object store does not answer yet: {}", failure.getMessage());
            return List.of();
        });
        return new SecurityModeGuard(objectStore, config.getValue(Settings.SECURITY_ENABLED));
    }

    /** Opens the bucket and the extra buckets of {@code config}, which {@code resources} closes. */
    static ObjectStore openBuckets(NodeConfig config, ResourceStack resources, ProblemRegistry problems) {
        List<S3Settings> settings = new ArrayList<>();
        settings.add(S3Settings.ofNode(
                config,
                config.getValue(Settings.OBJECT_STORE_ENDPOINT).orElseThrow(),
                config.getValue(Settings.OBJECT_STORE_BUCKET).orElseThrow()));
        for (URI url : config.getValue(Settings.OBJECT_STORE_EXTRA_BUCKETS).orElse(List.of())) {
            settings.add(S3Settings.ofNode(config, url.resolve("/"), getBucketName(url)));
        }
        List<ObjectStore> buckets = settings.stream()
                .<ObjectStore>map(bucket -> resources.addResource(new S3ObjectStore(bucket)))
                .toList();
        List<String> locations = settings.stream()
                .map(bucket -> bucket.endpoint().resolve("/") + bucket.bucket())
                .toList();
        return new BucketSet(buckets, locations, System::nanoTime, problems);
    }

    /** Returns the endpoint of each extra bucket that is not at that of the first. */
    private static Map<String, URI> findOtherEndpoints(NodeConfig config) {
        Optional<URI> firstEndpoint =
                config.getValue(Settings.OBJECT_STORE_ENDPOINT).map(url -> url.resolve("/"));
        Map<String, URI> endpointsByBucket = new TreeMap<>();
        for (URI url : config.getValue(Settings.OBJECT_STORE_EXTRA_BUCKETS).orElse(List.of())) {
            if (!firstEndpoint.equals(Optional.of(url.resolve("/")))) {
                endpointsByBucket.put(getBucketName(url), url.resolve("/"));
            }
        }
        return endpointsByBucket;
    }

    private static String getBucketName(URI url) {
        return url.getPath().replace("/", "");
    }

    private @Nullable FileDisk openDisk(JournalConfig journalConfig) throws IOException {
        if (!config.hasRole(Role.JOURNAL)) {
            return null;
        }
        FileDisk disk = resources.addResource(
                FileDisk.create(dataDirectory.getJournalPath(), config.getValue(Settings.DIRECT_IO)));
        disk.preallocateFiles(
                JournalReplica.listFilesToPreallocate(journalConfig, config.getValue(Settings.JOURNAL_PREALLOCATION)));
        return disk;
    }

    /** The queue needs no bound of its own, because the store charges each queued window to its memory budget. */
    private ExecutorService createWorkers() {
        return Executors.newFixedThreadPool(
                config.getValue(Settings.TIERING_WORKER_COUNT),
                BackgroundThreads.wrapFactory(Thread.ofPlatform()
                        .name("tiering-", 0)
                        .daemon()
                        .uncaughtExceptionHandler((thread, error) -> fatalErrorHandler.accept(error))
                        .factory()));
    }

    private void terminate() {
        LOGGER.info("Stopping");
        if (!waitForCallback(assembly::waitUntilStoppable, QUORUM_TIMEOUT)) {
            LOGGER.warn(
                    "Stopping after {}, although a quorum may still need this node",
                    Units.formatDuration(QUORUM_TIMEOUT));
        }
        waitForCallback(
                onStopped -> Thread.ofPlatform().name("stop").start(() -> {
                    drainAndClose();
                    onStopped.run();
                }),
                TERMINATION_TIMEOUT);
        LOGGER.info("Stopped");
        Runtime.getRuntime().halt(0);
    }

    /** Starts {@code operation}, and returns whether it has run its callback within {@code timeout}. */
    private static boolean waitForCallback(Consumer<Runnable> operation, Duration timeout) {
        var completed = new CompletableFuture<Boolean>();
        operation.accept(() -> completed.complete(true));
        return completed
                .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private static void haltOnError(Throwable error) {
        try {
            if (error instanceof NodeRefusedException || error instanceof IOException) {
                LOGGER.error("Halting: {}", describeError(error));
            } else {
                LOGGER.error("Halting after a fatal error", error);
            }
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    /** The message of a {@link FileSystemException} is often only a path, so its type is included. */
    private static String describeError(Throwable error) {
        String message = error.getMessage();
        return message == null || error instanceof FileSystemException ? error.toString() : message;
    }

    /** An expected reason to stop, which is logged without a stack trace. */
    private static final class NodeRefusedException extends Exception {
        private static final long serialVersionUID = 1;

        NodeRefusedException(TierstreamException cause) {
            super(
                    (cause.getCode() == ErrorCode.FOREIGN_BUCKET ? "" : "the controller refused this node: ")
                            + cause.getMessage(),
                    cause);
        }
    }

    private final class AssemblyListener implements NodeAssembly.Listener {

        @Override
        public void onClusterJoined(String clusterId) {
            LOGGER.info("Joined clusterId={}", clusterId);
            identityWriter.submitWrite(() -> dataDirectory.saveClusterId(clusterId));
        }

        @Override
        public void onVotersChanged(List<ControllerConfig.Voter> voters) {
            identityWriter.submitWrite(() -> dataDirectory.saveVoters(voters));
        }

        @Override
        public List<ControllerConfig.Voter> loadVoters() {
            return dataDirectory.getVoters();
        }

        @Override
        public @Nullable StatePosition loadPosition() {
            return positionWriter.getInitialPosition();
        }

        @Override
        public void onPositionChanged(StatePosition position) {
            positionWriter.submitPosition(position);
        }

        @Override
        public void flushPosition(Runnable callback) {
            positionWriter.flushPosition(callback);
        }

        @Override
        public void onBucketOpened(LongFunction<ObjectStore> bucketByEpoch) {
            guardedBucket.complete(bucketByEpoch);
        }

        @Override
        public void onViewChanged(ClusterView view) {
            if (view.featureLevel() > dataDirectory.getFormatVersion()) {
                identityWriter.submitWrite(() -> dataDirectory.saveFormatVersion(view.featureLevel()));
            }
            if (icebergService != null) {
                icebergService.onViewChanged(view);
            }
            if (httpListener != null) {
                httpListener.onViewChanged(view);
            }
            if (kafkaListener != null) {
                kafkaListener.onViewChanged(view);
            }
        }

        @Override
        public void onClusterTimeSampled(long offsetMicros) {
            if (httpListener != null) {
                httpListener.setClusterTimeOffset(offsetMicros);
            }
        }

        @Override
        public void onRefused(TierstreamException cause) {
            fatalErrorHandler.accept(new NodeRefusedException(cause));
        }
    }
}
