package io.tierstream.server;

import static java.util.Objects.requireNonNull;

import io.tierstream.controller.Controller;
import io.tierstream.controller.NodeAgent;
import io.tierstream.controller.RevocationRecords;
import io.tierstream.controller.TokenSynchronizer;
import io.tierstream.controller.TokenSynchronizer.LegacyFile;
import io.tierstream.controller.clock.ClockSynchronizer;
import io.tierstream.controller.config.ControllerConfig.Voter;
import io.tierstream.journal.log.JournalLoadTable;
import io.tierstream.journal.log.ReplicatedLogFactory;
import io.tierstream.journal.replica.ReplicaSupervisor;
import io.tierstream.protocol.message.ControllerMessage.StatePosition;
import io.tierstream.protocol.message.FenceMessage.FenceReport;
import io.tierstream.protocol.message.FenceMessage.FenceState;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.JournalLoad;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.protocolserver.security.AccessControl;
import io.tierstream.server.objectstore.ObjectStoreMonitor;
import io.tierstream.store.HistoryService;
import io.tierstream.store.SegmentStore;
import io.tierstream.store.restore.BucketGuard;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Wires the state machines of one node together, without I/O of its own, so that a real process and the simulator run
 * the same node. Its methods do not block and may be called from any thread.
 *
 * <p>Each component is created on its own loop, so that none delays another: {@code control} for heartbeats and the
 * controller, {@code retention} for its scans of filtered groups, {@code journal} for the replica, {@code history} for tiered reads, {@code forward} for clients that cannot reach another node, and {@code container-N} for containers.
 * The control loop distributes the cluster view.
 */
public final class NodeAssembly {
    static final String HISTORY_LOOP_NAME = "history";

    static final String JOURNAL_LOOP_NAME = "journal";

    private final NodeSpec spec;
    private final NodeResources resources;
    private final Listener listener;
    private final EventLoop controlLoop;

    // Confined to the control loop.
    private NodeInfo self;
    private boolean storeRoleDropped;
    private final JournalLoadTable journalLoads = new JournalLoadTable();

    /** Written on the journal's loop. */
    private volatile JournalLoad localJournalLoad;

    private @Nullable NodeAgent agent;
    private @Nullable ClockSynchronizer clock;
    private boolean clockChecked;
    private @Nullable Controller controller;
    private @Nullable NodeGroupScanner groupScanner;
    private @Nullable SegmentStore store;
    private @Nullable BucketGuard bucket;
    private @Nullable ObjectStoreMonitor objectStoreMonitor;
    private @Nullable LoopConfined<ReplicaSupervisor> replica;
    private @Nullable LoopConfined<HistoryService> history;
    private @Nullable HandoverMonitor handover;
    private @Nullable QuorumMonitor quorumMonitor;
    private @Nullable LoopConfined<Forwarder> forwarder;
    private @Nullable TokenSynchronizer tokenSynchronizer;

    /** The events that the node's process must act on. Called on the control loop. */
    public interface Listener {
        /** The node has learned its cluster, which the next start must pass as {@link NodeSpec#clusterId}. */
        void onClusterJoined(String clusterId);

        /** The committed voters, which a later start should ask too, since its settings may name only removed ones. */
        default void onVotersChanged(List<Voter> voters) {}

        /** Returns the voters that {@link #onVotersChanged} has saved. Called once, at the start. */
        default List<Voter> loadVoters() {
            return List.of();
        }

        /** Returns the last position that {@link #onPositionChanged} has saved, or null. Called once, at the start. */
        default @Nullable StatePosition loadPosition() {
            return null;
        }

        /** By this position, a later start shows whether the controller's log has been rolled back. */
        default void onPositionChanged(StatePosition position) {}

        /** See {@link NodeAgent.Listener#flushPosition}. */
        default void flushPosition(Runnable callback) {
            callback.run();
        }

        /** Precedes the first view on a store node. {@code bucketByEpoch} is {@link BucketGuard#openBucket}. */
        default void onBucketOpened(LongFunction<ObjectStore> bucketByEpoch) {}

        /** A newer view has arrived. */
        default void onViewChanged(ClusterView view) {}

        /** The node has a new estimate of the cluster time minus the monotonic time. */
        default void onClusterTimeSampled(long offsetMicros) {}

        /** The journal replica cannot write or, if {@code problem} is empty, works again. The other roles continue. */
        default void onJournalProblemChanged(String problem) {}

        /** The controller has refused the node, or its bucket belongs to another cluster. It must stop. */
        void onRefused(TierstreamException cause);
    }

    /** Starts the components of the roles in {@code spec}. */
    public NodeAssembly(NodeSpec spec, NodeResources resources, Listener listener) {
        this.spec = spec;
        this.self = spec.self();
        this.localJournalLoad = JournalLoad.createAbsent(self.nodeId());
        this.resources = resources;
        this.listener = listener;
        this.controlLoop = resources.loopFactory().apply("control");
        controlLoop.execute(this::startComponents);
    }

    /**
     * Runs {@code callback} on the control loop once the controller and every journal would keep their quorum without this
     * node. That may never happen, so the caller needs a timeout.
     */
    public void waitUntilStoppable(Runnable callback) {
        controlLoop.execute(() -> {
            ClusterView view = requireNonNull(agent).getView();
            if (view == null) {
                callback.run();
            } else if (quorumMonitor == null) {
                quorumMonitor = new QuorumMonitor(controlLoop, spec.self().nodeId(), view, callback);
            }
        });
    }

    /**
     * Asks the controller to move this node's containers away, and runs {@code callback} on the control loop once they
     * have recovered. It never runs while the controller or a journal has no quorum, so the caller needs a timeout.
     */
    public void startDrain(Runnable callback) {
        controlLoop.execute(() -> requireNonNull(agent)
                .startDrain(() -> handover =
                        new HandoverMonitor(controlLoop, List.of(spec.self().address()), callback)));
    }

    /** See {@link SegmentStore#limitMemory}. */
    void limitStoreMemory(long byteCount) {
        controlLoop.execute(() -> {
            if (store != null) {
                store.limitMemory(byteCount);
            }
        });
    }

    /** See {@link NodeAgent#setWarmingUp}. */
    public void setWarmingUp(boolean warmingUp) {
        controlLoop.execute(() -> requireNonNull(agent).setWarmingUp(warmingUp));
    }

    /** Keeps {@code accessControl} current. Called once on a secured node. */
    public void synchronizeTokens(AccessControl accessControl, @Nullable LegacyFile legacyFile) {
        controlLoop.execute(() -> tokenSynchronizer = new TokenSynchronizer(
                controlLoop,
                resources.registry(),
                spec.self().address(),
                requireNonNull(agent),
                controller,
                accessControl,
                bucket == null
                        ? null
                        : new RevocationRecords(
                                controlLoop,
                                bucket.openBucket(Long.MAX_VALUE),
                                bucket::fetchOwnership,
                                () -> !storeRoleDropped
                                        && requireNonNull(bucket)
                                                .getFenceRegistry()
                                                .isOpen()),
                legacyFile));
    }

    /** Closes the components. {@code callback} runs once every loop has the task that closes its own. */
    public void close(Runnable callback) {
        controlLoop.execute(() -> {
            requireNonNull(agent).close();
            requireNonNull(clock).close();
            if (tokenSynchronizer != null) {
                tokenSynchronizer.close();
            }
            if (quorumMonitor != null) {
                quorumMonitor.close();
            }
            requireNonNull(forwarder).execute(Forwarder::close);
            if (handover != null) {
                handover.close();
            }
            if (controller != null) {
                controller.close();
                requireNonNull(groupScanner).close();
            }
            if (bucket != null) {
                bucket.stop();
                requireNonNull(objectStoreMonitor).stop();
            }
            if (store != null) {
                store.close();
            }
            if (replica != null) {
                replica.execute(ReplicaSupervisor::close);
            }
            if (history != null) {
                history.execute(HistoryService::close);
            }
            callback.run();
        });
    }

    /** Runs as the first task of the control loop, so every later task finds all components created or queued. */
    private void startComponents() {
        var nodeAgent = new NodeAgent(
                controlLoop,
                spec.self(),
                spec.clusterId(),
                spec.controller(),
                resources.registry(),
                new AgentListener());
        agent = nodeAgent;
        List<Voter> savedVoters = listener.loadVoters();
        nodeAgent.addSavedVoters(savedVoters.stream().map(Voter::address).toList());
        nodeAgent.setSavedVoterIds(savedVoters.stream().map(Voter::nodeId).toList());
        Optional.ofNullable(listener.loadPosition()).ifPresent(nodeAgent::acceptPosition);
        clock = new ClockSynchronizer(
                controlLoop,
                spec.self(),
                spec.controller().getVoterAddresses(),
                this::applyClusterTime,
                this::applyAppendTimeBound);
        ObjectStore timeSource = hasRole(Role.STORE) ? resources.objectStore() : null;
        clock.start(spec.clusterId(), timeSource == null ? null : timeSource::fetchServerTime);
        if (hasRole(Role.CONTROLLER)) {
            var consensus = requireNonNull(resources.consensus(), "the controller role needs a consensus log");
            groupScanner =
                    new NodeGroupScanner(createLoop("retention"), spec.self().address(), resources.workers());
            controller = new Controller(
                    controlLoop, spec.controller(), resources.registry(), nodeAgent, consensus, groupScanner);
        }
        forwarder = new LoopConfined<>(createLoop("forward"), loop -> new Forwarder(loop, resources.registry()));
        if (hasRole(Role.JOURNAL)) {
            Disk disk = requireNonNull(resources.disk(), "the journal role needs a disk");
            replica = new LoopConfined<>(
                    createLoop(JOURNAL_LOOP_NAME),
                    loop -> new ReplicaSupervisor(
                            loop,
                            spec.self(),
                            spec.journal(),
                            disk,
                            resources.registry(),
                            this::announceJournalStatus));
        }
        if (hasRole(Role.STORE)) {
            var objectStore = new ObjectStoreMonitor(
                    requireNonNull(resources.objectStore(), "the store role needs an object store"), controlLoop);
            objectStoreMonitor = objectStore;
            bucket = new BucketGuard(
                    objectStore,
                    controlLoop,
                    !spec.clusterId().isEmpty(),
                    spec.restoredClusterId(),
                    listener::onRefused,
                    this::dropStoreRole);
            listener.onBucketOpened(bucket::openBucket);
            store = createStore(bucket);
            BooleanSupplier hasOwnerRecord = bucket::hasOwnerRecord;
            history = new LoopConfined<>(
                    createLoop(HISTORY_LOOP_NAME),
                    loop -> new HistoryService(
                            loop, resources.registry(), objectStore, hasOwnerRecord, spec.history()));
        }
    }

    /** The store gets no view, and so opens no container, until its clock has been checked against the cluster time. */
    private void applyClusterTime(long offsetMicros) {
        listener.onClusterTimeSampled(offsetMicros);
        if (store != null) {
            store.setClusterTimeOffset(offsetMicros);
            ClusterView view = requireNonNull(agent).getView();
            if (!clockChecked && view != null) {
                store.onViewChanged(view);
            }
        }
        clockChecked = true;
    }

    private void applyAppendTimeBound(long timeMicros) {
        if (store != null) {
            store.setMinAppendTime(timeMicros);
        }
    }

    private boolean hasRole(Role role) {
        return spec.self().roles().contains(role);
    }

    private EventLoop createLoop(String name) {
        return resources.loopFactory().apply(name);
    }

    private SegmentStore createStore(BucketGuard guard) {
        List<EventLoop> containerLoops = IntStream.range(0, spec.self().containerCapacity())
                .mapToObj(index -> createLoop("container-" + index))
                .toList();
        return new SegmentStore(
                spec.self(),
                spec.store(),
                containerLoops,
                resources.registry(),
                new ReplicatedLogFactory(spec.self(), spec.journal(), resources.registry(), journalLoads),
                guard,
                resources.workers(),
                createLoop("latest"));
    }

    private void announceJournalStatus(ReplicaSupervisor.Status status) {
        controlLoop.execute(() -> {
            self = status.node();
            announceSelf();
            listener.onJournalProblemChanged(status.problem());
        });
    }

    /** The diverged container moves to each other store in turn, so that all of them stop. */
    private void dropStoreRole(String cause) {
        requireNonNull(store).close();
        storeRoleDropped = true;
        announceSelf();
        controlLoop
                .getProblemRegistry()
                .createReporter(ProblemCode.BUCKET_DIVERGED)
                .raiseProblem(cause);
    }

    private void announceSelf() {
        requireNonNull(agent).setNode(storeRoleDropped ? self.withoutRole(Role.STORE) : self);
    }

    private final class AgentListener implements NodeAgent.Listener {
        private boolean joined = !spec.clusterId().isEmpty();
        private List<Voter> reportedVoters = List.of();

        @Override
        public void onViewChanged(ClusterView view) {
            if (!joined) {
                joined = true;
                listener.onClusterJoined(view.clusterId());
            }
            List<Voter> voters = IntStream.range(0, view.voterIds().size())
                    .mapToObj(index ->
                            new Voter(view.voterIds().get(index), view.voters().get(index)))
                    .toList();
            // A view without this incarnation can come from the replay of a log, and have older voters than the saved
            // ones.
            ClusterView.Member member = view.findMember(self.nodeId());
            if (member != null && member.node().incarnation() == self.incarnation() && !voters.equals(reportedVoters)) {
                reportedVoters = voters;
                listener.onVotersChanged(voters);
            }
            requireNonNull(clock).onViewChanged(view);
            if (replica != null) {
                replica.execute(journalReplica -> journalReplica.onViewChanged(view));
            }
            if (store != null) {
                requireNonNull(bucket).onViewChanged(view);
                if (clockChecked) {
                    store.onViewChanged(view);
                }
            }
            if (history != null) {
                history.execute(service -> service.onViewChanged(view));
            }
            requireNonNull(forwarder).execute(service -> service.onViewChanged(view));
            listener.onViewChanged(view);
        }

        @Override
        public List<ContainerStatus> getContainerStatuses() {
            if (store == null) {
                return List.of();
            }
            return requireNonNull(bucket).isFirstCheckPending() ? List.of() : store.getContainerStatuses();
        }

        @Override
        public FenceReport getFenceReport() {
            return bucket == null || storeRoleDropped
                    ? FenceReport.EMPTY
                    : bucket.createFenceReport(requireNonNull(agent).getView());
        }

        @Override
        public void onFenceState(FenceState state) {
            if (bucket != null) {
                bucket.getFenceRegistry().applyState(state);
            }
        }

        /** Returns the sample that the previous heartbeat requested, or null if every journal node holds every log. */
        @Override
        public @Nullable JournalLoad getJournalLoad() {
            ClusterView view = requireNonNull(agent).getView();
            if (view == null
                    || view.members().stream()
                                    .filter(member -> member.node().roles().contains(Role.JOURNAL))
                                    .count()
                            <= spec.journal().replicationFactor()) {
                return null;
            }
            if (replica != null) {
                replica.execute(supervisor -> localJournalLoad = supervisor.getLoad());
            }
            return localJournalLoad;
        }

        @Override
        public void onJournalLoads(List<JournalLoad> loads) {
            journalLoads.setLoads(loads, controlLoop.getNanos());
        }

        @Override
        public WorkReport getWorkReport() {
            return store == null || objectStoreMonitor == null
                    ? WorkReport.IDLE
                    : new WorkReport(
                            store.getCommits(),
                            objectStoreMonitor.getReads(),
                            objectStoreMonitor.getWrites(),
                            objectStoreMonitor.getUploads(),
                            store.measureDelays());
        }

        @Override
        public void onPositionChanged(StatePosition position) {
            listener.onPositionChanged(position);
        }

        @Override
        public void flushPosition(Runnable callback) {
            listener.flushPosition(callback);
        }

        @Override
        public void onRefused(TierstreamException cause) {
            listener.onRefused(cause);
        }
    }
}
