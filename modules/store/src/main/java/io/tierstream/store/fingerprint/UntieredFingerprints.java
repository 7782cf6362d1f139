package io.tierstream.store.fingerprint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.message.FingerprintMessage.FindFingerprints;
import io.tierstream.store.fingerprint.FingerprintCollector.CollectedGroup;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.EntryLoader;
import io.tierstream.store.state.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Searches the committed entries of untiered windows, so that a recent resend does not need the object store. It computes their
 * fingerprints on demand, and appends therefore keep none in memory. Confined to the container's loop.
 */
final class UntieredFingerprints {
    private static final int PART_BYTES = 4 << 20;

    private final ContainerContext context;
    private final BucketClient bucket;
    private final EntryLoader loader;

    /** By the index of a part's first entry. */
    private final LoadingCache<Long, Part> parts;

    /** The groups of {@code entryCount} consecutive entries, which is 0 if the journal has been truncated beyond them. */
    private record Part(int entryCount, Map<String, List<CollectedGroup>> groupsByWriterId, long heapBytes) {}

    UntieredFingerprints(ContainerContext context, BucketClient bucket, LongSupplier cacheBytes) {
        this.context = context;
        this.bucket = bucket;
        this.loader = new EntryLoader(context.log());
        this.parts = new LoadingCache<>(cacheBytes, Part::heapBytes);
    }

    /** Returns false if the window has left the journal meanwhile. */
    CompletableFuture<Boolean> searchWindow(Window window, long windowNumber, FingerprintSearch search) {
        long endIndex = Math.min(window.getEndIndex(), context.writer().getCommittedIndex());
        var nextIndex = new AtomicLong(window.getFirstIndex());
        return Tasks.repeatWhileTrue(() -> nextIndex.get() >= endIndex
                        ? CompletableFuture.completedFuture(false)
                        : parts.loadValue(nextIndex.get(), () -> loadPart(window, nextIndex.get(), endIndex))
                                .thenApply(part -> {
                                    searchPart(part, windowNumber, search);
                                    nextIndex.addAndGet(part.entryCount);
                                    return part.entryCount > 0;
                                }))
                .thenApply(_ -> nextIndex.get() >= endIndex);
    }

    private static void searchPart(Part part, long windowNumber, FingerprintSearch search) {
        FindFingerprints query = search.getQuery();
        for (CollectedGroup collected : part.groupsByWriterId.getOrDefault(query.writerId(), List.of())) {
            if (collected.streamId() == query.streamId() && collected.group().mayMatch(query)) {
                search.visitGroup(
                        windowNumber,
                        collected.group(),
                        Unpooled.wrappedBuffer(collected.events().getArray()));
            }
        }
    }

    private CompletableFuture<Part> loadPart(Window window, long firstIndex, long endIndex) {
        var collector = new FingerprintCollector(window);
        return loadEntries(firstIndex, endIndex)
                .thenCompose(entries -> bucket.runOnWorker(() -> createPart(collector, entries)));
    }

    private CompletableFuture<List<ByteBuf>> loadEntries(long firstIndex, long endIndex) {
        List<ByteBuf> entries = new ArrayList<>();
        long byteCount = 0;
        for (long index = firstIndex; index < endIndex && byteCount < PART_BYTES; index++) {
            ByteBuf entry = context.cache().findEntry(index);
            if (entry == null) {
                break;
            }
            entries.add(entry.retain());
            byteCount += entry.readableBytes();
        }
        var result = new CompletableFuture<List<ByteBuf>>();
        if (entries.isEmpty()) {
            loader.readEntries(firstIndex, endIndex, PART_BYTES, result::complete);
        } else {
            result.complete(entries);
        }
        return result;
    }

    /** Releases {@code entries}. */
    private Part createPart(FingerprintCollector collector, List<ByteBuf> entries) {
        try {
            List<CollectedGroup> groups = collector.collectGroups(context.loop().getAllocator(), entries);
            return new Part(
                    entries.size(),
                    groups.stream()
                            .collect(Collectors.groupingBy(
                                    collected -> collected.group().writerId())),
                    groups.stream()
                            .mapToLong(collected -> collected.group().estimateHeapBytes()
                                    + collected.events().getLength())
                            .sum());
        } finally {
            entries.forEach(ByteBuf::release);
        }
    }
}
