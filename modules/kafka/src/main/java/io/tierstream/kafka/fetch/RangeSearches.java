package io.tierstream.kafka.fetch;

import io.tierstream.client.topic.TimestampScan.Match;
import io.tierstream.client.topic.TopicClient;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A token context's client for {@link RangeLog}, and the searches that have outlasted their requests. They continue for a while, so that a
 * retry gets their result. Confined to its event loop.
 */
final class RangeSearches implements TokenContext.Component {
    private static final int MAX_UNCLAIMED_COUNT = 64;
    private static final long UNCLAIMED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final TopicClient client;
    private final Map<Key, Unclaimed> unclaimedSearches = new HashMap<>();

    private record Key(String topicName, SearchPositions.Key search, Topic.Numbering numbering) {}

    private record Unclaimed(CompletableFuture<Match> result, Timer timer) {}

    private RangeSearches(TokenContext context) {
        this.loop = context.getCluster().getLoop();
        this.client = new TopicClient(
                context.getTopicCluster(),
                context.getPartitions(),
                context.getLoop()::openReadShare,
                context.getLoop().getMergeBudget());
    }

    static RangeSearches of(TokenContext context) {
        return context.getComponent(RangeSearches.class, RangeSearches::new);
    }

    TopicClient getClient() {
        return client;
    }

    /** Continues or starts a search, which stops when its future is cancelled. Fails with {@code TIMEOUT} after {@code timeoutNanos}.
     *
     * @param updater brings the result of an earlier request up to date
     */
    CompletableFuture<Match> awaitSearch(
            SearchPositions.Key searchKey,
            StreamInfo stream,
            long timeoutNanos,
            Supplier<CompletableFuture<Match>> starter,
            Function<Match, CompletableFuture<Match>> updater) {
        var key = new Key(stream.name(), searchKey, stream.getTopic().getLastNumbering());
        Unclaimed earlier = unclaimedSearches.remove(key);
        if (earlier != null) {
            earlier.timer.cancel();
        }
        CompletableFuture<Match> search = earlier == null ? starter.get() : earlier.result.thenCompose(updater);
        if (earlier != null) {
            var _ = search.whenComplete((_, _) -> earlier.result.cancel(false));
        }
        CompletableFuture<Match> result = search.copy();
        Timer timer = loop.schedule(timeoutNanos, () -> {
            result.completeExceptionally(new TierstreamException(
                    ErrorCode.TIMEOUT,
                    "the search for timestamp=%d did not end within %s"
                            .formatted(searchKey.minTimestamp(), TokenContext.REQUEST_TIMEOUT)));
            keepSearch(key, search);
        });
        return result.whenComplete((_, _) -> timer.cancel());
    }

    private void keepSearch(Key key, CompletableFuture<Match> search) {
        if (unclaimedSearches.size() >= MAX_UNCLAIMED_COUNT || unclaimedSearches.containsKey(key)) {
            search.cancel(false);
            return;
        }
        unclaimedSearches.put(key, new Unclaimed(search, loop.schedule(UNCLAIMED_TIMEOUT_NANOS, () -> {
            unclaimedSearches.remove(key);
            search.cancel(false);
        })));
    }
}
