package io.tierstream.journal.log;

import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.NodeInfo.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;

/**
 * Chooses the nodes that hold an extent. They are in distinct zones, and a slot stays vacant rather than share a zone. Only
 * a cluster with fewer zones than slots spreads several replicas evenly over each.
 */
final class Placement {
    private Placement() {}

    /**
     * Returns at most {@code replicationFactor} journal nodes that are up. Draining nodes are added only as far as a
     * majority needs them.
     *
     * @param preferredNodeIds the nodes to take first, in order
     * @param seed orders the other nodes; one seed gives one order, whichever nodes are eligible
     */
    static List<Integer> chooseNodes(
            ClusterView view,
            int replicationFactor,
            List<Integer> preferredNodeIds,
            long seed,
            IntPredicate isEligible) {
        List<Member> members = view.members().stream()
                .filter(member -> member.state() != NodeState.LOST
                        && member.node().roles().contains(Role.JOURNAL))
                .sorted(Comparator.comparingInt((Member member) -> computeRank(preferredNodeIds, member))
                        .thenComparingLong(member -> new SplittableRandom(
                                        seed * 65_599 + member.node().nodeId())
                                .nextLong()))
                .toList();
        int maxCountPerZone = view.computeZoneReplicaLimit(replicationFactor);
        List<Member> chosen = new ArrayList<>();
        for (NodeState state : List.of(NodeState.UP, NodeState.DRAINING)) {
            int maxCount = state == NodeState.UP ? replicationFactor : LogContext.computeMajority(replicationFactor);
            for (Member member : members) {
                if (chosen.size() < maxCount
                        && member.state() == state
                        && isEligible.test(member.node().nodeId())
                        && countInZone(chosen, member.node().zone()) < maxCountPerZone) {
                    chosen.add(member);
                }
            }
        }
        return chosen.stream().map(member -> member.node().nodeId()).toList();
    }

    /** Returns the mean number of logs that write to one of the journal nodes that are up, rounded up. */
    static int countLogsPerNode(ClusterView view, int replicationFactor) {
        long nodeCount = view.members().stream()
                .filter(member ->
                        member.state() == NodeState.UP && member.node().roles().contains(Role.JOURNAL))
                .count();
        long slotCount = (long) view.containers().size() * replicationFactor;
        return (int) Math.max(1, Math.ceilDiv(slotCount, Math.max(nodeCount, replicationFactor)));
    }

    /** Returns the seed that spreads the extents of all containers over the nodes. */
    static long createSeed(int containerId, long extentId) {
        return new SplittableRandom(extentId).nextLong() + containerId;
    }

    private static int computeRank(List<Integer> preferredNodeIds, Member member) {
        int index = preferredNodeIds.indexOf(member.node().nodeId());
        return index < 0 ? Integer.MAX_VALUE : index;
    }

    private static long countInZone(List<Member> members, String zone) {
        return members.stream()
                .filter(member -> member.node().zone().equals(zone))
                .count();
    }
}
