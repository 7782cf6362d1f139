package io.tierstream.controller.retention;

import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.controller.state.StreamState;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.RetentionMessage.SaveLineageMark;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Stores the layout of a stream in the bucket every few epochs, so that a seek by time walks only the epochs after one
 * mark, and the lineage before a mark can expire. A lost mark only lengthens that walk. Confined to its event loop.
 */
public final class LineageMarker {
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A mark becomes a part of a command when it becomes the start of its stream. */
    private static final long MAX_MARK_BYTES = ConsensusLog.MAX_ENTRY_BYTES / 4;

    /** A mark costs time for each segment, so a wide stream gets one epoch between its marks for this many segments. */
    private static final int SEGMENTS_PER_EPOCH = 8;

    private final StreamCatalog catalog;
    private final ContainerClient containers;
    private final Map<Long, Long> markedEpochs = new HashMap<>();

    public LineageMarker(StreamCatalog catalog, ContainerClient containers) {
        this.catalog = catalog;
        this.containers = containers;
    }

    /** Called after a stream has been scaled or deleted. */
    public void onLayoutChanged(long streamId) {
        StreamState stream = catalog.findStream(streamId);
        if (stream == null) {
            markedEpochs.remove(streamId);
        } else if (stream.getEpoch() - markedEpochs.getOrDefault(streamId, 0L)
                >= Math.max(LineageMark.INTERVAL_EPOCHS, stream.getSegmentCount() / SEGMENTS_PER_EPOCH)) {
            markedEpochs.put(streamId, stream.getEpoch());
            Layout layout = stream.getLayout(false);
            if (SegmentInfo.estimateBytes(layout.segments()) <= MAX_MARK_BYTES) {
                saveMark(layout);
            }
        }
    }

    /** A segment has a tail only once it is active, and its last append time then bounds those of its ancestors. */
    private void saveMark(Layout layout) {
        Map<Integer, List<Long>> segmentIdsByContainer = layout.segments().stream()
                .collect(Collectors.groupingBy(
                        SegmentInfo::containerId,
                        TreeMap::new,
                        Collectors.mapping(SegmentInfo::segmentId, Collectors.toList())));
        List<SegmentTail> tails = new ArrayList<>();
        segmentIdsByContainer.forEach((containerId, segmentIds) ->
                containers.sendRequest(containerId, new GetSegmentTails(segmentIds), REQUEST_TIMEOUT_NANOS, result -> {
                    if (result instanceof SegmentTails answer
                            && tails.addAll(answer.tails())
                            && tails.size() == layout.segments().size()) {
                        long lastMicros = tails.stream()
                                .mapToLong(SegmentTail::lastAppendTimeMicros)
                                .max()
                                .orElseThrow();
                        var request = new SaveLineageMark(
                                layout.stream().streamId(), new LineageMark(lastMicros + 1, layout.segments()));
                        containers.sendRequest(layout.homeContainerId(), request, REQUEST_TIMEOUT_NANOS, _ -> {});
                    }
                }));
    }
}
