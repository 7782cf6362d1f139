package io.tierstream.journal.log;

import io.tierstream.journal.log.RangeCopier.Outcome;
import io.tierstream.protocol.message.JournalMessage.Fence;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.message.JournalMessage.Inventory;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.Extent.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps sealed extents at their replication factor until they are truncated. Each round chooses the nodes that should hold
 * each extent, asks them what they do hold, and copies the difference. It assumes nothing from earlier rounds, so lag,
 * restarts, wiped disks and damaged entries are all the same case. Confined to the container's event loop.
 */
final class Repairer {
    private record Plan(Extent extent, List<Integer> nodeIds) {}

    private final LogContext context;
    private final ExtentRegister register;
    private final RangeCopier copier;

    /** The nodes that did not answer in the previous round, which the next one avoids. */
    private Set<Integer> avoidedNodeIds = Set.of();

    /** The nodes that refused a copy in the previous round. They keep the extents that they hold, and get no others. */
    private Set<Integer> refusingNodeIds = Set.of();

    /** The nodes that have refused since the refusals began, the latest last. They rank last, so every candidate is tried in turn. */
    private final List<Integer> refusalOrder = new ArrayList<>();

    Repairer(LogContext context, ExtentRegister register, EntryFetcher fetcher) {
        this.context = context;
        this.register = register;
        this.copier = new RangeCopier(context, register, fetcher, false);
    }

    void scheduleRound() {
        context.schedule(context.config.repairIntervalNanos(), () -> new Round().surveyNodes());
    }

    private List<Integer> chooseNodes(Extent extent) {
        long seed = Placement.createSeed(context.containerId, extent.extentId());
        List<Integer> preferredNodeIds = new ArrayList<>(extent.getNodeIds());
        Placement.rankBySpace(context.getView(), List.of(), seed, context.getJournalLoads()).stream()
                .sorted(Comparator.comparingInt(refusalOrder::indexOf))
                .forEach(preferredNodeIds::add);
        return Placement.chooseNodes(
                context.getView(),
                extent.replicationFactor(),
                preferredNodeIds,
                seed,
                nodeId -> !avoidedNodeIds.contains(nodeId)
                        && (!refusingNodeIds.contains(nodeId) || isVerified(extent, nodeId)));
    }

    private static boolean isVerified(Extent extent, int nodeId) {
        return extent.getNodeIds().contains(nodeId) && !extent.replicas().contains(Replica.createUnverified(nodeId));
    }

    /** Returns whether a copy on {@code targetNodeId} would only replace one that is not known to be lost. */
    private boolean isSurplus(Extent extent, int targetNodeId) {
        return !extent.getNodeIds().contains(targetNodeId)
                && extent.getNodeIds().stream()
                                .filter(nodeId -> context.getView().findMember(nodeId) != null
                                        && context.getNodeState(nodeId) != NodeState.LOST)
                                .count()
                        >= extent.replicationFactor();
    }

    private final class Round {
        private final Deque<Plan> plans = new ArrayDeque<>();
        private final Inventories inventories = new Inventories();
        private final Set<Integer> failedNodeIds = new TreeSet<>();
        private final Set<Integer> failedTargetNodeIds = new TreeSet<>();
        private int pendingCount;

        void surveyNodes() {
            register.mergeSealed();
            Set<Integer> nodeIds = new TreeSet<>();
            // Newest first: the oldest extents are the next to be truncated.
            for (Extent extent : register.getExtents().reversed()) {
                if (extent.isSealed()) {
                    plans.add(new Plan(extent, chooseNodes(extent)));
                    nodeIds.addAll(plans.getLast().nodeIds);
                }
            }
            pendingCount = nodeIds.size();
            nodeIds.forEach(this::surveyNode);
            if (nodeIds.isEmpty()) {
                finish();
            }
        }

        private void surveyNode(int nodeId) {
            context.sendRequest(nodeId, new Fence(context.createOrigin(nodeId), List.of()), result -> {
                result.release();
                if (result instanceof Inventory inventory) {
                    inventories.put(nodeId, inventory);
                    register.advanceStart(inventory.start().index());
                } else {
                    failedNodeIds.add(nodeId);
                }
                if (--pendingCount == 0) {
                    repairNextExtent();
                }
            });
        }

        private void repairNextExtent() {
            Plan plan = plans.poll();
            if (plan == null) {
                finish();
            } else {
                repairReplica(plan, 0, new ArrayList<>());
            }
        }

        private void repairReplica(Plan plan, int nodeIndex, List<Replica> complete) {
            if (nodeIndex == plan.nodeIds.size()) {
                updateReplicas(plan.extent, complete);
                context.schedule(0, this::repairNextExtent);
                return;
            }
            int nodeId = plan.nodeIds.get(nodeIndex);
            Inventory inventory = inventories.find(nodeId);
            if (inventory == null) {
                repairReplica(plan, nodeIndex + 1, complete);
                return;
            }
            Extent extent = plan.extent;
            List<IndexRange> missing = inventories.findMissing(
                    nodeId, extent.ownerEpoch(), new IndexRange(extent.firstIndex(), extent.endIndex()));
            if (!missing.isEmpty() && failedTargetNodeIds.contains(nodeId)) {
                repairReplica(plan, nodeIndex + 1, complete);
                return;
            }
            copier.copyRanges(extent, missing, nodeId, isSurplus(extent, nodeId), (outcome, copiedEndIndex) -> {
                Extent copied = extent;
                if (outcome == Outcome.TARGET_FAILED) {
                    failedTargetNodeIds.add(nodeId);
                    // The node keeps what it has taken, since an extent can exceed the free space of every node.
                    copied = register.splitSealed(extent, copiedEndIndex);
                }
                if (outcome == Outcome.COMPLETE || !copied.equals(extent)) {
                    complete.add(new Replica(nodeId, inventory.incarnation()));
                }
                repairReplica(new Plan(copied, plan.nodeIds), nodeIndex + 1, complete);
            });
        }

        /** Lists the complete replicas. While they are too few, the others stay listed as possible sources. */
        private void updateReplicas(Extent extent, List<Replica> complete) {
            List<Replica> replicas = new ArrayList<>(complete);
            if (complete.size() < extent.replicationFactor()) {
                extent.replicas().stream()
                        .filter(listed -> context.getNodeState(listed.nodeId()) != NodeState.LOST
                                && complete.stream().noneMatch(replica -> replica.nodeId() == listed.nodeId()))
                        .forEach(listed -> replicas.add(Replica.createUnverified(listed.nodeId())));
            }
            register.replaceReplicas(extent, replicas);
        }

        private void finish() {
            avoidedNodeIds = failedNodeIds;
            if (refusingNodeIds.isEmpty() && failedTargetNodeIds.isEmpty()) {
                refusalOrder.clear();
            }
            refusalOrder.removeAll(failedTargetNodeIds);
            refusalOrder.addAll(failedTargetNodeIds);
            refusingNodeIds = failedTargetNodeIds;
            scheduleRound();
        }
    }
}
