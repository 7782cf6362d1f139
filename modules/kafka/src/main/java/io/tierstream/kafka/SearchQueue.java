package io.tierstream.kafka;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tierstream.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * Runs the searches of one request a few at a time, until one deadline. The client asks again only for the partitions that
 * were left, so each request makes progress. Confined to its event loop.
 */
final class SearchQueue {
    /** Each search can hold a decoded slice. */
    private static final int MAX_PARALLEL_SEARCHES = 4;

    private final EventLoop loop;
    private final long deadlineNanos;
    private final CompletableFuture<?>[] latestSearches = new CompletableFuture<?>[MAX_PARALLEL_SEARCHES];
    private int searchCount;

    SearchQueue(EventLoop loop) {
        this.loop = loop;
        this.deadlineNanos = loop.getNanos() + Backend.REQUEST_TIMEOUT.toNanos();
        Arrays.fill(latestSearches, CompletableFuture.allOf());
    }

    long getRemainingNanos() {
        return Math.max(deadlineNanos - loop.getNanos(), 0);
    }

    <T> CompletableFuture<T> submitSearch(Supplier<CompletableFuture<T>> search) {
        int index = searchCount++ % MAX_PARALLEL_SEARCHES;
        CompletableFuture<T> result = latestSearches[index].thenComposeAsync(
                _ -> getRemainingNanos() > 0
                        ? search.get()
                        : failedFuture(Errors.NOT_LEADER_OR_FOLLOWER.exception(
                                "the search did not start within " + Backend.REQUEST_TIMEOUT)),
                loop);
        latestSearches[index] = result.handle((_, _) -> true);
        return result;
    }
}
