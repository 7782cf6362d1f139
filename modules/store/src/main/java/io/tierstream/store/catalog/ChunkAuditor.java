package io.tierstream.store.catalog;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.RestoreMessage.AuditChunks;
import io.tierstream.protocol.message.RestoreMessage.ChunkAudit;
import io.tierstream.protocol.message.RestoreMessage.MissingPart;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.store.fingerprint.FingerprintVerifier;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexEntry.FingerprintEntry;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.IndexReader;
import io.tierstream.store.index.LostObjects;
import io.tierstream.store.index.PageCache;
import io.tierstream.store.index.PageReference;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.index.WindowFingerprints;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the bucket has every page of a container's index, and every slice and fingerprint that it names: for a restore, and
 * in the background one page of entries in each interval. It raises a problem until the first page with a missing object is
 * complete again. Confined to the container's loop.
 */
public final class ChunkAuditor {
    private static final int ENTRIES_PER_PAGE = 1000;

    /** "PAR1", the last bytes of a Parquet file. */
    private static final int PARQUET_MAGIC = 0x50415231;

    /** A day, with the default interval. */
    private static final int INTERVALS_BETWEEN_PASSES = 2880;

    private final ContainerContext context;
    private final BucketClient bucket;
    private final LostObjects lostObjects;
    private final ProblemRegistry.Reporter reporter;
    private IndexKey backgroundKey = IndexRange.ALL.firstKey();
    private int pausedIntervalCount;
    private boolean problemRaised;

    public ChunkAuditor(ContainerContext context, Catalog catalog) {
        this.context = context;
        this.bucket = catalog.getBucket();
        this.lostObjects = new LostObjects(bucket, context.config().catalog().pageCapacity());
        this.reporter = context.loop().getProblemRegistry().createReporter(ProblemCode.CHUNK_DAMAGED);
        var _ = catalog.awaitOpened().thenRun(this::scheduleStep);
    }

    /** Fails if a page of the index is damaged, unless only fingerprints are checked and its pack is declared lost. */
    public CompletableFuture<ChunkAudit> auditPage(AuditChunks request) {
        IndexRange all = request.fingerprintsOnly() ? IndexRange.ofFingerprintsFrom(0) : IndexRange.ALL;
        var range = new IndexRange(decodeCursor(request.cursor(), all), all.lastKey());
        return request.fingerprintsOnly()
                ? lostObjects.searchIndex((cache, lostPages) -> auditPage(range, true, cache, lostPages))
                : auditPage(range, true, lostObjects.createCache(), Set.of());
    }

    public void close() {
        reporter.clearProblem();
    }

    /**
     * Audits the first entries of {@code range}.
     *
     * @param contentRead whether chunk footers and fingerprint pages are read. Unlike a request for its size, a read would keep a
     *     chunk out of a storage class for unused objects.
     */
    private CompletableFuture<ChunkAudit> auditPage(
            IndexRange range, boolean contentRead, PageCache cache, Set<PageReference> lostPages) {
        var index = new IndexReader(context.state().getCatalog(), cache);
        return index.findEntries(range, _ -> true, lostPages, ENTRIES_PER_PAGE + 1)
                .thenCompose(entries -> findMissingParts(
                                index, entries.subList(0, Math.min(entries.size(), ENTRIES_PER_PAGE)), contentRead)
                        .thenApply(missing -> new ChunkAudit(
                                missing,
                                entries.size() > ENTRIES_PER_PAGE
                                        ? encodeCursor(entries.getLast().getKey())
                                        : null)))
                .whenComplete((audit, failure) -> {
                    if (failure == null) {
                        updateProblem(range.firstKey(), describeFirstObject(audit.missingParts()));
                    } else if (LostObjects.indicatesDamage(failure)) {
                        updateProblem(
                                range.firstKey(),
                                Completions.unwrapFailure(failure).getMessage());
                    }
                });
    }

    /** {@code message} is null if the page from {@code firstKey} is complete. */
    private void updateProblem(IndexKey firstKey, @Nullable String message) {
        if (message != null && (!problemRaised || firstKey.equals(backgroundKey))) {
            problemRaised = true;
            reporter.raiseProblem(message);
            backgroundKey = firstKey;
            pausedIntervalCount = 0;
        } else if (firstKey.equals(backgroundKey)) {
            problemRaised = false;
            reporter.clearProblem();
        }
    }

    private static @Nullable String describeFirstObject(List<MissingPart> missing) {
        if (missing.isEmpty()) {
            return null;
        }
        String key = missing.getFirst().objectKey();
        String content = missing.getFirst().eventCount() == 0 ? "fingerprints" : "events";
        return missing.stream()
                .filter(part -> part.objectKey().equals(key))
                .map(part -> "'" + part.streamName() + "'")
                .distinct()
                .collect(Collectors.joining(
                        ", ",
                        "the object with key=%s is missing or damaged, with %s of stream ".formatted(key, content),
                        ""));
    }

    private static Bytes encodeCursor(IndexKey key) {
        return Bytes.wrap(RecordCodec.encodeToArray(IndexKey.class, key));
    }

    private static IndexKey decodeCursor(@Nullable Bytes cursor, IndexRange range) {
        return cursor == null || cursor.getLength() == 0
                ? range.firstKey()
                : RecordCodec.decode(IndexKey.class, cursor.getArray());
    }

    private void scheduleStep() {
        // A failed request is repeated at the next step, and the monitor of the object store reports its cause.
        Tasks.handleOutcome(
                context.loop(),
                bucket.awaitDelay(context.config().catalog().intervalNanos()).thenCompose(_ -> runStep()),
                _ -> scheduleStep(),
                _ -> scheduleStep());
    }

    private CompletableFuture<Void> runStep() {
        if (pausedIntervalCount > 0) {
            pausedIntervalCount--;
            return CompletableFuture.completedFuture(null);
        }
        IndexKey firstKey = backgroundKey;
        return auditPage(
                        new IndexRange(firstKey, IndexRange.ALL.lastKey()),
                        problemRaised,
                        lostObjects.createCache(),
                        Set.of())
                .thenAccept(audit -> {
                    if (audit.missingParts().isEmpty() && firstKey.equals(backgroundKey)) {
                        backgroundKey = decodeCursor(audit.nextCursor(), IndexRange.ALL);
                        pausedIntervalCount = audit.nextCursor() == null ? INTERVALS_BETWEEN_PASSES : 0;
                    }
                });
    }

    private CompletableFuture<List<MissingPart>> findMissingParts(
            IndexReader index, List<IndexEntry> entries, boolean contentRead) {
        var entriesByKey = entries.stream()
                .filter(entry -> describeLivePart(entry).isPresent())
                .collect(Collectors.groupingBy(
                        entry -> Objects.requireNonNull(entry.getReferencedKey()), TreeMap::new, Collectors.toList()));
        List<IndexEntry> suspects = new ArrayList<>();
        return Tasks.mapInParallel(
                        List.copyOf(entriesByKey.entrySet()),
                        object -> fetchSize(
                                        object.getKey(),
                                        contentRead && object.getValue().getFirst() instanceof SliceEntry)
                                .thenCompose(size -> Tasks.mapInParallel(
                                        object.getValue(),
                                        entry -> checkIntact(entry, size, contentRead)
                                                .thenApply(intact -> intact || suspects.add(entry)))))
                .thenCompose(_ -> Tasks.mapInParallel(suspects, entry -> confirmMissing(index, entry)))
                .thenApply(results -> results.stream()
                        .flatMap(Optional::stream)
                        .sorted(Comparator.comparingLong(MissingPart::firstAppendTimeMicros))
                        .toList());
    }

    private CompletableFuture<Boolean> checkIntact(IndexEntry entry, long objectBytes, boolean pagesRead) {
        if (exceedsSize(entry, objectBytes)) {
            return CompletableFuture.completedFuture(false);
        }
        return pagesRead && objectBytes != LostObjects.PLACEHOLDER_BYTES && entry instanceof FingerprintEntry found
                ? FingerprintVerifier.verifyPages(bucket, found.fingerprints())
                        .thenApply(_ -> true)
                        .exceptionallyCompose(failure -> LostObjects.indicatesDamage(failure)
                                ? CompletableFuture.completedFuture(false)
                                : CompletableFuture.failedFuture(failure))
                : CompletableFuture.completedFuture(true);
    }

    private static boolean exceedsSize(IndexEntry entry, long objectBytes) {
        return switch (entry) {
            case SliceEntry found -> found.slice().byteOffset() + found.slice().byteLength() > objectBytes;
            case FingerprintEntry(long _, WindowFingerprints window) ->
                objectBytes != LostObjects.PLACEHOLDER_BYTES
                        && window.getPageOffset(window.pageLengths().size()) > objectBytes;
            default -> false;
        };
    }

    /** Returns 0 for an absent object, and if {@code footerRead}, for a chunk that does not end with its footer, which SQL needs. */
    private CompletableFuture<Long> fetchSize(String key, boolean footerRead) {
        return bucket.fetchSize(key)
                .thenCompose(size -> footerRead && size >= Integer.BYTES
                        ? bucket.readRange(
                                key,
                                size - Integer.BYTES,
                                Integer.BYTES,
                                end -> end.readInt() == PARQUET_MAGIC ? size : 0L)
                        : CompletableFuture.completedFuture(size))
                .exceptionallyCompose(failure -> Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)
                        ? CompletableFuture.completedFuture(0L)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Compaction or retention may have deleted the object since {@code entry} was found. */
    private CompletableFuture<Optional<MissingPart>> confirmMissing(IndexReader index, IndexEntry entry) {
        return index.findEntry(entry.getKey())
                .thenApply(current -> current.filter(
                                found -> Objects.equals(found.getReferencedKey(), entry.getReferencedKey()))
                        .flatMap(this::describeLivePart));
    }

    /** Returns the part of an object that {@code entry} names, unless no reader or writer can need it. */
    private Optional<MissingPart> describeLivePart(IndexEntry entry) {
        StoredStream stream = context.state().findLiveStream(entry.getKey().streamId());
        if (stream == null) {
            return Optional.empty();
        }
        String name = stream.getInfo().name();
        return switch (entry) {
            case SliceEntry(long _, long segmentId, Slice slice, long _)
            when slice.lastAppendTimeMicros() >= stream.getStartMicros()
                    && stream.getPendingRemovals().stream().noneMatch(removal -> removal.containsSegment(segmentId)) ->
                Optional.of(
                        new MissingPart(name, slice.objectKey(), slice.firstAppendTimeMicros(), slice.eventCount()));
            case FingerprintEntry(long _, WindowFingerprints window) ->
                Optional.of(new MissingPart(name, window.objectKey(), Long.MAX_VALUE, 0));
            default -> Optional.empty();
        };
    }
}
