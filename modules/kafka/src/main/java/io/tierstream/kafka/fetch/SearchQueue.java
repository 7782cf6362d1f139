package io.tierstream.kafka.fetch;

import io.tierstream.kafka.context.OperationQueue;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * Runs the searches of one request a few at a time, until one deadline. The client asks again only for the partitions that
 * were left, so each request makes progress. Confined to its event loop.
 */
final class SearchQueue {
    private final EventLoop loop;
    private final long deadlineNanos;

    /** Each search can hold a decoded slice. */
    private final OperationQueue searches;

    SearchQueue(EventLoop loop) {
        this.loop = loop;
        this.deadlineNanos = loop.getNanos() + TokenContext.REQUEST_TIMEOUT.toNanos();
        this.searches = new OperationQueue(loop, Errors.NOT_LEADER_OR_FOLLOWER);
    }

    long getRemainingNanos() {
        return Math.max(deadlineNanos - loop.getNanos(), 0);
    }

    <T> CompletableFuture<T> submitSearch(Supplier<CompletableFuture<T>> search) {
        return searches.submitOperation(deadlineNanos, search);
    }
}
