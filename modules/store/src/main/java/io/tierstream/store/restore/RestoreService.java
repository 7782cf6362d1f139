package io.tierstream.store.restore;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage;
import io.tierstream.protocol.message.RestoreMessage.AuditChunks;
import io.tierstream.protocol.message.RestoreMessage.ClaimBucket;
import io.tierstream.protocol.message.RestoreMessage.DiscardLineageMarks;
import io.tierstream.protocol.message.RestoreMessage.DiscardSegments;
import io.tierstream.protocol.message.RestoreMessage.FindSegmentTails;
import io.tierstream.protocol.message.RestoreMessage.FinishRestore;
import io.tierstream.protocol.message.RestoreMessage.GetDiscardedSegments;
import io.tierstream.protocol.message.RestoreMessage.ListManifestStreams;
import io.tierstream.protocol.message.RestoreMessage.ListSegmentIds;
import io.tierstream.protocol.message.RestoreMessage.LowerRestoreTime;
import io.tierstream.protocol.message.RestoreMessage.ManifestStream;
import io.tierstream.protocol.message.RestoreMessage.ManifestStreams;
import io.tierstream.protocol.message.RestoreMessage.RecreateSegments;
import io.tierstream.protocol.message.RestoreMessage.RewindGroups;
import io.tierstream.protocol.message.RestoreMessage.SegmentIds;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.CheckpointSpace;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.catalog.ChunkAuditor;
import io.tierstream.store.group.GroupService;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.retention.LineageArchive;
import io.tierstream.store.retention.RetentionService;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.RetentionRecord;
import io.tierstream.store.state.RetentionState;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoreRecord;
import io.tierstream.store.state.StoredStream;
import io.tierstream.store.tiering.TieringTarget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Serves a container's steps of a restore. Confined to its loop, on which its futures complete. */
public final class RestoreService {
    private static final int STREAMS_PER_PAGE = 1000;

    /** A page ends with the stream whose start makes the layouts exceed this size. */
    private static final int LAYOUT_BYTES_PER_PAGE = 256 << 10;

    /** Beyond this part of a journal, the next checkpoints and the final reserve do not fit beside the present ones. */
    private static final int MAX_CHECKPOINT_PERCENT = (100 - ContainerLog.Space.FINAL_RESERVE_PERCENT) / 2;

    private final ContainerContext context;
    private final ContainerState state;
    private final Catalog catalog;
    private final Consumer<RecreateSegments> segmentCreator;
    private final GroupService groups;
    private final RetentionService retention;
    private final ObjectStore objectStore;
    private final BucketTakeover takeover;
    private final ChunkAuditor auditor;

    public RestoreService(
            ContainerContext context,
            Catalog catalog,
            Consumer<RecreateSegments> segmentCreator,
            GroupService groups,
            RetentionService retention,
            TieringTarget target,
            String clusterId) {
        this.context = context;
        this.state = context.state();
        this.catalog = catalog;
        this.segmentCreator = segmentCreator;
        this.groups = groups;
        this.retention = retention;
        this.objectStore = target.objectStore();
        this.auditor = new ChunkAuditor(context, catalog);
        this.takeover = new BucketTakeover(context.loop(), target, clusterId);
    }

    /** Returns the result, which the caller sends once the state is committed. */
    public CompletableFuture<Message> executeRequest(RestoreMessage request) {
        return CompletableFuture.completedFuture(request).thenCompose(body -> switch (body) {
            case ClaimBucket claim -> takeover.claimBucket(claim);
            case FinishRestore finish -> takeover.openBucket(finish);
            case AuditChunks audit -> auditor.auditPage(audit).thenApply(page -> page);
            case ListManifestStreams list -> CompletableFuture.completedFuture(listStreams(list));
            case ListSegmentIds(long streamId, long fromSegmentId) ->
                catalog.listSegmentIds(streamId, fromSegmentId).thenApply(SegmentIds::new);
            case FindSegmentTails(long streamId, List<Long> segmentIds, long keptUntilGeneration) ->
                findTails(streamId, segmentIds, keptUntilGeneration);
            case RecreateSegments recreate -> {
                segmentCreator.accept(recreate);
                yield CompletableFuture.completedFuture(new Success());
            }
            case RewindGroups(long streamId, long generation, List<SegmentPosition> ends) -> {
                groups.rewindGroups(streamId, generation, ends);
                yield CompletableFuture.completedFuture(new Success());
            }
            case LowerRestoreTime(long timeMicros) -> CompletableFuture.completedFuture(lowerRestoreTime(timeMicros));
            case DiscardSegments discard ->
                Tasks.mapInParallel(Objects.requireNonNullElse(discard.discardedIds(), List.of()), catalog::loadSegment)
                        .thenApply(found -> discardSegments(
                                discard,
                                found.stream().flatMap(Optional::stream).toList()));
            case DiscardLineageMarks(long streamId, List<SegmentInfo> frontier) ->
                new LineageArchive(objectStore)
                        .deleteMarksAfter(streamId, frontier)
                        .whenCompleteAsync((_, _) -> {}, context.loop())
                        .thenApply(_ -> new Success());
            case GetDiscardedSegments(long streamId) ->
                CompletableFuture.completedFuture(
                        new SegmentIds(state.getRetention().getDiscardedSegmentIds(streamId)));
            default ->
                throw createError(
                        "a container does not serve " + body.getClass().getSimpleName());
        });
    }

    /**
     * Returns whether the state of the manifests has filled the journal, which no tiering can then free. The steps after the last
     * stream log nothing, so they need no space.
     */
    public boolean isJournalTooSmall(RestoreMessage step) {
        if (step instanceof FinishRestore || (step instanceof AuditChunks audit && !audit.fingerprintsOnly())) {
            return false;
        }
        CheckpointSpace space = context.budget().getCheckpointSpace();
        return context.budget().getAdmissibleRequestBytes() <= 0
                && !space.describeExcess(1, MAX_CHECKPOINT_PERCENT).isEmpty();
    }

    public Failure createCapacityFailure() {
        CheckpointSpace space = context.budget().getCheckpointSpace();
        return Failure.of(createError(
                ("the restore needs checkpointBytes=%d, which must be under a third of a journal's capacityBytes=%d; restart"
                                + " the nodes with a higher journal.capacity, and run the restore again")
                        .formatted(space.reservedBytes(), space.capacityBytes())));
    }

    public void close() {
        takeover.close();
        auditor.close();
    }

    private ManifestStreams listStreams(ListManifestStreams request) {
        RetentionState.RestorePoint point = state.getRetention().getRestorePoint();
        if (point.generation() < request.generation()) {
            throw new TierstreamException(ErrorCode.UNAVAILABLE, "the manifest has not been loaded yet");
        }
        Iterator<StoredStream> streams = state.getStreams().stream()
                .filter(stream -> stream.getInfo().streamId() > request.afterStreamId()
                        && Generations.getGeneration(stream.getInfo().streamId()) < request.generation())
                .sorted(Comparator.comparingLong(stream -> stream.getInfo().streamId()))
                .limit(STREAMS_PER_PAGE)
                .iterator();
        List<ManifestStream> page = new ArrayList<>();
        long layoutBytes = 0;
        while (streams.hasNext() && layoutBytes < LAYOUT_BYTES_PER_PAGE) {
            StoredStream stream = streams.next();
            long streamId = stream.getInfo().streamId();
            LineageMark start = state.getRetention().getStart(streamId);
            page.add(new ManifestStream(
                    stream.getInfo(), start, state.getGroups().hasGroups(streamId), stream.isDropped()));
            layoutBytes += SegmentInfo.estimateBytes(start.segments());
        }
        return new ManifestStreams(point.completeBeforeMicros(), point.manifestGeneration(), page);
    }

    private CompletableFuture<Message> findTails(long streamId, List<Long> segmentIds, long keptUntilGeneration) {
        List<Long> discardedIds = state.getRetention().getDiscardedSegmentIds(streamId);
        return Tasks.mapInParallel(
                        segmentIds.stream()
                                .filter(id -> !discardedIds.contains(id))
                                .toList(),
                        segmentId -> catalog.loadSegment(segmentId).thenApply(found -> {
                            if (found.map(segment -> state.isRemoved(segmentId, segment))
                                    .orElse(wasCreated(segmentId, keptUntilGeneration))) {
                                throw RetentionState.createRemovedException(segmentId);
                            }
                            return found;
                        }))
                .thenApply(segments -> new SegmentTails(segments.stream()
                        .flatMap(Optional::stream)
                        .filter(segment -> segment.getStatus() != Segment.Status.PENDING)
                        .map(Segment::getTail)
                        .toList()));
    }

    /** The bound covers a segment of an earlier generation only if no restore since can have lost that segment. */
    private boolean wasCreated(long segmentId, long keptUntilGeneration) {
        long createdBelowId = state.getRetention().getRestorePoint().createdBelowSegmentId();
        return segmentId < createdBelowId
                && Math.max(Generations.getGeneration(segmentId), keptUntilGeneration)
                        >= Generations.getGeneration(createdBelowId);
    }

    private Success lowerRestoreTime(long timeMicros) {
        Long previousMicros = state.getRetention().getRestorePoint().completeBeforeMicros();
        if (previousMicros != null && timeMicros < previousMicros) {
            context.writer()
                    .appendRecord(new StoreRecord.RetentionChanged(new RetentionRecord.RestoreTimeLowered(timeMicros)));
        }
        return new Success();
    }

    /** {@code segments} are this container's among the discarded ones. */
    private Success discardSegments(DiscardSegments request, List<Segment> segments) {
        long streamId = request.streamId();
        List<Long> discardedIds = request.discardedIds();
        long firstNewId =
                Generations.getFirstId(state.getRetention().getRestorePoint().generation());
        if (discardedIds == null) {
            retention.dropStream(streamId);
        } else if (!discardedIds.isEmpty() && state.findLiveStream(streamId) != null) {
            Set<Long> earlierIds = Set.copyOf(state.getRetention().getDiscardedSegmentIds(streamId));
            List<Segment> added = segments.stream()
                    .filter(segment -> !earlierIds.contains(segment.getId()))
                    .toList();
            context.writer()
                    .appendRecord(new StoreRecord.RetentionChanged(new RetentionRecord.SegmentsDiscarded(
                            streamId,
                            discardedIds,
                            added.stream().mapToLong(Segment::getEndOffset).sum(),
                            added.stream().mapToLong(Segment::getAppendedBytes).sum())));
            context.writer()
                    .appendRecord(new StoreRecord.SegmentsRemoved(
                            streamId,
                            new StoreRecord.SegmentRemoval(
                                    Collections.min(discardedIds), firstNewId, request.keptIds())));
        }
        return new Success();
    }

    private static TierstreamException createError(String message) {
        return new TierstreamException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
