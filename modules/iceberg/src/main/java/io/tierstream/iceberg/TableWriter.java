package io.tierstream.iceberg;

import io.tierstream.client.admin.TieredCut.UnsharedCut;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.IcebergMessage.AcknowledgeChanges;
import io.tierstream.protocol.message.IcebergMessage.CheckTableObject;
import io.tierstream.protocol.message.IcebergMessage.ChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.CompactSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.GetChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.ProgressStatus;
import io.tierstream.protocol.message.IcebergMessage.TableVersion;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.exceptions.NotFoundException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings single tables up to date. A version is stored before its changes are acknowledged, and a container deletes no
 * removed chunk before that. Its only state is the {@link CutTarget}s and the verified tables, without which any node can continue.
 * Thread-safe and blocking.
 */
final class TableWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableWriter.class);
    private static final Duration CUT_POLL_INTERVAL = Duration.ofSeconds(2);

    private final ClusterSource cluster;
    private final String clusterId;
    private final BlockingBucket bucket;
    private final TableLocks locks;
    private final ExecutorService fileExecutor;
    private final Duration snapshotRetention;
    private final TableMemory tableMemory = new TableMemory(Runtime.getRuntime().maxMemory());
    private final Map<Long, CutTarget> targetsByStreamId = new ConcurrentHashMap<>();
    private final Set<TableKeys> verifiedTables = ConcurrentHashMap.newKeySet();

    TableWriter(
            ClusterSource cluster,
            String clusterId,
            BlockingBucket bucket,
            TableLocks locks,
            ExecutorService fileExecutor,
            Duration snapshotRetention) {
        this.snapshotRetention = snapshotRetention;
        this.cluster = cluster;
        this.clusterId = clusterId;
        this.bucket = bucket;
        this.locks = locks;
        this.fileExecutor = fileExecutor;
    }

    /** Returns the newest version of a stream's table, after creating the first if there is none. */
    TableVersion loadTable(String streamName) {
        TableKeys keys = getKeys(cluster.fetchLayout(streamName));
        verifyTable(keys);
        StoredTable table = StoredTable.loadNewest(bucket, keys);
        return (table.hasSnapshot() ? table : updateTable(keys, true, false)).describeVersion();
    }

    /**
     * Replaces a stale or foreign version, which would otherwise stay until the stream's next change. Does nothing if this writer
     * has verified or updated the table. Fails with {@code STREAM_NOT_FOUND} if the controller does not have the stream.
     */
    void verifyTable(TableKeys keys) {
        if (verifiedTables.contains(keys)) {
            return;
        }
        // Takes no lock, since an update may hold it for long. A concurrent commit causes at most a redundant update.
        StoredTable table = StoredTable.loadNewest(bucket, keys);
        ProgressStatus status = compareTable(table, fetchLayout(keys));
        if (status == ProgressStatus.FOREIGN || status == ProgressStatus.STALE) {
            updateTable(keys, true, false);
        }
        verifiedTables.add(keys);
    }

    /** Only {@link #dropTable} stores a version without progress, and never for a stream that has a layout. */
    private ProgressStatus compareTable(StoredTable table, Layout layout) {
        TableProgress progress = table.getProgress();
        if (progress.clusterId().equals(clusterId)) {
            return cluster.compareProgress(layout, progress);
        }
        return table.hasSnapshot() && progress.equals(TableProgress.NONE)
                ? ProgressStatus.FOREIGN
                : ProgressStatus.UNKNOWN;
    }

    /**
     * Returns when no event that was tiered before the call is in a shared chunk. Each repeat of a compaction request includes
     * the slices tiered by then, so none may ever succeed. The oldest slices are compacted first, so this also polls the cut.
     * A failed request is repeated if the cut has advanced during it.
     */
    TableKeys compactTieredEvents(String streamName) {
        Layout layout = cluster.fetchLayout(streamName);
        UnsharedCut cut = cluster.resolveCut(layout);
        CutTarget target = CutTarget.ofTieredEvents(cut.laterTails());
        long previousMissingCount = target.countMissingEvents(cut.endOffsets());
        CompletableFuture<Void> compaction = startCompaction(layout);
        while (!Blocking.awaitCompletion(compaction, CUT_POLL_INTERVAL) || compaction.isCompletedExceptionally()) {
            boolean failed = compaction.isCompletedExceptionally();
            long missingCount =
                    target.countMissingEvents(cluster.resolveCut(layout).endOffsets());
            if (missingCount == 0) {
                break;
            } else if (failed && missingCount < previousMissingCount) {
                previousMissingCount = missingCount;
                compaction = startCompaction(layout);
            } else if (failed) {
                Blocking.awaitResult(compaction); // Throws its failure.
            }
        }
        return getKeys(layout);
    }

    /** Returns when the table has every event that was tiered before the preceding {@link #compactTieredEvents}. */
    void publishTieredEvents(TableKeys keys) {
        updateTable(keys, true, true);
    }

    /** Applies the changes of a stream, unless the controller does not have it, as during its deletion or its restore. */
    void publishChanges(TableKeys keys) {
        try {
            if (hasTarget(keys)) {
                compactAndUpdateTable(keys);
            } else if (!updateTable(keys, false, false)
                    .getProgress()
                    .pendingChunks()
                    .isEmpty()) {
                // A few events in a shared chunk would otherwise hide all later ones of their keys for up to a day.
                compactSharedSlices(cluster.fetchLayout(keys.streamName()));
            }
        } catch (TierstreamException exception) {
            if (exception.getCode() == ErrorCode.THROTTLED) {
                // The chunks that follow the cut may exceed the memory, and this advances the cut.
                compactSharedSlices(cluster.fetchLayout(keys.streamName()));
            }
            if (exception.getCode() != ErrorCode.STREAM_NOT_FOUND) {
                throw exception;
            }
        }
    }

    private boolean hasTarget(TableKeys keys) {
        return !targetsByStreamId.getOrDefault(keys.streamId(), CutTarget.NONE).equals(CutTarget.NONE);
    }

    /** A slow or failed compaction does not delay the keys in unshared chunks. */
    private void compactAndUpdateTable(TableKeys keys) {
        CompletableFuture<Void> compaction = startCompaction(cluster.fetchLayout(keys.streamName()));
        if (!Blocking.awaitCompletion(compaction, CUT_POLL_INTERVAL) || compaction.isCompletedExceptionally()) {
            updateTable(keys, false, true);
        }
        Blocking.awaitResult(compaction);
        updateTable(keys, false, true);
    }

    /** Empties the table of a stream that {@code containerIds} have deleted, and marks it for {@link TableCleaner}. */
    void dropTable(TableKeys keys, Collection<Integer> containerIds) {
        // Once these are answered, no restore brings the stream back.
        Map<Integer, ChunkChanges> logs =
                cluster.callContainers(containerIds, _ -> new GetChunkChanges(keys.streamId(), -1), ChunkChanges.class);
        locks.runExclusively(keys, () -> {
            StoredTable table = StoredTable.loadNewest(bucket, keys);
            if (table.hasSnapshot()) {
                table.commitSnapshots(
                        SnapshotHistory.restartHistory(
                                table.withoutSnapshot().openTable().newAppend().apply(),
                                cluster.fetchTimeMillis(Duration.ZERO)),
                        TableProgress.NONE);
                bucket.writeObject(keys.getTombstoneKey(), new byte[1]); // The check reads its first byte.
            }
            targetsByStreamId.remove(keys.streamId());
            verifiedTables.remove(keys);
            // The lock keeps TableCleaner from deleting the tombstone before this check.
            checkBucket(containerIds, table.hasSnapshot() ? keys.getTombstoneKey() : null);
            return table;
        });
        cluster.callContainers(
                containerIds,
                id -> new AcknowledgeChanges(
                        keys.streamId(), Objects.requireNonNull(logs.get(id)).getEndSequence(), false),
                Success.class);
    }

    /** Without {@code required}, a stream that has no chunk of its own gets no table yet. */
    private StoredTable updateTable(TableKeys keys, boolean required, boolean compactionRequested) {
        return locks.runExclusively(keys, () -> {
            StoredTable base = StoredTable.loadNewest(bucket, keys);
            try {
                return commitChanges(keys, base, required, compactionRequested);
            } catch (NotFoundException exception) {
                LOGGER.warn("Writing the table of stream='{}' anew: {}", keys.streamName(), exception.getMessage());
                return commitChanges(keys, base.withoutSnapshot(), true, compactionRequested);
            }
        });
    }

    private Layout fetchLayout(TableKeys keys) {
        Layout layout = cluster.fetchLayout(keys.streamName());
        if (!getKeys(layout).equals(keys)) {
            throw new TierstreamException(
                    ErrorCode.STREAM_NOT_FOUND,
                    "stream='%s' with streamId=%d has been deleted".formatted(keys.streamName(), keys.streamId()));
        }
        return layout;
    }

    private StoredTable commitChanges(TableKeys keys, StoredTable base, boolean required, boolean compactionRequested) {
        Layout layout = fetchLayout(keys);
        ProgressStatus status = compareTable(base, layout);
        if (status == ProgressStatus.FOREIGN) {
            checkBucket(layout.containerIds(), null); // A cluster that may not change the bucket must delete nothing.
            LOGGER.warn(
                    "Writing the table of stream='{}' anew: version={} is of another history",
                    keys.streamName(),
                    base.getVersion());
            if (!bucket.deleteObjects(List.of(keys.getTombstoneKey()))) {
                throw new TierstreamException(
                        ErrorCode.UNAVAILABLE, "key='%s' was not deleted".formatted(keys.getTombstoneKey()));
            }
            targetsByStreamId.putIfAbsent(keys.streamId(), CutTarget.UNKNOWN);
            return commitChanges(keys, base.withoutSnapshot(), true, compactionRequested);
        }
        TableProgress progress = status == ProgressStatus.STALE ? TableProgress.NONE : base.getProgress();
        StreamChanges changes;
        StoredTable table;
        try (TableMemory.Reservation memory = tableMemory.openReservation()) {
            changes = cluster.fetchChanges(layout, clusterId, progress, status == ProgressStatus.VERIFIED, memory);
            CutTarget target = targetsByStreamId
                    .getOrDefault(keys.streamId(), base.hasSnapshot() ? CutTarget.UNKNOWN : CutTarget.NONE)
                    .applyChanges(changes, compactionRequested);
            targetsByStreamId.put(keys.streamId(), target);
            if (!required && hasTarget(keys) && !changes.mayChangeRows(base.getProgress())) {
                return base; // Without an acknowledgement, the stream remains changed.
            }
            table = required || base.hasSnapshot() || !changes.addedKeys().isEmpty()
                    ? new TableUpdate(
                                    bucket,
                                    fileExecutor,
                                    base.withColumns(layout.stream().config().columns()),
                                    changes,
                                    memory)
                            .commitVersion(new HistoryContext(
                                    snapshotRetention, cluster.fetchFeatureLevel(), cluster::fetchTimeMillis))
                    : base;
        }
        checkBucket(layout.containerIds(), table.hasSnapshot() ? keys.getMetadataKey(table.getVersion()) : null);
        boolean incomplete = hasTarget(keys) || table.getProgress().hasLaterRows();
        cluster.callContainers(
                layout.containerIds(),
                id -> new AcknowledgeChanges(
                        keys.streamId(),
                        changes.sequences().getOrDefault(id, 0L),
                        incomplete && id == layout.homeContainerId()),
                Success.class);
        verifiedTables.add(keys);
        return table;
    }

    /** Must precede every acknowledgement, since a version in an old copy of the bucket is lost when the real one returns. */
    private void checkBucket(Collection<Integer> containerIds, @Nullable String writtenKey) {
        cluster.callContainers(containerIds, _ -> new CheckTableObject(writtenKey), Success.class);
    }

    private void compactSharedSlices(Layout layout) {
        Blocking.awaitResult(startCompaction(layout));
    }

    private CompletableFuture<Void> startCompaction(Layout layout) {
        var request = new CompactSharedSlices(layout.stream().streamId());
        return CompletableFuture.allOf(layout.containerIds().stream()
                .map(id -> cluster.startContainerCall(id, request, Success.class))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static TableKeys getKeys(Layout layout) {
        return new TableKeys(layout.stream().name(), layout.stream().streamId());
    }
}
