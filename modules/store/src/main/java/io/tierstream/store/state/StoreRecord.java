package io.tierstream.store.state;

import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.IcebergMessage.AcknowledgeChanges;
import io.tierstream.protocol.message.IcebergMessage.ChunkChange;
import io.tierstream.protocol.message.TableMessage.UpdateTable;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.PartitionState;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TopicCounts;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexEntry.ObjectEntry;
import io.tierstream.store.index.PageReference;
import io.tierstream.store.index.WindowFingerprints;
import java.util.Collections;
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
            @Nullable PartitionState partition,
            @Since(2) int expiryHorizon,
            @Since(4) @Nullable TopicCounts topicCounts)
            implements StoreRecord {}

    /** {@code timeMicros} is only reported, and orders nothing. */
    @TypeId(4)
    record SegmentSealed(
            long segmentId,
            List<SegmentInfo> successors,
            @Since(2) long timeMicros) implements StoreRecord {}

    @TypeId(5)
    record HandoffReleased(long segmentId) implements StoreRecord {}

    /** Closes the open window after the blocks of this record's entry. */
    @TypeId(6)
    record WindowClosed() implements StoreRecord {}

    /** Commits the uploaded objects of the oldest window. The slices of a segment are in offset order. */
    @TypeId(7)
    record WindowTiered(
            long firstIndex,
            List<SegmentSlice> slices,
            @Since(4) List<WindowFingerprints> fingerprints) implements StoreRecord {}

    /** The state as of the index in its last entry's header, apart from {@link WriterEntriesSaved}. {@code windows} are in log order. */
    @TypeId(8)
    record Checkpoint(
            List<EncodedStream> streams,
            CatalogSnapshot catalog,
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

    /** One of the {@link WriterPages} that precede a checkpoint. The owner logs it without applying it. */
    @TypeId(16)
    record WriterEntriesSaved(List<WriterSession> sessions, List<SavedWriterEntries> parts) implements StoreRecord {}

    /** All entries of some writer ids, packed by {@link WriterEntryPacker} with indexes into the record's sessions. */
    record SavedWriterEntries(long segmentId, int expiryHorizon, Bytes entries) {}

    /**
     * Like {@link EventsExpired}, but also removes the segments before the start as {@link SegmentsRemoved} does. Only logs
     * from before format 4 have it.
     */
    @TypeId(11)
    record StreamTruncated(long streamId, LineageMark start) implements StoreRecord {}

    /**
     * Advances a stream's start. Slices that end before its time are dropped in the background, also if tiered later. The
     * segments stay until the stream is deleted, since a position can be in any of them.
     */
    @TypeId(902)
    record EventsExpired(long streamId, LineageMark start) implements StoreRecord {}

    /** Seals segments without successors. They and their slices are dropped in the background, once they are tiered. */
    @TypeId(12)
    record SegmentsRemoved(long streamId, SegmentRemoval removal) implements StoreRecord {}

    /** Removes every segment of a stream, as {@link SegmentsRemoved} does, and then the stream. */
    @TypeId(13)
    record StreamDropped(long streamId) implements StoreRecord {}

    /**
     * Replaces the index tree by one whose pages have been uploaded.
     *
     * @param flushedEntryCount the oldest recent entries, which the new tree reflects
     * @param packChanges the pages that this update added to and superseded in each pack
     * @param garbageKeys the objects to which nothing refers any more
     */
    @TypeId(14)
    record IndexUpdated(
            @Nullable PageReference root,
            int flushedEntryCount,
            List<ObjectEntry> packChanges,
            List<String> garbageKeys,
            List<StreamChange> streamChanges,
            @Since(2) List<StreamChunkChanges> chunkChanges)
            implements StoreRecord {}

    /** Shortens a stream's {@link ChunkChangeLog}. */
    @TypeId(60)
    record ChangesAcknowledged(AcknowledgeChanges acknowledgement) implements StoreRecord {}

    /** The chunks of one stream that an index update has added or made garbage. */
    record StreamChunkChanges(long streamId, List<ChunkChange> changes) {}

    @TypeId(15)
    record ObjectsDeleted(List<String> objectKeys) implements StoreRecord {}

    /**
     * Ends the last incarnation. It precedes every change that an owner makes.
     *
     * @param previousOwnerEpoch of the incarnation that it ends, or 0 if that is unknown
     */
    @TypeId(20)
    record IncarnationStarted(
            Incarnations.Incarnation incarnation, @Since(4) long previousOwnerEpoch) implements StoreRecord {}

    /** Removes the oldest incarnations, whose orphans have been deleted. See {@link Incarnations#getVerifiedManifestKey}. */
    @TypeId(21)
    record IncarnationsCollected(int count, String verifiedManifestKey) implements StoreRecord {}

    /** Whether the cluster has yet to claim its bucket. Only container 0 logs it, and true only as the first record of its log. */
    @TypeId(22)
    record BucketClaimChanged(boolean pending) implements StoreRecord {}

    /** The bucket has the manifest {@code objectKey}, which is not deleted until another such record is committed. */
    @TypeId(23)
    record ManifestConfirmed(String objectKey) implements StoreRecord {}

    /**
     * Of format version 3: the container's last object in the extra bucket {@code bucketIndex}, which stays until a stored manifest
     * names a fence record there. A placeholder that it replaces becomes garbage.
     */
    @TypeId(24)
    record ExtraObjectConfirmed(int bucketIndex, String objectKey) implements StoreRecord {
        public static final String PLACEHOLDER_SUFFIX = ".placeholder";
    }

    /** The bucket has the record {@code head}, which is not deleted until a stored manifest names a later one. */
    @TypeId(842)
    record FenceExtended(FenceRecord.Head head) implements StoreRecord {}

    @TypeId(30)
    record GroupChanged(GroupKey group, GroupRecord change) implements StoreRecord {}

    @TypeId(40)
    record TableChanged(UpdateTable update) implements StoreRecord {}

    /** Makes a partition refuse all new batches of the Kafka producer epoch of {@code session}, and of earlier ones. */
    @TypeId(41)
    record ProducerEpochEnded(long segmentId, WriterSession session) implements StoreRecord {}

    /** Makes a partition keep the latest batches of a Kafka producer, whose next batch came through another connection. */
    @TypeId(42)
    record ProducerBatchesOvertaken(long segmentId, WriterSession session) implements StoreRecord {}

    @TypeId(50)
    record RetentionChanged(RetentionRecord change) implements StoreRecord {}

    record SegmentSlice(long segmentId, Slice slice) {}

    /** The segments with ids in [{@code fromSegmentId}, {@code toSegmentId}), other than {@code keptIds}. */
    record SegmentRemoval(long fromSegmentId, long toSegmentId, List<Long> keptIds) {
        /** Sorts {@code keptIds}, which callers and earlier formats have in any order. */
        public SegmentRemoval {
            keptIds = keptIds.stream().sorted().toList();
        }

        public boolean containsSegment(long segmentId) {
            return segmentId >= fromSegmentId
                    && segmentId < toSegmentId
                    && Collections.binarySearch(keptIds, segmentId) < 0;
        }
    }

    /**
     * What an index update did to a stream.
     *
     * @param minLastTimeMicros the new value of that of {@link SliceTotals}, or null if it is unchanged
     * @param compactedUntilMicros the time of the last compacted event, or {@link Long#MIN_VALUE} if there is none
     * @param removalCompleted whether the oldest pending {@link SegmentRemoval} has nothing left to remove
     */
    record StreamChange(
            long streamId,
            long storedBytesChange,
            long compactableBytesChange,
            @Nullable Long minLastTimeMicros,
            long compactedUntilMicros,
            boolean removalCompleted) {}

    /** {@code changeLogs} is null in format version 1, which has no tables. */
    record CatalogSnapshot(
            @Nullable PageReference root,
            List<IndexEntry> recentEntries,
            List<ObjectEntry> packChanges,
            List<String> garbageKeys,
            long windowCount,
            long maxArchivedSegmentId,
            @Since(2) List<Incarnations.Incarnation> incarnations,
            @Since(2) String verifiedManifestKey,
            @Since(2) @Nullable List<ChunkChangeLog.StreamLog> changeLogs,
            @Since(3) boolean bucketClaimPending,
            @Since(3) @Nullable String confirmedManifestKey,
            @Since(4) List<FenceRecord.Head> fenceHeads) {}

    /** A {@link StreamSnapshot} that was encoded {@code ageMillis} before its checkpoint, and has not changed since. */
    record EncodedStream(Bytes snapshot, long ageMillis) {}

    /** {@code segments} are the unfinished ones; the others are index entries, and counted in the two totals. */
    record StreamSnapshot(
            StreamInfo stream,
            List<WriterSession> sessions,
            List<SegmentSnapshot> segments,
            long finishedEventCount,
            long finishedAppendedBytes,
            SliceTotals sliceTotals,
            long startMicros,
            List<SegmentRemoval> pendingRemovals,
            boolean dropped) {}

    /**
     * The state of a segment, without its untiered runs.
     *
     * @param writerEntries in format version 1, packed by {@link WriterEntryPacker} with indexes into the sessions of its
     *     stream; later empty
     * @param handoffRetained whether the segment has had writer entries, and has not released its handoff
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
            TieredPrefix tiered,
            @Since(2) int expiryHorizon,
            @Since(2) boolean handoffRetained,
            @Since(2) long firstAppendTimeMicros,
            @Since(2) long sealTimeMicros,
            @Since(4) @Nullable TopicCounts topicCounts) {}

    /** The events of a segment that have been tiered, whether or not they have been dropped since. */
    record TieredPrefix(long endOffset, long lastAppendTimeMicros) {}

    /** Each of {@code runs} is a segment id and a {@link Run#writeSnapshot}. They number segments times windows. */
    record WindowSnapshot(long firstIndex, long endIndex, long minAppendTimeMicros, boolean closed, Bytes runs) {}
}
