package io.tierstream.store.fingerprint;

import io.tierstream.protocol.message.FingerprintMessage.RebuildWriterEntries;
import io.tierstream.protocol.message.FingerprintMessage.RebuiltWriterEntries;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.store.index.IndexEntry.FingerprintEntry;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.IndexReader;
import io.tierstream.store.index.LostObjects;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.index.WindowFingerprints;
import io.tierstream.store.state.CatalogState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Derives writer entries from the tiered fingerprints, for the segments that continue a restored stream. Both are of exactly the
 * restored events, whereas the entries of the lost cluster also covered the untiered ones. Confined to the container's loop.
 */
final class WriterEntryRebuilder {
    /** Precedes every session of the restored cluster, whose epochs start again. */
    private static final long RESTORED_EPOCH = 0;

    private final TieredFingerprints tiered;
    private final CatalogState catalog;
    private final LostObjects lostObjects;

    /** By stream id, until the last page has been served. A scan can outlast a request, whose repeat then waits for the same one. */
    private final Map<Long, CompletableFuture<Scan>> scans = new HashMap<>();

    WriterEntryRebuilder(TieredFingerprints tiered, CatalogState catalog, LostObjects lostObjects) {
        this.tiered = tiered;
        this.catalog = catalog;
        this.lostObjects = lostObjects;
    }

    CompletableFuture<RebuiltWriterEntries> rebuildEntries(RebuildWriterEntries request) {
        CompletableFuture<Scan> scan =
                scans.computeIfAbsent(request.streamId(), streamId -> new Scan(streamId).scanWindows());
        return scan.thenApply(finished -> finished.createPage(request.afterWriterId()))
                .whenComplete((page, failure) -> {
                    if (failure != null || page.lastWriterId() == null) {
                        scans.remove(request.streamId(), scan);
                    }
                });
    }

    private final class Scan {
        private final long streamId;

        /** By writer id, and then by segment id. */
        private final NavigableMap<String, Map<Long, WriterEntry>> entries = new TreeMap<>();

        Scan(long streamId) {
            this.streamId = streamId;
        }

        /** Fails at a damaged object that is not declared lost. The stream then waits, since the entries are derived only once. */
        CompletableFuture<Scan> scanWindows() {
            var nextNumber = new AtomicLong(Long.MAX_VALUE);
            return Tasks.repeatWhileTrue(() -> listWindows(nextNumber.get())
                            .thenCompose(windows -> {
                                nextNumber.set(TieredFingerprints.getNextWindowNumber(windows));
                                return Tasks.mapInParallel(windows, this::scanWindow);
                            })
                            .thenApply(_ -> nextNumber.get() > 0))
                    .thenApply(_ -> this);
        }

        private CompletableFuture<List<FingerprintEntry>> listWindows(long maxWindowNumber) {
            IndexRange range = IndexRange.ofFingerprints(streamId, 1, maxWindowNumber);
            return lostObjects.searchIndex((cache, lostPages) ->
                    TieredFingerprints.listWindows(new IndexReader(catalog, cache), range, lostPages));
        }

        RebuiltWriterEntries createPage(String afterWriterId) {
            List<WriterEntry> page = new ArrayList<>();
            long byteCount = 0;
            for (var writer : entries.tailMap(afterWriterId, false).entrySet()) {
                for (WriterEntry entry : writer.getValue().values()) {
                    page.add(entry);
                    byteCount += entry.estimateBytes();
                }
                if (byteCount >= Handoff.PAGE_BYTES) {
                    return new RebuiltWriterEntries(page, writer.getKey());
                }
            }
            return new RebuiltWriterEntries(page, null);
        }

        private CompletableFuture<List<Void>> scanWindow(FingerprintEntry entry) {
            WindowFingerprints window = entry.fingerprints();
            return Tasks.mapInParallel(
                    IntStream.range(0, window.pageLengths().size()).boxed().toList(),
                    pageIndex -> lostObjects.ignorePlaceholder(
                            window.objectKey(),
                            tiered.loadGroups(window, pageIndex)
                                    .thenAccept(groups -> groups.forEach(stored -> addGroup(stored.group())))));
        }

        private void addGroup(FingerprintGroup group) {
            var session = WriterSession.createFingerprinted(group.writerId(), RESTORED_EPOCH);
            entries.computeIfAbsent(group.writerId(), _ -> new TreeMap<>())
                    .merge(
                            group.segmentId(),
                            new WriterEntry(session, group.range(), group.maxSequence(), 0),
                            (first, second) -> new WriterEntry(
                                    session,
                                    first.range().span(second.range()),
                                    Math.max(first.lastSequence(), second.lastSequence()),
                                    0));
        }
    }
}
