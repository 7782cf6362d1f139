package io.tierstream.store.container;

import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.store.append.AppendService;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.read.ReadService;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoreRecord.HandoffReleased;
import io.tierstream.store.state.StoreRecord.SegmentActivated;
import io.tierstream.store.state.StoreRecord.SegmentCreated;
import io.tierstream.store.state.StoreRecord.SegmentSealed;
import io.tierstream.store.state.StoreRecord.StreamConfigured;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayList;
import java.util.List;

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

    void configureStream(StreamInfo info) {
        StoredStream stream = context.state().findStream(info.streamId());
        if (stream == null || stream.getInfo().configVersion() < info.configVersion()) {
            context.writer().appendRecord(new StreamConfigured(info));
        }
    }

    void createSegments(CreateSegments request) {
        configureStream(request.stream());
        for (SegmentInfo info : request.segments()) {
            if (context.state().findSegment(info.segmentId()) == null) {
                context.writer()
                        .appendRecord(new SegmentCreated(request.stream().streamId(), info));
            }
            if (request.active()) {
                activateSegment(info.segmentId(), List.of());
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
        long lastAppendTimeMicros = 0;
        List<WriterEntry> entries = new ArrayList<>();
        for (Handoff handoff : handoffs) {
            lastAppendTimeMicros = Math.max(lastAppendTimeMicros, handoff.lastAppendTimeMicros());
            for (WriterEntry entry : handoff.writerEntries()) {
                KeyRange clipped = entry.range().intersect(segment.getRange());
                if (clipped != null) {
                    entries.add(new WriterEntry(entry.session(), clipped, entry.lastSequence(), entry.idleMillis()));
                }
            }
        }
        // Writers need not wait for the commit: their appends follow this record in the log.
        appendService.notifySegmentReady(segmentId);
        context.writer().appendRecord(new SegmentActivated(segmentId, lastAppendTimeMicros, entries));
    }

    Handoff sealSegment(long segmentId, List<SegmentInfo> successors) {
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
            context.writer().appendRecord(new SegmentSealed(segmentId, successors));
            readService.onSegmentSealed(segmentId);
        }
        return new Handoff(
                segmentId,
                Math.max(segment.getLastAppendTimeMicros(), context.state().getMinAppendTimeMicros()),
                segment.collectWriterEntries(context.loop().getNanos()));
    }

    void releaseHandoff(long segmentId) {
        Segment segment = context.state().findSegment(segmentId);
        if (segment != null && segment.getStatus() == Segment.Status.SEALED) {
            context.writer().appendRecord(new HandoffReleased(segmentId));
        }
    }

    static TierstreamException createNotReadyException(long segmentId) {
        return new TierstreamException(
                ErrorCode.SEGMENT_NOT_READY, "segmentId=%d is not active yet".formatted(segmentId));
    }
}
