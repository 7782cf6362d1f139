package io.tierstream.server.scratch;

import io.tierstream.client.reader.ReadMemory;
import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.iceberg.IcebergService;
import io.tierstream.iceberg.TableConfig;
import io.tierstream.journal.JournalConfig;
import io.tierstream.kafka.KafkaListener;
import io.tierstream.kafka.context.KafkaConfig;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.netty.NettyServer;
import io.tierstream.protocolserver.security.EdgeSecurity;
import io.tierstream.server.NodeAssembly;
import io.tierstream.server.NodeResources;
import io.tierstream.server.NodeSpec;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.HistoryConfig;
import io.tierstream.store.config.StoreConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A private cluster of one node, in this process and on a free loopback port, whose data is in memory and is discarded.
 * It runs the same code as a real node, which makes the JVM load and compile that code. Not thread-safe.
 */
public final class ScratchCluster {
    /** The prefix of the names of its threads, which marks its lines in the log. */
    public static final String THREAD_PREFIX = "warm-up-";

    private static final int NODE_ID = 0;
    private static final String HOST = "127.0.0.1";

    private static final long MEMORY_BYTES = 256 << 20;
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    /** Small, so that a recovery restores a checkpoint also after the few appends of a busy machine. */
    private static final long CHECKPOINT_INTERVAL_BYTES = 8 << 10;

    /** Moves entries to index pages at once, so that seeks read those. Compaction is disabled. */
    private static final CatalogConfig CATALOG_CONFIG = new CatalogConfig(
            CatalogConfig.DEFAULT.pageCapacity(),
            1,
            CatalogConfig.DEFAULT.maxBatchSlices(),
            TimeUnit.MILLISECONDS.toNanos(300),
            CatalogConfig.DEFAULT.deletionDelayNanos(),
            CatalogConfig.DEFAULT.orphanDelayNanos(),
            CatalogConfig.DEFAULT.compactionBytes(),
            CatalogConfig.DEFAULT.compactionAgeNanos(),
            0);

    /** Has tables, and merges a few chunks whose values compress to almost nothing. */
    private static final CatalogConfig TABLE_CATALOG_CONFIG = CatalogConfig.create(
                    TimeUnit.MILLISECONDS.toNanos(100),
                    CatalogConfig.DEFAULT.deletionDelayNanos(),
                    CatalogConfig.DEFAULT.compactionAgeNanos(),
                    0)
            .withTable(4 << 10, true);

    private final MemoryDisk disk = new MemoryDisk();
    private final MemoryObjectStore objectStore = new MemoryObjectStore();
    private final MemoryConsensus consensus = new MemoryConsensus(NODE_ID);
    private final Consumer<Throwable> errorHandler;
    private long incarnation;

    /** {@code errorHandler} receives, on any thread, a failure of the node. */
    public ScratchCluster(Consumer<Throwable> errorHandler) {
        this.errorHandler = errorHandler;
    }

    /** Starts the node, which recovers the data of earlier calls, passes its endpoint to {@code load}, and stops it. */
    public void runNode(Consumer<String> load) throws IOException {
        runNode(0, CATALOG_CONFIG, load);
    }

    /** As {@link #runNode(Consumer)} with Iceberg tables and merged chunks. */
    public void runTableNode(Consumer<String> load) throws IOException {
        runNode(0, TABLE_CATALOG_CONFIG, load);
    }

    /** As {@link #runNode(Consumer)} with a Kafka listener, whose endpoint is the second argument of {@code load}. */
    public void runKafkaNode(BiConsumer<String, String> load) throws IOException {
        int kafkaPort;
        try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
            kafkaPort = socket.getLocalPort();
        }
        runNode(kafkaPort, CATALOG_CONFIG, endpoint -> load.accept(endpoint, new Address(HOST, kafkaPort).toString()));
    }

    private void runNode(int kafkaPort, CatalogConfig catalog, Consumer<String> load) throws IOException {
        try (var runtime = new NettyRuntime(errorHandler)) {
            // A node that does not recognize its own address connects to itself through sockets. Runs alternate,
            // so that both kinds of connection, and the encoding of every recovery message, are compiled.
            NettyServer server = runtime.listen(HOST, 0, incarnation % 2 == 0 ? HOST : "localhost");
            var address = new Address(HOST, server.getAddress().port());
            var resources = new NodeResources(
                    name -> runtime.createLoop(THREAD_PREFIX + name),
                    server,
                    disk,
                    objectStore,
                    consensus,
                    runtime.createLoop(THREAD_PREFIX + "tiering"));
            NodeSpec spec = createSpec(address, kafkaPort, catalog);
            Consumer<ClusterView> viewListener = kafkaPort == 0
                    ? _ -> {}
                    : new KafkaListener(
                            new KafkaConfig(spec.self(), HOST, 1, 0),
                            resources.loopFactory(),
                            server,
                            server,
                            EdgeSecurity.DISABLED,
                            resources.workers(),
                            new ReadMemory(MEMORY_BYTES))::onViewChanged;
            var tables = new IcebergService(
                    runtime.createLoop(THREAD_PREFIX + "iceberg"),
                    server,
                    spec.self(),
                    new TableConfig(
                            catalog.tableEnabled(),
                            Duration.ofNanos(catalog.intervalNanos()),
                            Duration.ofNanos(catalog.deletionDelayNanos())),
                    _ -> objectStore);
            var assembly = new NodeAssembly(
                    spec, resources, new AssemblyListener(viewListener.andThen(tables::onViewChanged)));
            try {
                load.accept(address.toString());
            } finally {
                tables.close();
                var closed = new CompletableFuture<Boolean>();
                assembly.close(() -> closed.complete(true));
                closed.completeOnTimeout(false, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join();
            }
        }
    }

    private NodeSpec createSpec(Address address, int kafkaPort, CatalogConfig catalog) {
        return new NodeSpec(
                new NodeInfo(NODE_ID, ++incarnation, address, "scratch", List.of(Role.values()), 1, kafkaPort, null),
                "",
                "",
                ControllerConfig.createDefault(List.of(new ControllerConfig.Voter(NODE_ID, address))),
                JournalConfig.createDefault(1, JournalConfig.MIN_CAPACITY_BYTES),
                StoreConfig.createDefault(MEMORY_BYTES)
                        .withCatalog(catalog)
                        .withCheckpointIntervalBytes(CHECKPOINT_INTERVAL_BYTES),
                HistoryConfig.createDefault(MEMORY_BYTES));
    }

    private final class AssemblyListener implements NodeAssembly.Listener {
        private final Consumer<ClusterView> viewListener;

        AssemblyListener(Consumer<ClusterView> viewListener) {
            this.viewListener = viewListener;
        }

        @Override
        public void onViewChanged(ClusterView view) {
            viewListener.accept(view);
        }

        @Override
        public void onClusterJoined(String clusterId) {}

        @Override
        public void onJournalProblemChanged(String cause) {
            errorHandler.accept(new IOException(cause));
        }

        @Override
        public void onRefused(TierstreamException cause) {
            errorHandler.accept(cause);
        }
    }
}
