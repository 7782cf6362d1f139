package io.tierstream.controller;

import io.tierstream.controller.clock.ClockSynchronizer;
import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.protocol.message.FenceMessage.FenceReport;
import io.tierstream.protocol.message.FenceMessage.Phase;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocolserver.security.AccessControl;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One incarnation of a node: a real agent, a real controller on a voter, and fake containers. */
final class TestNode implements NodeAgent.Listener {
    static final int CONTAINER_CAPACITY = 2;
    static final Token INITIAL_TOKEN = new Token(TokenTable.INITIAL_TOKEN_ID, "0".repeat(64));
    private static final long RECOVERY_NANOS = Duration.ofMillis(80).toNanos();

    final SimulatedProcess process;
    final NodeInfo info;
    final NodeAgent agent;
    final List<ClusterView> views = new ArrayList<>();
    TierstreamException refusal;
    WorkReport work = WorkReport.IDLE;
    private final TestCluster cluster;
    private final EventLoop loop;
    private final ClockSynchronizer clock;
    private final Controller controller;
    private final FakeContainers containers;
    private final Map<Integer, ContainerStatus> statuses = new TreeMap<>();

    TestNode(TestCluster cluster, int nodeId, Address address, String clusterId) {
        this(cluster, cluster.config, nodeId, address, clusterId);
    }

    TestNode(TestCluster cluster, ControllerConfig config, int nodeId, Address address, String clusterId) {
        boolean hasController = config.getVoterAddresses().contains(address);
        process = cluster.world.startProcess(address);
        loop = process.createEventLoop();
        this.cluster = cluster;
        containers = cluster.containers;
        info = new NodeInfo(
                nodeId,
                cluster.world.getRandom().nextLong(),
                address,
                "zone",
                hasController ? List.of(Role.values()) : List.of(Role.JOURNAL, Role.STORE),
                cluster.containerCapacity);
        agent = new NodeAgent(loop, info, clusterId, config, process.getServiceRegistry(), this);
        clock = new ClockSynchronizer(loop, info, config.getVoterAddresses(), _ -> {}, _ -> {});
        clock.start(clusterId, new SimulatedObjectStore(cluster.world).createClient(process)::fetchServerTime);
        controller = !hasController
                ? null
                : new Controller(
                        loop,
                        config,
                        process.getServiceRegistry(),
                        agent,
                        cluster.consensus.createFactory(nodeId, process),
                        (_, _, _) -> CompletableFuture.completedFuture(null));
    }

    /** Starts to synchronize the token table, and returns the access control that follows it. */
    AccessControl synchronizeTokens(
            Function<EventLoop, RevocationRecords> recordFactory, TokenSynchronizer.LegacyFile legacyFile) {
        var accessControl =
                new AccessControl(Token.hashSecret(INITIAL_TOKEN.secret()), Bytes.ofUtf8("slice key"), loop::getNanos);
        new TokenSynchronizer(
                loop,
                process.getServiceRegistry(),
                info.address(),
                agent,
                controller,
                accessControl,
                recordFactory.apply(loop),
                legacyFile);
        return accessControl;
    }

    @Override
    public void onViewChanged(ClusterView view) {
        views.add(view);
        clock.onViewChanged(view);
        for (Ownership container : view.containers()) {
            ContainerStatus status = statuses.get(container.containerId());
            if (container.nodeId() != info.nodeId() || container.incarnation() != info.incarnation()) {
                statuses.remove(container.containerId());
            } else if (status == null || status.epoch() != container.epoch()) {
                openContainer(container.containerId(), container.epoch());
            }
        }
    }

    @Override
    public List<ContainerStatus> getContainerStatuses() {
        long untieredBytes = cluster.backlogsChange ? cluster.world.getNanos() % (64 << 20) : 0;
        return statuses.values().stream()
                .map(status -> new ContainerStatus(
                        status.containerId(),
                        status.epoch(),
                        status.ready() && !containers.isRecoveryBlocked.test(status.containerId()),
                        0,
                        untieredBytes,
                        ""))
                .toList();
    }

    @Override
    public FenceReport getFenceReport() {
        return new FenceReport(
                Phase.EXTENDED, false, FenceReport.computeMemberDigest(agent.getView()), List.of(), List.of());
    }

    @Override
    public WorkReport getWorkReport() {
        long appendMicros = statuses.keySet().stream()
                .mapToLong(containerId -> containers.commitLatencyNanos.applyAsLong(containerId) / 1000)
                .max()
                .orElse(0);
        return !work.delays().equals(WorkReport.Delays.UNKNOWN)
                ? work
                : new WorkReport(
                        work.commits(),
                        work.objectReads(),
                        work.objectWrites(),
                        work.uploads(),
                        new WorkReport.Delays(appendMicros, 0, 0, 0));
    }

    @Override
    public void onRefused(TierstreamException cause) {
        refusal = cause;
    }

    private void openContainer(int containerId, long epoch) {
        var recovering = new ContainerStatus(containerId, epoch, false, 0, 0, "");
        statuses.put(containerId, recovering);
        containers.ownerEpochs.merge(containerId, epoch, Math::max);
        loop.schedule(
                RECOVERY_NANOS,
                () -> statuses.replace(
                        containerId, recovering, new ContainerStatus(containerId, epoch, true, 0, 0, "")));
        process.getServiceRegistry().register(Service.ofContainer(containerId), loop, _ -> new ConnectionHandler() {
            @Override
            public void onMessage(Connection connection, Message message) {
                if (containers.ownerEpochs.get(containerId) != epoch) {
                    connection.close();
                } else if (message instanceof Request(long requestId, Message body)) {
                    containers.requestScheduler.accept(
                            body,
                            () -> connection.send(
                                    new Response(requestId, containers.handleRequest(containerId, body))));
                }
            }

            @Override
            public void onClosed(Connection connection) {}
        });
    }
}
