package io.tierstream.controller.membership;

import io.tierstream.controller.state.Command.Assignment;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Moves the containers of a node that is about to drain in a few steps, while the node is still UP. Simultaneous recoveries
 * delay each other, and marking the node DRAINING makes every log replace its replica. Confined to its event loop.
 */
final class DrainScheduler {
    /** A node with more containers moves several in each step, so the duration does not grow with its capacity. */
    private static final int STEP_COUNT = 4;

    /** After this time, the remaining containers move at once, since a stopping node does not wait indefinitely. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Map<Integer, Long> startNanosByNode = new HashMap<>();

    /**
     * Returns whether {@code changedMembers} are only running nodes that start to drain, all within the timeout. Called
     * for every reconciliation, so that it forgets the nodes that no longer wait.
     */
    boolean isDrainInSteps(ClusterView view, List<Member> changedMembers, long nowNanos) {
        List<Integer> nodeIds = changedMembers.stream()
                .filter(member -> member.state() == NodeState.DRAINING
                        && view.members().contains(new Member(member.node(), NodeState.UP)))
                .map(member -> member.node().nodeId())
                .toList();
        startNanosByNode.keySet().retainAll(nodeIds);
        nodeIds.forEach(nodeId -> startNanosByNode.putIfAbsent(nodeId, nowNanos));
        return !nodeIds.isEmpty()
                && nodeIds.size() == changedMembers.size()
                && startNanosByNode.values().stream().allMatch(startNanos -> nowNanos - startNanos < TIMEOUT_NANOS);
    }

    /** Returns the part of {@code moves} that forms the next step in the drain of {@code members}. */
    static List<Assignment> selectStep(List<Member> members, List<Assignment> moves) {
        int capacity = members.stream()
                .mapToInt(member -> member.node().containerCapacity())
                .sum();
        return moves.stream().limit(Math.ceilDiv(capacity, STEP_COUNT)).toList();
    }
}
