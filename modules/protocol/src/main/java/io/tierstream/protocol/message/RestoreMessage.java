package io.tierstream.protocol.message;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.LayoutParts;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps by which a client restores a new cluster from a bucket, in their order. Each may be repeated. */
public sealed interface RestoreMessage extends Message {
    /**
     * Asks any container to take the bucket over, after which no cluster changes it. The result is {@link BucketClaimed}.
     *
     * @param requestToken identifies a run of the restore, whose repeats get the result of its first request
     * @param restorePending whether the view has a pending restore; if not, only one that this cluster has begun is continued
     */
    @TypeId(210)
    record ClaimBucket(long requestToken, boolean restorePending) implements RestoreMessage {}

    /**
     * The restore that this cluster has begun.
     *
     * @param manifestContainerIds the containers that have a manifest, in order; empty if {@code finished}
     * @param containerCount the greatest that a manifest states, or 0
     * @param finished whether this cluster has finished the restore of {@code generation}, so that no step remains
     */
    @TypeId(211)
    record BucketClaimed(long generation, List<Integer> manifestContainerIds, int containerCount, boolean finished)
            implements RestoreMessage {}

    /**
     * Makes the controller of an empty cluster enter a generation, in which each container starts from its manifest. A
     * repeat with a greater {@code containerCount} adds containers. The result is {@code Success}.
     *
     * @param manifestContainerIds those of {@link BucketClaimed}; null before format version 3
     */
    @TypeId(212)
    record BeginRestore(
            long generation,
            int containerCount,
            @Since(3) @Nullable List<Integer> manifestContainerIds) implements RestoreMessage {}

    /** Waits until a container has loaded its manifest, and lists its streams. The result is {@link ManifestStreams}. */
    @TypeId(213)
    record ListManifestStreams(long generation, long afterStreamId) implements RestoreMessage {}

    /** One page, empty at the end. {@code completeBeforeMicros} is null if the container had no manifest. */
    @TypeId(214)
    record ManifestStreams(@Nullable Long completeBeforeMicros, long manifestGeneration, List<ManifestStream> streams)
            implements RestoreMessage {}

    /**
     * {@code start} has no segments if the container joined the stream after its creation and its last truncation. Before the
     * first truncation, it is a part of {@code PartialLayouts}.
     */
    record ManifestStream(StreamInfo stream, LineageMark start, boolean hasGroups, boolean deleted) {}

    /** Asks a container for the ids of its segments of a stream. The result is {@link SegmentIds}. */
    @TypeId(215)
    record ListSegmentIds(long streamId, long fromSegmentId) implements RestoreMessage {}

    @TypeId(216)
    record SegmentIds(List<Long> segmentIds) implements RestoreMessage {}

    /**
     * Like {@code GetSegmentTails}, but omits the segments that were never activated, or have been discarded. The result
     * is {@code SegmentTails}.
     *
     * @param keptUntilGeneration the restores up to this generation are known to have kept the segments
     */
    @TypeId(217)
    record FindSegmentTails(long streamId, List<Long> segmentIds, long keptUntilGeneration) implements RestoreMessage {}

    /**
     * Makes a container create the segments of a stream's frontier that its manifest does not have as activated, as active
     * and empty. The result is {@code Success}.
     *
     * @param startMicros an upper bound on the append times in their ancestors
     */
    @TypeId(226)
    record RecreateSegments(StreamInfo stream, List<SegmentInfo> segments, long startMicros)
            implements RestoreMessage {}

    /**
     * Makes a container with a manifest report at most this time in {@link ManifestStreams}, so that a repeated restore
     * claims no more than the interrupted one would have. The result is {@code Success}.
     */
    @TypeId(227)
    record LowerRestoreTime(long completeBeforeMicros) implements RestoreMessage {}

    /**
     * Moves the reader groups of a stream back to {@code ends} wherever they had read further. The result is {@code Success}.
     *
     * @param generation that of this restore, or of an earlier one whose rewind may have been lost. A group with a position
     *     of this or a later generation has been rewound before, and stays.
     * @param ends the ends of some segments of that restore's frontier
     */
    @TypeId(228)
    record RewindGroups(long streamId, long generation, List<SegmentPosition> ends) implements RestoreMessage {}

    /**
     * Makes a container drop the segments of a stream that follow the restored cut. The
     * result is {@code Success}.
     *
     * @param discardedIds those of all containers; null to drop the whole stream
     * @param keptIds the container's other segments with an id above the least of {@code discardedIds}
     */
    @TypeId(218)
    record DiscardSegments(long streamId, @Nullable List<Long> discardedIds, List<Long> keptIds)
            implements RestoreMessage {}

    /**
     * Makes the controller keep a part of the layouts of an {@link AddRestoredStream} that would exceed one command. The result is
     * {@code Success}.
     *
     * @param stagingId a random number that the parts of one request share
     */
    @TypeId(229)
    record StageLayoutPart(long streamId, long stagingId, int partIndex, List<SegmentInfo> segments)
            implements RestoreMessage {}

    /** Refers to {@code partCount} parts that hold the {@code startSegmentCount} segments of a start, and then those of a frontier. */
    record StagedLayout(long stagingId, int partCount, int startSegmentCount) {}

    /**
     * Makes the controller add a stream, and continue each segment of {@code frontier} in a new one. The result is
     * {@code Success} once those are active, also if the stream has been added before.
     *
     * @param staged if not null, it has the segments of {@code start} and {@code frontier}, which are empty here
     */
    @TypeId(219)
    record AddRestoredStream(
            StreamInfo stream,
            long epoch,
            int homeContainerId,
            LineageMark start,
            List<SegmentInfo> frontier,
            List<Integer> containerIds,
            @Since(3) @Nullable StagedLayout staged)
            implements RestoreMessage {
        /** Returns the request to send, once {@code sender} has delivered the layouts that do not fit into it. */
        public CompletableFuture<AddRestoredStream> stageLayouts(
                RandomGenerator random, Function<StageLayoutPart, CompletableFuture<?>> sender) {
            LayoutParts<SegmentInfo> layouts = LayoutParts.split(
                    Stream.concat(start.segments().stream(), frontier.stream()).toList());
            if (layouts.parts().size() == 1) {
                return CompletableFuture.completedFuture(this);
            }
            var layout = new StagedLayout(
                    random.nextLong(), layouts.parts().size(), start.segments().size());
            return layouts.sendInOrder((index, part) ->
                            sender.apply(new StageLayoutPart(stream.streamId(), layout.stagingId(), index, part)))
                    .thenApply(ignored -> withLayouts(List.of(), List.of(), layout));
        }

        public AddRestoredStream withLayouts(
                List<SegmentInfo> startSegments, List<SegmentInfo> newFrontier, @Nullable StagedLayout newStaged) {
            return new AddRestoredStream(
                    stream,
                    epoch,
                    homeContainerId,
                    new LineageMark(start.timeMicros(), startSegments),
                    newFrontier,
                    containerIds,
                    newStaged);
        }
    }

    /**
     * Makes the controller end the view's pending restore, and then any container let the cluster change the bucket. In this
     * order, a restore that is interrupted between the two can be repeated. The result is {@code Success}.
     */
    @TypeId(220)
    record FinishRestore(long generation) implements RestoreMessage {}

    /** Asks a stream's home container for the segments that restores have left out. The result is {@link SegmentIds}. */
    @TypeId(221)
    record GetDiscardedSegments(long streamId) implements RestoreMessage {}

    /**
     * Asks any container to delete the lineage marks that name a descendant of {@code frontier}, or all if that is empty. A
     * large frontier is sent in parts, in key order. The result is {@code Success}.
     */
    @TypeId(222)
    record DiscardLineageMarks(long streamId, List<SegmentInfo> frontier) implements RestoreMessage {}

    /**
     * Asks a container which objects of the next entries of its index the bucket lacks. The result is {@link ChunkAudit}.
     *
     * @param cursor empty at first, and then that of the last result
     */
    @TypeId(960)
    record AuditChunks(boolean fingerprintsOnly, Bytes cursor) implements RestoreMessage {}

    /** {@code nextCursor} is null after the last entry. */
    @TypeId(961)
    record ChunkAudit(
            List<MissingPart> missingParts, @Nullable Bytes nextCursor) implements RestoreMessage {}

    /** A stream's part of an absent or truncated object: a slice, or fingerprints, which have no events and the greatest time. */
    record MissingPart(String streamName, String objectKey, long firstAppendTimeMicros, int eventCount) {}
}
