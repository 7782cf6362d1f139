package io.tierstream.kafka.context;

import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The running nodes with a Kafka listener, and which of them clients are sent to. Any broker serves any partition, so a
 * stale choice of a leader costs only a network hop.
 */
public record Brokers(ClusterView view, List<NodeInfo> nodes) {
    public static final int NO_BROKER = -1;

    static Brokers of(ClusterView view) {
        return new Brokers(
                view,
                view.members().stream()
                        .filter(Member::isRunning)
                        .map(Member::node)
                        .filter(node -> node.kafkaPort() > 0)
                        .toList());
    }

    /** Returns the node id of the segment's owner, or of another broker while the owner is not one. */
    public int chooseLeader(SegmentInfo segment) {
        int ownerId = segment.containerId() < view.containers().size()
                ? view.containers().get(segment.containerId()).nodeId()
                : NO_BROKER;
        return findNode(ownerId) == null ? chooseBroker(segment.segmentId()) : ownerId;
    }

    public int chooseCoordinator(String groupId) {
        return chooseBroker(groupId.hashCode());
    }

    /** Gives consecutive indexes to the nodes in turn. A node that is down keeps its turn, so that only its share moves. */
    public int chooseInTurn(long index) {
        List<Integer> nodeIds = view.members().stream()
                .map(Member::node)
                .filter(node -> node.kafkaPort() > 0)
                .map(NodeInfo::nodeId)
                .toList();
        int nodeId = nodeIds.isEmpty() ? NO_BROKER : nodeIds.get(Math.floorMod(index, nodeIds.size()));
        return findNode(nodeId) == null ? chooseBroker(index) : nodeId;
    }

    /** Chooses by rendezvous hashing, so that a node that joins or leaves moves only its own share of the keys. */
    public int chooseBroker(long key) {
        long seed = new SplittableRandom(key).nextLong();
        return nodes.stream()
                .map(NodeInfo::nodeId)
                .max(Comparator.comparingLong(nodeId -> new SplittableRandom(seed + nodeId).nextLong()))
                .orElse(NO_BROKER);
    }

    @Nullable
    public NodeInfo findNode(int nodeId) {
        return nodes.stream()
                .filter(node -> node.nodeId() == nodeId)
                .findFirst()
                .orElse(null);
    }
}
