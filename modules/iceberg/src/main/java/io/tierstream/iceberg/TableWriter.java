package io.tierstream.iceberg;

import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.IcebergMessage.AcknowledgeChanges;
import io.tierstream.protocol.message.IcebergMessage.ChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.CompactSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.GetChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.TableVersion;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.exceptions.NotFoundException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings single tables up to date. A version is stored before its changes are acknowledged, and a container deletes no
 * removed chunk before that. It keeps no state, so any node can continue. Thread-safe and blocking.
 */
final class TableWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableWriter.class);

    private final ClusterSource cluster;
    private final String clusterId;
    private final BlockingBucket bucket;
    private final TableLocks locks;
    private final ExecutorService fileExecutor;
    private final TableMemory tableMemory = new TableMemory(Runtime.getRuntime().maxMemory());

    TableWriter(
            ClusterSource cluster,
            String clusterId,
            BlockingBucket bucket,
            TableLocks locks,
            ExecutorService fileExecutor) {
        this.cluster = cluster;
        this.clusterId = clusterId;
        this.bucket = bucket;
        this.locks = locks;
        this.fileExecutor = fileExecutor;
    }

    /** Returns the newest version of a stream's table, after creating the first if there is none. */
    TableVersion loadTable(String streamName) {
        TableKeys keys = getKeys(cluster.fetchLayout(streamName));
        StoredTable table = StoredTable.loadNewest(bucket, keys);
        return (table.hasSnapshot() ? table : updateTable(keys, true)).describeVersion();
    }

    /** Returns when the table has every event that was tiered before the call. */
    void publishTieredEvents(String streamName) {
        Layout layout = cluster.fetchLayout(streamName);
        compactSharedSlices(layout);
        updateTable(getKeys(layout), true);
    }

    /** Applies the changes of a stream, unless the controller does not have it, as during its deletion or its restore. */
    void publishChanges(TableKeys keys) {
        try {
            if (!updateTable(keys, false).getProgress().pendingChunks().isEmpty()) {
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

    /** Empties the table of a stream that {@code containerIds} have deleted, and marks it for {@link TableCleaner}. */
    void dropTable(TableKeys keys, Collection<Integer> containerIds) {
        // Once these are answered, no restore brings the stream back.
        Map<Integer, ChunkChanges> logs =
                cluster.callContainers(containerIds, _ -> new GetChunkChanges(keys.streamId(), -1), ChunkChanges.class);
        locks.runExclusively(keys, () -> {
            StoredTable table = StoredTable.loadNewest(bucket, keys);
            if (table.hasSnapshot()) {
                table.commitSnapshot(
                        table.withoutSnapshot().openTable().newAppend().apply(), TableProgress.NONE);
                bucket.writeObject(keys.getTombstoneKey(), new byte[0]);
            }
            return table;
        });
        cluster.callContainers(
                containerIds,
                id -> new AcknowledgeChanges(
                        keys.streamId(), Objects.requireNonNull(logs.get(id)).getEndSequence(), false),
                Success.class);
    }

    /** Without {@code required}, a stream that has no chunk of its own gets no table yet. */
    private StoredTable updateTable(TableKeys keys, boolean required) {
        return locks.runExclusively(keys, () -> {
            StoredTable base = StoredTable.loadNewest(bucket, keys);
            try {
                return commitChanges(keys, base, required);
            } catch (NotFoundException exception) {
                LOGGER.warn("Writing the table of stream='{}' anew: {}", keys.streamName(), exception.getMessage());
                return commitChanges(keys, base.withoutSnapshot(), true);
            }
        });
    }

    private StoredTable commitChanges(TableKeys keys, StoredTable base, boolean required) {
        Layout layout = cluster.fetchLayout(keys.streamName());
        if (!getKeys(layout).equals(keys)) {
            throw new TierstreamException(
                    ErrorCode.STREAM_NOT_FOUND,
                    "stream='%s' with streamId=%d has been deleted".formatted(keys.streamName(), keys.streamId()));
        }
        StreamChanges changes;
        StoredTable table;
        try (TableMemory.Reservation memory = tableMemory.openReservation()) {
            changes = cluster.fetchChanges(layout, clusterId, base.getProgress(), memory);
            table = required || base.hasSnapshot() || !changes.addedKeys().isEmpty()
                    ? new TableUpdate(bucket, fileExecutor, base, changes, memory).commitVersion()
                    : base;
        }
        boolean incomplete = !table.getProgress().pendingChunks().isEmpty();
        cluster.callContainers(
                layout.containerIds(),
                id -> new AcknowledgeChanges(
                        keys.streamId(),
                        changes.sequences().getOrDefault(id, 0L),
                        incomplete && id == layout.homeContainerId()),
                Success.class);
        return table;
    }

    private void compactSharedSlices(Layout layout) {
        cluster.callContainers(
                layout.containerIds(),
                _ -> new CompactSharedSlices(layout.stream().streamId()),
                Success.class);
    }

    private static TableKeys getKeys(Layout layout) {
        return new TableKeys(layout.stream().name(), layout.stream().streamId());
    }
}
