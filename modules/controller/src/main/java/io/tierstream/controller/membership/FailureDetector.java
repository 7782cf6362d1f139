package io.tierstream.controller.membership;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.ControllerMessage.Heartbeat;
import io.tierstream.protocol.message.ControllerMessage.View;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Connection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks heartbeats on every voter, so that a new leader already knows which nodes are alive. A node is alive while it
 * has an open connection that is not silent. Silence is measured on a clock that advances only while this voter's loop
 * runs, so the voter's own pause makes it suspect nobody. Confined to its event loop.
 */
public final class FailureDetector {
    /** A voter acknowledges the first heartbeat of a connection, and then one in this many. */
    public static final int HEARTBEATS_PER_ACKNOWLEDGEMENT = 10;

    /** Class loading and JIT compilation can starve the loop of a process that has just started on a small machine. */
    private static final int WARM_UP_TIMEOUT_FACTOR = 3;

    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

    private final ControllerConfig config;
    private final Map<Connection, NodeSession> sessions = new LinkedHashMap<>();
    private final Set<Integer> startedNodeIds = new HashSet<>();
    private long clockNanos;
    private long lastTickNanos;

    public FailureDetector(ControllerConfig config, long nowNanos) {
        this.config = config;
        this.lastTickNanos = nowNanos;
    }

    /** Advances the clock. Called once per heartbeat interval, and before each heartbeat is recorded. */
    public void advanceClock(long nowNanos) {
        clockNanos +=
                Math.min(nowNanos - lastTickNanos, config.heartbeatInterval().toNanos() * 3 / 2);
        lastTickNanos = nowNanos;
    }

    /** Records a heartbeat, and returns whether it says anything new about membership. */
    public boolean recordHeartbeat(Connection connection, Heartbeat heartbeat) {
        NodeSession session = sessions.get(connection);
        boolean changed = session == null
                || !session.getNode().equals(heartbeat.node())
                || session.heartbeat.draining() != heartbeat.draining()
                || !session.heartbeat.awaited().equals(heartbeat.awaited());
        if (changed) {
            try {
                Validation.checkNode(heartbeat.node());
            } catch (TierstreamException exception) {
                connection.send(Failure.of(exception));
                return false;
            }
        }
        if (session == null) {
            session = new NodeSession(connection, heartbeat, new AdaptiveTimeout(config), clockNanos);
            if (!heartbeat.receiving()) {
                session.lastHeardNanos = findLastHeardNanos(heartbeat.node());
            }
            sessions.put(connection, session);
        }
        if (changed && heartbeat.awaited().isEmpty()) {
            startedNodeIds.add(heartbeat.node().nodeId());
        }
        if (!session.heartbeat.awaited().isEmpty()) {
            session.startedNanos = clockNanos;
        }
        session.heartbeat = heartbeat;
        if (heartbeat.receiving()) {
            if (!isWarmingUp(session)) {
                session.timeout.recordGap(clockNanos - session.lastHeardNanos);
            }
            session.lastHeardNanos = clockNanos;
        }
        session.viewVersion = Math.max(session.viewVersion, heartbeat.viewVersion());
        session.statuses = Objects.requireNonNullElse(heartbeat.containers(), session.statuses);
        if (session.heartbeatCount++ % HEARTBEATS_PER_ACKNOWLEDGEMENT == 0) {
            connection.send(new Success());
        }
        return changed;
    }

    boolean isLatestHeartbeatAcknowledged(Connection connection) {
        NodeSession session = sessions.get(connection);
        return session != null && (session.heartbeatCount - 1) % HEARTBEATS_PER_ACKNOWLEDGEMENT == 0;
    }

    /** Forgets a connection, and returns whether it carried heartbeats. */
    public boolean removeConnection(Connection connection) {
        return sessions.remove(connection) != null;
    }

    /** Sends {@code view} to each node of its cluster that has an older one. */
    public void publishView(ClusterView view) {
        for (NodeSession session : sessions.values()) {
            if (session.viewVersion < view.version() && session.belongsTo(view)) {
                session.viewVersion = view.version();
                session.connection.send(new View(view));
            }
        }
    }

    /** Returns the latest status from the current owner of each container, where there is one, in container order. */
    public List<ContainerStatus> getContainerStatuses(ClusterView view) {
        Map<Integer, ContainerStatus> statuses = new TreeMap<>();
        for (NodeSession session : selectLiveSessions(view).values()) {
            for (ContainerStatus status : session.statuses) {
                if (status.containerId() >= 0
                        && status.containerId() < view.containers().size()) {
                    NodeInfo node = session.getNode();
                    var claim = new Ownership(status.containerId(), status.epoch(), node.nodeId(), node.incarnation());
                    if (claim.equals(view.containers().get(status.containerId()))) {
                        statuses.put(status.containerId(), status);
                    }
                }
            }
        }
        return List.copyOf(statuses.values());
    }

    /** Returns what keeps each running voter from catching up. */
    public List<String> getAwaitedConditions() {
        return sessions.values().stream()
                .filter(this::isLive)
                .map(session -> session.heartbeat.awaited())
                .filter(awaited -> !awaited.isEmpty())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the problems that the running nodes report, including nodes that have not joined, in node order. A restarted voter
     * has no view before it has a leader, and then knows of no foreign node. */
    public List<Problem> getReportedProblems(ClusterView view) {
        Map<Integer, List<Problem>> problemsByNode = new TreeMap<>();
        for (NodeSession session : sessions.values()) {
            if (isLive(session) && (view.version() == 0 || session.belongsTo(view))) {
                problemsByNode.put(session.getNode().nodeId(), session.heartbeat.problems());
            }
        }
        return problemsByNode.values().stream().flatMap(List::stream).toList();
    }

    /** Returns why {@code node} does not count as alive. */
    public String describeAbsence(NodeInfo node) {
        for (NodeSession session : sessions.values()) {
            if (isLive(session) && session.getNode().nodeId() == node.nodeId()) {
                return session.heartbeat.awaited().isEmpty() ? "the node is joining" : session.heartbeat.awaited();
            }
        }
        if (sessions.values().stream()
                .anyMatch(session -> session.getNode().equals(node) && !session.heartbeat.receiving())) {
            return "the node at address=%s sends heartbeats but receives no replies".formatted(node.address());
        }
        return "the controller receives no heartbeat from address=" + node.address();
    }

    /** Returns whether {@code nodeId} has reported that it receives no replies to its heartbeats. */
    public boolean isNotReceiving(int nodeId) {
        return sessions.values().stream()
                .anyMatch(session -> session.getNode().nodeId() == nodeId && !session.heartbeat.receiving());
    }

    /** Returns whether the running process of {@code nodeId} has raised a problem with {@code code}. */
    public boolean hasProblem(int nodeId, ProblemCode code) {
        return sessions.values().stream()
                .filter(session -> session.getNode().nodeId() == nodeId && isLive(session))
                .anyMatch(session -> session.heartbeat.problems().stream().anyMatch(problem -> problem.code() == code));
    }

    /** Returns whether the owner has reported that it recovered the container in this epoch. */
    public boolean isContainerReady(Ownership ownership) {
        return sessions.values().stream()
                .filter(session -> session.getNode().nodeId() == ownership.nodeId())
                .flatMap(session -> session.statuses.stream())
                .anyMatch(status -> status.containerId() == ownership.containerId()
                        && status.epoch() == ownership.epoch()
                        && status.ready());
    }

    public List<Integer> listWarmingUpNodeIds(ClusterView view) {
        return selectLiveSessions(view).values().stream()
                .filter(session -> session.heartbeat.warmingUp())
                .map(session -> session.getNode().nodeId())
                .toList();
    }

    /** Unlike {@link #isAlive}, also counts a voter that has not caught up. */
    public boolean hasLiveSession(int nodeId) {
        return sessions.values().stream().anyMatch(session -> session.getNode().nodeId() == nodeId && isLive(session));
    }

    public boolean isAlive(ClusterView view, int nodeId) {
        return selectLiveSessions(view).containsKey(nodeId);
    }

    /** Returns whether the process of {@code nodeId} has announced that it is about to end. */
    public boolean isStopping(ClusterView view, int nodeId) {
        NodeSession session = selectLiveSessions(view).get(nodeId);
        return session != null && session.heartbeat.draining();
    }

    /** Returns whether a node has missed at most one heartbeat. */
    boolean wasHeardRecently(int nodeId) {
        long maxSilenceNanos = 2 * config.heartbeatInterval().toNanos();
        return sessions.values().stream()
                .anyMatch(session ->
                        session.getNode().nodeId() == nodeId && clockNanos - session.lastHeardNanos <= maxSilenceNanos);
    }

    /** Returns whether a majority of the voters sends its heartbeats on time. If not, this voter may be the one that is slow or cut off. */
    boolean hearsVoterMajority(ClusterView view) {
        List<Integer> voterIds = view.voterIds().isEmpty() ? config.getVoterIds() : view.voterIds();
        return voterIds.stream().filter(this::wasHeardRecently).count() > voterIds.size() / 2;
    }

    /** Returns the time after which the next live node will be suspected unless it is heard, or {@link Long#MAX_VALUE}. */
    public long getNanosUntilNextTimeout() {
        return sessions.values().stream()
                .filter(this::isLive)
                .mapToLong(session -> getRemainingNanos(session) + 1)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public long getClockNanos() {
        return clockNanos;
    }

    /** Returns whether this voter has just started, and some voter or member that was up has not started yet. */
    boolean isAwaitingNodes(ClusterView view) {
        return clockNanos < config.startupTimeout().toNanos()
                && !(startedNodeIds.containsAll(view.voterIds().isEmpty() ? config.getVoterIds() : view.voterIds())
                        && view.members().stream()
                                .filter(member -> member.state() == NodeState.UP)
                                .allMatch(member ->
                                        startedNodeIds.contains(member.node().nodeId())));
    }

    /**
     * Returns the session that represents each live node. Incarnations have no order, so the registered one is kept for as
     * long as it is alive. A delayed heartbeat of an ended process can therefore win only until it falls silent.
     */
    Map<Integer, NodeSession> selectLiveSessions(ClusterView view) {
        return selectSessions(view, false);
    }

    /** Like {@link #selectLiveSessions}, with the voters that have not caught up. */
    Map<Integer, NodeSession> selectWitnessSessions(ClusterView view) {
        return selectSessions(view, true);
    }

    private Map<Integer, NodeSession> selectSessions(ClusterView view, boolean awaitingIncluded) {
        Map<Integer, NodeSession> selected = new TreeMap<>();
        for (NodeSession session : sessions.values()) {
            if (isLive(session)
                    && session.belongsTo(view)
                    && (awaitingIncluded
                            || (session.heartbeat.awaited().isEmpty() && session.supportsFeatureLevel(view)))) {
                selected.merge(session.getNode().nodeId(), session, (older, newer) -> {
                    boolean reconnected =
                            older.getNode().incarnation() == newer.getNode().incarnation();
                    return reconnected || isRegistered(view, newer.getNode()) ? newer : older;
                });
            }
        }
        return selected;
    }

    /** Refuses the nodes of other clusters, and each process that has run beside the registered holder of its id. */
    void refuseConflictingNodes(ClusterView view, Map<Integer, NodeSession> liveSessions) {
        for (NodeSession session : sessions.values()) {
            NodeInfo node = session.getNode();
            NodeSession holder = liveSessions.get(node.nodeId());
            if (view.version() > 0 && !session.belongsTo(view)) {
                refuseNode(
                        session,
                        "the data of nodeId=%d belongs to clusterId=%s, but its controller has clusterId=%s"
                                .formatted(node.nodeId(), session.heartbeat.clusterId(), view.clusterId()));
            } else if (holder != null && isDuplicate(session, holder) && isRegistered(view, holder.getNode())) {
                refuseNode(
                        session,
                        "nodeId=%d is in use by the running node at address=%s"
                                .formatted(node.nodeId(), holder.getNode().address()));
            }
        }
    }

    /** Returns when any connection of {@code node} last counted, or else a time that has long expired. */
    private long findLastHeardNanos(NodeInfo node) {
        return sessions.values().stream()
                .filter(session -> session.getNode().equals(node))
                .mapToLong(session -> session.lastHeardNanos)
                .max()
                .orElse(Long.MIN_VALUE / 2);
    }

    private void refuseNode(NodeSession session, String reason) {
        if (isLive(session)) {
            LOG.warn("Refusing the node at address={}: {}", session.getNode().address(), reason);
            session.connection.send(new Failure(ErrorCode.INVALID_ARGUMENT, reason));
        }
    }

    private boolean isDuplicate(NodeSession session, NodeSession holder) {
        long overlapNanos = Math.min(session.lastHeardNanos, holder.lastHeardNanos)
                - Math.max(session.firstHeardNanos, holder.firstHeardNanos);
        return overlapNanos > config.failureTimeout().toNanos()
                && !session.getNode().address().equals(holder.getNode().address());
    }

    private boolean isLive(NodeSession session) {
        return getRemainingNanos(session) >= 0;
    }

    private boolean isWarmingUp(NodeSession session) {
        return session.lastHeardNanos - session.startedNanos
                < config.startupTimeout().toNanos();
    }

    int getTimeoutFactor(NodeSession session) {
        return isWarmingUp(session) ? WARM_UP_TIMEOUT_FACTOR : 1;
    }

    private long getRemainingNanos(NodeSession session) {
        return session.lastHeardNanos + session.timeout.getNanos() * getTimeoutFactor(session) - clockNanos;
    }

    static boolean isRegistered(ClusterView view, NodeInfo node) {
        Member member = view.findMember(node.nodeId());
        return member != null && member.node().incarnation() == node.incarnation();
    }
}
