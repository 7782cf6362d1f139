package io.tierstream.store.state;

import io.tierstream.protocol.codec.TypeId;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.TableMessage.UpdateTable;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.PartitionState;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.store.group.GroupCatalog;
import io.tierstream.store.group.GroupRecord;
import io.tierstream.store.retention.RetentionRecord;
import io.tierstream.store.retention.RetentionState;
import io.tierstream.store.table.TableCatalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to a container's state other than an append. Live operation and recovery apply the same records. */
public sealed interface StoreRecord {
    /** Adds a stream, or replaces its settings. */
    @TypeId(1)
    record StreamConfigured(StreamInfo stream) implements StoreRecord {}

    /** Adds a pending segment. */
    @TypeId(2)
    record SegmentCreated(long streamId, SegmentInfo segment) implements StoreRecord {}

    /** Activates a segment with what it inherits; {@code writerEntries} are already clipped to its range. */
    @TypeId(3)
    record SegmentActivated(
            long segmentId,
            long lastAppendTimeMicros,
            List<WriterEntry> writerEntries,
            @Nullable PartitionState partition)
            implements StoreRecord {}

    @TypeId(4)
    record SegmentSealed(long segmentId, List<SegmentInfo> successors) implements StoreRecord {}

    @TypeId(5)
    record HandoffReleased(long segmentId) implements StoreRecord {}

    /** Closes the open window after the blocks of this record's entry. */
    @TypeId(6)
    record WindowClosed() implements StoreRecord {}

    /** Commits the uploaded chunks of the oldest window. The slices of a segment are in offset order. */
    @TypeId(7)
    record WindowTiered(long firstIndex, List<SegmentSlice> slices) implements StoreRecord {}

    /** The whole state as of the end of the preceding entry. {@code windows} are in log order. */
    @TypeId(8)
    record Checkpoint(
            List<WriterSession> sessions,
            List<StreamSnapshot> streams,
            List<WindowSnapshot> windows,
            GroupCatalog.Snapshot groups,
            RetentionState.Snapshot retention,
            TableCatalog.Snapshot tables,
            long minAppendTimeMicros)
            implements StoreRecord {}

    /** Raises the lower bound on the append times of all later events, under this and every later owner. */
    @TypeId(9)
    record AppendTimeAdvanced(long minAppendTimeMicros) implements StoreRecord {}

    /** Adds inherited entries, already clipped to its range, to a pending segment. */
    @TypeId(10)
    record WriterEntriesInherited(long segmentId, List<WriterEntry> writerEntries) implements StoreRecord {}

    @TypeId(30)
    record GroupChanged(GroupKey group, GroupRecord change) implements StoreRecord {}

    @TypeId(40)
    record TableChanged(UpdateTable update) implements StoreRecord {}

    @TypeId(50)
    record RetentionChanged(RetentionRecord change) implements StoreRecord {}

    record SegmentSlice(long segmentId, Slice slice) {}

    /** Each of {@code finishedSegments} is an encoded {@link SegmentSnapshot} without writer entries. */
    record StreamSnapshot(StreamInfo stream, List<SegmentSnapshot> segments, List<Bytes> finishedSegments) {}

    /**
     * The state of a segment, without its untiered runs.
     *
     * @param writerEntries packed by {@link WriterEntryPacker}, with indexes into the checkpoint's sessions
     * @param slices each an encoded {@link Slice}
     */
    record SegmentSnapshot(
            SegmentInfo segment,
            Segment.Status status,
            long endOffset,
            long appendedBytes,
            long lastAppendTimeMicros,
            List<SegmentInfo> successors,
            Bytes writerEntries,
            @Nullable PartitionState partition,
            List<Bytes> slices) {}

    record WindowSnapshot(long firstIndex, long endIndex, boolean closed, List<RunSnapshot> runs) {}

    record RunSnapshot(
            long segmentId,
            long firstIndex,
            long firstOffset,
            long endOffset,
            long byteCount,
            long lastAppendTimeMicros) {}
}
