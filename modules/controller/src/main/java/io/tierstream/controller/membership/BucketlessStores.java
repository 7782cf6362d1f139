package io.tierstream.controller.membership;

import io.tierstream.protocol.message.FenceMessage.FenceReport;
import io.tierstream.protocol.message.FenceMessage.Phase;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.ProblemCode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stores that must own no containers, because they cannot use the bucket while another store can. Unlike probation, it
 * also applies to a majority of them. Confined to its event loop.
 */
final class BucketlessStores {
    /** The stores notice a change of their common bucket within half of this time. */
    private static final long REFUSAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The checks of all stores time out within this time of each other in an outage of the whole object store. */
    private static final long OUTAGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Set while a store blocks the opening although the checks of another are answered. */
    private @Nullable Long blockedSinceNanos;

    private Set<Integer> refusedIds = Set.of();
    private long refusalChangeNanos;

    /** The stores that have blocked the opening of the cluster, until it opens. */
    private final Set<Integer> blockingIds = new TreeSet<>();

    /**
     * Whether the cluster is open and the requests of every store fail. One that has never reached the bucket is then no worse, provided
     * that probation can empty all such stores if they still fail after the outage.
     */
    private boolean outageAfterOpening;

    /** Returns whether balancing may move a container to the store. */
    boolean mayReceiveContainer(NodeSession session) {
        return !isBucketRefused(session)
                && (outageAfterOpening || !session.heartbeat.fence().bucketUnreachable())
                && !blockingIds.contains(session.getNode().nodeId());
    }

    private static boolean isBucketRefused(NodeSession session) {
        return hasProblem(session, ProblemCode.BUCKET_REFUSED);
    }

    private static boolean isBucketFailing(NodeSession session) {
        return session.heartbeat.fence().bucketUnreachable() || hasProblem(session, ProblemCode.OBJECT_STORE_FAILING);
    }

    private static boolean hasProblem(NodeSession session, ProblemCode code) {
        return session.heartbeat.problems().stream().anyMatch(problem -> problem.code() == code);
    }

    /** Returns no id unless a store that is up and not on probation remains. */
    Set<Integer> findExcludedIds(
            ClusterView view, Map<Integer, NodeSession> liveSessions, IntPredicate isOnProbation, long nowNanos) {
        Map<Integer, NodeSession> stores = new TreeMap<>(liveSessions);
        stores.values().removeIf(session -> !session.getNode().roles().contains(Role.STORE));
        Set<Integer> currentRefusedIds = selectIds(stores, BucketlessStores::isBucketRefused);
        if (!currentRefusedIds.equals(refusedIds)) {
            refusedIds = currentRefusedIds;
            refusalChangeNanos = nowNanos;
        }
        Set<Integer> excludedIds =
                new TreeSet<>(nowNanos - refusalChangeNanos >= REFUSAL_DELAY_NANOS ? refusedIds : Set.of());
        List<FenceReport> reports = stores.values().stream()
                .map(session -> session.heartbeat.fence())
                .toList();
        boolean open = reports.stream().anyMatch(report -> report.clusterPhase() == Phase.EXTENDED);
        outageAfterOpening = open
                && stores.values().stream().allMatch(BucketlessStores::isBucketFailing)
                && 2 * reports.stream().filter(FenceReport::bucketUnreachable).count() < stores.size();
        Set<Integer> currentBlockingIds = open ? Set.of() : selectIds(stores, session -> blocksOpening(view, session));
        if (open) {
            blockingIds.clear();
        }
        blockingIds.addAll(currentBlockingIds);
        if (currentBlockingIds.isEmpty() || reports.stream().noneMatch(BucketlessStores::hasAnsweredAllChecks)) {
            blockedSinceNanos = null;
        } else if (blockedSinceNanos == null) {
            blockedSinceNanos = nowNanos;
        }
        if ((blockedSinceNanos != null && nowNanos - blockedSinceNanos >= OUTAGE_DELAY_NANOS)
                || (!currentBlockingIds.isEmpty() && isMoveUrgent(reports))) {
            // A store without containers has not shown that its checks pass.
            excludedIds.addAll(selectIds(stores, session -> !hasAnsweredCheck(session.heartbeat.fence())));
        }
        boolean ownerRemains = stores.keySet().stream().anyMatch(nodeId -> {
            Member member = view.findMember(nodeId);
            return member != null
                    && member.state() == NodeState.UP
                    && !excludedIds.contains(nodeId)
                    && !isOnProbation.test(nodeId);
        });
        return ownerRemains ? excludedIds : Set.of();
    }

    /** After a start of all stores, every container awaits the checks of all others. */
    private static boolean blocksOpening(ClusterView view, NodeSession session) {
        FenceReport report = session.heartbeat.fence();
        return report.bucketUnreachable()
                && report.containers().stream()
                        .noneMatch(container -> container.phase().compareTo(Phase.CHECKED) >= 0)
                && view.containers().stream()
                        .anyMatch(owner -> owner.nodeId() == session.getNode().nodeId());
    }

    /** Returns whether the cluster does not serve yet, and a container's latest check has passed. */
    private static boolean isMoveUrgent(List<FenceReport> reports) {
        return reports.stream().allMatch(report -> report.clusterPhase() == Phase.UNCHECKED)
                && reports.stream()
                        .filter(report -> !report.bucketUnreachable())
                        .flatMap(report -> report.containers().stream())
                        .anyMatch(container -> container.phase() == Phase.CHECKED);
    }

    /** A new container hides the timeouts of the others until its own. */
    private static boolean hasAnsweredAllChecks(FenceReport report) {
        return hasAnsweredCheck(report)
                && report.containers().stream().noneMatch(container -> container.phase() == Phase.UNCHECKED);
    }

    private static boolean hasAnsweredCheck(FenceReport report) {
        return !report.bucketUnreachable()
                && report.containers().stream().anyMatch(container -> container.phase() != Phase.UNCHECKED);
    }

    private static Set<Integer> selectIds(Map<Integer, NodeSession> sessions, Predicate<NodeSession> condition) {
        return sessions.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
