package io.tierstream.store.fingerprint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.message.FingerprintMessage.FindFingerprints;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.store.fingerprint.FingerprintPage.StoredGroup;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.FrameCodec;
import io.tierstream.store.index.IndexEntry.FingerprintEntry;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.IndexReader;
import io.tierstream.store.index.PageReference;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.index.WindowFingerprints;
import io.tierstream.store.state.RetentionState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Reads the fingerprints of tiered windows from the bucket. Confined to the container's loop. */
final class TieredFingerprints {
    private static final int WINDOWS_PER_STEP = 2 * Tasks.MAX_PARALLEL_TASKS;

    /** Adjacent groups of one writer are read together, up to this length. */
    private static final int MAX_RUN_BYTES = 256 << 10;

    private final IndexReader index;
    private final BucketClient bucket;
    private final RetentionState retention;
    private final LoadingCache<RangeKey, FingerprintPage> pages;

    /** The queues of all successors of a segment search the same groups. */
    private final LoadingCache<RangeKey, Bytes> groupFingerprints;

    private record RangeKey(String objectKey, long byteOffset, int byteLength) {}

    TieredFingerprints(IndexReader index, BucketClient bucket, RetentionState retention, LongSupplier cacheBytes) {
        this.index = index;
        this.bucket = bucket;
        this.retention = retention;
        this.pages = new LoadingCache<>(cacheBytes, FingerprintPage::estimateHeapBytes);
        this.groupFingerprints = new LoadingCache<>(cacheBytes, Bytes::getLength);
    }

    /** Searches some windows from {@code maxWindowNumber} back. Returns the number of the next one, or 0 if none remains. */
    CompletableFuture<Long> searchWindows(long maxWindowNumber, FingerprintSearch search) {
        FindFingerprints query = search.getQuery();
        return listWindows(
                        index,
                        IndexRange.ofFingerprints(query.streamId(), query.minWindowNumber(), maxWindowNumber),
                        Set.of())
                .thenCompose(entries -> Tasks.mapInParallel(
                                entries.stream()
                                        .filter(entry -> mayMatch(entry.fingerprints(), query))
                                        .toList(),
                                entry -> searchWindow(entry, search))
                        .thenApply(_ -> getNextWindowNumber(entries)));
    }

    /** Returns the newest of a stream's windows in a range. See {@link #getNextWindowNumber}. */
    static CompletableFuture<List<FingerprintEntry>> listWindows(
            IndexReader index, IndexRange range, Set<PageReference> skippedPages) {
        return index.findEntries(range, _ -> true, skippedPages, WINDOWS_PER_STEP)
                .thenApply(entries ->
                        entries.stream().map(FingerprintEntry.class::cast).toList());
    }

    /** Returns the number from which the listing that returned {@code entries} continues, or 0 at its end. */
    static long getNextWindowNumber(List<FingerprintEntry> entries) {
        return entries.size() < WINDOWS_PER_STEP ? 0 : entries.getLast().windowNumber() - 1;
    }

    /** Returns the groups of a page, without those of segments that a restore has discarded. */
    CompletableFuture<List<StoredGroup>> loadGroups(WindowFingerprints window, int pageIndex) {
        var key = new RangeKey(
                window.objectKey(),
                window.getPageOffset(pageIndex),
                window.pageLengths().get(pageIndex));
        return pages.loadValue(key, () -> readPage(key)).thenApply(page -> {
            Set<Long> discardedIds = Set.copyOf(retention.getDiscardedSegmentIds(window.streamId()));
            return page.groups().stream()
                    .filter(stored -> !discardedIds.contains(stored.group().segmentId()))
                    .toList();
        });
    }

    private static boolean mayMatch(WindowFingerprints window, FindFingerprints query) {
        return (window.writerMask() & WindowFingerprints.computeWriterBit(query.writerId())) != 0
                && window.minSequence() <= query.maxSequence()
                && window.maxSequence() >= query.minSequence();
    }

    private CompletableFuture<List<Void>> searchWindow(FingerprintEntry entry, FingerprintSearch search) {
        WindowFingerprints window = entry.fingerprints();
        FindFingerprints query = search.getQuery();
        int pageIndex = WindowFingerprints.selectPage(
                query.writerId(), window.pageLengths().size());
        return loadGroups(window, pageIndex)
                .thenCompose(groups -> Tasks.mapInParallel(
                        listRuns(groups, query.writerId()).stream()
                                .filter(run -> run.stream()
                                        .anyMatch(stored -> stored.group().mayMatch(query)))
                                .toList(),
                        run -> searchRun(entry, run, search)));
    }

    private static List<List<StoredGroup>> listRuns(List<StoredGroup> groups, String writerId) {
        List<List<StoredGroup>> runs = new ArrayList<>();
        long runOffset = 0;
        long endOffset = -1;
        for (StoredGroup stored : groups) {
            if (stored.group().writerId().equals(writerId)) {
                if (stored.byteOffset() != endOffset || endOffset + stored.byteLength() - runOffset > MAX_RUN_BYTES) {
                    runs.add(new ArrayList<>());
                    runOffset = stored.byteOffset();
                }
                runs.getLast().add(stored);
                endOffset = stored.byteOffset() + stored.byteLength();
            }
        }
        return runs;
    }

    private CompletableFuture<Void> searchRun(FingerprintEntry entry, List<StoredGroup> run, FingerprintSearch search) {
        return readRun(entry.fingerprints().objectKey(), run).thenAccept(bytes -> {
            ByteBuf content = Unpooled.wrappedBuffer(bytes.getArray());
            for (StoredGroup stored : run) {
                ByteBuf events = content.readSlice(stored.byteLength());
                if (stored.group().mayMatch(search.getQuery())) {
                    search.visitGroup(entry.windowNumber(), stored.group(), events);
                }
            }
        });
    }

    private CompletableFuture<FingerprintPage> readPage(RangeKey key) {
        String description =
                "the fingerprint page at byteOffset=%d of objectKey=%s".formatted(key.byteOffset, key.objectKey);
        return bucket.readRange(
                key.objectKey,
                key.byteOffset,
                key.byteLength,
                content -> FrameCodec.decodeFrame(FingerprintPage.class, content, description));
    }

    private CompletableFuture<Bytes> readRun(String objectKey, List<StoredGroup> run) {
        long byteOffset = run.getFirst().byteOffset();
        int byteLength = run.stream().mapToInt(StoredGroup::byteLength).sum();
        return groupFingerprints.loadValue(
                new RangeKey(objectKey, byteOffset, byteLength),
                () -> bucket.readRange(objectKey, byteOffset, byteLength, content -> {
                    Bytes bytes = Bytes.wrap(ByteBufUtil.getBytes(content));
                    ByteBuf groups = content.duplicate();
                    run.forEach(stored -> verifyFingerprints(objectKey, stored, groups.readSlice(stored.byteLength())));
                    return bytes;
                }));
    }

    private static void verifyFingerprints(String objectKey, StoredGroup stored, ByteBuf content) {
        int checksum = Checksums.computeChecksum(content);
        if (checksum != stored.checksum()) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "the fingerprints at byteOffset=%d of objectKey=%s have checksum=%08x, expected %08x"
                            .formatted(stored.byteOffset(), objectKey, checksum, stored.checksum()));
        }
    }
}
