package io.tierstream.controller;

import io.tierstream.controller.membership.FailureDetector;
import io.tierstream.controller.membership.HealthTracker;
import io.tierstream.controller.membership.UnreachableContainers;
import io.tierstream.controller.state.ClusterState;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Builds the status of the cluster from one voter's state and heartbeats. */
record StatusBuilder(ClusterState cluster, FailureDetector detector, HealthTracker health) {
    ClusterStatus buildAsLeader(int leaderNodeId, List<Problem> voterProblems) {
        List<ContainerStatus> statuses = new ArrayList<>(detector.getContainerStatuses(cluster.getView()));
        statuses.addAll(new UnreachableContainers(cluster, detector).createStatuses());
        statuses.sort(Comparator.comparingInt(ContainerStatus::containerId));
        List<Problem> problems = listNodeProblems();
        problems.addAll(voterProblems);
        problems.addAll(listContainerProblems(statuses));
        int extentCount = cluster.countUnderReplicatedExtents();
        if (extentCount > 0) {
            problems.add(new Problem(
                    ProblemCode.UNDER_REPLICATED,
                    ClusterView.NO_NODE,
                    "%d journal extents lack a live replica".formatted(extentCount)));
        }
        return createStatus(leaderNodeId, statuses, "", problems);
    }

    /** Says nothing of unreachable containers, because this voter may be the one that is cut off. */
    ClusterStatus buildWithoutLeader(String awaited) {
        List<Problem> problems = listNodeProblems();
        problems.addFirst(new Problem(ProblemCode.NO_CONTROLLER_LEADER, ClusterView.NO_NODE, awaited));
        return createStatus(
                ConsensusLog.NO_LEADER, detector.getContainerStatuses(cluster.getView()), awaited, problems);
    }

    private ClusterStatus createStatus(
            int leaderNodeId, List<ContainerStatus> statuses, String awaited, List<Problem> problems) {
        return new ClusterStatus(
                cluster.getView(),
                leaderNodeId,
                statuses,
                cluster.countUnderReplicatedExtents(),
                awaited,
                cluster.describeDrains(statuses),
                problems,
                detector.listWarmingUpNodeIds(cluster.getView()));
    }

    /** A node that an operator has drained or declared lost may be stopped, unless it is a voter or a suspended one. */
    private List<Problem> listNodeProblems() {
        ClusterView view = cluster.getView();
        List<Problem> problems = new ArrayList<>(detector.getReportedProblems(view));
        problems.addAll(health.listProblems());
        for (Member member : view.members()) {
            int nodeId = member.node().nodeId();
            boolean required = view.voterIds().contains(nodeId)
                    || cluster.getSuspendedVoterIds().contains(nodeId)
                    || (member.state() != NodeState.LOST && !cluster.isDraining(nodeId));
            if (required && (member.state() == NodeState.DOWN || !detector.isAlive(view, nodeId))) {
                problems.add(new Problem(ProblemCode.NODE_DOWN, nodeId, detector.describeAbsence(member.node())));
            }
        }
        return problems;
    }

    /** Returns one problem for each owner, with the cause of its first affected container. */
    private List<Problem> listContainerProblems(List<ContainerStatus> statuses) {
        Map<Integer, ContainerStatus> statusesById =
                statuses.stream().collect(Collectors.toMap(ContainerStatus::containerId, status -> status));
        Map<Integer, List<Integer>> containerIdsByOwner = new TreeMap<>();
        for (Ownership ownership : cluster.getView().containers()) {
            ContainerStatus status = statusesById.get(ownership.containerId());
            if (status == null || !status.ready() || !status.awaited().isEmpty()) {
                containerIdsByOwner
                        .computeIfAbsent(ownership.nodeId(), _ -> new ArrayList<>())
                        .add(ownership.containerId());
            }
        }
        List<Problem> problems = new ArrayList<>();
        containerIdsByOwner.forEach((nodeId, containerIds) -> {
            ContainerStatus status = statusesById.get(containerIds.getFirst());
            String cause = status == null
                    ? "the owner has not reported them"
                    : status.awaited().isEmpty() ? "recovery is in progress" : status.awaited();
            problems.add(new Problem(
                    ProblemCode.CONTAINER_UNAVAILABLE,
                    nodeId,
                    "containers %s accept no appends: %s".formatted(containerIds, cause)));
        });
        if (cluster.getView().containers().isEmpty()) {
            problems.add(new Problem(
                    ProblemCode.CONTAINER_UNAVAILABLE, ClusterView.NO_NODE, "no node with the store role has joined"));
        }
        return problems;
    }
}
