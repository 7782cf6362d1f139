package io.tierstream.store.index;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes the next version of a tree by copying the paths to the changed keys into one new pack. Adjacent rewritten pages
 * are joined and cut evenly again, so pages that removals have emptied merge. Each instance is used once, and
 * applies only the changes of the first {@link #MAX_LEAF_COUNT} changed leaves. {@link TreeWriter} applies all.
 */
public final class TreeRewriter {
    /** Bounds the decoded pages and the pack on the heap. 256 leaves of 128 slices occupy about 10 MiB. */
    private static final int MAX_LEAF_COUNT = 256;

    private final @Nullable PageReference oldRoot;
    private final String packKey;
    private final int pageCapacity;
    private final Map<PageReference, PageChanges> oldPages = new LinkedHashMap<>();
    private final Map<PageReference, IndexPage> newPages = new LinkedHashMap<>();
    private final ByteArrayOutputStream pack = new ByteArrayOutputStream();
    private int loadedLeafCount;

    /**
     * A new tree. {@code pack} holds {@code newPages}, and nothing refers to {@code supersededPages} any more.
     * {@code remainingChanges} have not been applied.
     */
    public record Result(
            @Nullable PageReference root,
            byte[] pack,
            Map<PageReference, IndexPage> newPages,
            List<PageReference> supersededPages,
            NavigableMap<IndexKey, Change> remainingChanges) {}

    private record PendingPage(PageReference reference, NavigableMap<IndexKey, Change> changes) {}

    private record PageChanges(IndexPage page, NavigableMap<IndexKey, Change> changes) {}

    /** Maps the entry that a key has, if any, to the one that it gets. It runs on a worker. */
    @FunctionalInterface
    public interface Change {
        Optional<IndexEntry> applyTo(Optional<IndexEntry> entry);
    }

    /** {@code pageCapacity} is the greatest number of entries or children in a page. The least value, 2, allows 3. */
    public TreeRewriter(@Nullable PageReference oldRoot, String packKey, int pageCapacity) {
        this.oldRoot = oldRoot;
        this.packKey = packKey;
        this.pageCapacity = pageCapacity;
    }

    /** Loads the paths to the keys of {@code changes} on the loop, and then rewrites them on a worker. */
    public CompletableFuture<Result> rewriteTree(
            NavigableMap<IndexKey, Change> changes, PageCache cache, BucketClient bucket) {
        // By their first changed key. The first ones are the deepest, so the leaves are loaded in key order.
        NavigableMap<IndexKey, PendingPage> pendingPages = new TreeMap<>();
        if (oldRoot != null && !changes.isEmpty()) {
            pendingPages.put(changes.firstKey(), new PendingPage(oldRoot, changes));
        }
        return Tasks.repeatWhileTrue(() -> loadNextPages(pendingPages, cache)
                        .thenApply(_ -> !pendingPages.isEmpty() && loadedLeafCount < MAX_LEAF_COUNT))
                .thenCompose(_ -> {
                    NavigableMap<IndexKey, Change> remainingChanges =
                            pendingPages.isEmpty() ? new TreeMap<>() : changes.tailMap(pendingPages.firstKey(), true);
                    // Inner pages that have been loaded only for the remaining changes stay as they are.
                    oldPages.values().removeIf(loaded -> remainingChanges.containsKey(loaded.changes.firstKey()));
                    return bucket.runOnWorker(() -> buildTree(changes, remainingChanges));
                });
    }

    /** Replaces the first of {@code pendingPages} with their changed children. */
    private CompletableFuture<Void> loadNextPages(NavigableMap<IndexKey, PendingPage> pendingPages, PageCache cache) {
        List<PendingPage> batch = pendingPages.values().stream()
                .limit(Math.min(Tasks.MAX_PARALLEL_TASKS, MAX_LEAF_COUNT - loadedLeafCount))
                .toList();
        return Tasks.mapInParallel(batch, pending -> cache.loadPage(pending.reference))
                .thenAccept(pages -> {
                    for (int index = 0; index < pages.size(); index++) {
                        PendingPage pending = batch.get(index);
                        var loaded = new PageChanges(pages.get(index), pending.changes);
                        pendingPages.remove(pending.changes.firstKey());
                        oldPages.put(pending.reference, loaded);
                        loadedLeafCount += pending.reference.level() == 0 ? 1 : 0;
                        divideChanges(loaded, pendingPages);
                    }
                });
    }

    private static void divideChanges(PageChanges parent, Map<IndexKey, PendingPage> output) {
        NavigableMap<IndexKey, Change> remaining = parent.changes;
        while (!parent.page.children().isEmpty() && !remaining.isEmpty()) {
            int index = parent.page.findChildIndex(remaining.firstKey());
            PageReference child = parent.page.children().get(index);
            if (index == parent.page.children().size() - 1) {
                output.put(remaining.firstKey(), new PendingPage(child, remaining));
                return;
            }
            boolean hasLaterKeys = remaining.lastKey().compareTo(child.lastKey()) > 0;
            output.put(
                    remaining.firstKey(),
                    new PendingPage(child, hasLaterKeys ? remaining.headMap(child.lastKey(), true) : remaining));
            if (!hasLaterKeys) {
                return;
            }
            remaining = remaining.tailMap(child.lastKey(), false);
        }
    }

    private Result buildTree(NavigableMap<IndexKey, Change> changes, NavigableMap<IndexKey, Change> remainingChanges) {
        List<PageReference> level =
                oldRoot == null ? writeLeaves(applyChanges(List.of(), changes)) : rewritePages(List.of(oldRoot), true);
        while (level.size() > 1) {
            level = writeParents(level);
        }
        return new Result(
                level.isEmpty() ? null : level.getFirst(),
                PackCodec.encodePack(pack.toByteArray()),
                newPages,
                List.copyOf(oldPages.keySet()),
                remainingChanges);
    }

    /** Returns the pages that replace {@code siblings}. A root is replaced by its children, so that the tree can shrink. */
    private List<PageReference> rewritePages(List<PageReference> siblings, boolean isRoot) {
        List<PageReference> result = new ArrayList<>();
        List<IndexEntry> entries = new ArrayList<>();
        List<PageReference> children = new ArrayList<>();
        for (PageReference sibling : siblings) {
            PageChanges loaded = oldPages.get(sibling);
            if (loaded == null) {
                result.addAll(writeContents(entries, children));
                result.add(sibling);
            } else if (sibling.level() == 0) {
                entries.addAll(applyChanges(loaded.page.entries(), loaded.changes));
            } else if (isRoot) {
                return rewritePages(loaded.page.children(), false);
            } else {
                children.addAll(loaded.page.children());
            }
        }
        result.addAll(writeContents(entries, children));
        return result;
    }

    /** Writes the joined contents of adjacent changed pages, and empties both lists. */
    private List<PageReference> writeContents(List<IndexEntry> entries, List<PageReference> children) {
        List<PageReference> pages =
                children.isEmpty() ? writeLeaves(entries) : writeParents(rewritePages(children, false));
        entries.clear();
        children.clear();
        return pages;
    }

    private static List<IndexEntry> applyChanges(List<IndexEntry> entries, Map<IndexKey, Change> changes) {
        NavigableMap<IndexKey, IndexEntry> result = new TreeMap<>();
        entries.forEach(entry -> result.put(entry.getKey(), entry));
        changes.forEach((key, change) ->
                change.applyTo(Optional.ofNullable(result.remove(key))).ifPresent(entry -> result.put(key, entry)));
        return List.copyOf(result.values());
    }

    private List<PageReference> writeLeaves(List<IndexEntry> entries) {
        return writePages(entries, part -> new IndexPage(part, List.of()));
    }

    private List<PageReference> writeParents(List<PageReference> children) {
        return writePages(children, part -> new IndexPage(List.of(), part));
    }

    private <T> List<PageReference> writePages(List<T> elements, Function<List<T>, IndexPage> pageFactory) {
        // A cut that left one element in a page would leave the other page full, and each update would add a level.
        int pageCount = Math.min(Math.ceilDiv(elements.size(), pageCapacity), Math.max(1, elements.size() / 2));
        List<PageReference> references = new ArrayList<>(pageCount);
        for (long index = 0; index < pageCount; index++) {
            IndexPage page = pageFactory.apply(List.copyOf(elements.subList(
                    (int) (index * elements.size() / pageCount), (int) ((index + 1) * elements.size() / pageCount))));
            byte[] frame = FrameCodec.encodeFrame(IndexPage.class, page);
            PageReference reference = page.createReference(packKey, pack.size(), frame.length);
            pack.writeBytes(frame);
            newPages.put(reference, page);
            references.add(reference);
        }
        return references;
    }
}
