package io.tierstream.iceberg;

import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.chunk.ChunkMetadata.Bounds;
import io.tierstream.chunk.ChunkMetadata.SliceStatistics;
import io.tierstream.chunk.PositionDeleteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Makes the next version of a table. It reads the footers of the new chunks and of those at the two ends of the selection,
 * and only the manifests of the times that have changed. It applies the changes in batches, each of which makes a staged
 * snapshot. Only the last snapshot is committed, so no reader sees an incomplete one.
 */
final class TableUpdate {
    /** The snapshot properties that record the selection. */
    static final String START_TIME = "tierstream.start-time";

    static final String END_OFFSETS = "tierstream.end-offsets";

    /** Earlier writers append a chunk when it is logged, and would discard {@link TableProgress#unappendedChunks}. */
    private static final int DEFERRED_APPEND_LEVEL = 5;

    /** The heap for a delete file or a pending chunk, including the copies in the table's properties. */
    private static final int RETAINED_FILE_BYTES = 2 << 10;

    private final BlockingBucket bucket;
    private final ExecutorService executor;
    private final StoredTable base;
    private final TableProgress progress;
    private final StreamChanges changes;
    private final RowSelection selection;
    private final TableMemory.Reservation memory;
    private final Map<String, Long> pendingChunks = new TreeMap<>();

    private final Map<String, BigInteger> pendingMasks = new TreeMap<>();
    private final List<QueuedFile> queuedFiles = new ArrayList<>();

    /** The changes that {@link #staged} lacks. */
    private final List<FileChange> unstagedChanges = new ArrayList<>();

    private StoredTable staged;

    /** Null if the version has no append. */
    private @Nullable AppendBuilder appendBuilder;

    /** Whether a listing differs from the base by more than the logged changes, so that the base is of another history. */
    private boolean unloggedChange;

    /** A chunk, and the file that hides some of its rows. */
    private record TableFile(DataFile data, @Nullable DeleteFile deletes) {}

    /** A chunk that is still to be examined. {@code added} says whether the added keys have it. */
    private record QueuedFile(String key, @Nullable TableFile stored, boolean added) {}

    /**
     * What a chunk is in the base and in the next version; null where it is absent.
     *
     * @param pending null unless it has events that follow the cut
     */
    private record FileChange(
            String key,
            @Nullable TableFile before,
            @Nullable TableFile after,
            @Nullable PendingChunk pending) {}

    /** One of a chunk's append times, and its {@linkplain AppendBuilder#computeMask mask}. */
    private record PendingChunk(long timeMicros, BigInteger mask) {}

    /** {@code executor} runs the reads and writes of single files. The update consumes the added keys of {@code changes}. */
    TableUpdate(
            BlockingBucket bucket,
            ExecutorService executor,
            StoredTable base,
            StreamChanges changes,
            TableMemory.Reservation memory) {
        this.bucket = bucket;
        this.executor = executor;
        this.base = base;
        this.progress = base.getProgress();
        this.changes = changes;
        this.selection = changes.selection();
        this.memory = memory;
        this.staged = base;
    }

    StoredTable commitVersion(HistoryContext context) {
        boolean incremental = !context.retention().isZero();
        boolean deferred = incremental
                && (context.featureLevel() >= DEFERRED_APPEND_LEVEL
                        || !progress.unappendedChunks().isEmpty());
        List<Snapshot> history;
        Map<String, BigInteger> unappendedChunks;
        try {
            Map<String, BigInteger> candidates = incremental ? listAppendCandidates() : null;
            appendBuilder = candidates == null
                    ? null
                    : new AppendBuilder(
                            bucket, executor, base, deferred ? selection : RowSelection.ALL, memory, candidates);
            Snapshot snapshot = createSnapshot();
            AppendBuilder.Append append =
                    appendBuilder == null || unloggedChange ? null : appendBuilder.tryCreateAppend();
            if (append == null) {
                history = SnapshotHistory.restartHistory(snapshot, context.fetchTimeMillis());
                unappendedChunks = deferred ? pendingMasks : Map.of();
            } else {
                history =
                        SnapshotHistory.extendHistory(base.current().snapshots(), append.snapshot(), snapshot, context);
                unappendedChunks = append.unappendedChunks();
            }
        } catch (RuntimeException exception) {
            base.deleteStagedFiles();
            throw exception;
        }
        return base.commitSnapshots(
                history,
                new TableProgress(
                        changes.clusterId(),
                        selection.startMicros(),
                        changes.sequences(),
                        changes.logPositions(),
                        pendingChunks,
                        unappendedChunks));
    }

    /** Returns the chunks that have each unappended event once, with their masks, or null if they are unknown or more than one batch. */
    private @Nullable Map<String, BigInteger> listAppendCandidates() {
        Set<String> loggedKeys = changes.loggedKeys();
        boolean wholeHistory = !base.hasSnapshot()
                && changes.complete()
                && selection.startMicros() <= 0
                && selection.discardedSegmentIds().isEmpty();
        Stream<String> keys;
        if (wholeHistory) {
            keys = changes.addedKeys().stream();
        } else if (loggedKeys != null && base.hasSnapshot()) {
            keys = loggedKeys.stream().filter(ChunkMetadata::hasNewEvents).sorted();
        } else {
            return null;
        }
        Map<String, BigInteger> candidates = new TreeMap<>(progress.unappendedChunks());
        keys.limit(memory.getBatchSize() + 1L).forEach(key -> candidates.putIfAbsent(key, BigInteger.ZERO));
        return candidates.size() > memory.getBatchSize() ? null : candidates;
    }

    private Snapshot createSnapshot() {
        Set<String> unvisitedPendingKeys =
                new TreeSet<>(progress.pendingChunks().keySet());
        Consumer<QueuedFile> visitor = file -> {
            unvisitedPendingKeys.remove(file.key);
            enqueueFile(file);
        };
        visitAffectedFiles(file -> {
            String key = BlockingBucket.getKey(file.data.location());
            visitor.accept(new QueuedFile(key, file, changes.addedKeys().remove(key)));
        });
        changes.addedKeys().stream().map(key -> new QueuedFile(key, null, true)).forEach(visitor);
        unvisitedPendingKeys.forEach(key -> enqueueFile(new QueuedFile(key, null, false)));
        updateQueuedFiles();
        RowDelta delta = drainChanges();
        if (selection.startMicros() != Long.MIN_VALUE) {
            delta.set(
                    START_TIME,
                    Instant.EPOCH
                            .plus(selection.startMicros(), ChronoUnit.MICROS)
                            .toString());
        }
        delta.set(END_OFFSETS, TableProgress.formatPairs(selection.endOffsets()));
        return delta.apply();
    }

    private void enqueueFile(QueuedFile file) {
        queuedFiles.add(file);
        if (queuedFiles.size() + unstagedChanges.size() >= memory.getBatchSize()) {
            updateQueuedFiles();
            if (unstagedChanges.size() >= memory.getBatchSize() / 2) {
                staged = staged.stageSnapshot(drainChanges().apply());
            }
        }
    }

    private void updateQueuedFiles() {
        for (FileChange change : Blocking.mapInParallel(executor, queuedFiles, this::updateFile)) {
            unloggedChange |= changes.complete() && base.hasSnapshot() && !isLogged(change);
            if (!Objects.equals(change.before, change.after)) {
                unstagedChanges.add(change);
            }
            if (change.pending != null) {
                memory.reserveBytes(RETAINED_FILE_BYTES, "the chunks that follow the cut");
                pendingChunks.put(change.key, change.pending.timeMicros);
                pendingMasks.put(change.key, change.pending.mask);
            }
        }
        queuedFiles.clear();
    }

    /** A chunk may also become visible as the cut advances, and disappear as it expires. */
    private boolean isLogged(FileChange change) {
        if (change.before != null) {
            return change.after != null
                    || changes.removedChunks().containsKey(change.key)
                    || TableSchema.getAppendTimes(change.before.data).min() < selection.startMicros();
        }
        return (change.after == null && change.pending == null)
                || progress.pendingChunks().containsKey(change.key)
                || (changes.loggedKeys() != null && changes.loggedKeys().contains(change.key));
    }

    private RowDelta drainChanges() {
        Table table = staged.openTable();
        RowDelta delta = table.newRowDelta().scanManifestsWith(executor);
        unstagedChanges.forEach(change -> applyChange(change.before, change.after, delta));
        unstagedChanges.clear();
        if (staged.hasSnapshot()) {
            delta.validateFromSnapshot(table.currentSnapshot().snapshotId());
        }
        return delta;
    }

    /**
     * Passes on the files of the base that may change, and some others. It reads one manifest at a time, whereas a table scan
     * would queue tens of thousands of files.
     */
    private void visitAffectedFiles(Consumer<TableFile> visitor) {
        if (!base.hasSnapshot()) {
            return;
        }
        Map<String, DeleteFile> deletesByLocation = new HashMap<>();
        base.visitDeleteFiles(deletes -> {
            memory.reserveBytes(RETAINED_FILE_BYTES, "the delete files");
            deletesByLocation.put(ContentFileUtil.referencedDataFileLocation(deletes), deletes);
        });
        Expression filter = changes.complete() ? Expressions.alwaysTrue() : createAffectedFilter();
        Map<Integer, PartitionSpec> specs = base.current().specsById();
        Map<Integer, ManifestEvaluator> evaluators = new HashMap<>();
        for (ManifestFile manifest : base.current().currentSnapshot().dataManifests(base.io())) {
            ManifestEvaluator evaluator = evaluators.computeIfAbsent(
                    manifest.partitionSpecId(), id -> ManifestEvaluator.forRowFilter(filter, specs.get(id), true));
            if ((manifest.hasAddedFiles() || manifest.hasExistingFiles()) && evaluator.eval(manifest)) {
                try (var files = ManifestFiles.read(manifest, base.io(), specs).filterRows(filter)) {
                    files.forEach(data -> visitor.accept(new TableFile(data, deletesByLocation.get(data.location()))));
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
            }
        }
    }

    private Expression createAffectedFilter() {
        Map<Boolean, Set<Long>> timesByExpiry = Stream.of(changes.removedChunks(), progress.pendingChunks())
                .flatMap(chunks -> chunks.values().stream())
                .collect(Collectors.partitioningBy(time -> time < selection.startMicros(), Collectors.toSet()));
        Expression filter = Expressions.in(TableSchema.APPEND_TIME, timesByExpiry.getOrDefault(false, Set.of()));
        return selection.startMicros() != progress.startMicros()
                        || !timesByExpiry.getOrDefault(true, Set.of()).isEmpty()
                ? Expressions.or(filter, Expressions.lessThan(TableSchema.APPEND_TIME, selection.startMicros()))
                : filter;
    }

    private FileChange updateFile(QueuedFile file) {
        String key = file.key;
        TableFile stored = file.stored;
        boolean removed =
                changes.complete() ? !file.added : changes.removedChunks().containsKey(key);
        if (removed
                || (stored != null && TableSchema.getAppendTimes(stored.data).max() < selection.startMicros())) {
            return new FileChange(key, stored, null, null);
        }
        return stored != null && !mayShowOtherRows(key, stored)
                ? new FileChange(key, stored, stored, null)
                : selectRows(key, stored);
    }

    private boolean mayShowOtherRows(String key, TableFile stored) {
        Bounds<Long> segmentIds = TableSchema.getSegmentIds(stored.data);
        boolean hasDiscardedSegment = !selection
                .discardedSegmentIds()
                .subSet(segmentIds.min(), true, segmentIds.max(), true)
                .isEmpty();
        return progress.pendingChunks().containsKey(key)
                || TableSchema.getAppendTimes(stored.data).min() < selection.startMicros()
                || (changes.complete() && (stored.deletes != null || hasDiscardedSegment));
    }

    private FileChange selectRows(String key, @Nullable TableFile stored) {
        return FooterReader.readFooter(
                bucket, memory, key, (sizeBytes, chunk) -> selectRows(key, stored, sizeBytes, chunk));
    }

    private FileChange selectRows(String key, @Nullable TableFile stored, long sizeBytes, ChunkMetadata chunk) {
        if (appendBuilder != null) {
            appendBuilder.offerFooter(key, sizeBytes, chunk);
        }
        List<SliceStatistics> slices = chunk.listSlices();
        PendingChunk pending = slices.stream().anyMatch(selection::hasLaterEvents)
                ? new PendingChunk(slices.getFirst().appendTimes().min(), AppendBuilder.computeMask(slices, selection))
                : null;
        if (slices.stream().allMatch(selection::hidesWholeSlice)) {
            return new FileChange(key, stored, null, pending);
        }
        DataFile data = stored == null
                ? TableSchema.describeChunk(bucket.getUrl(key), sizeBytes, slices, chunk.listDeclaredColumns())
                : stored.data;
        try (var hiddenRows = new PositionDeleteWriter(data.location())) {
            selection.findHiddenRows(
                    chunk, (offset, length) -> bucket.readRange(key, offset, length), hiddenRows::addRow);
            // With the same start, the cut only advances, so an equal count means the same rows.
            boolean sameRows = stored != null
                    && stored.deletes != null
                    && stored.deletes.recordCount() == hiddenRows.getRowCount()
                    && selection.startMicros() == progress.startMicros()
                    && !changes.complete();
            TableFile updated = sameRows
                    ? stored
                    : new TableFile(data, hiddenRows.getRowCount() == 0 ? null : base.writeDeletes(data, hiddenRows));
            return new FileChange(key, stored, updated, pending);
        }
    }

    private static void applyChange(@Nullable TableFile before, @Nullable TableFile after, RowDelta delta) {
        if (before != null && before.deletes != null) {
            delta.removeDeletes(before.deletes);
        }
        if (before != null && after == null) {
            delta.removeRows(before.data);
        }
        if (before == null && after != null) {
            delta.addRows(after.data);
        }
        if (after != null && after.deletes != null) {
            delta.addDeletes(after.deletes);
        }
    }
}
