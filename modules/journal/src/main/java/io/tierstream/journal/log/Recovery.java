package io.tierstream.journal.log;

import io.tierstream.protocol.message.JournalMessage.Fence;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.message.JournalMessage.Inventory;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.Extent.Replica;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocolserver.runtime.RecoveryAdvice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the end of the previous owner's log, and seals its extents in the local list.
 *
 * <ol>
 *   <li>Fence the replicas of every unsealed extent until {@link Inventories#provesEnd} holds for each.
 *   <li>Copy the tail, which is the part of the run that no answer proves committed, to a majority. Its size is bounded by
 *       the previous owner's uncommitted bytes, whatever the backlog.
 * </ol>
 *
 * <p>An owner registers an extent before it appends. So an entry of an epoch that the list lacks proves that the controller's log
 * is an old copy. The recovery then stays in its first step, since it would drop the entries of the unlisted extents.
 *
 * <p>A failed copy starts a new attempt, since it may have revealed a damaged entry. Confined to the container's event loop.
 */
final class Recovery {
    private final LogContext context;
    private final ExtentRegister register;
    private final RangeCopier copier;
    private final LongConsumer onRecovered;
    private final Backoff attemptBackoff;
    private final Set<Integer> failedTargetIds = new TreeSet<>();
    private @Nullable Attempt attempt;

    /** The nodes that have shown entries of an unlisted epoch. A later answer, as from a replaced disk, does not remove one. */
    private final Set<Integer> unlistedEpochNodeIds = new TreeSet<>();

    /** {@code onRecovered} receives the end index. */
    Recovery(LogContext context, ExtentRegister register, EntryFetcher fetcher, LongConsumer onRecovered) {
        this.context = context;
        this.register = register;
        this.copier = new RangeCopier(context, register, fetcher, true);
        this.onRecovered = onRecovered;
        this.attemptBackoff = context.createBackoff();
    }

    void start() {
        register.load(() -> {
            List<Extent> extents = register.getExtents();
            if (!extents.isEmpty() && !extents.getLast().isSealed()) {
                startAttempt();
            } else {
                onRecovered.accept(
                        extents.isEmpty()
                                ? register.getStartIndex()
                                : extents.getLast().endIndex());
            }
        });
    }

    /** A node that has been declared lost can complete the answers. */
    void onViewChanged() {
        if (attempt != null) {
            attempt.evaluateAnswers();
        }
    }

    String getAwaitedCondition() {
        return attempt == null ? "the controller, to read the container's extents" : attempt.getAwaitedCondition();
    }

    private void startAttempt() {
        attempt = new Attempt(register.getExtents().stream()
                .filter(extent -> !extent.isSealed())
                .toList());
        attempt.fenceNodes();
    }

    private boolean isLost(int nodeId) {
        return context.getNodeState(nodeId) == NodeState.LOST;
    }

    private enum Phase {
        FENCING,
        COPYING,
        ENDED
    }

    private final class Attempt {
        /** All of one owner epoch: an owner seals the extents of earlier ones before it adds its own. */
        private final List<Extent> extents;

        private final Inventories inventories = new Inventories();
        private final List<Integer> completeNodeIds = new ArrayList<>();
        private Phase phase = Phase.FENCING;
        private int pendingCopyCount;

        Attempt(List<Extent> extents) {
            this.extents = extents;
        }

        void fenceNodes() {
            getReplicas()
                    .map(Replica::nodeId)
                    .distinct()
                    .forEach(nodeId -> fenceNode(nodeId, context.createBackoff(), 0));
        }

        void evaluateAnswers() {
            if (phase != Phase.FENCING) {
                return;
            }
            IndexRange tail = findTail();
            if (unlistedEpochNodeIds.isEmpty()
                    && extents.stream()
                            .allMatch(
                                    extent -> inventories.provesEnd(extent, tail.endIndex(), Recovery.this::isLost))) {
                phase = Phase.COPYING;
                copyTail(tail);
            }
        }

        String getAwaitedCondition() {
            if (phase != Phase.FENCING || !failedTargetIds.isEmpty()) {
                return "%d journal nodes that are up and have free space, to copy the last entries of the log to"
                        .formatted(getMajority());
            }
            if (!unlistedEpochNodeIds.isEmpty()) {
                return ("a current controller log: journal nodes %s have entries after ownerEpoch=%d, the last one that this log"
                                + " lists. Start the voters from their newer data directories. If those are gone: %s")
                        .formatted(
                                unlistedEpochNodeIds, extents.getLast().ownerEpoch(), RecoveryAdvice.RESTORE_PROCEDURE);
            }
            long endIndex = findTail().endIndex();
            Set<Integer> silentNodeIds = new TreeSet<>();
            Set<Integer> unknownNodeIds = new TreeSet<>();
            for (Extent extent : extents) {
                if (!inventories.provesEnd(extent, endIndex, Recovery.this::isLost)) {
                    for (Replica replica : extent.replicas()) {
                        if (inventories.isUnknown(extent, replica, endIndex) || isLost(replica.nodeId())) {
                            unknownNodeIds.add(replica.nodeId());
                        } else if (inventories.find(replica.nodeId()) == null) {
                            silentNodeIds.add(replica.nodeId());
                        }
                    }
                }
            }
            if (silentNodeIds.isEmpty()) {
                return ("the journal data of nodes %s, which is lost or damaged and may have held acknowledged entries; "
                                + "start one of them on its intact disk")
                        .formatted(unknownNodeIds);
            }
            return context.getView().describeAwaitedReplicas(silentNodeIds);
        }

        private Stream<Replica> getReplicas() {
            return extents.stream().flatMap(extent -> extent.replicas().stream());
        }

        private int getMajority() {
            return LogContext.computeMajority(getReplicationFactor());
        }

        private int getReplicationFactor() {
            return extents.getLast().replicationFactor();
        }

        /**
         * Repeats also after an answer, since a replica that answered "unknown" may return with its intact disk.
         *
         * <p>A timeout replaces the connection, so if new connections are slow, every answer is late. Request 2^k therefore
         * accepts one for 2^k more timeouts, which keeps few connections open and outlasts any delay.
         */
        private void fenceNode(int nodeId, Backoff backoff, int timeoutCount) {
            if (phase != Phase.FENCING) {
                return;
            }
            List<Long> incarnations = getReplicas()
                    .filter(replica -> replica.nodeId() == nodeId)
                    .map(Replica::incarnation)
                    .toList();
            long timeoutNanos = context.config.replicaTimeoutNanos();
            context.sendAttempt(
                    nodeId,
                    new Fence(context.createOrigin(nodeId), incarnations),
                    result -> {
                        if (recordAnswer(nodeId, result)) {
                            context.schedule(timeoutNanos, () -> fenceNode(nodeId, backoff, 0));
                        } else {
                            boolean timedOut = result instanceof Failure failure && failure.code() == ErrorCode.TIMEOUT;
                            context.scheduleRetry(
                                    backoff,
                                    () -> fenceNode(nodeId, backoff, timedOut ? timeoutCount + 1 : timeoutCount));
                        }
                    },
                    Integer.lowestOneBit(timeoutCount + 1) * timeoutNanos,
                    lateResult -> recordAnswer(nodeId, lateResult));
        }

        /** Returns whether {@code result} is an inventory that this attempt still needs. */
        private boolean recordAnswer(int nodeId, Message result) {
            result.release();
            if (result instanceof Inventory inventory && phase == Phase.FENCING) {
                inventories.put(nodeId, inventory);
                if (inventory.epochs().stream()
                        .anyMatch(
                                epoch -> epoch.writerEpoch() > extents.getLast().ownerEpoch())) {
                    unlistedEpochNodeIds.add(nodeId);
                }
                evaluateAnswers();
                return true;
            }
            return false;
        }

        private IndexRange findTail() {
            Extent first = extents.getFirst();
            long firstIndex =
                    Math.max(Math.max(first.firstIndex(), register.getStartIndex()), inventories.getCommitIndex());
            return new IndexRange(firstIndex, inventories.findRunEnd(first.ownerEpoch(), firstIndex));
        }

        private void copyTail(IndexRange tail) {
            if (tail.firstIndex() == tail.endIndex()) {
                sealExtents(tail);
                return;
            }
            List<Integer> targetIds = chooseTargets();
            if (targetIds.size() < getMajority()) {
                failedTargetIds.clear();
                targetIds = chooseTargets();
            }
            pendingCopyCount = targetIds.size();
            Extent source = createSealedExtent(tail);
            for (int nodeId : targetIds) {
                List<IndexRange> missing = inventories.findMissing(nodeId, source.ownerEpoch(), tail);
                if (phase == Phase.COPYING) {
                    copier.copyRanges(
                            source, missing, nodeId, false, (outcome, _) -> handleCopy(tail, nodeId, outcome));
                }
            }
            retryIfNoMajorityRemains();
        }

        private List<Integer> chooseTargets() {
            List<Integer> preferredNodeIds = new ArrayList<>(inventories.getNodeIds());
            preferredNodeIds.add(context.localNodeId);
            return Placement.chooseNodes(
                    context.getView(),
                    getReplicationFactor(),
                    preferredNodeIds,
                    context.loop.getRandom().nextLong(),
                    nodeId -> !failedTargetIds.contains(nodeId));
        }

        private void handleCopy(IndexRange tail, int nodeId, RangeCopier.Outcome outcome) {
            pendingCopyCount--;
            switch (outcome) {
                case COMPLETE -> completeNodeIds.add(nodeId);
                case TARGET_FAILED -> failedTargetIds.add(nodeId);
                case SOURCE_FAILED -> {}
            }
            if (phase == Phase.COPYING && completeNodeIds.size() >= getMajority()) {
                sealExtents(tail);
            }
            retryIfNoMajorityRemains();
        }

        private void retryIfNoMajorityRemains() {
            if (phase == Phase.COPYING && completeNodeIds.size() + pendingCopyCount < getMajority()) {
                phase = Phase.ENDED;
                context.scheduleRetry(attemptBackoff, Recovery.this::startAttempt);
            }
        }

        private void sealExtents(IndexRange tail) {
            phase = Phase.ENDED;
            register.replaceUnsealed(List.of(createSealedExtent(tail)));
            onRecovered.accept(tail.endIndex());
        }

        /** Returns one extent for the whole run that lists every node that may hold part of it. Repair trims the list. */
        private Extent createSealedExtent(IndexRange tail) {
            Set<Integer> nodeIds = new TreeSet<>(completeNodeIds);
            extents.forEach(extent -> nodeIds.addAll(extent.getNodeIds()));
            return extents.getFirst()
                    .withRange(extents.getFirst().firstIndex(), tail.endIndex())
                    .withReplicas(nodeIds.stream()
                            .sorted(Comparator.comparing(nodeId -> inventories.find(nodeId) == null))
                            .map(Replica::createUnverified)
                            .toList());
        }
    }
}
