package io.tierstream.controller.state;

import io.tierstream.protocol.message.ControllerMessage.Drain;
import io.tierstream.protocol.message.ControllerMessage.Extents;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides, for one state of the cluster, whether a node may be drained or removed, and how far its drain is. Nothing here
 * moves data: owners avoid a draining node, and repair unlists it from an extent once enough other nodes hold that.
 */
final class DrainRules {
    private final ClusterView view;
    private final List<Extents> extentsByContainer;
    private final Set<Integer> drainingIds;

    DrainRules(ClusterView view, List<Extents> extentsByContainer, Set<Integer> drainingIds) {
        this.view = view;
        this.extentsByContainer = extentsByContainer;
        this.drainingIds = drainingIds;
    }

    /** Throws unless the other nodes can take over every role of {@code member}. */
    void checkDrain(Member member) {
        NodeInfo node = member.node();
        // A node whose disk has failed lacks the journal role only until it restarts, so its present roles do not
        // decide.
        String shortage = describeShortage(node.nodeId(), node.roles().contains(Role.STORE), true);
        if (!shortage.isEmpty()) {
            throw Validation.createError(
                    "nodeId=%d cannot be drained: that needs %s".formatted(node.nodeId(), shortage));
        }
    }

    /** Throws unless nothing refers to {@code member}. The error is retryable while owners are still unlisting it. */
    void checkRemoval(Member member) {
        int nodeId = member.node().nodeId();
        String refusal = "nodeId=%d cannot be removed: ".formatted(nodeId);
        if (view.voterIds().isEmpty()) {
            throw Validation.createConflict(refusal + "not every controller voter has registered yet");
        } else if (view.voterIds().contains(nodeId)) {
            throw Validation.createError(refusal
                    + "it is a controller voter; first run: tierstream cluster change-voters --remove %d [--add NODE_ID]"
                            .formatted(nodeId));
        } else if (member.state() != NodeState.LOST && !drainingIds.contains(nodeId)) {
            throw Validation.createError(
                    refusal + "it is neither drained nor declared lost; first run: tierstream cluster drain " + nodeId);
        } else if (member.isRunning()) {
            throw Validation.createError(
                    refusal + "it is running and would register again; stop it once it is drained");
        } else if (countContainers(nodeId) + countExtents(nodeId) > 0) {
            throw Validation.createConflict(refusal
                    + "it still owns %d containers and is a replica of %d extents"
                            .formatted(countContainers(nodeId), countExtents(nodeId)));
        }
    }

    Drain describeDrain(int nodeId, List<ContainerStatus> statuses) {
        int containerCount = countContainers(nodeId);
        int extentCount = countExtents(nodeId);
        long unreadyCount = view.containers().size()
                - statuses.stream().filter(ContainerStatus::ready).count();
        String awaited = describeShortage(nodeId, containerCount > 0, extentCount > 0);
        if (!awaited.isEmpty()) {
            awaited += ", or run: tierstream cluster drain --cancel " + nodeId;
        } else if (containerCount > 0) {
            awaited = "%d containers to move to other nodes".formatted(containerCount);
        } else if (extentCount > 0) {
            awaited = "%d extents to be copied to other nodes or tiered".formatted(extentCount);
        } else if (unreadyCount > 0) {
            awaited = "%d containers to recover".formatted(unreadyCount);
        }
        return new Drain(nodeId, containerCount, extentCount, awaited);
    }

    /** Describes the nodes that are missing to take over from {@code nodeId}, or returns an empty string. */
    private String describeShortage(int nodeId, boolean needsStore, boolean needsJournal) {
        if (needsStore && streamRemainingNodes(nodeId, Role.STORE).findAny().isEmpty()) {
            return "another store node that is up; start one";
        }
        int replicationFactor =
                streamExtents().mapToInt(Extent::replicationFactor).max().orElse(1);
        int zoneLimit = view.computeZoneReplicaLimit(replicationFactor);
        Map<String, Integer> nodeCountsByZone = new TreeMap<>();
        streamRemainingNodes(nodeId, Role.JOURNAL)
                .forEach(node -> nodeCountsByZone.merge(node.zone(), 1, Integer::sum));
        int slotCount = nodeCountsByZone.values().stream()
                .mapToInt(nodeCount -> Math.min(nodeCount, zoneLimit))
                .sum();
        return !needsJournal || slotCount >= replicationFactor
                ? ""
                : ("%d other journal nodes that are up (the replication factor), counting at most %d in a zone, but the"
                                + " counts by zone are %s; start another node")
                        .formatted(replicationFactor, zoneLimit, nodeCountsByZone);
    }

    private Stream<NodeInfo> streamRemainingNodes(int drainedId, Role role) {
        return view.members().stream()
                .filter(member -> member.state() == NodeState.UP)
                .map(Member::node)
                .filter(node -> node.nodeId() != drainedId
                        && !drainingIds.contains(node.nodeId())
                        && node.roles().contains(role));
    }

    private int countContainers(int nodeId) {
        return (int) view.containers().stream()
                .filter(container -> container.nodeId() == nodeId)
                .count();
    }

    private int countExtents(int nodeId) {
        return (int) streamExtents()
                .filter(extent -> extent.getNodeIds().contains(nodeId))
                .count();
    }

    private Stream<Extent> streamExtents() {
        return extentsByContainer.stream().flatMap(extents -> extents.extents().stream());
    }
}
