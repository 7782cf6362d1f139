package io.tierstream.kafka.context;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.message.TableMessage.GetTable;
import io.tierstream.protocol.message.TableMessage.Table;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Finds a container that answers, with a request that every writer may send. */
public final class ContainerProbe {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private ContainerProbe() {}

    /** Asks {@code preferredId}, and after each interval one more container. Returns the id of the first that answers. */
    public static CompletableFuture<Integer> findReadyContainer(
            ClusterClient cluster, int preferredId, int containerCount) {
        var result = new CompletableFuture<Integer>();
        sendProbe(cluster, preferredId, containerCount, 0, result);
        return result;
    }

    private static void sendProbe(
            ClusterClient cluster, int preferredId, int containerCount, int index, CompletableFuture<Integer> result) {
        if (result.isDone()) {
            return;
        }
        int containerId = (preferredId + index) % containerCount;
        boolean last = index == containerCount - 1;
        var _ = cluster.callContainer(
                        containerId, new GetTable(TableMessage.PROBE_TABLE_NAME), Table.class, result::isDone)
                .whenComplete((_, error) -> {
                    if (error == null) {
                        result.complete(containerId);
                    } else if (last) {
                        result.completeExceptionally(error);
                    }
                });
        if (!last) {
            cluster.getLoop()
                    .schedule(
                            PROBE_INTERVAL_NANOS,
                            () -> sendProbe(cluster, preferredId, containerCount, index + 1, result));
        }
    }
}
