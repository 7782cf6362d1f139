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
import java.util.function.BooleanSupplier;

/**
 * Counts the lags of some reader groups of one container, a bounded number at a time. It sends no request after its timeout.
 * Confined to its cluster client's loop.
 */
final class LagQuery {
    static final int MAX_PARALLEL_GROUP_COUNT = 32;

    /** After this, a group that is far behind yields to those that have not been tried, and is repeated after them. */
    private static final long FIRST_ATTEMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final ClusterClient cluster;
    private final Executor workers;
    private final int containerId;
    private final Deque<GroupKey> untriedGroups;
    private final Deque<GroupKey> deferredGroups = new ArrayDeque<>();
    private final Map<GroupKey, GroupLag> lags = new HashMap<>();
    private final CompletableFuture<Map<GroupKey, GroupLag>> result = new CompletableFuture<>();
    private int runningCount;

    record GroupLag(long eventCount, int memberCount) {}

    private LagQuery(ClusterClient cluster, Executor workers, int containerId, List<GroupKey> groups) {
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
        var query = new LagQuery(cluster, workers, containerId, groups);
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
        BooleanSupplier yielding =
                () -> !untriedGroups.isEmpty() && cluster.getLoop().getNanos() - startNanos > FIRST_ATTEMPT_NANOS;
        new GroupOperations(cluster.createCallScope(() -> result.isDone() || yielding.getAsBoolean()), workers)
                .describeGroup(containerId, group)
                .whenCompleteAsync(
                        (description, error) -> {
                            if (error == null) {
                                lags.put(
                                        group,
                                        new GroupLag(
                                                description.lagEventCount(),
                                                description.members().size()));
                            } else if (Failures.unwrapError(error).isRetryable()
                                    && cluster.getLoop().getNanos() - startNanos > FIRST_ATTEMPT_NANOS) {
                                deferredGroups.add(group);
                            }
                            runningCount--;
                            startNextGroup();
                        },
                        cluster.getLoop());
    }
}
