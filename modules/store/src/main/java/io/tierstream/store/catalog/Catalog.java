package io.tierstream.store.catalog;

import io.tierstream.protocol.message.IcebergMessage.CompareProgress;
import io.tierstream.protocol.message.IcebergMessage.ContainerRequest;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.SegmentMessage.ChunkUrls;
import io.tierstream.protocol.message.SegmentMessage.ListChunks;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexEntry.DroppedPrefix;
import io.tierstream.store.index.IndexEntry.SegmentEntry;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.IndexReader;
import io.tierstream.store.index.IndexSummary;
import io.tierstream.store.index.PageCache;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.Segment;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collector;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A container's tiered history: answers questions from its index, and schedules the background work on it. Results reflect
 * uncommitted records too. Confined to the container's loop, on which its futures complete, unless it is closed first.
 */
public final class Catalog implements TieringCatalog {
    private static final Logger LOGGER = LoggerFactory.getLogger(Catalog.class);

    /** The page cache is this part of the size of the container's entry cache. */
    private static final int PAGE_CACHE_DIVISOR = 16;

    private static final long OPEN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int FLUSH_CHECKS_PER_INTERVAL = 30;
    private static final int MAX_DROP_UPDATES_PER_INTERVAL = 300;

    private static final long MIN_UNINDEXED_LIMIT_BYTES = 64 << 10;

    /** Of a window, which is sized to the container's memory and journal. A decoded segment takes many times its encoding. */
    private static final int UNINDEXED_LIMIT_DIVISOR = 64;

    private final CatalogContext context;
    private final DamagedIndexMonitor damageMonitor;
    private final IndexUpdater updater;
    private final ChunkLister lister;
    private final GarbageCollector garbageCollector;
    private final ContainerFence fence;
    private final KeyIndex keyIndex;
    /** Completes when this owner may upload. */
    private final CompletableFuture<Void> opened = new CompletableFuture<>();

    private final ChangeLogService changeLogService;
    private CompletableFuture<Boolean> requestedFlush = CompletableFuture.completedFuture(true);
    private boolean retentionBehind;
    private boolean closed;

    /** Logs the start of an incarnation, which must precede every other change by this owner. */
    public Catalog(
            ContainerContext container,
            BucketAccess access,
            ObjectStore objectStore,
            Executor workers,
            ObjectKeys keys) {
        var bucket = new BucketClient(container.loop(), objectStore, workers);
        int pageCapacity = container.config().catalog().pageCapacity();
        long minCacheBytes = PageCache.getMinCapacityBytes(pageCapacity);
        var pages = new PageCache(
                bucket, () -> Math.max(container.budget().getHeapBytes() / PAGE_CACHE_DIVISOR, minCacheBytes));
        context = new CatalogContext(
                container,
                keys,
                bucket,
                pages,
                new IndexReader(container.state().getCatalog(), pages));
        damageMonitor = new DamagedIndexMonitor(context);
        pages.setFailureListener(damageMonitor::recordFailure);
        fence = new ContainerFence(context, access, objectStore);
        updater = new IndexUpdater(context, fence);
        var compactor = new ChunkCompactor(context, updater);
        var dropper = new SliceDropper(context, updater, compactor);
        garbageCollector = new GarbageCollector(context, fence, objectStore::getBucketIndex);
        var orphanCollector = new OrphanCollector(
                context, updater, fence, garbageCollector, new IncarnationManager(context, garbageCollector));
        lister = new ChunkLister(context, compactor, this::loadSegment, objectStore::getUrl);
        changeLogService = new ChangeLogService(context, garbageCollector, compactor, this::loadSegment);
        var merger = new ChunkMerger(context, updater, compactor, objectStore);
        long intervalNanos = context.getConfig().intervalNanos();
        long shortDelayNanos = intervalNanos / FLUSH_CHECKS_PER_INTERVAL;
        startTask("index flush", () -> flushIfDue().thenApply(_ -> shortDelayNanos));
        startTask(
                "retention",
                () -> dropper.dropSlices()
                        .whenComplete((due, error) -> retentionBehind = error == null && due)
                        .thenApply(due -> due ? intervalNanos / MAX_DROP_UPDATES_PER_INTERVAL : intervalNanos));
        var expirer = new FingerprintExpirer(context, updater);
        scheduleStep(
                "fingerprint expiry", () -> expirer.expireFingerprints().thenApply(_ -> intervalNanos), intervalNanos);
        keyIndex = new KeyIndex(context, updater, this);
        scheduleStep(
                "key index update", () -> keyIndex.updateAllStreams().thenApply(_ -> intervalNanos), intervalNanos);
        startTask("compaction", () -> runAfterRetention(compactor::compactNextStream));
        startTask("chunk merge", () -> runAfterRetention(merger::mergeNextChunks));
        startTask("garbage collection", () -> {
            changeLogService.discardUnreadChanges();
            return garbageCollector.collectGarbage().thenApply(_ -> intervalNanos);
        });
        startTask("orphan collection", () -> runAfterRetention(orphanCollector::advanceCollection));
        openBucket();
    }

    /** Returns a segment from memory or from the index. It is absent if it has not been created, or has been removed. */
    public CompletableFuture<Optional<Segment>> loadSegment(long segmentId) {
        ContainerState state = context.getState();
        if (!state.mayBeArchived(segmentId)) {
            return CompletableFuture.completedFuture(Optional.ofNullable(state.findSegment(segmentId)));
        }
        long updateCount = state.getCatalog().getUpdateCount();
        return context.index().findEntry(IndexKey.ofSegment(segmentId)).thenCompose(entry -> {
            if (entry.isEmpty()
                    && (updateCount != state.getCatalog().getUpdateCount() || !state.mayBeArchived(segmentId))) {
                return loadSegment(segmentId); // It may have been created during the search.
            }
            return CompletableFuture.completedFuture(entry.map(found -> state.decodeSegment((SegmentEntry) found)));
        });
    }

    /**
     * Throws {@code THROTTLED} if splits must wait for a flush that is due, and starts it. Sealed segments stay on the heap and in
     * checkpoints until then, and splits and merges could add any number of them while the object store is down.
     */
    public void checkUnindexedSegments() {
        if (!updater.isFlushDue()) {
            return;
        }
        long byteCount = context.getCatalogState().getRecentSegmentBytes();
        long limitBytes = Math.max(
                MIN_UNINDEXED_LIMIT_BYTES, context.container().budget().getWindowBytes() / UNINDEXED_LIMIT_DIVISOR);
        if (byteCount > limitBytes) {
            if (opened.isDone() && requestedFlush.isDone() && canFlushIndex()) {
                requestedFlush = flushIndex();
            }
            throw new TierstreamException(
                    ErrorCode.THROTTLED,
                    "sealed segments of %d bytes, over the limit of %d, wait for the object store"
                            .formatted(byteCount, limitBytes));
        }
    }

    /**
     * Runs {@code task}, during which the state also has those of {@code segmentIds} that have left memory. It runs now,
     * and without the object store, if none can have.
     */
    public void runWithSegments(List<Long> segmentIds, Runnable task, Consumer<TierstreamException> onError) {
        ContainerState state = context.getState();
        List<Long> archivedIds =
                segmentIds.stream().filter(state::mayBeArchived).distinct().toList();
        if (archivedIds.isEmpty()) {
            task.run();
            return;
        }
        long updateCount = state.getCatalog().getUpdateCount();
        Tasks.handleOutcome(
                context.getLoop(),
                Tasks.mapInParallel(archivedIds, this::loadSegment),
                results -> {
                    List<Segment> segments =
                            results.stream().flatMap(Optional::stream).toList();
                    Set<Long> unresolvedIds = new HashSet<>(segmentIds);
                    segments.forEach(segment -> unresolvedIds.remove(segment.getId()));
                    if (updateCount != state.getCatalog().getUpdateCount()
                            && unresolvedIds.stream().anyMatch(state::mayBeArchived)) {
                        runWithSegments(segmentIds, task, onError); // One of them may have left memory meanwhile.
                    } else {
                        state.runWithSegments(segments, task);
                    }
                },
                onError);
    }

    /** Returns up to {@code maxCount} live slices, from the first that has an event at or after both lower bounds. */
    public CompletableFuture<List<Slice>> findSlices(
            Segment segment, long offset, long minAppendTimeMicros, int maxCount) {
        var range = IndexRange.ofSegmentFrom(segment.getStream().streamId(), segment.getId(), offset);
        Predicate<IndexSummary> filter = summary -> summary.maxLastTimeMicros() >= minAppendTimeMicros;
        List<SliceEntry> recent = context.index().findRecentSlices(range, filter, maxCount);
        boolean startsInRecent = !recent.isEmpty()
                && (recent.getFirst().slice().firstOffset() <= offset
                        || recent.getFirst().slice().firstAppendTimeMicros() < minAppendTimeMicros);
        return (startsInRecent
                        ? CompletableFuture.completedFuture(recent)
                        : context.index().findSlices(range, filter, maxCount))
                .thenApply(entries -> entries.stream().map(SliceEntry::slice).toList());
    }

    /**
     * Returns the append time of the event before {@code slice}, whose first offset is not 0. If a release before format 4 has
     * dropped that event without a record of its time, the result is an upper bound.
     */
    public CompletableFuture<Long> findPreviousAppendTime(Segment segment, Slice slice) {
        if (slice.previousAppendTimeMicros() != null) {
            return CompletableFuture.completedFuture(slice.previousAppendTimeMicros());
        }
        var previousKey = IndexKey.ofSlice(segment.getStream().streamId(), segment.getId(), slice.firstOffset());
        // The update that drops the previous slice adds the prefix, so that is looked up last.
        return context.index()
                .findEntry(previousKey)
                .thenCompose(previous -> previous.isPresent()
                        ? CompletableFuture.completedFuture(previous)
                        : context.index().findEntry(IndexKey.ofDroppedPrefix(segment.getId())))
                .thenApply(found -> switch (found.orElse(null)) {
                    case SliceEntry previous -> previous.slice().lastAppendTimeMicros();
                    case DroppedPrefix prefix
                    when prefix.endOffset() == slice.firstOffset() -> prefix.lastAppendTimeMicros();
                    case null, default -> slice.firstAppendTimeMicros();
                });
    }

    /** Returns up to {@code maxCount} live slices from {@code offset} on that pass {@code filter}, as {@link IndexReader} applies it. */
    public CompletableFuture<List<Slice>> findMatchingSlices(
            Segment segment, long offset, Predicate<IndexSummary> filter, int maxCount) {
        var range = IndexRange.ofSegmentFrom(segment.getStream().streamId(), segment.getId(), offset);
        return context.index()
                .findSlices(range, filter, maxCount)
                .thenApply(entries -> entries.stream().map(SliceEntry::slice).toList());
    }

    /** Collects summaries of all live slices of a stream. One with events on both sides of {@code timeMicros} is of one slice. */
    public <R> CompletableFuture<R> partitionSlices(
            long streamId, long timeMicros, Collector<IndexSummary, ?, R> collector) {
        return context.index()
                .collectSummaries(
                        IndexRange.ofStream(streamId),
                        _ -> true,
                        summary ->
                                summary.minFirstTimeMicros() >= timeMicros || summary.maxLastTimeMicros() < timeMicros,
                        collector);
    }

    /** Returns the ids of a stream's segments from {@code fromSegmentId} on, in memory or in the index. */
    public CompletableFuture<List<Long>> listSegmentIds(long streamId, long fromSegmentId) {
        Set<Long> segmentIds = new TreeSet<>();
        Stream.ofNullable(context.getState().findStream(streamId))
                .flatMap(stream -> stream.getUnfinishedSegments().stream())
                .map(Segment::getId)
                .filter(id -> id >= fromSegmentId)
                .forEach(segmentIds::add);
        var range = new IndexRange(
                IndexKey.ofSegmentLink(streamId, fromSegmentId), IndexKey.ofSegmentLink(streamId, Long.MAX_VALUE));
        return context.index().findEntries(range, _ -> true, Integer.MAX_VALUE).thenApply(links -> {
            links.forEach(link -> segmentIds.add(link.getKey().segmentId()));
            return List.copyOf(segmentIds);
        });
    }

    /** Completes when the bucket has a manifest with the present or a later tiered state. */
    public CompletableFuture<Void> awaitCurrentManifest() {
        return garbageCollector.awaitCurrentManifest();
    }

    @Override
    public CompletableFuture<Void> awaitOpened() {
        return opened;
    }

    /** Like {@link #awaitOpened}, but fails if the next attempt to verify the bucket does. */
    public CompletableFuture<Void> awaitWritable() {
        return opened.isDone() ? opened : garbageCollector.awaitCurrentManifest();
    }

    @Override
    public UploadFence getUploadFence() {
        return fence;
    }

    /** Fails if the first bucket is an old copy, or if another history has taken it over. */
    public CompletableFuture<Void> checkBucket() {
        return awaitWritable().thenCompose(_ -> fence.getBuckets().getFirst().checkBucket());
    }

    /** See {@link ContainerFence#checkObject}. */
    public CompletableFuture<Void> checkObject(String key) {
        return fence.checkObject(key);
    }

    /** See {@link io.tierstream.protocol.message.FenceMessage.ConfirmObject}. */
    public CompletableFuture<Void> confirmObject(String key) {
        return awaitWritable().thenCompose(_ -> fence.confirmObject(key));
    }

    public CompletableFuture<ChunkUrls> listChunks(ListChunks request) {
        return lister.listChunks(request);
    }

    /**
     * Answers only once this owner may change the bucket, so that a cluster that may not changes no table either. The exception
     * is {@link CompareProgress}, which permits no change, and which the load of a table needs while uploads fail.
     */
    public CompletableFuture<? extends Message> executeRequest(ContainerRequest request) {
        return request instanceof CompareProgress
                ? changeLogService.executeRequest(request)
                : awaitWritable().thenCompose(_ -> changeLogService.executeRequest(request));
    }

    /** A failure is returned only after the catalog's interval. */
    @Override
    public CompletableFuture<Boolean> flushIndex() {
        return flushIfDue()
                .thenApply(_ -> true)
                .exceptionallyCompose(_ -> context.bucket()
                        .awaitDelay(context.getConfig().intervalNanos())
                        .thenApply(_ -> false));
    }

    @Override
    public boolean canFlushIndex() {
        return updater.isFlushDue() && context.hasJournalSpace();
    }

    /** Returns the outcome of {@code read}, with a retryable failure if compaction or retention has replaced {@code slice}. */
    public <T> CompletableFuture<T> checkSliceRead(Segment segment, Slice slice, CompletableFuture<T> read) {
        var key = IndexKey.ofSlice(segment.getStream().streamId(), segment.getId(), slice.getEndOffset());
        return read.exceptionallyCompose(failure -> context.index()
                .findEntry(key)
                .thenCompose(current -> CompletableFuture.failedFuture(
                        current.map(IndexEntry::getReferencedKey).equals(Optional.of(slice.objectKey()))
                                ? failure
                                : new TierstreamException(
                                        ErrorCode.UNAVAILABLE,
                                        "key='%s' has been replaced".formatted(slice.objectKey())))));
    }

    public KeyIndex getKeyIndex() {
        return keyIndex;
    }

    public IndexReader getIndex() {
        return context.index();
    }

    /** Returns the client that is closed with this catalog. */
    public BucketClient getBucket() {
        return context.bucket();
    }

    public void close() {
        closed = true;
        fence.close();
        damageMonitor.close();
        context.bucket().close();
    }

    /** Passes the fence and stores a manifest with this owner's incarnation, retrying without limit. The fence reports failures. */
    private void openBucket() {
        Tasks.handleOutcome(
                context.getLoop(),
                fence.observeOpening(garbageCollector.awaitCurrentManifest()),
                _ -> opened.complete(null),
                _ -> {
                    var _ = context.bucket().awaitDelay(OPEN_RETRY_DELAY_NANOS).thenRun(this::openBucket);
                });
    }

    private CompletableFuture<Void> flushIfDue() {
        return updater.runExclusively(() -> updater.isFlushDue()
                ? updater.commitChanges(new IndexChanges())
                : CompletableFuture.completedFuture(null));
    }

    /** Postpones {@code step} during a backlog of expired slices, whose batches it would delay and whose data it may rewrite. */
    private CompletableFuture<Long> runAfterRetention(Supplier<CompletableFuture<Long>> step) {
        return retentionBehind
                ? CompletableFuture.completedFuture(context.getConfig().intervalNanos())
                : step.get();
    }

    /** Repeats {@code step}, which returns the delay until its next run. The first delay is random, to spread containers. */
    private void startTask(String name, Supplier<CompletableFuture<Long>> step) {
        long intervalNanos = context.getConfig().intervalNanos();
        scheduleStep(name, step, context.getLoop().getRandom().nextLong(intervalNanos / 4, intervalNanos));
    }

    private void scheduleStep(String name, Supplier<CompletableFuture<Long>> step, long delayNanos) {
        long intervalNanos = context.getConfig().intervalNanos();
        context.getLoop().schedule(delayNanos, () -> {
            if (closed) {
                return;
            }
            Tasks.handleOutcome(
                    context.getLoop(),
                    opened.isDone() && context.hasJournalSpace()
                            ? step.get()
                            : CompletableFuture.completedFuture(intervalNanos),
                    nextDelayNanos -> scheduleStep(name, step, nextDelayNanos),
                    error -> {
                        LOGGER.warn(
                                "The {} of containerId={} failed and will be repeated: {}",
                                name,
                                context.keys().getContainerId(),
                                error.getMessage());
                        scheduleStep(name, step, intervalNanos);
                    });
        });
    }
}
