package io.tierstream.store.container;

import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.WorkReport.Commits;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.protocolserver.runtime.ScopedEventLoop;
import io.tierstream.store.append.WriterMemory;
import io.tierstream.store.catalog.BucketAccess;
import io.tierstream.store.catalog.ObjectKeys;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.group.GroupMemory;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.log.AppendClock;
import io.tierstream.store.log.ContainerBudget;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.EntryCache;
import io.tierstream.store.log.LoadShares;
import io.tierstream.store.log.LogRecovery;
import io.tierstream.store.log.LogWriter;
import io.tierstream.store.read.SubscriptionLimit;
import io.tierstream.store.restore.ManifestLoader;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.throttle.BacklogMemory;
import io.tierstream.store.throttle.SteadyRates;
import io.tierstream.store.tiering.TieringTarget;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One owner epoch of one container. It is confined to its event loop.
 *
 * <p>Transitions: recovering, then serving, then closed. It closes when its log is fenced or the node learns of a later
 * epoch, and is never reopened.
 */
public final class Container implements ContainerLog.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(Container.class);
    private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ScopedEventLoop loop;
    private final AppendClock clock;
    private final StoreConfig config;
    private final WriterMemory writerMemory;
    private final GroupMemory groupMemory;
    private final SubscriptionLimit subscriptionLimit;
    private final SteadyRates steadyRates;
    private final BacklogMemory backlogMemory;
    private final Executor lookupExecutor;
    private final String clusterId;
    private final Ownership ownership;
    private final BucketAccess bucketAccess;
    private final TieringTarget target;
    private final Consumer<ContainerStatus> statusListener;
    private final EntryCache cache = new EntryCache();
    private final Set<ClientConnection> connections = new LinkedHashSet<>();
    private final long startNanos;
    private final ContainerLog log;
    private final ContainerBudget budget;
    private final LoadShares loadShares;
    private final ManifestLoader manifestLoader;
    private final ServiceRegistry.Registration registration;
    private final CommitSampler commitSampler = new CommitSampler();

    /** Whether the generation can have an unfinished restore of format version 1 or 2, which no view shows. */
    private final boolean untrackedRestorePossible;

    private ContainerState state = new ContainerState();
    private @Nullable LogWriter servingWriter;
    private @Nullable ContainerServices services;
    private @Nullable LogRecovery replay;
    private LogRecovery.@Nullable Result replayResult;
    private long replayStartNanos;
    private long replayEndNanos;
    private long sampledBytes;
    private boolean logRecovered;
    private boolean ready;
    private boolean restorePending;
    private boolean closed;

    /** Starts recovery and accepts connections. {@code statusListener} is called on {@code sharedLoop}. */
    public Container(
            EventLoop sharedLoop,
            AppendClock clock,
            StoreEnvironment environment,
            Ownership ownership,
            ClusterView view,
            Consumer<ContainerStatus> statusListener) {
        this.loop = new ScopedEventLoop(sharedLoop);
        this.clock = clock;
        this.config = environment.config();
        this.writerMemory = environment.writerMemory();
        this.groupMemory = environment.groupMemory();
        this.subscriptionLimit = environment.subscriptionLimit();
        this.steadyRates = environment.steadyRates();
        this.backlogMemory = environment.backlogMemory();
        this.lookupExecutor = environment.lookupExecutor();
        this.clusterId = view.clusterId();
        this.ownership = ownership;
        this.statusListener = statusListener;
        this.startNanos = loop.getNanos();
        int containerId = ownership.containerId();
        this.bucketAccess = environment.bucketAccess();
        this.target = new TieringTarget(
                bucketAccess.openBucket(ownership.epoch()),
                environment.workers(),
                new ObjectKeys(containerId, ownership.epoch(), loop.getRandom().nextLong()));
        this.log = environment.logFactory().openLog(sharedLoop, containerId, ownership.epoch(), view, this);
        this.manifestLoader = new ManifestLoader(
                loop, new BucketClient(loop, target.objectStore(), environment.workers()), ownership, view);
        this.restorePending = view.pendingRestore() != null;
        this.untrackedRestorePossible = !restorePending && Generations.getGeneration(ownership.epoch()) > 0;
        this.loadShares = environment.loadShares();
        this.budget = new ContainerBudget(config, environment.memoryBytes(), log);
        this.registration =
                environment.registry().register(Service.ofContainer(containerId), sharedLoop, this::acceptConnection);
        updateBudget(view);
        reportStatusPeriodically();
    }

    public void onViewChanged(ClusterView view) {
        if (!closed) {
            restorePending = view.pendingRestore() != null;
            updateBudget(view);
            log.onViewChanged(view);
        }
    }

    /** Returns the progress of commits, which is as exact as the calls are frequent. */
    public Commits sampleCommits() {
        return servingWriter == null || closed
                ? Commits.IDLE
                : commitSampler.takeSample(
                        servingWriter, log.listLaggingNodeIds(), budget.isPaced(Priority.LOW), loop.getNanos());
    }

    /** Returns the recent mean time from the arrival of an append to its commit, or -1 before recovery. */
    public long sampleAppendNanos() {
        return services == null || closed ? -1 : services.getCommitProbe().sampleLatencyNanos();
    }

    @Override
    public void onReadable(long endIndex) {
        replayStartNanos = loop.getNanos();
        replay = new LogRecovery(loop, log, state, cache, endIndex, result -> {
            replayEndNanos = loop.getNanos();
            replayResult = result;
            startServingIfReady();
        });
        replay.start();
    }

    @Override
    public void onRecovered(long endIndex) {
        logRecovered = true;
        startServingIfReady();
    }

    @Override
    public void onCommitted(long endIndex) {
        if (services != null) {
            services.onCommitted(endIndex);
        }
    }

    @Override
    public void onTruncationRequested(long index) {
        if (services != null) {
            services.onTruncationRequested(index);
        }
    }

    @Override
    public void onFenced() {
        LOGGER.info("containerId={} epoch={} was fenced", ownership.containerId(), ownership.epoch());
        close();
    }

    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        registration.cancel();
        loadShares.removeContainer(this);
        manifestLoader.close();
        List.copyOf(connections).forEach(ClientConnection::close);
        if (services != null) {
            services.close();
        }
        if (replay != null) {
            replay.close();
        }
        log.close();
        loop.close();
        cache.evictEntries(Long.MAX_VALUE, 0);
        statusListener.accept(new ContainerStatus(ownership.containerId(), ownership.epoch(), false, 0, 0, ""));
    }

    /** The replay overlaps the registration of the log's first extent. */
    private void startServingIfReady() {
        if (logRecovered && replayResult != null) {
            onReplayed(replayResult);
        }
    }

    private void onReplayed(LogRecovery.Result recovery) {
        if (manifestLoader.isLoadNeeded(state)) {
            manifestLoader.loadManifest(loadedState -> {
                state = loadedState;
                sampledBytes = 0;
                startServing(recovery, true);
            });
        } else {
            startServing(recovery, false);
        }
    }

    /** A restored container logs its first manifest only after the restore has finished. */
    private boolean isRestorePending() {
        return restorePending || (untrackedRestorePossible && state.getCatalog().getConfirmedManifestKey() == null);
    }

    private void startServing(LogRecovery.Result recovery, boolean restored) {
        var writer = new LogWriter(loop, log, state, cache, config.entryBytes(), recovery);
        if (restored) {
            writer.appendCheckpoint();
        }
        var recoveredServices = new ContainerServices(
                new ContainerContext(loop, clock, config, budget, log, state, cache, writer),
                bucketAccess,
                target,
                clusterId,
                writerMemory,
                groupMemory,
                subscriptionLimit,
                steadyRates,
                backlogMemory,
                lookupExecutor,
                this::isRestorePending);
        services = recoveredServices;
        servingWriter = writer;
        replay = null;
        LOGGER.info(
                "containerId={} epoch={} recovered in {} ms: replayMillis={} endIndex={} checkpointBytes={}"
                        + " replayedBytes={} activeSegmentCount={}",
                ownership.containerId(),
                ownership.epoch(),
                TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - startNanos),
                TimeUnit.NANOSECONDS.toMillis(replayEndNanos - replayStartNanos),
                recovery.endIndex(),
                recovery.checkpointBytes(),
                recovery.replayedBytes(),
                state.getActiveSegmentCount());
        startConnectionsIfReady();
        recoveredServices.onCommitted(recovery.endIndex());
        reportStatus();
    }

    /** After a restart of all stores, the log may be an old copy. Any container may have the evidence of that. */
    private void startConnectionsIfReady() {
        ContainerServices recovered = services;
        if (!ready && recovered != null && getAwaitedComparison().isEmpty()) {
            ready = true;
            List.copyOf(connections).forEach(connection -> connection.start(recovered));
        }
    }

    private ConnectionHandler acceptConnection(Connection connection) {
        var client = new ClientConnection(connection, clusterId, connections::remove);
        connections.add(client);
        if (closed) {
            client.close();
        } else if (ready && services != null) {
            client.start(services);
        }
        return client;
    }

    private void updateBudget(ClusterView view) {
        budget.setLocalContainerCount((int) view.containers().stream()
                .filter(other -> other.nodeId() == ownership.nodeId())
                .count());
    }

    private void reportStatusPeriodically() {
        if (!closed) {
            long appendedBytes = state.getAppliedBytes();
            budget.setLoadShare(loadShares.recordBytes(this, appendedBytes - sampledBytes));
            sampledBytes = appendedBytes;
            if (services != null) {
                services.reportThrottling();
            }
            startConnectionsIfReady();
            reportStatus();
            loop.schedule(STATUS_INTERVAL_NANOS, this::reportStatusPeriodically);
        }
    }

    private void reportStatus() {
        String awaited = log.getAwaitedCondition();
        if (awaited.isEmpty()) {
            awaited = services == null ? manifestLoader.getAwaitedCondition() : getAwaitedComparison();
        }
        statusListener.accept(new ContainerStatus(
                ownership.containerId(),
                ownership.epoch(),
                ready,
                state.getActiveSegmentCount(),
                state.getUntieredBytes(),
                awaited));
    }

    private String getAwaitedComparison() {
        return bucketAccess.getFenceRegistry().getAwaitedComparison();
    }
}
