package io.tierstream.store.index;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.EventTimeRanges;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.store.index.IndexEntry.SegmentEntry;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and verifies index pages, and keeps the most recently used ones. Confined to its container's loop. */
public final class PageCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(PageCache.class);

    /** About the heap that one decoded entry or child reference occupies. */
    private static final int ELEMENT_BYTES = 320;

    /** About the heap of one range of event times. */
    private static final int RANGE_BYTES = 36;

    /** With fewer, concurrent searches evict each other's paths, and each search reads every level of the tree again. */
    private static final int MIN_PAGE_COUNT = 64;

    private final BucketClient bucket;
    private final LongSupplier capacityBytes;
    private final SequencedMap<PageReference, IndexPage> pages = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<PageReference, CompletableFuture<IndexPage>> pendingReads = new HashMap<>();
    private final Set<String> damagedPackKeys = new TreeSet<>();
    private BiConsumer<PageReference, ErrorCode> failureListener = (_, _) -> {};
    private long cachedBytes;

    public PageCache(BucketClient bucket, LongSupplier capacityBytes) {
        this.bucket = bucket;
        this.capacityBytes = capacityBytes;
    }

    public void setFailureListener(BiConsumer<PageReference, ErrorCode> listener) {
        failureListener = listener;
    }

    /** Returns the least useful capacity for pages of up to {@code pageCapacity} elements. */
    public static long getMinCapacityBytes(int pageCapacity) {
        return (long) MIN_PAGE_COUNT * pageCapacity * ELEMENT_BYTES;
    }

    /** Fails with {@code OBJECT_NOT_FOUND}, {@code DATA_CORRUPT} or a retryable code, and a message that names the page. */
    public CompletableFuture<IndexPage> loadPage(PageReference reference) {
        IndexPage cached = pages.get(reference);
        if (cached != null) {
            return CompletableFuture.completedFuture(cached);
        }
        CompletableFuture<IndexPage> pending = pendingReads.get(reference);
        if (pending == null) {
            pending = readPage(reference);
            pendingReads.put(reference, pending);
        }
        return pending;
    }

    public void addPage(PageReference reference, IndexPage page) {
        if (pages.put(reference, page) == null) {
            cachedBytes += estimateBytes(page);
        }
        while (cachedBytes > capacityBytes.getAsLong()) {
            cachedBytes -= estimateBytes(pages.pollFirstEntry().getValue());
        }
    }

    public void removePage(PageReference reference) {
        IndexPage page = pages.remove(reference);
        if (page != null) {
            cachedBytes -= estimateBytes(page);
        }
    }

    public boolean hasDamagedPacks() {
        return !damagedPackKeys.isEmpty();
    }

    /** Returns the packs in which a read has needed the second copy of a page since the previous call. */
    public List<String> takeDamagedPackKeys() {
        List<String> keys = List.copyOf(damagedPackKeys);
        damagedPackKeys.clear();
        return keys;
    }

    private CompletableFuture<IndexPage> readPage(PageReference reference) {
        return bucket.readRange(
                        reference.objectKey(),
                        reference.byteOffset(),
                        reference.byteLength(),
                        content -> decodePage(reference, content))
                .exceptionallyCompose(failure -> Completions.hasCode(failure, ErrorCode.DATA_CORRUPT)
                        ? readEitherCopy(reference)
                        : CompletableFuture.failedFuture(failure))
                .handle((page, failure) -> {
                    pendingReads.remove(reference);
                    if (failure == null) {
                        addPage(reference, page);
                        return page;
                    }
                    Throwable cause = Completions.unwrapFailure(failure);
                    ErrorCode code =
                            cause instanceof TierstreamException known ? known.getCode() : ErrorCode.UNAVAILABLE;
                    failureListener.accept(reference, code);
                    throw code == ErrorCode.DATA_CORRUPT
                            ? (TierstreamException) cause
                            : new TierstreamException(
                                    code,
                                    "cannot read %s: %s".formatted(describePage(reference), cause.getMessage()),
                                    cause);
                });
    }

    private CompletableFuture<IndexPage> readEitherCopy(PageReference reference) {
        return bucket.readObject(
                        reference.objectKey(),
                        pack -> PackCodec.decodeEitherCopy(
                                pack, reference.byteOffset(), content -> decodePage(reference, content)))
                .thenApply(page -> {
                    LOGGER.warn("Repairing {} from its second copy", describePage(reference));
                    damagedPackKeys.add(reference.objectKey());
                    return page;
                });
    }

    static IndexPage decodePage(PageReference reference, ByteBuf content) {
        IndexPage page = FrameCodec.decodeFrame(IndexPage.class, content, describePage(reference));
        if (page.entries().isEmpty() == page.children().isEmpty()) {
            throw FrameCodec.createCorruptionError(describePage(reference), "it must have either entries or children");
        }
        PageReference actual =
                page.createReference(reference.objectKey(), reference.byteOffset(), reference.byteLength());
        if (!actual.equals(reference)) {
            throw FrameCodec.createCorruptionError(
                    describePage(reference), "it holds %s, expected %s".formatted(actual, reference));
        }
        return page;
    }

    private static String describePage(PageReference reference) {
        return "the index page at byteOffset=%d of objectKey=%s"
                .formatted(reference.byteOffset(), reference.objectKey());
    }

    private static long estimateBytes(IndexPage page) {
        long byteCount =
                (long) ELEMENT_BYTES * (page.entries().size() + page.children().size());
        for (IndexEntry entry : page.entries()) {
            if (entry instanceof SegmentEntry segment) {
                byteCount += segment.snapshot().getLength();
            } else if (entry instanceof SliceEntry sliceEntry) {
                byteCount += estimateBytes(sliceEntry.slice().eventTimes());
            }
        }
        for (PageReference child : page.children()) {
            byteCount += estimateBytes(child.summary().eventTimes());
        }
        return byteCount;
    }

    private static long estimateBytes(@Nullable EventTimeRanges times) {
        return times == null ? 0 : (long) RANGE_BYTES * times.ranges().size();
    }
}
