package io.tierstream.simulation.cluster;

import io.tierstream.protocol.message.ControllerMessage.StatePosition;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.server.NodeAssembly;
import io.tierstream.server.NodeResources;
import io.tierstream.server.NodeSpec;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.store.config.HistoryConfig;
import io.tierstream.testkit.SimulatedConsensus;
import io.tierstream.testkit.SimulatedDisk;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A server machine: its disk, and the successive processes that run the production {@link NodeAssembly} on it. */
public final class SimulatedNode {
    private static final long EXIT_DELAY_NANOS = Duration.ofMillis(5).toNanos();

    /** The longest time for which a real node keeps a position only in memory. */
    private static final long POSITION_SAVE_DELAY_NANOS = Duration.ofMillis(200).toNanos();

    private static final long POSITION_SYNC_NANOS = Duration.ofMillis(2).toNanos();

    private final SimulatedWorld world;
    private final int nodeId;
    private final ClusterConfig config;
    private final SimulatedConsensus consensus;
    private Function<SimulatedProcess, ObjectStore> objectStoreFactory;
    private String restoredClusterId;
    private final SimulatedDisk disk;
    private @Nullable Incarnation incarnation;
    private String savedClusterId = "";
    private @Nullable StatePosition savedPosition;
    private long positionSaveDelayNanos;
    private Duration clockOffset = Duration.ZERO;
    private boolean lost;
    private Consumer<TierstreamException> refusalHandler = cause -> {
        throw cause;
    };

    private record Incarnation(SimulatedProcess process, NodeAssembly assembly) {}

    SimulatedNode(
            SimulatedWorld world,
            int nodeId,
            ClusterConfig config,
            SimulatedConsensus consensus,
            SimulatedObjectStore objectStore,
            String restoredClusterId) {
        this.world = world;
        this.nodeId = nodeId;
        this.config = config;
        this.consensus = consensus;
        this.objectStoreFactory = objectStore::createClient;
        this.restoredClusterId = restoredClusterId;
        this.disk = new SimulatedDisk(world);
    }

    public int getNodeId() {
        return nodeId;
    }

    public Address getAddress() {
        return ClusterConfig.getAddress(nodeId);
    }

    /** Returns the latest process, which may have terminated. */
    public SimulatedProcess getProcess() {
        return Objects.requireNonNull(incarnation).process;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public boolean isLost() {
        return lost;
    }

    /** Sets the error of the wall clock with which later processes start. */
    public void setClockOffset(Duration offset) {
        clockOffset = offset;
    }

    /** Makes each save of the controller's position take {@code delay} longer. */
    public void setPositionSaveDelay(Duration delay) {
        positionSaveDelayNanos = delay.toNanos();
    }

    /** Sets {@code restore.cluster-id} for later processes. */
    public void setRestoredClusterId(String clusterId) {
        restoredClusterId = clusterId;
    }

    /** Sets how later processes reach the object store. By default, they use the cluster's single bucket. */
    public void setObjectStoreFactory(Function<SimulatedProcess, ObjectStore> factory) {
        objectStoreFactory = factory;
    }

    /** Sets the callback that runs before a refused process exits. By default, a refusal fails the run. */
    public void setRefusalHandler(Consumer<TierstreamException> handler) {
        refusalHandler = handler;
    }

    /** Starts a process, unless one is alive or the machine is lost. */
    public void start() {
        if (lost || (incarnation != null && incarnation.process.isAlive())) {
            return;
        }
        SimulatedProcess process = world.startProcess(getAddress());
        if (!clockOffset.isZero()) {
            process.jumpWallClock(clockOffset);
        }
        var self = new NodeInfo(
                nodeId,
                world.getRandom().nextLong(),
                getAddress(),
                "zone" + nodeId % config.zoneCount(),
                isVoter() ? List.of(Role.values()) : List.of(Role.JOURNAL, Role.STORE),
                config.containerLoopCount());
        var spec = new NodeSpec(
                self,
                savedClusterId,
                restoredClusterId,
                config.controller(),
                config.journal(),
                config.chooseProcessStoreConfig(new Choices(world.getRandom())),
                HistoryConfig.createDefault(config.historyMemoryBytes()));
        var resources = new NodeResources(
                _ -> process.createEventLoop(),
                process.getServiceRegistry(),
                disk.attach(process),
                objectStoreFactory.apply(process),
                isVoter() ? consensus.createFactory(nodeId, process) : null,
                process.getWorkers());
        incarnation = new Incarnation(process, new NodeAssembly(spec, resources, new AssemblyListener()));
    }

    /** Kills the process if it is alive, and starts another. */
    public void restart() {
        getProcess().kill();
        start();
    }

    /** Hands the containers over, closes the node and ends its process, as a termination signal does. */
    public void stopGracefully() {
        Incarnation stopping = Objects.requireNonNull(incarnation);
        SimulatedProcess process = stopping.process;
        stopping.assembly.waitUntilStoppable(() -> stopping.assembly.startDrain(
                () -> stopping.assembly.close(() -> process.schedule(EXIT_DELAY_NANOS, process::kill))));
    }

    /** Cuts the power for the rest of the run. */
    public void loseMachine() {
        lost = true;
        getProcess().losePower();
    }

    /** Empties the data directory. No process may be alive. */
    public void wipeStorage() {
        disk.wipe();
        savedClusterId = "";
        savedPosition = null;
    }

    /** Deletes the file {@code position}. No process may be alive. */
    public void deletePosition() {
        savedPosition = null;
    }

    /** Copies the data directory, and returns the action that restores the copy while no process is alive. */
    public Runnable backUpStorage() {
        SimulatedDisk.Snapshot snapshot = disk.createSnapshot();
        String clusterId = savedClusterId;
        StatePosition position = savedPosition;
        return () -> {
            disk.restoreSnapshot(snapshot);
            savedClusterId = clusterId;
            savedPosition = position;
        };
    }

    boolean isVoter() {
        return config.controller().getVoterIds().contains(nodeId);
    }

    /** Closes the components, and leaves the process alive so that its buffers can be counted. */
    void close() {
        Objects.requireNonNull(incarnation).assembly.close(() -> {});
    }

    private final class AssemblyListener implements NodeAssembly.Listener {
        private @Nullable StatePosition latestPosition;

        @Override
        public void onClusterJoined(String clusterId) {
            savedClusterId = clusterId;
        }

        @Override
        public @Nullable StatePosition loadPosition() {
            return savedPosition;
        }

        @Override
        public void onPositionChanged(StatePosition position) {
            latestPosition = position;
            savePosition(POSITION_SAVE_DELAY_NANOS, () -> {});
        }

        @Override
        public void flushPosition(Runnable callback) {
            savePosition(POSITION_SYNC_NANOS, callback);
        }

        private void savePosition(long delayNanos, Runnable callback) {
            SimulatedProcess process = getProcess();
            StatePosition position = latestPosition;
            world.schedule(delayNanos + positionSaveDelayNanos, () -> {
                if (process.isAlive()) {
                    if (position != null && position.isAfter(savedPosition)) {
                        savedPosition = position;
                    }
                    callback.run();
                }
            });
        }

        @Override
        public void onJournalProblemChanged(String cause) {
            if (cause.contains("out of service") && !cause.contains("injected sync failure")) {
                throw new IllegalStateException("the journal of nodeId=%d failed: %s".formatted(nodeId, cause));
            }
        }

        @Override
        public void onRefused(TierstreamException cause) {
            refusalHandler.accept(cause);
            getProcess().schedule(0, getProcess()::kill);
        }
    }
}
