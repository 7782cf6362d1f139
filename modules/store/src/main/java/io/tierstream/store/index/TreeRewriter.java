package io.tierstream.store.index;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes the next version of a tree by copying the paths to the changed keys into one new pack. Adjacent rewritten pages
 * are joined and cut evenly again, so pages that removals have emptied merge. Each instance is used once.
 */
public final class TreeRewriter {
    private final @Nullable PageReference oldRoot;
    private final String packKey;
    private final int pageCapacity;
    private final Map<PageReference, PageChanges> oldPages = new LinkedHashMap<>();
    private final Map<PageReference, IndexPage> newPages = new LinkedHashMap<>();
    private final ByteArrayOutputStream pack = new ByteArrayOutputStream();

    /** A new tree. {@code pack} holds {@code newPages}, and nothing refers to {@code supersededPages} any more. */
    public record Result(
            @Nullable PageReference root,
            byte[] pack,
            Map<PageReference, IndexPage> newPages,
            List<PageReference> supersededPages) {}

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
        Map<PageReference, NavigableMap<IndexKey, Change>> level = new LinkedHashMap<>();
        if (oldRoot != null && !changes.isEmpty()) {
            level.put(oldRoot, changes);
        }
        return Tasks.repeatWhileTrue(() -> {
                    List<PageReference> references = List.copyOf(level.keySet());
                    return Tasks.mapInParallel(references, cache::loadPage).thenApply(pages -> {
                        for (int index = 0; index < pages.size(); index++) {
                            PageReference reference = references.get(index);
                            var loaded =
                                    new PageChanges(pages.get(index), Objects.requireNonNull(level.remove(reference)));
                            oldPages.put(reference, loaded);
                            divideChanges(loaded, level);
                        }
                        return !level.isEmpty();
                    });
                })
                .thenCompose(_ -> bucket.runOnWorker(() -> buildTree(changes)));
    }

    private static void divideChanges(PageChanges parent, Map<PageReference, NavigableMap<IndexKey, Change>> output) {
        NavigableMap<IndexKey, Change> remaining = parent.changes;
        while (!parent.page.children().isEmpty() && !remaining.isEmpty()) {
            int index = parent.page.findChildIndex(remaining.firstKey());
            PageReference child = parent.page.children().get(index);
            if (index == parent.page.children().size() - 1) {
                output.put(child, remaining);
                return;
            }
            boolean hasLaterKeys = remaining.lastKey().compareTo(child.lastKey()) > 0;
            output.put(child, hasLaterKeys ? remaining.headMap(child.lastKey(), true) : remaining);
            if (!hasLaterKeys) {
                return;
            }
            remaining = remaining.tailMap(child.lastKey(), false);
        }
    }

    private Result buildTree(NavigableMap<IndexKey, Change> changes) {
        List<PageReference> level =
                oldRoot == null ? writeLeaves(applyChanges(List.of(), changes)) : rewritePages(List.of(oldRoot), true);
        while (level.size() > 1) {
            level = writeParents(level);
        }
        return new Result(
                level.isEmpty() ? null : level.getFirst(),
                PackCodec.encodePack(pack.toByteArray()),
                newPages,
                List.copyOf(oldPages.keySet()));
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
