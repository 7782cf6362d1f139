package io.tierstream.journal.log;

import io.tierstream.journal.log.ReplicaBalancer.Move;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.Extent.Replica;
import io.tierstream.protocol.model.JournalLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which replicas the {@link QuorumWriter} writes to. Every event ends in {@link #reconcile}, which compares the
 * active extent with the best one available. A roll has three steps, and commits continue throughout:
 *
 * <ol>
 *   <li>Open streams to the chosen nodes. An extent names only incarnations that are durable on their disks.
 *   <li>Register the proposed extent, unsealed, after the active one.
 *   <li>Seal the active extent at the commit index, and commit on the new one from there. Until the controller has stored
 *       this, a later owner recovers across both.
 * </ol>
 *
 * <p>Confined to the container's event loop.
 */
final class ExtentRoller implements ReplicaStream.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExtentRoller.class);

    private static final long LAGGING_SYNC_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Until when each node is reported as lagging. */
    private final Map<Integer, Long> lagEndNanosByNode = new TreeMap<>();

    private final LogContext context;
    private final ExtentRegister register;
    private final QuorumWriter writer;
    private final Runnable onFirstExtentActive;
    private final Runnable onCommitted;
    private final StreamPool pool;
    private final ReplicaBalancer balancer;
    private final int majority;
    private List<Integer> successorNodeIds;
    private List<Integer> avoidedNodeIds = List.of();

    /** The nodes after the move that the {@link ReplicaBalancer} has planned, until its roll ends or fails. */
    private List<Integer> plannedNodeIds = List.of();

    /** The nodes after the latest move, which take precedence over the successors. */
    private List<Integer> balancedNodeIds = List.of();

    private @Nullable Extent active;
    private @Nullable Extent proposed;
    private long activeStartBytes;
    private boolean recovered;

    /** Whether a replica of the active extent may lack committed entries, which only a sealed extent gets repaired for. */
    private boolean activeHasGap;

    ExtentRoller(
            LogContext context,
            ExtentRegister register,
            QuorumWriter writer,
            Runnable onFirstExtentActive,
            Runnable onCommitted) {
        this.context = context;
        this.register = register;
        this.writer = writer;
        this.onFirstExtentActive = onFirstExtentActive;
        this.onCommitted = onCommitted;
        this.pool = new StreamPool(context, this);
        this.majority = LogContext.computeMajority(context.config.replicationFactor());
        this.successorNodeIds = Placement.listSuccessors(context.getView(), context.localNodeId);
        this.balancer = new ReplicaBalancer(context, writer);
    }

    /** Starts opening streams, which overlaps recovery, and checking their timeouts. */
    void start() {
        context.schedule(context.config.tickNanos(), this::start);
        for (ReplicaStream stream : pool.getStreams()) {
            String timeout = stream.findTimeout(writer.getCommitIndex());
            if (stream.sampleSyncNanos() > LAGGING_SYNC_NANOS) {
                // A dropped replica has no stream to catch up on.
                long durationNanos = timeout == null ? 2 * context.config.tickNanos() : 2 * LAGGING_SYNC_NANOS;
                lagEndNanosByNode.put(stream.nodeId, context.loop.getNanos() + durationNanos);
            }
            if (timeout != null) {
                dropStream(stream, timeout);
            }
        }
        for (ReplicaStream stream : writer.getStreams()) {
            activeHasGap |= active != null && stream.getStatus().damagedEndIndex() > active.firstIndex();
        }
        planMove();
        reconcile();
    }

    /** Allows the first extent, whose registration also stores the seals of recovery. */
    void onRecovered() {
        recovered = true;
        reconcile();
    }

    void onViewChanged(ClusterView previousView) {
        successorNodeIds = Placement.listSuccessors(context.getView(), context.localNodeId);
        for (Member member : context.getView().members()) {
            int nodeId = member.node().nodeId();
            Member previous = previousView.findMember(nodeId);
            if (member.equals(previous)) {
                continue;
            }
            ReplicaStream stream = pool.findStream(nodeId);
            boolean restarted = previous == null
                    || previous.node().getJournalIncarnation() != member.node().getJournalIncarnation();
            if (stream != null
                    && restarted
                    && !(stream.isOpen()
                            && stream.getReplica().incarnation()
                                    == member.node().getJournalIncarnation())) {
                dropStream(stream, "the node restarted");
            }
            pool.clearFailure(nodeId);
        }
        reconcile();
    }

    /** Takes effect at the next tick. */
    void avoidNodes(List<Integer> nodeIds) {
        avoidedNodeIds = nodeIds;
    }

    List<Integer> listLaggingNodeIds() {
        lagEndNanosByNode.values().removeIf(endNanos -> endNanos - context.loop.getNanos() < 0);
        return List.copyOf(lagEndNanosByNode.keySet());
    }

    /** Returns what blocks commits, or an empty string. */
    String getAwaitedCondition() {
        if (writer.hasQuorum()) {
            return "";
        }
        if (proposed != null) {
            return "a controller quorum, to register new journal replicas";
        }
        return "%d journal nodes in distinct zones for replicationFactor=%d, but only nodes %s answer; start the others"
                .formatted(majority, context.config.replicationFactor(), chooseNodes(pool::hasOpenStream));
    }

    void close() {
        pool.getStreams().forEach(pool::closeStream);
    }

    @Override
    public void onOpened() {
        reconcile();
    }

    @Override
    public void onSynced() {
        writer.runConfirmedTasks();
        if (!writer.advanceCommitIndex()) {
            return;
        }
        ReplicaStream lagging = findLaggingStream();
        if (lagging != null) {
            onFailed(lagging, "it lags by more than maxReplicaLagBytes=" + context.config.maxReplicaLagBytes());
        }
        onCommitted.run();
    }

    @Override
    public void onFailed(ReplicaStream stream, String cause) {
        dropStream(stream, cause);
        reconcile();
    }

    private void planMove() {
        IntPredicate isUsable = nodeId -> pool.isUsable(nodeId, false);
        if (!plannedNodeIds.isEmpty() && !chooseNodes(isUsable).containsAll(plannedNodeIds)) {
            plannedNodeIds = List.of();
        }
        if (active == null || proposed != null || !plannedNodeIds.isEmpty()) {
            return;
        }
        Move move = balancer.planMove(nodeId -> isUsable.test(nodeId) && !avoidedNodeIds.contains(nodeId));
        if (move != null) {
            LOGGER.debug("containerId={} plans {}", context.containerId, move);
            plannedNodeIds = writer.getStreams().stream()
                    .map(stream -> stream.nodeId == move.sourceNodeId() ? move.targetNodeId() : stream.nodeId)
                    .toList();
        }
    }

    private @Nullable ReplicaStream findLaggingStream() {
        for (ReplicaStream stream : writer.getStreams()) {
            if (stream.getLagBytes(writer.getCommittedBytes()) > context.config.maxReplicaLagBytes()) {
                return stream;
            }
        }
        return null;
    }

    private void dropStream(ReplicaStream stream, String cause) {
        if (writer.getStreams().contains(stream)) {
            LOGGER.info("containerId={} drops journal nodeId={}: {}", context.containerId, stream.nodeId, cause);
            writer.detachStream(stream);
            activeHasGap = true;
        }
        pool.closeStream(stream);
        pool.recordFailure(stream);
        plannedNodeIds = List.of();
    }

    private void reconcile() {
        attachActiveStreams();
        IntPredicate isUsable = nodeId -> pool.isUsable(nodeId, !writer.hasQuorum());
        List<Integer> bestNodeIds = chooseNodes(isUsable);
        List<Integer> readyNodeIds = chooseNodes(pool::hasOpenStream);
        List<Integer> neededNodeIds = new ArrayList<>(bestNodeIds);
        neededNodeIds.addAll(readyNodeIds);
        neededNodeIds.addAll(getNodeIds(proposed));
        neededNodeIds.addAll(
                getNodeIds(active)); // Whatever the view says: without a controller, only these can commit.
        if (readyNodeIds.size() < context.config.replicationFactor()) {
            // A node that stays silent must not keep its slot from one that would answer.
            neededNodeIds.addAll(chooseNodes(nodeId -> isUsable.test(nodeId) && !isSilent(nodeId)));
        }
        pool.getStreams().stream()
                .filter(stream -> !neededNodeIds.contains(stream.nodeId))
                .forEach(pool::closeStream);
        neededNodeIds.stream().filter(isUsable::test).forEach(pool::connectIfAbsent);
        if (recovered
                && proposed == null
                && readyNodeIds.size() >= majority
                && bestNodeIds.stream().noneMatch(pool::isOpening)) {
            proposeIfBetter(readyNodeIds);
        }
    }

    private boolean isSilent(int nodeId) {
        return pool.findStream(nodeId) != null && !pool.hasOpenStream(nodeId) && !pool.isOpening(nodeId);
    }

    private void attachActiveStreams() {
        if (active != null) {
            for (ReplicaStream stream : findOpenStreams(active)) {
                if (!writer.getStreams().contains(stream)) {
                    writer.attachStream(stream, register.getStart());
                }
            }
        }
    }

    /** Returns the open streams to the very incarnations that {@code extent} names. */
    private List<ReplicaStream> findOpenStreams(Extent extent) {
        return pool.getStreams().stream()
                .filter(stream -> stream.isOpen() && extent.replicas().contains(stream.getReplica()))
                .toList();
    }

    /**
     * Prefers the nodes of a planned move, then the local node, which costs no network transfer, then the current ones until the
     * extent is full. The others rank by space, and where they have enough, by the latest move and as successors.
     */
    private List<Integer> chooseNodes(IntPredicate isEligible) {
        Map<Integer, JournalLoad> loads = context.getJournalLoads();
        List<Integer> preferredNodeIds = new ArrayList<>(plannedNodeIds);
        if (!balancer.isLocalExcluded()) {
            preferredNodeIds.add(context.localNodeId);
        }
        if (proposed != null) {
            preferredNodeIds.addAll(proposed.getNodeIds());
        } else if (!isActiveFull() || isAnyShort(getNodeIds(active), loads)) {
            preferredNodeIds.addAll(getNodeIds(active));
        }
        List<Integer> nextNodeIds = new ArrayList<>(balancedNodeIds);
        nextNodeIds.addAll(successorNodeIds);
        long seed = Placement.createSeed(context.containerId, register.getNextExtentId());
        preferredNodeIds.addAll(Placement.rankBySpace(context.getView(), nextNodeIds, seed, loads));
        return Placement.chooseNodes(
                context.getView(),
                context.config.replicationFactor(),
                preferredNodeIds,
                avoidedNodeIds.stream()
                        .filter(nodeId -> nodeId != context.localNodeId)
                        .toList(),
                seed,
                isEligible);
    }

    /** A log that is short of space moves only by a plan. Otherwise all such logs would roll to the emptiest node. */
    private static boolean isAnyShort(List<Integer> nodeIds, Map<Integer, JournalLoad> loads) {
        return nodeIds.stream().anyMatch(nodeId -> ReplicaBalancer.isShort(loads.get(nodeId)));
    }

    private static List<Integer> getNodeIds(@Nullable Extent extent) {
        return extent == null ? List.of() : extent.getNodeIds();
    }

    private boolean isActiveFull() {
        return writer.getCommittedBytes() - activeStartBytes >= context.config.extentBytes();
    }

    private void proposeIfBetter(List<Integer> nodeIds) {
        List<Replica> replicas = pool.getStreams().stream()
                .filter(stream -> nodeIds.contains(stream.nodeId))
                .map(ReplicaStream::getReplica)
                .toList();
        if (active != null
                && !activeHasGap
                && !isActiveFull()
                && Set.copyOf(replicas).equals(Set.copyOf(active.replicas()))) {
            return;
        }
        var extent = new Extent(
                register.allocateExtentId(),
                context.ownerEpoch,
                writer.getCommitIndex(),
                Extent.UNSEALED,
                context.config.replicationFactor(),
                replicas);
        proposed = extent;
        register.replaceUnsealed(active == null ? List.of(extent) : List.of(active, extent));
        register.store(() -> completeRoll(extent));
    }

    private void completeRoll(Extent extent) {
        proposed = null;
        Extent previous = active;
        if (previous == null) {
            active = extent;
            reconcile();
            onFirstExtentActive.run();
            return;
        }
        if (findOpenStreams(extent).size() < majority) {
            register.replaceUnsealed(List.of(previous)); // Its replicas failed meanwhile, and nothing committed on it.
        } else {
            switchExtent(previous, extent.withRange(writer.getCommitIndex(), Extent.UNSEALED));
        }
        register.store(() -> {});
        reconcile();
    }

    private void switchExtent(Extent previous, Extent next) {
        Extent sealed = previous.withRange(previous.firstIndex(), next.firstIndex());
        register.replaceUnsealed(List.of(activeHasGap ? sealed.withUnverifiedReplicas() : sealed, next));
        active = next;
        if (!plannedNodeIds.isEmpty() && next.getNodeIds().containsAll(plannedNodeIds)) {
            balancedNodeIds = plannedNodeIds;
            plannedNodeIds = List.of();
        }
        activeStartBytes = writer.getCommittedBytes();
        activeHasGap = findOpenStreams(next).size() < next.replicas().size();
        for (ReplicaStream stream : List.copyOf(writer.getStreams())) {
            if (!next.replicas().contains(stream.getReplica())) {
                writer.detachStream(stream);
                pool.closeStream(stream);
            }
        }
        LOGGER.debug("containerId={} rolled to {}", context.containerId, next);
    }
}
