package io.tierstream.store;

import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.WorkReport.Commits;
import io.tierstream.protocol.model.WorkReport.Delays;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.store.append.WriterMemory;
import io.tierstream.store.catalog.BucketAccess;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.container.Container;
import io.tierstream.store.container.StoreEnvironment;
import io.tierstream.store.group.GroupMemory;
import io.tierstream.store.log.AppendClock;
import io.tierstream.store.log.LoadShares;
import io.tierstream.store.read.SubscriptionLimit;
import io.tierstream.store.throttle.BacklogMemory;
import io.tierstream.store.throttle.SteadyRates;
import io.tierstream.store.tiering.WorkerProbe;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The containers that a node owns. It follows the cluster view: starts each container that is assigned to this
 * incarnation, on the least busy event loop, and closes those that have a later epoch. Call it from one thread.
 */
public final class SegmentStore {
    /** A container that reports this late has a blocked loop, and commits nothing. */
    private static final long MAX_SAMPLE_AGE_MILLIS = 1000;

    /** The load that every container counts for, so that those whose load is not known yet are spread too. */
    private static final long IDLE_CONTAINER_BYTES_PER_SECOND = 10_000_000;

    private final NodeInfo self;
    private final List<EventLoop> loops;
    private final Map<EventLoop, AppendClock> clocksByLoop = new HashMap<>();
    private final StoreEnvironment environment;
    private final List<LoopProbe> loopProbes;
    private final WorkerProbe workerProbe;
    private final Map<Integer, OwnedContainer> containers = new TreeMap<>();

    /** The epochs of a container share a loop, so that an earlier one cannot register its service after a later one. */
    private final Map<Integer, EventLoop> loopsByContainerId = new HashMap<>();

    private volatile long memoryLimitBytes = Long.MAX_VALUE;
    private boolean closed;

    public SegmentStore(
            NodeInfo self,
            StoreConfig config,
            List<EventLoop> containerLoops,
            ServiceRegistry registry,
            ContainerLog.Factory logFactory,
            BucketAccess bucketAccess,
            Executor workers,
            Executor lookupExecutor) {
        this.self = self;
        this.loops = List.copyOf(containerLoops);
        loops.forEach(loop -> clocksByLoop.put(loop, new AppendClock(loop)));
        this.loopProbes = loops.stream().map(LoopProbe::new).toList();
        this.workerProbe = new WorkerProbe(workers, () -> loops.getFirst().getNanos());
        this.environment = new StoreEnvironment(
                config,
                () -> Math.min(config.memoryBytes(), memoryLimitBytes),
                new WriterMemory(config.memoryBytes()),
                new GroupMemory(config.memoryBytes()),
                new SubscriptionLimit(config.memoryBytes()),
                new LoadShares(),
                new SteadyRates(),
                new BacklogMemory(config.memoryBytes()),
                registry,
                logFactory,
                bucketAccess,
                workers,
                lookupExecutor);
    }

    /** Applies a view that is newer than every earlier one. */
    public void onViewChanged(ClusterView view) {
        if (closed) {
            return;
        }
        for (Ownership ownership : view.containers()) {
            OwnedContainer current = containers.get(ownership.containerId());
            if (current != null && current.ownership.equals(ownership)) {
                current.execute(container -> container.onViewChanged(view));
                continue;
            }
            if (current != null) {
                containers.remove(ownership.containerId());
                current.execute(Container::close);
            }
            if (ownership.nodeId() == self.nodeId() && ownership.incarnation() == self.incarnation()) {
                EventLoop loop = loopsByContainerId.computeIfAbsent(ownership.containerId(), _ -> findLeastBusyLoop());
                var owned = new OwnedContainer(ownership, loop);
                containers.put(ownership.containerId(), owned);
                owned.start(view);
            }
        }
    }

    /** See {@link AppendClock#setClusterOffset}. A node calls it before it passes on the first view. */
    public void setClusterTimeOffset(long offsetMicros) {
        loops.forEach(loop -> Objects.requireNonNull(clocksByLoop.get(loop)).setClusterOffset(offsetMicros));
    }

    /** See {@link AppendClock#setMinTime}. */
    public void setMinAppendTime(long timeMicros) {
        loops.forEach(loop -> Objects.requireNonNull(clocksByLoop.get(loop)).setMinTime(timeMicros));
    }

    /** Makes the containers use at most {@code byteCount} of {@link StoreConfig#memoryBytes}, from their next commit on. */
    public void limitMemory(long byteCount) {
        memoryLimitBytes = byteCount;
    }

    public List<ContainerStatus> getContainerStatuses() {
        return containers.values().stream().map(owned -> owned.status).toList();
    }

    /** Returns the progress of the commits of all containers together. */
    public Commits getCommits() {
        long delayMillis = 0;
        long bytesPerSecond = 0;
        boolean journalHalfFull = false;
        Set<Integer> laggingNodeIds = new TreeSet<>();
        for (OwnedContainer owned : containers.values()) {
            Commits commits = owned.getCommits();
            delayMillis = Math.max(delayMillis, commits.delayMillis());
            bytesPerSecond += commits.bytesPerSecond();
            journalHalfFull |= commits.journalHalfFull();
            laggingNodeIds.addAll(commits.laggingNodeIds());
        }
        return new Commits(delayMillis, bytesPerSecond, List.copyOf(laggingNodeIds), journalHalfFull);
    }

    /** Returns the delays of all containers together. Each counts for the time of appends by its load. */
    public Delays measureDelays() {
        double appendNanosSum = 0;
        double loadSum = 0;
        for (OwnedContainer owned : containers.values()) {
            long appendNanos = owned.appendNanos;
            double load = appendNanos < 0 ? 0 : 1.0 + owned.commits.bytesPerSecond();
            appendNanosSum += load * appendNanos;
            loadSum += load;
        }
        LongSummaryStatistics loopMicros =
                loopProbes.stream().mapToLong(LoopProbe::getDelayMicros).summaryStatistics();
        return new Delays(
                loadSum == 0 ? -1 : TimeUnit.NANOSECONDS.toMicros((long) (appendNanosSum / loadSum)),
                loopMicros.getMin(),
                loopMicros.getMax(),
                TimeUnit.NANOSECONDS.toMicros(workerProbe.sampleDelayNanos()));
    }

    /** Closes every container on its loop. */
    public void close() {
        closed = true;
        loopProbes.forEach(LoopProbe::close);
        containers.values().forEach(owned -> owned.execute(Container::close));
        containers.clear();
    }

    private EventLoop findLeastBusyLoop() {
        return Collections.min(
                loops,
                Comparator.comparingLong(loop -> containers.values().stream()
                        .filter(owned -> owned.loop.equals(loop))
                        .mapToLong(owned -> IDLE_CONTAINER_BYTES_PER_SECOND + owned.commits.bytesPerSecond())
                        .sum()));
    }

    private final class OwnedContainer {
        final Ownership ownership;
        final EventLoop loop;
        volatile ContainerStatus status;
        volatile Commits commits = Commits.IDLE;
        volatile long appendNanos = -1;
        volatile long sampleNanos;

        /** Confined to {@link #loop}. */
        @Nullable
        Container container;

        OwnedContainer(Ownership ownership, EventLoop loop) {
            this.ownership = ownership;
            this.loop = loop;
            this.status = new ContainerStatus(ownership.containerId(), ownership.epoch(), false, 0, 0, "");
        }

        void start(ClusterView view) {
            AppendClock clock = Objects.requireNonNull(clocksByLoop.get(loop));
            loop.execute(
                    () -> container = new Container(loop, clock, environment, ownership, view, this::recordStatus));
        }

        Commits getCommits() {
            if (!status.ready()) {
                return Commits.IDLE;
            }
            long ageMillis = TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - sampleNanos);
            return ageMillis > MAX_SAMPLE_AGE_MILLIS ? new Commits(ageMillis, 0, List.of(), false) : commits;
        }

        private void recordStatus(ContainerStatus newStatus) {
            commits = container == null ? Commits.IDLE : container.sampleCommits();
            appendNanos = container == null ? -1 : container.sampleAppendNanos();
            sampleNanos = loop.getNanos();
            status = newStatus;
        }

        void execute(Consumer<Container> action) {
            loop.execute(() -> action.accept(Objects.requireNonNull(container)));
        }
    }
}
