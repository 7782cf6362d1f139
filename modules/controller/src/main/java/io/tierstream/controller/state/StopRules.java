package io.tierstream.controller.state;

import io.tierstream.protocol.message.ControllerMessage.Extents;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.NodeInfo.Role;
import java.util.List;
import java.util.Set;

/** Decides, for one state of the cluster, whether a quorum needs a node. One that could never do without it does not count. */
final class StopRules {
    private static final int MIN_TOLERANT_SIZE = 3;

    private final ClusterView view;
    private final List<Extents> extentsByContainer;
    private final Set<Integer> stoppingIds;

    /** {@code stoppingIds} are nodes that still run, but count as absent. */
    StopRules(ClusterView view, List<Extents> extentsByContainer, Set<Integer> stoppingIds) {
        this.stoppingIds = stoppingIds;
        this.view = view;
        this.extentsByContainer = extentsByContainer;
    }

    String describeCondition(int nodeId, Set<Integer> unavailableVoterIds) {
        List<Integer> voterIds = view.voterIds();
        List<Integer> absentIds = voterIds.stream()
                .filter(id -> id != nodeId && (!isRunning(id) || unavailableVoterIds.contains(id)))
                .toList();
        if (voterIds.contains(nodeId)
                && voterIds.size() >= MIN_TOLERANT_SIZE
                && voterIds.size() - 1 - absentIds.size() <= voterIds.size() / 2) {
            return "the controller's quorum needs this node until one of the voters %s has caught up"
                    .formatted(absentIds);
        }
        for (int containerId = 0; containerId < extentsByContainer.size(); containerId++) {
            if (extentsByContainer.get(containerId).extents().stream().anyMatch(extent -> isNeeded(extent, nodeId))) {
                return "the journal of containerId=%d needs this node until another replica has caught up"
                        .formatted(containerId);
            }
        }
        return "";
    }

    /** Commits and recovery need a majority of an unsealed extent. Reading a sealed one needs one copy. */
    private boolean isNeeded(Extent extent, int nodeId) {
        if (extent.replicationFactor() < MIN_TOLERANT_SIZE
                || view.members().size() < MIN_TOLERANT_SIZE
                || !extent.getNodeIds().contains(nodeId)) {
            return false;
        }
        long otherCount = extent.replicas().stream()
                .filter(replica -> replica.nodeId() != nodeId && isLive(replica))
                .count();
        return otherCount <= (extent.isSealed() ? 0 : extent.replicationFactor() / 2);
    }

    private boolean isLive(Extent.Replica replica) {
        Member member = view.findMember(replica.nodeId());
        return member != null
                && isRunning(replica.nodeId())
                && member.node().roles().contains(Role.JOURNAL)
                && member.node().getJournalIncarnation() == replica.incarnation();
    }

    private boolean isRunning(int nodeId) {
        Member member = view.findMember(nodeId);
        return member != null && member.isRunning() && !stoppingIds.contains(nodeId);
    }
}
