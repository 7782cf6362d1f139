package io.tierstream.journal.replica;

import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.message.JournalMessage.RelayTruncation;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.JournalLoad;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.Disk.FileInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's journal: stores the entries of all containers that write to it, and serves {@link Service#JOURNAL}. It starts
 * to serve once it has loaded its disk and a cluster view has confirmed the cluster id. Confined to its event loop,
 * including the constructor.
 */
public final class JournalReplica {
    private static final int MIN_FILE_BLOCK_COUNT = 16;
    private static final int HEARTBEATS_PER_TIMEOUT = 4;
    private static final int PREALLOCATED_MANIFEST_BYTES = 256 << 10;

    private final EventLoop loop;
    private final NodeInfo self;
    private final JournalConfig config;
    private final ServiceRegistry registry;
    private final Consumer<String> onOutOfService;
    private final MonitoredDisk monitoredDisk;
    private final EntryStore store;
    private final ReplicaServer server;
    private final TruncationRequester truncationRequester;
    private final Scrubber scrubber;
    private StoreLoader.@Nullable Result loaded;
    private @Nullable ClusterView view;
    private ServiceRegistry.@Nullable Registration registration;
    private @Nullable Timer tickTimer;
    private long tickCount;
    private long sampleNanos;
    private long sampleBytes;
    private double bytesPerSecond;
    private boolean closed;

    /**
     * Starts loading {@code disk}. The caller closes the disk after the replica.
     *
     * @param onOutOfService called at most once, with the cause, after the replica has closed itself: an I/O error, or a
     *     directory of another cluster or format version. The node should then drop its journal role.
     */
    public JournalReplica(
            EventLoop loop,
            NodeInfo self,
            JournalConfig config,
            Disk disk,
            ServiceRegistry registry,
            Consumer<String> onOutOfService) {
        if (config.fileBytes() < MIN_FILE_BLOCK_COUNT * disk.getBlockBytes()
                || config.batchBytes() < 2 * disk.getBlockBytes()) {
            throw new IllegalArgumentException(
                    "fileBytes=%d and batchBytes=%d need at least %d and 2 blocks of %d bytes"
                            .formatted(
                                    config.fileBytes(),
                                    config.batchBytes(),
                                    MIN_FILE_BLOCK_COUNT,
                                    disk.getBlockBytes()));
        }
        this.loop = loop;
        this.sampleNanos = loop.getNanos();
        this.self = self;
        this.config = config;
        this.registry = registry;
        this.onOutOfService = onOutOfService;
        this.monitoredDisk = new MonitoredDisk(loop, disk);
        this.store = new EntryStore(loop, config, monitoredDisk, this::handleStoreProgress);
        this.server = new ReplicaServer(self, store, monitoredDisk, this::relayTruncation);
        this.scrubber = new Scrubber(self.nodeId(), config, store);
        this.truncationRequester = new TruncationRequester(loop, self.nodeId(), config, store);
        new StoreLoader(monitoredDisk, store.getEntryIndex(), true, this::handleLoaded, this::leaveService).start(loop);
    }

    /** Returns the files that a replica with {@code config} uses first, with at most {@code maxDataBytes} of data files. */
    public static List<FileInfo> listFilesToPreallocate(JournalConfig config, long maxDataBytes) {
        long dataFileCount = Math.min(maxDataBytes, config.capacityBytes()) / config.fileBytes();
        List<FileInfo> files = new ArrayList<>();
        if (dataFileCount > 0) {
            ManifestWriter.FILE_NAMES.forEach(name -> files.add(new FileInfo(name, PREALLOCATED_MANIFEST_BYTES)));
            files.add(SyncMarks.describeFile(config.capacityBytes() / config.fileBytes()));
        }
        for (int fileIndex = 0; fileIndex < dataFileCount; fileIndex++) {
            files.add(new FileInfo(new DataFile(fileIndex, 0).name, config.fileBytes()));
        }
        return files;
    }

    /** Supplies the cluster id and the owners of containers. A view without a cluster id is ignored. */
    public void onViewChanged(ClusterView newView) {
        if (!newView.clusterId().isEmpty()) {
            view = newView;
            startIfReady();
        }
    }

    /** Returns for how long the disk has completed none of its pending writes. */
    long getStalledNanos() {
        return monitoredDisk.getStalledNanos();
    }

    public JournalLoad getLoad() {
        return isServing()
                ? new JournalLoad(
                        self.nodeId(), store.getCapacityBytes(), store.getFreeBytes(), store.getReservedBytes(), (long)
                                bytesPerSecond)
                : JournalLoad.createAbsent(self.nodeId());
    }

    boolean isServing() {
        return registration != null && !closed;
    }

    /** Returns how many times this process has reused a data file. Thread-safe. */
    public long getRecycledFileCount() {
        return store.getRecycledFileCount();
    }

    /** Releases connections, timers and buffers. Entries that were not acknowledged may or may not be on disk. */
    public void close() {
        closed = true;
        if (registration != null) {
            registration.cancel();
        }
        if (tickTimer != null) {
            tickTimer.cancel();
        }
        server.close();
        truncationRequester.close();
        scrubber.close();
        store.close();
    }

    private void handleLoaded(StoreLoader.Result result) {
        loaded = result;
        startIfReady();
    }

    private void startIfReady() {
        if (closed || loaded == null || view == null) {
            return;
        }
        StoreLoader.Result result = loaded;
        loaded = null;
        String storedClusterId = result.manifest().clusterId();
        if (!storedClusterId.isEmpty() && !storedClusterId.equals(view.clusterId())) {
            leaveService("the journal directory belongs to clusterId=%s, but this node joined clusterId=%s"
                    .formatted(storedClusterId, view.clusterId()));
            return;
        }
        store.start(result, view.clusterId(), self.getJournalIncarnation(), () -> {
            registration = registry.register(Service.JOURNAL, loop, server::acceptConnection);
            handleTick();
            scrubber.schedulePass();
        });
    }

    private void handleTick() {
        tickTimer = loop.schedule(config.tickNanos(), this::handleTick);
        long ticksPerHeartbeat = config.replicaTimeoutNanos() / config.tickNanos() / HEARTBEATS_PER_TIMEOUT;
        boolean heartbeat = tickCount++ % ticksPerHeartbeat == 0;
        sampleWriteRate();
        server.refreshSessions(heartbeat);
        truncationRequester.sendRequests(Objects.requireNonNull(view), heartbeat);
        if (heartbeat) {
            store.refreshManifest();
        }
    }

    /** A moving average with a time constant of one second. */
    private void sampleWriteRate() {
        double elapsedSeconds = (double) (loop.getNanos() - sampleNanos) / 1e9;
        bytesPerSecond = (bytesPerSecond + (double) (store.getWrittenBytes() - sampleBytes)) / (1 + elapsedSeconds);
        sampleNanos = loop.getNanos();
        sampleBytes = store.getWrittenBytes();
    }

    private void relayTruncation(RelayTruncation request, Consumer<Message> respond) {
        truncationRequester.relayRequest(Objects.requireNonNull(view), request, respond);
    }

    private void handleStoreProgress() {
        server.handleStoreProgress();
    }

    private void leaveService(String cause) {
        if (!closed) {
            close();
            onOutOfService.accept(cause);
        }
    }
}
