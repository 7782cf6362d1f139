package io.tierstream.controller.membership;

import io.tierstream.controller.state.ClusterState;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.ProblemCode;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The stores that report at one moment that they reach no majority of the journals. Unlike probation, this can apply to all
 * stores but one, so it moves only containers that are blocked anyway, and only while another store works.
 */
final class IsolatedStores {
    private final ClusterState cluster;
    private final FailureDetector detector;
    private final List<Member> upStores;
    private final Set<Integer> nodeIds;

    IsolatedStores(ClusterState cluster, FailureDetector detector, Collection<Member> members) {
        this.cluster = cluster;
        this.detector = detector;
        this.upStores = members.stream()
                .filter(member ->
                        member.state() == NodeState.UP && member.node().roles().contains(Role.STORE))
                .toList();
        this.nodeIds = detector.getReportedProblems(cluster.getView()).stream()
                .filter(problem -> problem.code() == ProblemCode.JOURNALS_UNREACHABLE)
                .map(problem -> problem.nodeId())
                .collect(Collectors.toSet());
    }

    boolean contains(int nodeId) {
        return nodeIds.contains(nodeId);
    }

    /** Returns whether the owner is up and isolated, but a move would not help the container. */
    boolean keepsContainer(Ownership ownership) {
        if (!contains(ownership.nodeId()) || upStores.stream().noneMatch(store -> isOwner(store, ownership))) {
            return false;
        }
        Set<Integer> workingIds = detector.getContainerStatuses(cluster.getView()).stream()
                .filter(status -> status.ready() && status.awaited().isEmpty())
                .map(ContainerStatus::containerId)
                .collect(Collectors.toSet());
        return workingIds.contains(ownership.containerId())
                || upStores.stream().noneMatch(store -> isWorking(store, workingIds))
                || !cluster.findReplicaMajority(ownership.containerId(), member -> member.state() == NodeState.DOWN)
                        .isEmpty();
    }

    /** The stores behind one partition report it at different times, but their containers are all blocked before the first does. */
    private boolean isWorking(Member store, Set<Integer> workingIds) {
        List<Integer> containerIds = cluster.getView().containers().stream()
                .filter(ownership -> isOwner(store, ownership))
                .map(Ownership::containerId)
                .toList();
        return !contains(store.node().nodeId())
                && (containerIds.isEmpty() || containerIds.stream().anyMatch(workingIds::contains));
    }

    private static boolean isOwner(Member store, Ownership ownership) {
        return store.node().nodeId() == ownership.nodeId() && store.node().incarnation() == ownership.incarnation();
    }
}
