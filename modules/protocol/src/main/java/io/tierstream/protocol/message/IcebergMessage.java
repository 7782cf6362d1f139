package io.tierstream.protocol.message;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests about the Iceberg tables of streams. Clients ask the table service of the node that owns container 0, and that
 * service follows the change logs of the containers. Every request may be delayed or repeated.
 */
public sealed interface IcebergMessage extends Message {
    /** The container whose owner writes the tables. */
    int PUBLISHER_CONTAINER_ID = 0;

    /** Asks for the current version of a stream's table, which is created if there is none. Result: {@link TableVersion}. */
    @TypeId(340)
    record GetTableVersion(long requestToken, String streamName) implements IcebergMessage {}

    /** {@code metadataJson} is the content of the object at {@code metadataUrl}. */
    @TypeId(341)
    record TableVersion(String metadataUrl, Bytes metadataJson) implements IcebergMessage {}

    /**
     * Waits until a stream's table has every event that is tiered now. The result is {@code Success}, also if tables are
     * disabled.
     *
     * @param requestToken a random value that identifies repeats of this request
     */
    @TypeId(342)
    record PublishTable(long requestToken, String streamName) implements IcebergMessage {}

    /** A request that a container answers. */
    sealed interface ContainerRequest extends IcebergMessage {}

    /** Asks for the streams with unacknowledged changes. The result is {@link ChangedStreams}. */
    @TypeId(343)
    record ListChangedStreams() implements ContainerRequest {}

    @TypeId(344)
    record ChangedStreams(List<ChangedStream> streams) implements IcebergMessage {}

    record ChangedStream(long streamId, String name, boolean deleted) {}

    /** Asks for a stream's changes, once a stored manifest includes them. The result is {@link ChunkChanges}. */
    @TypeId(345)
    record GetChunkChanges(long streamId, long fromSequence) implements ContainerRequest {}

    /**
     * The end of a stream's change log. {@code firstSequence} differs from the requested one if the container cannot
     * continue there, and the chunks must then be listed.
     */
    @TypeId(346)
    record ChunkChanges(long firstSequence, List<ChunkChange> changes) implements IcebergMessage {
        public long getEndSequence() {
            return firstSequence + changes.size();
        }
    }

    /**
     * An entry of the change log that a container keeps for each stream. Shared chunks are not logged.
     *
     * @param appendTimeMicros that of any event in a removed chunk
     */
    record ChunkChange(Kind kind, String objectKey, long appendTimeMicros) {
        public static final ChunkChange SELECTION_CHANGED = new ChunkChange(Kind.SELECTION_CHANGED, "", 0);

        /** Events have left the stream before any table could have them. Format version 4 takes this for {@link #SELECTION_CHANGED}. */
        public static final ChunkChange SHARED_SLICES_DROPPED = new ChunkChange(Kind.SELECTION_CHANGED, "shared", 0);

        public enum Kind {
            @TypeId(0)
            ADDED,
            @TypeId(1)
            REMOVED,
            /** The table must show other rows of the same chunks. */
            @TypeId(2)
            SELECTION_CHANGED
        }
    }

    /**
     * Reports that the stored table reflects the changes below {@code endSequence}, which starts the deletion delay of the
     * removed chunks. The result is {@code Success}.
     *
     * @param incomplete whether the table hides rows that a later version must show; the stream then remains changed
     */
    @TypeId(347)
    record AcknowledgeChanges(long streamId, long endSequence, boolean incomplete) implements ContainerRequest {}

    /** Asks for the first unexpired slice in a shared chunk, of each segment of a stream. Result: {@link SharedSlices}. */
    @TypeId(348)
    record FindSharedSlices(long streamId) implements ContainerRequest {}

    @TypeId(349)
    record SharedSlices(List<SharedSlice> slices) implements IcebergMessage {}

    record SharedSlice(SegmentInfo segment, long firstOffset) {}

    /** Moves a stream's slices out of shared chunks now. The result is {@code Success}. */
    @TypeId(350)
    record CompactSharedSlices(long streamId) implements ContainerRequest {}

    /** Asks for the end of the container's log. The result is {@link LogPosition}. */
    @TypeId(702)
    record GetLogPosition() implements ContainerRequest {}

    /** A prefix of a container's log. Unlike a sequence, an incarnation id does not repeat in a copied or rolled-back cluster. */
    @TypeId(703)
    record LogPosition(long ownerEpoch, long incarnationId, long endIndex) implements IcebergMessage {}

    /**
     * Asks whether a stored table was written from the container's log. The result is {@link ProgressCompared}.
     *
     * @param endSequence the end of the container's changes that the table reflects
     */
    @TypeId(704)
    record CompareProgress(long streamId, long endSequence, LogPosition position) implements ContainerRequest {}

    @TypeId(705)
    record ProgressCompared(ProgressStatus status) implements IcebergMessage {}

    /**
     * Fails if the bucket may be an old copy, or lacks the object that was just written. The result is {@code Success}.
     *
     * @param objectKey null if nothing was written
     */
    @TypeId(706)
    record CheckTableObject(@Nullable String objectKey) implements IcebergMessage {}

    /** How a stored table relates to a container's log. Of the results of a stream's containers, the greatest applies. */
    enum ProgressStatus {
        @TypeId(0)
        VERIFIED,
        /** The position precedes the incarnations that the container remembers, or the table has no position. */
        @TypeId(1)
        UNKNOWN,
        /** The stream is unchanged, but the table lacks acknowledged changes, whose version went to an old copy of the bucket. */
        @TypeId(2)
        STALE,
        /** A copied or rolled-back cluster wrote the table. */
        @TypeId(3)
        FOREIGN
    }
}
