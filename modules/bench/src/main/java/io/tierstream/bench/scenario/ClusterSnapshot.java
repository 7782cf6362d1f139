package io.tierstream.bench.scenario;

import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ContainerStatus;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.ToLongFunction;

/** What each node owns, according to one answer of the controller. */
record ClusterSnapshot(ClusterStatus status) {
    int getLeaderId() {
        return status.leaderNodeId();
    }

    /** Returns whether the controller has a leader, and every container serves on a node that is up. */
    boolean isServing() {
        return getLeaderId() != ClusterView.NO_NODE
                && status.containers().stream()
                                .filter(container -> container.ready() && isUp(getOwnerId(container)))
                                .count()
                        == status.view().containers().size();
    }

    /** Returns whether all of {@code nodeIds} are up, and serve equal shares of the containers. */
    boolean isBalanced(List<Integer> nodeIds) {
        IntSummaryStatistics counts = nodeIds.stream()
                .mapToInt(nodeId -> (int) sumOwned(nodeId, _ -> 1))
                .summaryStatistics();
        return isServing() && nodeIds.stream().allMatch(this::isUp) && counts.getMax() - counts.getMin() <= 1;
    }

    boolean isUp(int nodeId) {
        ClusterView.Member member = status.view().findMember(nodeId);
        return member != null && member.state() == NodeState.UP;
    }

    long getSegmentCount(int nodeId) {
        return sumOwned(nodeId, ContainerStatus::segmentCount);
    }

    long getUntieredBytes(int nodeId) {
        return sumOwned(nodeId, ContainerStatus::untieredBytes);
    }

    long getTotalUntieredBytes() {
        return status.containers().stream()
                .mapToLong(ContainerStatus::untieredBytes)
                .sum();
    }

    private long sumOwned(int nodeId, ToLongFunction<ContainerStatus> value) {
        return status.containers().stream()
                .filter(container -> getOwnerId(container) == nodeId)
                .mapToLong(value)
                .sum();
    }

    private int getOwnerId(ContainerStatus container) {
        return status.view().containers().get(container.containerId()).nodeId();
    }
}
