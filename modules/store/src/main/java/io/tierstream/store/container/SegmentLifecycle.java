package io.tierstream.store.container;

import io.tierstream.protocol.message.RestoreMessage.RecreateSegments;
import io.tierstream.protocol.message.SegmentMessage;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.PartitionState;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.TopicCounts;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.store.append.AppendService;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.read.ReadService;
import io.tierstream.store.state.RetentionRecord;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.SplitEstimator;
import io.tierstream.store.state.StoreRecord;
import io.tierstream.store.state.StoreRecord.HandoffReleased;
import io.tierstream.store.state.StoreRecord.SegmentActivated;
import io.tierstream.store.state.StoreRecord.SegmentCreated;
import io.tierstream.store.state.StoreRecord.SegmentSealed;
import io.tierstream.store.state.StoreRecord.StreamConfigured;
import io.tierstream.store.state.StoreRecord.WriterEntriesInherited;
import io.tierstream.store.state.StoredStream;
import io.tierstream.store.state.WriterTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The steps of a scaling operation in one container. Each is idempotent, and a delayed one cannot undo a later one. */
final class SegmentLifecycle {
    private final ContainerContext context;
    private final AppendService appendService;
    private final ReadService readService;

    SegmentLifecycle(ContainerContext context, AppendService appendService, ReadService readService) {
        this.context = context;
        this.appendService = appendService;
        this.readService = readService;
    }

    /** A stream that is not here has been deleted, or will arrive with its settings in a {@link CreateSegments}. */
    void updateStream(StreamInfo info) {
        if (context.state().findStream(info.streamId()) != null) {
            configureStream(info);
        }
    }

    private void configureStream(StreamInfo info) {
        StoredStream stream = context.state().findStream(info.streamId());
        if (stream == null || StreamInfo.VERSION_ORDER.compare(stream.getInfo(), info) < 0) {
            context.writer().appendRecord(new StreamConfigured(info));
        }
    }

    void createSegments(CreateSegments request, int containerId) {
        if (!request.active()) {
            request.segments().forEach(info -> checkSuccessor(request.stream().streamId(), info));
        }
        if (request.segments().stream()
                .allMatch(info -> context.state().getRetention().isRemoved(info.segmentId()))) {
            return; // A delayed repeat, which must not revive what has expired since.
        }
        List<SegmentInfo> segments = request.segments().stream()
                .filter(info -> info.containerId() == containerId)
                .toList();
        addSegments(request.stream(), request.active() ? request.segments() : List.of(), segments);
        if (request.active()) {
            segments.forEach(info -> activateSegment(info.segmentId(), List.of()));
        }
    }

    /**
     * A success lets the controller seal the parents. After a declared loss, it can drive an operation that the lost log never
     * had, and whose ids that log has reused. The sender of a delayed repeat stops once its operation has ended.
     */
    private void checkSuccessor(long streamId, SegmentInfo successor) {
        Segment segment = context.state().findSegment(successor.segmentId());
        if (segment == null
                ? context.state().getRetention().isRemoved(successor.segmentId())
                : segment.getStream().streamId() != streamId
                        || !segment.getRange().equals(successor.range())) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "successor=%s of streamId=%d has the id of a removed or different segment"
                            .formatted(successor, streamId));
        }
    }

    /** Creates and activates, without events, those segments of a restored stream's frontier that are not active yet. */
    void recreateSegments(RecreateSegments request) {
        addSegments(request.stream(), List.of(), request.segments());
        var handoff = new Handoff(0, request.startMicros(), List.of());
        request.segments().forEach(info -> activateSegment(info.segmentId(), List.of(handoff)));
    }

    private void addSegments(StreamInfo stream, List<SegmentInfo> firstSegments, List<SegmentInfo> segments) {
        long streamId = stream.streamId();
        if (context.state().findStream(streamId) == null) {
            var start = new LineageMark(Long.MIN_VALUE, firstSegments);
            context.writer()
                    .appendRecord(new StoreRecord.RetentionChanged(new RetentionRecord.StartChanged(streamId, start)));
        }
        configureStream(stream);
        for (SegmentInfo info : segments) {
            if (context.state().findSegment(info.segmentId()) == null) {
                context.writer().appendRecord(new SegmentCreated(streamId, info));
            }
        }
    }

    /** Activates a pending segment with its parents' writer entries, clipped to its range. */
    void activateSegment(long segmentId, List<Handoff> handoffs) {
        Segment segment = context.state().findSegment(segmentId);
        if (segment == null) {
            throw createNotReadyException(segmentId);
        }
        if (segment.getStatus() != Segment.Status.PENDING) {
            return;
        }
        Topic topic = segment.getStream().getTopic();
        // The ranks before a restore's numbering are final.
        long lastAppendTimeMicros = Math.max(topic.getLastNumbering().fromMicros(), 0);
        int expiryHorizon = 0;
        List<WriterEntry> entries = new ArrayList<>();
        for (Handoff handoff : handoffs) {
            lastAppendTimeMicros = Math.max(lastAppendTimeMicros, handoff.lastAppendTimeMicros());
            expiryHorizon = Math.max(expiryHorizon, handoff.expiryHorizon());
            entries.addAll(clipEntries(handoff.writerEntries(), segment.getRange()));
        }
        // Writers need not wait for the commit: their appends follow this record in the log.
        appendService.notifySegmentReady(segmentId);
        PartitionState partition =
                handoffs.isEmpty() ? null : handoffs.getFirst().partition();
        if (partition != null) {
            partition = partition.skipLostOffsets(handoffs.getFirst().segmentId(), segmentId);
        }
        TopicCounts counts = segment.getStream().config().isPartitioned()
                ? null
                : TopicCounts.inheritCounts(
                        topic,
                        segment.getRange(),
                        handoffs.stream()
                                .map(Handoff::counts)
                                .filter(Objects::nonNull)
                                .toList());
        context.writer()
                .appendRecord(new SegmentActivated(
                        segmentId, lastAppendTimeMicros, entries, partition, expiryHorizon, counts));
    }

    void inheritWriterEntries(long segmentId, List<WriterEntry> entries) {
        Segment segment = context.state().findSegment(segmentId);
        if (segment == null) {
            throw createNotReadyException(segmentId);
        }
        if (segment.getStatus() == Segment.Status.PENDING) {
            context.writer()
                    .appendRecord(new WriterEntriesInherited(segmentId, clipEntries(entries, segment.getRange())));
        }
    }

    SegmentMessage.SegmentSealed sealSegment(long segmentId, List<SegmentInfo> successors) {
        Segment segment = context.state().findSegment(segmentId);
        if (segment == null || segment.getStatus() == Segment.Status.PENDING) {
            throw createNotReadyException(segmentId);
        }
        if (segment.getStatus() == Segment.Status.ACTIVE) {
            if (successors.isEmpty()) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "segmentId=%d cannot be sealed without successors".formatted(segmentId));
            }
            context.writer()
                    .appendRecord(new SegmentSealed(
                            segmentId, successors, context.clock().getTimeMicros()));
            readService.onSegmentSealed(segmentId);
        } else if (isRestoredLater(successors, segment.getSuccessors())) {
            context.writer()
                    .appendRecord(new StoreRecord.RetentionChanged(new RetentionRecord.SuccessorsReplaced(
                            segment.getStream().streamId(), segmentId, successors)));
        } else if (isConflicting(successors, segment.getSuccessors())) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "segmentId=%d has been sealed with other successors".formatted(segmentId));
        }
        return getHandoffPage(segmentId, 0);
    }

    /** Pages end between hashes of writer ids, which are the same for every owner. */
    SegmentMessage.SegmentSealed getHandoffPage(long segmentId, long firstHash) {
        Segment segment = context.state().findSegment(segmentId);
        if (segment == null || segment.getStatus() != Segment.Status.SEALED) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT, "segmentId=%d is not sealed".formatted(segmentId));
        }
        Limits.checkRange("firstHash", firstHash, 0, WriterTable.END_HASH - 1);
        WriterTable.Page page = segment.collectWriterEntries(
                firstHash, Handoff.PAGE_BYTES, context.loop().getNanos());
        boolean last = page.endHash() == WriterTable.END_HASH;
        long lastAppendTimeMicros =
                Math.max(segment.getLastAppendTimeMicros(), context.state().getMinAppendTimeMicros());
        return new SegmentMessage.SegmentSealed(
                new Handoff(
                        segmentId,
                        lastAppendTimeMicros,
                        page.entries(),
                        last ? segment.createSuccessorState() : null,
                        segment.getExpiryHorizon(),
                        segment.createParentCounts()),
                last ? null : page.endHash());
    }

    SegmentMessage.SplitEstimate estimateSplit(long segmentId, List<Bytes> boundaries) {
        Segment segment = context.state().findSegment(segmentId);
        if (segment == null) {
            throw createNotReadyException(segmentId);
        }
        SplitEstimator.Growth growth = SplitEstimator.estimateGrowth(
                segment, boundaries, context.loop().getNanos());
        return new SegmentMessage.SplitEstimate(
                growth.heapBytes(),
                appendService.getInheritableBytes(),
                appendService.getInheritanceLimitBytes(),
                growth.checkpointBytes(),
                context.budget().getCheckpointSpace());
    }

    void releaseHandoff(long segmentId) {
        Segment segment = context.state().findSegment(segmentId);
        if (segment != null
                && segment.getStatus() == Segment.Status.SEALED
                && context.state().isUnfinished(segment)) {
            context.writer().appendRecord(new HandoffReleased(segmentId));
        }
    }

    static TierstreamException createNotReadyException(long segmentId) {
        return new TierstreamException(
                ErrorCode.SEGMENT_NOT_READY, "segmentId=%d is not active yet".formatted(segmentId));
    }

    /** A restore continues a sealed segment whose successors are missing from the bucket. */
    private static boolean isRestoredLater(List<SegmentInfo> successors, List<SegmentInfo> previous) {
        return !successors.isEmpty()
                && !previous.isEmpty()
                && Generations.getGeneration(successors.getFirst().segmentId())
                        > Generations.getGeneration(previous.getFirst().segmentId());
    }

    /** An operation that a lost log never had can replace a parent that this log has replaced, using the same block of ids. */
    private static boolean isConflicting(List<SegmentInfo> successors, List<SegmentInfo> previous) {
        return !successors.isEmpty()
                && !previous.isEmpty()
                && successors.getFirst().segmentId() / Generations.LOST_ID_COUNT
                        == previous.getFirst().segmentId() / Generations.LOST_ID_COUNT
                && !successors.equals(previous);
    }

    private static List<WriterEntry> clipEntries(List<WriterEntry> entries, KeyRange range) {
        List<WriterEntry> clippedEntries = new ArrayList<>();
        for (WriterEntry entry : entries) {
            KeyRange clipped = entry.range().intersect(range);
            if (clipped != null) {
                clippedEntries.add(entry.withRange(clipped));
            }
        }
        return clippedEntries;
    }
}
