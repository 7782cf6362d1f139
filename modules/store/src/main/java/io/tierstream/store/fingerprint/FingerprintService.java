package io.tierstream.store.fingerprint;

import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.FingerprintMessage.FindFingerprints;
import io.tierstream.protocol.message.FingerprintMessage.FoundFingerprints;
import io.tierstream.protocol.message.FingerprintMessage.ListFingerprints;
import io.tierstream.protocol.message.FingerprintMessage.ListedFingerprints;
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

    private record TieredSearch(FingerprintMessage result, long heapBytes) {}

    public FingerprintService(ContainerContext context, IndexReader index, BucketClient bucket) {
        LongSupplier cacheBytes = () -> context.budget().getHeapBytes() / CACHE_DIVISOR;
        this.state = context.state();
        this.untiered = new UntieredFingerprints(context, bucket, cacheBytes);
        this.tiered = new TieredFingerprints(index, bucket, state.getRetention(), cacheBytes);
        this.rebuilder = new WriterEntryRebuilder(
                tiered,
                state.getCatalog(),
                new LostObjects(bucket, context.config().catalog().pageCapacity()));
        this.tieredSearches = new LoadingCache<>(cacheBytes, TieredSearch::heapBytes);
    }

    /** Returns the result, which the caller sends once the state is known to be committed and current. */
    public CompletableFuture<? extends Message> executeRequest(FingerprintMessage request) {
        return CompletableFuture.completedFuture(request).thenCompose(body -> switch (body) {
            case FindFingerprints query -> runSearch(new FingerprintMatcher(query));
            case ListFingerprints query -> runSearch(new FingerprintLister(query));
            case RebuildWriterEntries rebuild ->
                rebuilder.rebuildEntries(rebuild).thenApply(page -> page);
            case FoundFingerprints _, ListedFingerprints _, RebuiltWriterEntries _ ->
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "a container does not serve " + body.getClass().getSimpleName());
        });
    }

    /** Searches the stream's newest untiered window in the query's range, or else some tiered ones. */
    private CompletableFuture<Message> runSearch(FingerprintSearch search) {
        FindFingerprints query = search.getQuery();
        if (state.findLiveStream(query.streamId()) == null) {
            return CompletableFuture.completedFuture(createResult(search, 0));
        }
        long nextNumber =
                state.getCatalog().getWindowCount() + state.getWindows().size();
        for (Window window : state.getWindows().reversed()) {
            long number = nextNumber--;
            if (number >= query.minWindowNumber() && number <= query.maxWindowNumber() && hasStream(window, query)) {
                return untiered.searchWindow(window, number, search)
                        .thenApply(searched -> createResult(search, searched ? number - 1 : number));
            }
        }
        return searchTieredWindows(search);
    }

    /** The key names only windows that are already tiered, so no later event changes the result. */
    private CompletableFuture<Message> searchTieredWindows(FingerprintSearch search) {
        FindFingerprints query = search.getQuery();
        long maxWindowNumber =
                Math.min(query.maxWindowNumber(), state.getCatalog().getWindowCount());
        long queryBytes = query.fingerprints().getLength()
                + query.writerId().length()
                + 2L * query.range().start().getLength();
        return tieredSearches
                .loadValue(
                        query.withWindows(query.minWindowNumber(), maxWindowNumber),
                        () -> tiered.searchWindows(query.maxWindowNumber(), search)
                                .thenApply(nextNumber -> {
                                    FingerprintMessage result = createResult(search, nextNumber);
                                    int resultBytes = result instanceof ListedFingerprints listed
                                            ? listed.events().getLength()
                                            : 0;
                                    return new TieredSearch(result, queryBytes + resultBytes);
                                }))
                .thenApply(TieredSearch::result);
    }

    private FingerprintMessage createResult(FingerprintSearch search, long nextWindowNumber) {
        return search.createResult(nextWindowNumber, state.getCatalog().getWindowCount());
    }

    private static boolean hasStream(Window window, FindFingerprints query) {
        return window.getRuns().stream()
                .anyMatch(run -> run.getSegment().getStream().streamId() == query.streamId());
    }
}
