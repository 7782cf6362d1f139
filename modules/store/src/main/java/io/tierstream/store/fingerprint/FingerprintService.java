package io.tierstream.store.fingerprint;

import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.FingerprintMessage.FindFingerprints;
import io.tierstream.protocol.message.FingerprintMessage.FoundFingerprints;
import io.tierstream.protocol.message.FingerprintMessage.RebuildWriterEntries;
import io.tierstream.protocol.message.FingerprintMessage.RebuiltWriterEntries;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.IndexReader;
import io.tierstream.store.index.LostObjects;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.Window;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Answers a container's {@link FingerprintMessage}s. A window keeps its number when it is tiered, so a search that continues
 * by number passes no event. Confined to the container's loop, on which its futures complete.
 */
public final class FingerprintService {
    /** Each of the four caches is this part of the size of the container's entry cache. */
    private static final int CACHE_DIVISOR = 32;

    private final ContainerState state;
    private final UntieredFingerprints untiered;
    private final TieredFingerprints tiered;
    private final WriterEntryRebuilder rebuilder;

    /** A search can outlast a request, whose repeat then gets the same result instead of reading the bucket again. */
    private final LoadingCache<FindFingerprints, TieredSearch> tieredSearches;

    private record TieredSearch(FoundFingerprints result, long queryBytes) {}

    public FingerprintService(ContainerContext context, IndexReader index, BucketClient bucket) {
        LongSupplier cacheBytes = () -> context.budget().getMemoryBytes() / CACHE_DIVISOR;
        this.state = context.state();
        this.untiered = new UntieredFingerprints(context, bucket, cacheBytes);
        this.tiered = new TieredFingerprints(index, bucket, state.getRetention(), cacheBytes);
        this.rebuilder = new WriterEntryRebuilder(
                tiered,
                state.getCatalog(),
                new LostObjects(bucket, context.config().catalog().pageCapacity()));
        this.tieredSearches = new LoadingCache<>(cacheBytes, TieredSearch::queryBytes);
    }

    /** Returns the result, which the caller sends once the state is known to be committed and current. */
    public CompletableFuture<? extends Message> executeRequest(FingerprintMessage request) {
        return CompletableFuture.completedFuture(request).thenCompose(body -> switch (body) {
            case FindFingerprints query -> findFingerprints(new FingerprintMatcher(query));
            case RebuildWriterEntries rebuild ->
                rebuilder.rebuildEntries(rebuild).thenApply(page -> page);
            case FoundFingerprints _, RebuiltWriterEntries _ ->
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "a container does not serve " + body.getClass().getSimpleName());
        });
    }

    /** Searches the stream's newest untiered window in the query's range, or else some tiered ones. */
    private CompletableFuture<Message> findFingerprints(FingerprintMatcher matcher) {
        FindFingerprints query = matcher.getQuery();
        if (state.findLiveStream(query.streamId()) == null) {
            return CompletableFuture.completedFuture(matcher.createResult(0));
        }
        long nextNumber =
                state.getCatalog().getWindowCount() + state.getWindows().size();
        for (Window window : state.getWindows().reversed()) {
            long number = nextNumber--;
            if (number >= query.minWindowNumber() && number <= query.maxWindowNumber() && hasStream(window, query)) {
                return untiered.searchWindow(window, number, matcher)
                        .thenApply(searched -> matcher.createResult(searched ? number - 1 : number));
            }
        }
        return searchTieredWindows(matcher);
    }

    /** The key names only windows that are already tiered, so no later event changes the result. */
    private CompletableFuture<Message> searchTieredWindows(FingerprintMatcher matcher) {
        FindFingerprints query = matcher.getQuery();
        long maxWindowNumber =
                Math.min(query.maxWindowNumber(), state.getCatalog().getWindowCount());
        long queryBytes = query.fingerprints().getLength()
                + query.writerId().length()
                + 2L * query.range().start().getLength();
        return tieredSearches
                .loadValue(
                        query.withWindows(query.minWindowNumber(), maxWindowNumber),
                        () -> tiered.searchWindows(query.maxWindowNumber(), matcher)
                                .thenApply(
                                        nextNumber -> new TieredSearch(matcher.createResult(nextNumber), queryBytes)))
                .thenApply(TieredSearch::result);
    }

    private static boolean hasStream(Window window, FindFingerprints query) {
        return window.getRuns().stream()
                .anyMatch(run -> run.getSegment().getStream().streamId() == query.streamId());
    }
}
