package io.tierstream.http;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.group.GroupOperations;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.runtime.Timer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Counts the lags of some reader groups of one container, a bounded number at a time. It sends no request after its timeout.
 * Confined to its cluster client's loop.
 */
final class LagQuery {
    static final int MAX_PARALLEL_GROUP_COUNT = 32;

    /** After this, a group that is far behind yields to those that have not been tried, and is repeated after them. */
    private static final long FIRST_ATTEMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A group that needs no more fetches of tails than this, as one at a recent split, gets the whole first attempt. */
    private static final int MIN_ROUND_COUNT = 2;

    private final ClusterClient cluster;
    private final Executor workers;
    private final int containerId;

    /** The first attempt of any other group. At this duration, those of all groups take half of the timeout. */
    private final long shareNanos;

    private final Deque<GroupKey> untriedGroups;
    private final Deque<GroupKey> deferredGroups = new ArrayDeque<>();
    private final Map<GroupKey, GroupLag> lags = new HashMap<>();
    private final CompletableFuture<Map<GroupKey, GroupLag>> result = new CompletableFuture<>();
    private int runningCount;

    record GroupLag(long eventCount, int memberCount) {}

    private LagQuery(ClusterClient cluster, Executor workers, int containerId, List<GroupKey> groups, long shareNanos) {
        this.shareNanos = shareNanos;
        this.cluster = cluster;
        this.workers = workers;
        this.containerId = containerId;
        this.untriedGroups = new ArrayDeque<>(groups);
    }

    /** Omits a group that is late, has been deleted, or has lost its position to retention. */
    static CompletableFuture<Map<GroupKey, GroupLag>> fetchLags(
            ClusterClient cluster,
            Executor workers,
            int containerId,
            List<GroupKey> groups,
            int maxParallelCount,
            long timeoutNanos) {
        long shareNanos =
                Math.min(timeoutNanos / 2 * maxParallelCount / Math.max(groups.size(), 1), FIRST_ATTEMPT_NANOS);
        var query = new LagQuery(cluster, workers, containerId, groups, shareNanos);
        Timer timer = cluster.getLoop().schedule(timeoutNanos, () -> query.result.complete(query.lags));
        for (int count = 0; count < maxParallelCount; count++) {
            query.startNextGroup();
        }
        return query.result.whenComplete((_, _) -> timer.cancel());
    }

    private void startNextGroup() {
        GroupKey group = untriedGroups.isEmpty() ? deferredGroups.poll() : untriedGroups.poll();
        if (group != null && !result.isDone()) {
            runningCount++;
            describeGroup(group);
        } else if (runningCount == 0) {
            result.complete(lags);
        }
    }

    private void describeGroup(GroupKey group) {
        long startNanos = cluster.getLoop().getNanos();
        var roundCount = new AtomicInteger();
        BooleanSupplier overdue = () -> cluster.getLoop().getNanos() - startNanos
                > (roundCount.get() < MIN_ROUND_COUNT ? FIRST_ATTEMPT_NANOS : shareNanos);
        BooleanSupplier yielding = () -> !untriedGroups.isEmpty() && overdue.getAsBoolean();
        new GroupOperations(cluster.createCallScope(() -> result.isDone() || yielding.getAsBoolean()), workers)
                .describeGroup(containerId, group, roundCount::incrementAndGet)
                .whenCompleteAsync(
                        (description, error) -> {
                            if (error == null) {
                                lags.put(
                                        group,
                                        new GroupLag(
                                                description.lagEventCount(),
                                                description.members().size()));
                            } else if (Failures.unwrapError(error).isRetryable() && overdue.getAsBoolean()) {
                                deferredGroups.add(group);
                            }
                            runningCount--;
                            startNextGroup();
                        },
                        cluster.getLoop());
    }
}
