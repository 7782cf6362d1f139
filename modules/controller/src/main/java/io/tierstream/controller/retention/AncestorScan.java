package io.tierstream.controller.retention;

import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.Proposer;
import io.tierstream.controller.state.StreamState;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.FindAncestorEnds;
import io.tierstream.protocol.message.RetentionMessage.FoundAncestorEnds;
import io.tierstream.protocol.message.RetentionMessage.SaveAncestorEnds;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.AncestorEnds;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.rpc.ContainerClient;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Visits the segments between a stream's start and a later mark, and saves the mark's {@link AncestorEnds}. After a failure or
 * timeout it saves nothing, so that the segments stay for a later scan. Only if the lineage is broken, which no later scan could
 * pass, does it save ends without entries. Every position in those segments then expires, even if a copy of the cluster has
 * saved other ends. Confined to its event loop.
 */
final class AncestorScan {
    private static final Logger LOGGER = LoggerFactory.getLogger(AncestorScan.class);
    private static final int MAX_SEGMENTS_PER_REQUEST = 1024;

    private final ContainerClient containers;
    private final Proposer proposer;
    private final StreamState stream;
    private final long startIdLimit;
    private final long segmentIdLimit;
    private final List<SegmentInfo> markSegments;
    private final long requestTimeoutNanos;
    private final Consumer<Boolean> callback;
    private final NavigableMap<Long, SegmentInfo> pendingSegments = new TreeMap<>();
    private final Set<Long> discoveredIds = new HashSet<>();
    private final AncestorEndMap ends = new AncestorEndMap();

    /**
     * {@code callback} runs once, and receives whether any ends were saved. Only each request has a timeout, since their number
     * grows with the number of epochs.
     */
    AncestorScan(
            ContainerClient containers,
            Proposer proposer,
            StreamState stream,
            LineageMark mark,
            long requestTimeoutNanos,
            Consumer<Boolean> callback) {
        this.containers = containers;
        this.proposer = proposer;
        this.stream = stream;
        this.startIdLimit = stream.getStart().getSegmentIdLimit();
        this.segmentIdLimit = mark.getSegmentIdLimit();
        this.markSegments = mark.segments();
        this.requestTimeoutNanos = requestTimeoutNanos;
        this.callback = callback;
        mark.segments().forEach(segment -> discoveredIds.add(segment.segmentId()));
    }

    void startScan() {
        LineageMark start = stream.getStart();
        var request = new FindAncestorEnds(stream.getInfo().streamId(), start.getSegmentIdLimit());
        sendRequest(stream.getHomeContainerId(), request, FoundAncestorEnds.class, found -> {
            Map<Long, AncestorEnds.Entry> startEntries = new TreeMap<>();
            found.ends().entries().forEach(entry -> startEntries.put(entry.segmentId(), entry));
            for (SegmentInfo segment : start.segments()) {
                long segmentId = segment.segmentId();
                AncestorEnds.Entry entry =
                        startEntries.getOrDefault(segmentId, new AncestorEnds.Entry(segmentId, segmentId, 0));
                entry.findIntervals(segment.range()).forEach(ends::addInterval);
                addSegment(segment);
            }
            scanNextSegments();
        });
    }

    private void addSegment(SegmentInfo segment) {
        if (discoveredIds.add(segment.segmentId())) {
            pendingSegments.put(segment.segmentId(), segment);
        }
    }

    private void scanNextSegments() {
        if (pendingSegments.isEmpty()) {
            runIfStartIsCurrent(() -> saveEnds(ends.createEntries(markSegments)));
            return;
        }
        int containerId = pendingSegments.firstEntry().getValue().containerId();
        List<Long> segmentIds = pendingSegments.values().stream()
                .filter(segment -> segment.containerId() == containerId)
                .limit(MAX_SEGMENTS_PER_REQUEST)
                .map(SegmentInfo::segmentId)
                .toList();
        sendRequest(containerId, new GetSegmentTails(segmentIds), SegmentTails.class, this::handleTails);
    }

    private void handleTails(SegmentTails answer) {
        for (SegmentTail tail : answer.tails()) {
            if (tail.successors().isEmpty()) {
                abortScan("segmentId=%d is not sealed".formatted(tail.segmentId()));
                return;
            }
            SegmentInfo segment = Objects.requireNonNull(pendingSegments.remove(tail.segmentId()));
            if (tail.endOffset() > 0) {
                ends.addInterval(new AncestorEnds.Interval(
                        segment.range(), tail.segmentId(), tail.endOffset(), tail.lastAppendTimeMicros()));
            }
            tail.successors().forEach(this::addSegment);
        }
        scanNextSegments();
    }

    private <T extends Message> void sendRequest(
            int containerId, Message request, Class<T> resultType, Consumer<T> handler) {
        containers.sendRequest(containerId, request, requestTimeoutNanos, result -> {
            if (resultType.isInstance(result)) {
                handler.accept(resultType.cast(result));
            } else if (result instanceof Failure failure && failure.code() == ErrorCode.DATA_EXPIRED) {
                abortScan(result.toString());
            } else {
                LOGGER.warn(
                        "The expired segments of stream='{}' stay until its next events expire: {}",
                        stream.getInfo().name(),
                        result);
                callback.accept(false);
            }
        });
    }

    /**
     * A truncation that has passed a mark may have deleted the ends and segments that this scan has read, and saved other ends for
     * the same mark. The barrier detects that of a later leader, which this voter's state may lack.
     */
    private void runIfStartIsCurrent(Runnable action) {
        proposer.submitCommand(new Command.Barrier(), result -> {
            if (result instanceof Failure || stream.getStart().getSegmentIdLimit() != startIdLimit) {
                callback.accept(false);
            } else {
                action.run();
            }
        });
    }

    private void abortScan(String reason) {
        runIfStartIsCurrent(() -> {
            LOGGER.warn(
                    "All positions in the removed segments of stream='{}' expire, also those with a key filter: {}",
                    stream.getInfo().name(),
                    reason);
            saveEnds(List.of());
        });
    }

    private void saveEnds(List<AncestorEnds.Entry> savedEntries) {
        containers.sendRequest(
                stream.getHomeContainerId(),
                new SaveAncestorEnds(stream.getInfo().streamId(), new AncestorEnds(segmentIdLimit, savedEntries)),
                requestTimeoutNanos,
                result -> callback.accept(result instanceof Success));
    }
}
