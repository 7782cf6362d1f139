package io.tierstream.iceberg;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.chunk.ChunkMetadata.Bounds;
import io.tierstream.chunk.ChunkMetadata.SliceStatistics;
import io.tierstream.chunk.PositionDeleteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.jspecify.annotations.Nullable;

/**
 * Makes the next version of a table. It reads the footers of the new chunks and of those at the two ends of the selection,
 * and only the manifests of the times that have changed.
 */
final class TableUpdate {
    /** The snapshot properties that record the selection. */
    static final String START_TIME = "tierstream.start-time";

    static final String END_OFFSETS = "tierstream.end-offsets";

    /** Covers the footer of about 80 slices. */
    private static final int TAIL_BYTES = 64 << 10;

    private final BlockingBucket bucket;
    private final ExecutorService executor;
    private final StoredTable base;
    private final TableProgress progress;
    private final StreamChanges changes;
    private final RowSelection selection;

    /** A chunk, and the file that hides some of its rows. */
    private record TableFile(DataFile data, @Nullable DeleteFile deletes) {}

    /**
     * What a chunk is in the base and in the next version; null where it is absent.
     *
     * @param pendingTimeMicros one of its append times if it has events that follow the cut
     */
    private record FileChange(
            String key,
            @Nullable TableFile before,
            @Nullable TableFile after,
            @Nullable Long pendingTimeMicros) {}

    /** {@code executor} runs the reads and writes of single files. */
    TableUpdate(BlockingBucket bucket, ExecutorService executor, StoredTable base, StreamChanges changes) {
        this.bucket = bucket;
        this.executor = executor;
        this.base = base;
        this.progress = base.getProgress();
        this.changes = changes;
        this.selection = changes.selection();
    }

    StoredTable commitVersion() {
        Table table = base.openTable();
        Map<String, TableFile> storedFiles = findAffectedFiles(table);
        Set<String> keys = new TreeSet<>(changes.addedKeys());
        keys.addAll(storedFiles.keySet());
        keys.addAll(progress.pendingChunks().keySet());
        RowDelta delta = table.newRowDelta().scanManifestsWith(executor);
        Map<String, Long> pendingChunks = new TreeMap<>();
        for (FileChange change : Blocking.mapInParallel(executor, keys, key -> updateFile(key, storedFiles.get(key)))) {
            applyChange(change.before, change.after, delta);
            if (change.pendingTimeMicros != null) {
                pendingChunks.put(change.key, change.pendingTimeMicros);
            }
        }
        if (base.hasSnapshot()) {
            delta.validateFromSnapshot(table.currentSnapshot().snapshotId());
        }
        if (selection.startMicros() != Long.MIN_VALUE) {
            delta.set(
                    START_TIME,
                    Instant.EPOCH
                            .plus(selection.startMicros(), ChronoUnit.MICROS)
                            .toString());
        }
        delta.set(END_OFFSETS, TableProgress.formatPairs(selection.endOffsets()));
        return base.commitSnapshot(
                delta.apply(),
                new TableProgress(changes.clusterId(), selection.startMicros(), changes.sequences(), pendingChunks));
    }

    /** Returns, by key, the files of the base that may change, and some others. */
    private Map<String, TableFile> findAffectedFiles(Table table) {
        Map<String, TableFile> files = new HashMap<>();
        try (CloseableIterable<FileScanTask> tasks = table.newScan()
                .filter(changes.complete() ? Expressions.alwaysTrue() : createAffectedFilter())
                .includeColumnStats()
                .planWith(executor)
                .planFiles()) {
            tasks.forEach(task -> files.put(
                    BlockingBucket.getKey(task.file().location()),
                    new TableFile(
                            task.file(),
                            task.deletes().isEmpty() ? null : task.deletes().getFirst())));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return files;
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

    private FileChange updateFile(String key, @Nullable TableFile stored) {
        boolean removed = changes.complete()
                ? !changes.addedKeys().contains(key)
                : changes.removedChunks().containsKey(key);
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
        long sizeBytes = stored == null ? bucket.getObjectSize(key) : stored.data.fileSizeInBytes();
        ChunkMetadata chunk = readFooter(key, sizeBytes);
        List<SliceStatistics> slices = chunk.listSlices();
        Long pendingTimeMicros = slices.stream().anyMatch(selection::hasLaterEvents)
                ? slices.getFirst().appendTimes().min()
                : null;
        if (slices.stream().allMatch(selection::hidesWholeSlice)) {
            return new FileChange(key, stored, null, pendingTimeMicros);
        }
        DataFile data = stored == null ? TableSchema.describeChunk(bucket.getUrl(key), sizeBytes, slices) : stored.data;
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
            return new FileChange(key, stored, updated, pendingTimeMicros);
        }
    }

    private ChunkMetadata readFooter(String key, long sizeBytes) {
        int tailBytes = (int) Math.min(sizeBytes, TAIL_BYTES);
        ByteBuf tail = bucket.readRange(key, sizeBytes - tailBytes, tailBytes);
        int footerBytes = ChunkMetadata.getFooterLength(key, tail);
        return ChunkMetadata.decodeFooter(
                key, footerBytes <= tailBytes ? tail : bucket.readRange(key, sizeBytes - footerBytes, footerBytes));
    }

    private static void applyChange(@Nullable TableFile before, @Nullable TableFile after, RowDelta delta) {
        if (Objects.equals(before, after)) {
            return;
        }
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
