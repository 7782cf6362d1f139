package io.tierstream.store.index;

import io.tierstream.store.index.TreeRewriter.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes to a tree with as many runs of {@link TreeRewriter} as they need, and stores the pack of each run before
 * the next starts from its root. Only the last root is for use. Each instance is used once, on its container's loop.
 */
public final class TreeWriter {
    private final Supplier<String> packKeySupplier;
    private final int pageCapacity;
    private final PageCache cache;
    private final BucketClient bucket;
    private final List<PageReference> newPages = new ArrayList<>();
    private final List<PageReference> supersededPages = new ArrayList<>();

    /**
     * A stored tree. A page that one run wrote and a later run replaced is in both lists.
     *
     * @param lastPackPages the new pages that have not been added to the cache
     */
    public record Result(
            @Nullable PageReference root,
            List<PageReference> newPages,
            List<PageReference> supersededPages,
            Map<PageReference, IndexPage> lastPackPages) {}

    public TreeWriter(Supplier<String> packKeySupplier, int pageCapacity, PageCache cache, BucketClient bucket) {
        this.packKeySupplier = packKeySupplier;
        this.pageCapacity = pageCapacity;
        this.cache = cache;
        this.bucket = bucket;
    }

    /** After a failure, the tree of {@code root} is intact, and the packs that have been stored are orphans. */
    public CompletableFuture<Result> storeTree(@Nullable PageReference root, NavigableMap<IndexKey, Change> changes) {
        var result = new CompletableFuture<Result>();
        storeNextPack(root, changes, result);
        return result;
    }

    /** Completes {@code result} directly, since a chain of one future for each pack would be completed recursively. */
    private void storeNextPack(
            @Nullable PageReference root, NavigableMap<IndexKey, Change> changes, CompletableFuture<Result> result) {
        String packKey = packKeySupplier.get();
        var _ = new TreeRewriter(root, packKey, pageCapacity)
                .rewriteTree(changes, cache, bucket)
                .thenCompose(tree -> tree.newPages().isEmpty()
                        ? CompletableFuture.completedFuture(tree)
                        : bucket.writeObject(packKey, tree.pack()).thenApply(_ -> tree))
                .thenAccept(tree -> {
                    newPages.addAll(tree.newPages().keySet());
                    supersededPages.addAll(tree.supersededPages());
                    if (tree.remainingChanges().isEmpty()) {
                        result.complete(new Result(tree.root(), newPages, supersededPages, tree.newPages()));
                    } else {
                        tree.supersededPages().forEach(cache::removePage);
                        tree.newPages().forEach(cache::addPage);
                        storeNextPack(tree.root(), tree.remainingChanges(), result);
                    }
                })
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }
}
