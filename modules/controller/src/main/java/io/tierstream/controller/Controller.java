package io.tierstream.controller;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.membership.CatalogGate;
import io.tierstream.controller.membership.FailureDetector;
import io.tierstream.controller.membership.FenceRelay;
import io.tierstream.controller.membership.HealthTracker;
import io.tierstream.controller.membership.JournalLoadRelay;
import io.tierstream.controller.membership.LossDeclarations;
import io.tierstream.controller.membership.PositionBarrier;
import io.tierstream.controller.membership.ReachabilityProber;
import io.tierstream.controller.membership.RollbackGuard;
import io.tierstream.controller.retention.GroupScanner;
import io.tierstream.controller.scaling.OperationDriver;
import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataFormat;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Operation;
import io.tierstream.controller.state.StreamState;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.ControllerMessage.DeclareNodeLost;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetExtents;
import io.tierstream.protocol.message.ControllerMessage.GetLayout;
import io.tierstream.protocol.message.ControllerMessage.GetView;
import io.tierstream.protocol.message.ControllerMessage.Heartbeat;
import io.tierstream.protocol.message.ControllerMessage.LeaderRaftAddress;
import io.tierstream.protocol.message.ControllerMessage.LeaderlessLayout;
import io.tierstream.protocol.message.ControllerMessage.LogVerdict;
import io.tierstream.protocol.message.ControllerMessage.PositionSaved;
import io.tierstream.protocol.message.ControllerMessage.Redirect;
import io.tierstream.protocol.message.ControllerMessage.StatePosition;
import io.tierstream.protocol.message.ControllerMessage.View;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.ExpectCluster;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import io.tierstream.protocolserver.runtime.RecoveryAdvice;
import io.tierstream.protocolserver.security.AuditLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One voter. It applies the consensus log, tracks heartbeats, and gives the answers that are safe from a stale state;
 * while it leads, a {@link Leader} does the rest. On a node that is not among the committed voters it is a standby,
 * which tracks heartbeats and redirects requests until it is added. Confined to the event loop of its node's agent, construction included.
 */
public final class Controller {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

    /** The time without a leader after which an election is no longer expected to resolve it. */
    private static final long QUORUM_LOSS_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long SUSPICION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FINISH_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final ControllerConfig config;
    private final NodeAgent agent;
    private final MetadataState state;
    private final FailureDetector detector;
    private final FenceRelay fenceRelay;
    private final JournalLoadRelay journalLoadRelay;
    private final CatalogGate catalogGate;
    private final HealthTracker health;
    private final ReachabilityProber prober;
    private final LogDiskMonitor diskMonitor;
    private final ContainerClient containers;
    private final GroupScanner groupScanner;
    private final OperationDriver driver;
    private final ConsensusLog log;
    private final RequestServer server;
    private final LossDeclarations declarations;
    private final PositionBarrier positionBarrier;
    private ClusterView latestView;
    private @Nullable Leader leader;

    /** Not null while the log has elected this voter. {@link #leader} starts once the guard permits it. */
    private @Nullable RollbackGuard guard;

    private int leaderNodeId = ConsensusLog.NO_LEADER;
    private long leaderChangeNanos;
    private long nextSuspicionNanos;
    private boolean leaderAlive;

    /** When the leader last did not report that it receives nothing. */
    private long leaderReceivingNanos;

    private boolean closed;

    /** Opens the log and starts to serve {@code Service.CONTROLLER}. */
    public Controller(
            EventLoop loop,
            ControllerConfig config,
            ServiceRegistry registry,
            NodeAgent agent,
            ConsensusLog.Factory logFactory,
            GroupScanner groupScanner) {
        this.groupScanner = groupScanner;
        this.loop = loop;
        this.config = config;
        this.agent = agent;
        this.state = new MetadataState(config.getVoterAddresses(), new StateObserver());
        this.detector = new FailureDetector(config, loop.getNanos());
        this.fenceRelay = new FenceRelay(detector);
        this.journalLoadRelay = new JournalLoadRelay(detector);
        this.catalogGate = new CatalogGate(state, detector, fenceRelay);
        this.health = new HealthTracker(detector);
        this.prober = new ReachabilityProber(loop, detector, agent.getNodeId());
        this.diskMonitor = new LogDiskMonitor(loop.getProblemRegistry());
        this.declarations = new LossDeclarations(agent::getStatePosition);
        this.positionBarrier = new PositionBarrier(loop, state, detector);
        this.latestView = state.getView();
        this.containers = new ContainerClient(loop, latestView, prober);
        this.driver = new OperationDriver(loop, state, containers, this::submitFinishedPhase);
        this.log = logFactory.openLog(loop, new LogListener());
        agent.setRaftAddress(log.getAddress());
        this.server = new RequestServer(loop, registry, new RequestHandler());
        loop.execute(this::runTick);
    }

    /** Returns whether this voter believes that it leads. */
    public boolean isLeader() {
        return leader != null;
    }

    /** Returns null unless this voter leads. */
    @Nullable
    TokenAuthority findTokenAuthority() {
        return leader == null ? null : leader.getTokenAuthority();
    }

    public void close() {
        closed = true;
        guard = null;
        endLeadership();
        prober.close();
        agent.setUnreachableNodeIds(List.of());
        server.close();
        containers.close();
        log.close();
    }

    private void runTick() {
        if (!closed) {
            detector.advanceClock(loop.getNanos());
            Optional.ofNullable(agent.getLeaderRaftAddress()).ifPresent(log::addRecoverySource);
            String awaited = log.getAwaitedCondition();
            agent.setAwaitedCondition(awaited);
            diskMonitor.recordUnsyncedIndex(log.getUnsyncedIndex(), detector.getClockNanos());
            if (awaited.isEmpty()) { // Otherwise the views are those of a replay.
                agent.setUnreachableNodeIds(prober.probeNodes(latestView));
                health.updateStores(latestView, leaderNodeId != ConsensusLog.NO_LEADER);
                agent.setProbations(health.listProbations());
            }
            distributeView();
            reconcileView();
            loop.schedule(
                    Math.min(config.heartbeatInterval().toNanos(), detector.getNanosUntilNextTimeout()), this::runTick);
        }
    }

    private void refreshLeadership() {
        if (guard == null) {
            return;
        }
        if (leader != null && !guard.getRollback().isEmpty()) {
            setLeader(ConsensusLog.NO_LEADER);
        } else if (leader == null && guard.isStateConfirmed()) {
            setLeader(agent.getNodeId());
            LOG.info("nodeId={} leads the controller", leaderNodeId);
            leader = new Leader(loop, config, leaderNodeId, state, detector, health, log, containers, groupScanner);
            leader.submitCommand(new Command.BeginLeadership(loop.getRandom().nextLong(), false), _ -> {});
            leader.reconcileView();
            state.getStreams().getOperations().forEach(driver::startPhase);
        }
    }

    private void setLeader(int newLeaderNodeId) {
        endLeadership();
        leaderNodeId = newLeaderNodeId;
        leaderAlive = false;
        leaderChangeNanos = detector.getClockNanos();
        leaderReceivingNanos = leaderChangeNanos;
        distributeView();
    }

    private String getGuardCondition() {
        return guard == null ? "" : guard.getAwaitedCondition();
    }

    private void reconcileView() {
        refreshLeadership();
        if (leader != null) {
            leader.reconcileView();
        } else if (leaderNodeId != ConsensusLog.NO_LEADER) {
            checkLeader();
        }
    }

    /**
     * Replaces a leader whose node has failed sooner than the election timeout would, and one that is impaired, which that
     * timeout would never replace. Only the first sound voter stands, so that the votes are not split, and only with a
     * majority of them, so that an isolated voter disturbs nobody later.
     */
    private void checkLeader() {
        boolean wasAlive = leaderAlive;
        leaderAlive = detector.isAlive(state.getView(), leaderNodeId);
        long nowNanos = detector.getClockNanos();
        if (leaderAlive || !detector.isNotReceiving(leaderNodeId)) {
            leaderReceivingNanos = nowNanos;
        }
        // Such a leader may have been elected in that state. After a partition, it lasts only until the first reply.
        boolean impaired = isImpaired(leaderNodeId) || nowNanos - leaderReceivingNanos >= SUSPICION_INTERVAL_NANOS;
        if ((wasAlive && !leaderAlive) || (nowNanos >= nextSuspicionNanos && impaired)) {
            nextSuspicionNanos = nowNanos + SUSPICION_INTERVAL_NANOS;
            List<Integer> soundVoterIds = getVoterIds().stream()
                    .filter(voterId -> detector.isAlive(state.getView(), voterId) && !isImpaired(voterId))
                    .toList();
            if (soundVoterIds.size() > getVoterIds().size() / 2
                    && Collections.min(
                                    soundVoterIds,
                                    Comparator.comparing(this::ownsNoContainer).thenComparing(voterId -> voterId))
                            == agent.getNodeId()) {
                log.suspectLeader(leaderNodeId);
            }
        }
    }

    /** A node on a slow link may not hear enough to know of its probation, but its view shows the effect. */
    private boolean ownsNoContainer(int nodeId) {
        return latestView.containers().stream().noneMatch(container -> container.nodeId() == nodeId);
    }

    private boolean isImpaired(int nodeId) {
        return health.isSlow(nodeId) || detector.hasProblem(nodeId, ProblemCode.CONTROLLER_DISK_STALLED);
    }

    /** A voter without a leader may hold another cluster's data, and must not offer its view to a new node. */
    private void distributeView() {
        refreshLatestView();
        if (leaderNodeId != ConsensusLog.NO_LEADER) {
            detector.publishView(state.getView());
        } else if (isStandby()) {
            detector.publishView(latestView);
        }
    }

    /** Asks the agent, because the log of a removed voter stops before the view that records the removal. */
    private boolean isStandby() {
        ClusterView view = agent.getView();
        return view != null && !view.voterIds().isEmpty() && !view.voterIds().contains(agent.getNodeId());
    }

    /** The leader pushes a view to this node's agent sooner than a follower applies it. */
    private void refreshLatestView() {
        ClusterView view = agent.getView();
        if (view == null || view.version() < state.getView().version()) {
            view = state.getView();
        }
        if (view.version() > latestView.version()) {
            latestView = view;
            containers.onViewChanged(view);
        }
    }

    private void onViewApplied() {
        log.bindClusterId(state.getView().clusterId());
        distributeView();
    }

    private void submitFinishedPhase(Command.FinishPhase command) {
        if (leader != null) {
            leader.submitCommand(command, result -> {
                if (result instanceof Failure failure && failure.code() == ErrorCode.THROTTLED) {
                    loop.schedule(FINISH_RETRY_DELAY_NANOS, () -> submitFinishedPhase(command));
                }
            });
        }
    }

    private void endLeadership() {
        Leader ended = leader;
        leader = null;
        if (ended != null) {
            ended.close();
            positionBarrier.failReplies();
        }
    }

    /** Returns an answer that is correct however stale this voter's state is, or null when there is none. */
    private @Nullable Message findLocalAnswer(Message request) {
        if (request instanceof GetView) {
            refreshLatestView();
            return latestView.version() > 0 ? new View(latestView) : createRedirect();
        }
        if (leader == null && isStandby()) {
            return null;
        }
        if (request instanceof GetExtents(int containerId, long ownerEpoch)
                && state.getCluster().isGranted(containerId, ownerEpoch)) {
            return state.getCluster().getExtents(containerId, ownerEpoch);
        }
        // A stale layout can name expired events or a deleted stream, so a follower gives one only without a quorum.
        if (request instanceof GetLayout(String name, boolean initial)
                && ((!initial && leader != null) || isQuorumLost())
                && (leader != null
                        || (leaderNodeId == ConsensusLog.NO_LEADER
                                && log.getAwaitedCondition().isEmpty()
                                && getGuardCondition().isEmpty()))) {
            StreamState stream = state.getStreams().findStream(name);
            if (stream == null) {
                return null;
            }
            var layout = stream.getLayout(initial);
            return leader != null ? layout : new LeaderlessLayout(layout);
        }
        return null;
    }

    private boolean isQuorumLost() {
        return leaderNodeId == ConsensusLog.NO_LEADER
                && detector.getClockNanos() - leaderChangeNanos >= QUORUM_LOSS_NANOS;
    }

    private Message answerWithoutLeadership(Message request) {
        boolean quorumLost = isQuorumLost();
        if (quorumLost && request instanceof GetClusterStatus && !isStandby() && !agent.isOmittedFromSavedVoters()) {
            String awaited = getGuardCondition().isEmpty()
                    ? String.join("; ", detector.getAwaitedConditions())
                    : getGuardCondition();
            if (awaited.isEmpty()) {
                awaited = "the controller has no leader; a majority of the voters %s must run and reach each other"
                        .formatted(getVoterIds());
            }
            return new StatusBuilder(state.getCluster(), detector, health).buildWithoutLeader(awaited);
        }
        if (quorumLost
                && request instanceof DeclareNodeLost(long requestToken, int nodeId)
                && !isStandby()
                && state.getRequests().findOutcome(requestToken) == null) {
            String refusal = declareNodeLost(nodeId);
            if (!refusal.isEmpty()) {
                return new Failure(
                        ErrorCode.INVALID_ARGUMENT, "nodeId=%d cannot be declared lost: %s".formatted(nodeId, refusal));
            }
        }
        return createRedirect(); // The client repeats a declaration on each voter, and then on the leader.
    }

    /** Returns why no declaration can lead to a leader, or else an empty string. A refused declaration has no effect. */
    private String declareNodeLost(int nodeId) {
        if (guard != null && !guard.getRollback().isEmpty()) {
            return guard.getRollback();
        }
        // Until the log has been applied, the view has the voters of the last snapshot.
        String refusal = log.getAwaitedCondition().isEmpty() ? describeQuorumLoss(nodeId) : "";
        if (refusal.isEmpty()) {
            refusal = log.declareVoterLost(nodeId);
        }
        if (refusal.isEmpty()) {
            declarations.addNode(nodeId);
        }
        return refusal;
    }

    private String describeQuorumLoss(int nodeId) {
        List<Integer> lostIds = getVoterIds().stream()
                .filter(voterId ->
                        (voterId == nodeId || declarations.getNodeIds().contains(voterId))
                                && !detector.hasLiveSession(voterId))
                .toList();
        return RecoveryAdvice.describeQuorumLoss(lostIds, getVoterIds());
    }

    private Redirect createRedirect() {
        refreshLatestView();

        List<Address> voters = latestView.voterIds().isEmpty() ? config.getVoterAddresses() : latestView.voters();
        if (agent.getView() == null) { // The saved voters can be newer than the snapshot's.
            voters = Stream.concat(voters.stream(), agent.listPossibleVoters().stream())
                    .distinct()
                    .toList();
        }
        return new Redirect(voters, getVoterIds().indexOf(leaderNodeId));
    }

    private List<Integer> getVoterIds() {
        return latestView.voterIds().isEmpty() ? config.getVoterIds() : latestView.voterIds();
    }

    private final class RequestHandler implements RequestServer.Handler {
        /** A voter with an empty log has no cluster yet. Unless it leads, it changes nothing and must stay reachable. */
        @Override
        public void checkCluster(ExpectCluster expected) {
            String clusterId = state.getView().clusterId();
            if (!clusterId.equals(expected.clusterId()) && (leader != null || !clusterId.isEmpty())) {
                throw expected.createMismatchException(clusterId);
            }
        }

        @Override
        public void handleRequest(Message request, Consumer<Message> reply) {
            handleRequest(request, new RequestDeadline(loop, null), AuditLog.NONE, reply);
        }

        @Override
        public void handleRequest(Message request, RequestDeadline deadline, AuditLog audit, Consumer<Message> reply) {
            String refusal = leader == null ? "" : catalogGate.findRefusal(request);
            Message answer = refusal.isEmpty() ? findLocalAnswer(request) : new Failure(ErrorCode.UNAVAILABLE, refusal);
            if (answer != null) {
                reply.accept(answer);
            } else if (leader != null) {
                leader.handleRequest(request, deadline, audit, positionBarrier.wrapReply(request, reply));
            } else {
                reply.accept(answerWithoutLeadership(request));
            }
        }

        @Override
        public void onMessage(Connection connection, Message message) {
            detector.advanceClock(loop.getNanos());
            if (message instanceof PositionSaved(StatePosition position)) {
                positionBarrier.recordSave(connection, position);
            }
            if (!(message instanceof Heartbeat heartbeat)) {
                return;
            }
            boolean changed = detector.recordHeartbeat(connection, heartbeat);
            fenceRelay.answerHeartbeat(connection, heartbeat, state.getView(), leader != null);
            if (leader != null) {
                journalLoadRelay.answerHeartbeat(connection, heartbeat, state.getView());
            }
            if (leader != null
                    && !heartbeat.awaited().isEmpty()
                    && heartbeat.clusterId().equals(state.getView().clusterId())) {
                connection.send(new LeaderRaftAddress(log.getAddress()));
            }
            if (guard != null && leader != null) {
                guard.exchangePositions(connection, heartbeat);
                refreshLeadership();
            }
            if (changed) {
                distributeView();
                reconcileView();
            }
        }

        @Override
        public void onClosed(Connection connection) {
            if (detector.removeConnection(connection)) {
                positionBarrier.removeConnection(connection);
                reconcileView();
            }
        }
    }

    private final class LogListener implements ConsensusLog.Listener {
        @Override
        public void applyEntry(byte[] bytes) {
            MetadataFormat.Entry entry = MetadataFormat.decode(MetadataFormat.Entry.class, bytes);
            List<Message> results = applyCommands(state, entry);
            if (leader != null) {
                leader.onEntryApplied(entry.entryId(), results);
            }
        }

        @Override
        public Supplier<LogVerdict> previewLog(byte @Nullable [] snapshot, List<byte[]> entries) {
            var preview = new MetadataState(config.getVoterAddresses(), new MetadataState.Observer() {});
            if (snapshot != null) {
                preview.restoreSnapshot(snapshot);
            }
            entries.forEach(bytes -> applyCommands(preview, MetadataFormat.decode(MetadataFormat.Entry.class, bytes)));
            return () -> new RollbackGuard(preview, detector, declarations).computeVerdict();
        }

        private static List<Message> applyCommands(MetadataState target, MetadataFormat.Entry entry) {
            List<Message> results = new ArrayList<>();
            for (Bytes command : entry.commands()) {
                results.add(target.applyCommand(RecordCodec.decode(Command.class, command.getArray())));
            }
            return results;
        }

        @Override
        public void onLeaderChanged(int newLeaderNodeId) {
            boolean elected = newLeaderNodeId == agent.getNodeId();
            guard = elected ? new RollbackGuard(state, detector, declarations) : null;
            setLeader(elected ? ConsensusLog.NO_LEADER : newLeaderNodeId);
            refreshLeadership();
        }

        @Override
        public Supplier<byte[]> captureSnapshot() {
            return state.captureSnapshot();
        }

        @Override
        public void restoreSnapshot(byte[] snapshot) {
            state.restoreSnapshot(snapshot);
            if (state.getView().version() > 0) {
                onViewApplied();
            }
        }
    }

    private final class StateObserver implements MetadataState.Observer {
        @Override
        public void onViewChanged() {
            onViewApplied();
        }

        @Override
        public void onOperationStarted(Operation operation) {
            if (leader != null) {
                leader.onOperationStarted(operation);
                driver.startPhase(operation);
            }
        }

        @Override
        public void onPhaseFinished(Operation operation) {
            if (leader != null) {
                leader.onPhaseFinished(operation);
            }
        }
    }
}
