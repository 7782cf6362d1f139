package io.tierstream.journal.log;

import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.replica.JournalReplica;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.JournalLoad;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.testkit.SimulatedDisk;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Journal nodes with ids from 0, each in its own zone, and a fake controller whose views the test decides. */
final class TestCluster {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    final SimulatedWorld world;
    final FakeController controller;
    final List<Node> nodes = new ArrayList<>();
    final List<TestOwner> owners = new ArrayList<>();
    long maxViewDelayNanos = 1_000_000;

    /** The settings of the replicas and owners that start from now on. */
    JournalConfig config;

    private final Map<Integer, Ownership> ownerships = new TreeMap<>();
    private final Map<Integer, LogHistory> histories = new TreeMap<>();
    private final Map<Integer, TestOwner> latestOwners = new TreeMap<>();
    private final JournalLoadTable loadTable = new JournalLoadTable();
    private ClusterView view;

    /** One machine. {@code process} and the fields after it belong to its latest incarnation. */
    final class Node {
        final int nodeId = nodes.size();
        final SimulatedDisk disk = new SimulatedDisk(world);
        final Address address = new Address("node" + nodeId, 7400);
        NodeState state;
        SimulatedProcess process;
        NodeInfo info;
        EventLoop loop;
        JournalReplica replica;
        String outOfServiceCause;
        long viewVersion;

        /** Starts a new incarnation, after killing the current one. */
        void restart() {
            if (process != null) {
                process.kill();
            }
            process = world.startProcess(address);
            info = new NodeInfo(
                    nodeId, world.getRandom().nextLong(), address, "zone" + nodeId, List.of(Role.JOURNAL), 1);
            loop = process.createEventLoop();
            outOfServiceCause = null;
            viewVersion = 0;
            replica = new JournalReplica(
                    loop,
                    info,
                    config,
                    disk.attach(process),
                    process.getServiceRegistry(),
                    cause -> outOfServiceCause = cause);
            setState(NodeState.UP);
        }

        void setState(NodeState newState) {
            state = newState;
            publishView();
        }

        /** Kills the process, and lets the controller notice. */
        void stop() {
            process.kill();
            setState(NodeState.DOWN);
        }

        private void deliverView(ClusterView newView) {
            loop.schedule(world.getRandom().nextLong(maxViewDelayNanos), () -> {
                if (newView.version() > viewVersion) {
                    viewVersion = newView.version();
                    replica.onViewChanged(newView);
                    owners.stream()
                            .filter(owner -> owner.process.equals(process))
                            .forEach(owner -> owner.loop.execute(() -> owner.changeView(newView)));
                }
            });
        }
    }

    TestCluster(long seed, int nodeCount, JournalConfig config) {
        this.world = new SimulatedWorld(seed);
        this.controller = new FakeController(world);
        this.config = config;
        while (nodes.size() < nodeCount) {
            addNode();
        }
        world.runFor(Duration.ofMillis(50));
    }

    /** From now on, the owners learn the loads of the running nodes, each {@code interval} after it was sampled. */
    void startLoadReports(Duration interval) {
        reportLoads(world.startProcess("loads").createEventLoop(), interval);
    }

    private void reportLoads(EventLoop loop, Duration interval) {
        List<JournalLoad> loads = nodes.stream()
                .filter(node -> node.process.isRunning())
                .map(node -> node.replica.getLoad())
                .filter(load -> load.capacityBytes() > 0)
                .toList();
        loop.schedule(interval.toNanos(), () -> {
            loadTable.setLoads(loads, loop.getNanos());
            reportLoads(loop, interval);
        });
    }

    Node addNode() {
        var node = new Node();
        nodes.add(node);
        node.restart();
        return node;
    }

    Node getNode(int nodeId) {
        return nodes.get(nodeId);
    }

    /** Grants the next epoch of a container to a node. Containers are first opened in id order. */
    TestOwner openOwner(int nodeId, int containerId) {
        Node node = getNode(nodeId);
        long epoch = controller.grantEpoch(containerId);
        ownerships.put(containerId, new Ownership(containerId, epoch, nodeId, node.info.incarnation()));
        publishView();
        var factory = new ReplicatedLogFactory(node.info, config, node.process.getServiceRegistry(), loadTable);
        LogHistory history = histories.computeIfAbsent(containerId, key -> new LogHistory());
        owners.removeIf(owner -> owner.closed || !owner.process.isAlive());
        owners.add(new TestOwner(node.process, factory, containerId, epoch, view, history));
        latestOwners.put(containerId, owners.getLast());
        return owners.getLast();
    }

    TestOwner getLatestOwner(int containerId) {
        return latestOwners.get(containerId);
    }

    /** Opens container 0 on a node, waits for its recovery, and verifies its whole log. */
    TestOwner recoverOwner(int nodeId) {
        return recoverOwner(nodeId, 0);
    }

    TestOwner recoverOwner(int nodeId, int containerId) {
        TestOwner owner = openOwner(nodeId, containerId);
        awaitRecovery(owner);
        return owner;
    }

    void awaitRecovery(TestOwner owner) {
        waitUntil(() -> owner.recovered);
        verifyLog(owner);
    }

    void verifyLog(TestOwner owner) {
        long endIndex = owner.commitIndex;
        owner.verifiedIndex = -1;
        owner.verifyLog();
        waitUntil(() -> owner.verifiedIndex >= endIndex);
    }

    /** Commits entries one at a time. */
    void commitEntries(TestOwner owner, int entryCount, int length) {
        for (int count = 0; count < entryCount; count++) {
            owner.appendEntry(length);
            waitUntil(() -> owner.getPendingCount() == 0);
        }
    }

    /** Commits entries, which the owner does not truncate, until at most {@code freePercent} of the journal is free. */
    void fillJournal(TestOwner owner, int freePercent) {
        owner.obeysTruncationRequests = false;
        while (owner.getFreePercent() > freePercent) {
            commitEntries(owner, 1, 3_000);
        }
    }

    List<Extent> getExtents() {
        return controller.getExtents(0).extents();
    }

    /** Waits until container 0 has one unsealed extent, on exactly the current incarnations of {@code nodeIds}. */
    void awaitActiveReplicas(Integer... nodeIds) {
        List<Extent.Replica> expected = List.of(nodeIds).stream()
                .map(nodeId -> new Extent.Replica(nodeId, getNode(nodeId).info.incarnation()))
                .toList();
        waitUntil(() -> getExtents().stream()
                .filter(extent -> !extent.isSealed())
                .map(Extent::replicas)
                .toList()
                .equals(List.of(expected)));
    }

    void waitUntil(BooleanSupplier condition) {
        world.runUntil(condition, TIMEOUT);
    }

    /** Closes every log and replica, and requires that the live processes hold no buffer. */
    void closeAndCheckLeaks() {
        owners.forEach(TestOwner::close);
        nodes.forEach(node -> node.replica.close());
        world.runFor(Duration.ofSeconds(5));
        nodes.stream()
                .filter(node -> node.process.isAlive())
                .forEach(node -> node.process.getAllocator().checkNoLeaks());
    }

    private void publishView() {
        view = new ClusterView(
                "test",
                view == null ? 1 : view.version() + 1,
                List.of(controller.getAddress()),
                nodes.stream().map(node -> new Member(node.info, node.state)).toList(),
                List.copyOf(ownerships.values()));
        nodes.forEach(node -> node.deliverView(view));
    }
}
