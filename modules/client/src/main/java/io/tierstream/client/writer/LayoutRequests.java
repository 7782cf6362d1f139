package io.tierstream.client.writer;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Lets the writers of a stream that open together share a request for its current layout. A request is always sent after
 * the calls that it answers, so the result is as recent as that of a request of their own. Confined to its event loop.
 */
final class LayoutRequests {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ClusterClient cluster;

    /** The result of the next request, for each stream that has had one within the interval. */
    private final Map<String, CompletableFuture<Layout>> nextResults = new HashMap<>();

    LayoutRequests(ClusterClient cluster) {
        this.cluster = cluster;
    }

    CompletableFuture<Layout> fetchCurrentLayout(String streamName) {
        CompletableFuture<Layout> nextResult = nextResults.get(streamName);
        return nextResult == null ? sendRequest(streamName) : nextResult.copy();
    }

    private CompletableFuture<Layout> sendRequest(String streamName) {
        var nextResult = new CompletableFuture<Layout>();
        nextResults.put(streamName, nextResult);
        cluster.getLoop().schedule(MIN_INTERVAL_NANOS, () -> {
            nextResults.remove(streamName);
            if (nextResult.getNumberOfDependents() > 0) {
                Futures.handleOutcome(
                        cluster.getLoop(),
                        sendRequest(streamName),
                        nextResult::complete,
                        nextResult::completeExceptionally);
            }
        });
        return cluster.fetchCurrentLayout(streamName, false);
    }
}
