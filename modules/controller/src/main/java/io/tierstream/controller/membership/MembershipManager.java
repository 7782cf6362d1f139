package io.tierstream.controller.membership;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.state.ClusterState;
import io.tierstream.controller.state.Command.Assignment;
import io.tierstream.controller.state.Command.UpdateCluster;
import io.tierstream.controller.state.Proposer;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the committed view in line with the failure detector, for one leadership. A change of a node's state and the
 * resulting container moves commit as one command, except for those of the {@link DrainScheduler}. Confined to its event loop.
 */
public final class MembershipManager {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipManager.class);

    private final ControllerConfig config;
    private final ClusterState cluster;
    private final FailureDetector detector;
    private final HealthTracker health;
    private final Proposer proposer;
    private final IntToDoubleFunction containerLoads;
    private final MovePreparer preparer;
    private final String newClusterId;
    private final long startNanos;
    private final Map<Integer, Long> lastChangeNanosByNode = new HashMap<>();
    private final DrainScheduler drainScheduler = new DrainScheduler();
    private final BucketlessStores bucketlessStores = new BucketlessStores();
    private boolean updating;
    private boolean closed;

    public MembershipManager(
            ControllerConfig config,
            ClusterState cluster,
            FailureDetector detector,
            HealthTracker health,
            Proposer proposer,
            IntToDoubleFunction containerLoads,
            MovePreparer preparer,
            RandomGenerator random) {
        this.config = config;
        this.cluster = cluster;
        this.detector = detector;
        this.health = health;
        this.proposer = proposer;
        this.containerLoads = containerLoads;
        this.preparer = preparer;
        this.newClusterId = "%016x".formatted(random.nextLong());
        this.startNanos = detector.getClockNanos();
    }

    /** Proposes the next update, if one is needed and none is in flight. */
    public void reconcileView() {
        ClusterView view = cluster.getView();
        if (closed || updating || detector.isAwaitingNodes(view) || isAwaitingVoters()) {
            return;
        }
        Map<Integer, NodeSession> liveSessions = detector.selectLiveSessions(view);
        detector.refuseConflictingNodes(view, liveSessions);

        Map<Integer, Member> members = new TreeMap<>();
        view.members().forEach(member -> members.put(member.node().nodeId(), member));
        List<Member> changedMembers = findChangedMembers(members, liveSessions);
        for (Member member : changedMembers) {
            members.put(member.node().nodeId(), member);
            lastChangeNanosByNode.put(member.node().nodeId(), detector.getClockNanos());
        }

        Set<Integer> excludedIds =
                bucketlessStores.findExcludedIds(view, liveSessions, health::isOnProbation, detector.getClockNanos());
        var planner = new ContainerPlanner(
                members.values(),
                view.containers(),
                nodeId -> health.isOnProbation(nodeId) || excludedIds.contains(nodeId));
        List<Assignment> assignments = planner.planRequiredAssignments(
                new UnreachableContainers(cluster, detector)::contains, containerLoads, health::getWeight);
        boolean drainInSteps = drainScheduler.isDrainInSteps(view, changedMembers, detector.getClockNanos());
        if (changedMembers.isEmpty() && assignments.isEmpty()) {
            Assignment move = planBalancingMove(view, planner, liveSessions);
            if (move == null) {
                return;
            }
            assignments = List.of(move);
        }
        boolean voluntary = changedMembers.stream().allMatch(member -> member.state() == NodeState.DRAINING)
                && assignments.stream().allMatch(move -> hasWorkingOwner(view, move.containerId(), liveSessions));
        if (drainInSteps && voluntary) {
            if (!areAllContainersReady(view, detector.getContainerStatuses(view))) {
                return;
            }
            if (!assignments.isEmpty()) {
                assignments = DrainScheduler.selectStep(changedMembers, assignments);
                changedMembers = List.of();
            }
        }
        if (!voluntary || preparer.prepareMoves(view.version(), assignments, this::reconcileView)) {
            submitUpdate(new UpdateCluster(newClusterId, view.version(), changedMembers, assignments));
        }
    }

    /** Ends the leadership. A preparation that completes later has no effect. */
    public void close() {
        closed = true;
    }

    /** A slow owner could not write a checkpoint in time. */
    private boolean hasWorkingOwner(ClusterView view, int containerId, Map<Integer, NodeSession> liveSessions) {
        if (containerId >= view.containers().size()) {
            return false;
        }
        ClusterView.Ownership ownership = view.containers().get(containerId);
        NodeSession owner = liveSessions.get(ownership.nodeId());
        return owner != null
                && owner.getNode().incarnation() == ownership.incarnation()
                && !health.isSlow(ownership.nodeId());
    }

    /** After a restart of all voters, those that did not elect this leader catch up moments later. */
    private boolean isAwaitingVoters() {
        return detector.getClockNanos() - startNanos < config.failureTimeout().toNanos()
                && !detector.getAwaitedConditions().isEmpty();
    }

    private List<Member> findChangedMembers(Map<Integer, Member> members, Map<Integer, NodeSession> sessions) {
        List<Member> changedMembers = new ArrayList<>();
        sessions.forEach((nodeId, session) -> {
            boolean draining = session.heartbeat.draining() || cluster.isDraining(nodeId);
            var member = new Member(session.getNode(), draining ? NodeState.DRAINING : NodeState.UP);
            if (!member.equals(members.get(nodeId))) {
                changedMembers.add(member);
            }
        });
        members.forEach((nodeId, member) -> {
            if (member.isRunning() && !sessions.containsKey(nodeId) && detector.hearsVoterMajority(cluster.getView())) {
                changedMembers.add(new Member(member.node(), NodeState.DOWN));
            }
        });
        return changedMembers;
    }

    private boolean isStable(NodeInfo node, @Nullable NodeSession session) {
        long upNanos = detector.getClockNanos() - lastChangeNanosByNode.getOrDefault(node.nodeId(), startNanos);
        return session != null
                && !session.heartbeat.warmingUp()
                && !health.hasSymptom(node.nodeId())
                && bucketlessStores.mayReceiveContainer(session)
                && upNanos >= config.rebalanceDelay().toNanos();
    }

    private @Nullable Assignment planBalancingMove(
            ClusterView view, ContainerPlanner planner, Map<Integer, NodeSession> liveSessions) {
        ContainerPlanner.Imbalance imbalance =
                planner.findImbalance(node -> isStable(node, liveSessions.get(node.nodeId())));
        if (imbalance == null) {
            return null;
        }
        List<ContainerStatus> statuses = detector.getContainerStatuses(view);
        return areAllContainersReady(view, statuses)
                ? imbalance.planMove(containerId -> statuses.get(containerId).segmentCount())
                : null;
    }

    /** A moved container is not ready in its new epoch at first, so balancing moves happen one at a time. */
    private static boolean areAllContainersReady(ClusterView view, List<ContainerStatus> statuses) {
        return statuses.stream().filter(ContainerStatus::ready).count()
                == view.containers().size();
    }

    private void submitUpdate(UpdateCluster update) {
        updating = true;
        proposer.submitCommand(update, result -> {
            updating = false;
            if (result instanceof Success) {
                for (Member member : update.members()) {
                    LOG.info("nodeId={} is {}", member.node().nodeId(), member.state());
                }
                if (!update.assignments().isEmpty()) {
                    LOG.info("Assigned containers: {}", update.assignments());
                }
                reconcileView();
            }
        });
    }
}
