package io.tierstream.store.index;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Lets a restore continue without the objects that an operator has declared lost, and without no others. */
public final class LostObjects {
    /** An operator replaces a fingerprint object that is lost for good by one of this size. */
    public static final long PLACEHOLDER_BYTES = 1;

    /** Follows the key of a pack that an operator declares lost. A placeholder would overwrite the pack's intact pages. */
    private static final String LOSS_MARKER_SUFFIX = ".lost";

    private final BucketClient bucket;
    private final long cacheBytes;

    public LostObjects(BucketClient bucket, int pageCapacity) {
        this.bucket = bucket;
        this.cacheBytes = PageCache.getMinCapacityBytes(pageCapacity);
    }

    public static boolean indicatesDamage(Throwable failure) {
        return Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)
                || Completions.hasCode(failure, ErrorCode.DATA_CORRUPT);
    }

    /** Each search has its own cache, so that it reads the bucket, and evicts no page of the readers. */
    public PageCache createCache() {
        return new PageCache(bucket, () -> cacheBytes);
    }

    /** Repeats {@code search}, which gets a cache and the pages to skip, while it fails at a page whose pack is declared lost. */
    public <T> CompletableFuture<T> searchIndex(
            BiFunction<PageCache, Set<PageReference>, CompletableFuture<T>> search) {
        return searchIndex(search, new HashSet<>());
    }

    /** Fails if {@code read} does, unless that is because a placeholder has replaced the object {@code key}. */
    public CompletableFuture<Void> ignorePlaceholder(String key, CompletableFuture<Void> read) {
        return read.exceptionallyCompose(failure -> indicatesDamage(failure)
                ? bucket.fetchSize(key)
                        .thenCompose(size -> size == PLACEHOLDER_BYTES ? CompletableFuture.completedFuture(null) : read)
                : read);
    }

    private <T> CompletableFuture<T> searchIndex(
            BiFunction<PageCache, Set<PageReference>, CompletableFuture<T>> search, Set<PageReference> lostPages) {
        List<PageReference> damagedPages = new ArrayList<>();
        PageCache cache = createCache();
        cache.setFailureListener((page, code) -> {
            if (code == ErrorCode.OBJECT_NOT_FOUND || code == ErrorCode.DATA_CORRUPT) {
                damagedPages.add(page);
            }
        });
        return search.apply(cache, lostPages)
                .exceptionallyCompose(failure -> indicatesDamage(failure) && !damagedPages.isEmpty()
                        ? requireLossDeclaration(damagedPages.getLast()).thenCompose(page -> {
                            lostPages.add(page);
                            return searchIndex(search, lostPages);
                        })
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<PageReference> requireLossDeclaration(PageReference page) {
        String markerKey = page.objectKey() + LOSS_MARKER_SUFFIX;
        return bucket.fetchSize(markerKey).thenApply(size -> {
            if (size == 0) {
                throw new TierstreamException(
                        ErrorCode.OBJECT_NOT_FOUND,
                        ("the index pack with key=%s is missing or damaged, so resends could be stored twice; copy it into the"
                                        + " bucket, or store one byte under key=%s if it is lost for good, and run the restore again")
                                .formatted(page.objectKey(), markerKey));
            }
            return page;
        });
    }
}
