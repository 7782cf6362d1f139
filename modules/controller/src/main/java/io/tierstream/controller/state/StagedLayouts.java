package io.tierstream.controller.state;

import io.tierstream.protocol.message.RestoreMessage.AddRestoredStream;
import io.tierstream.protocol.message.RestoreMessage.StageLayoutPart;
import io.tierstream.protocol.message.RestoreMessage.StagedLayout;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The replicated parts of large layouts, from their arrival until a restore has added their stream. */
final class StagedLayouts {
    private final Map<PartKey, StageLayoutPart> parts = new LinkedHashMap<>();

    private record PartKey(long streamId, long stagingId, int partIndex) {}

    StagedLayouts(List<StageLayoutPart> snapshot) {
        snapshot.forEach(this::addPart);
    }

    void addPart(StageLayoutPart part) {
        parts.put(new PartKey(part.streamId(), part.stagingId(), part.partIndex()), part);
    }

    /** Returns {@code request} with its whole layouts. */
    AddRestoredStream resolveRequest(AddRestoredStream request) {
        StagedLayout staged = request.staged();
        if (staged == null) {
            return request;
        }
        long streamId = request.stream().streamId();
        List<SegmentInfo> segments = new ArrayList<>();
        for (int partIndex = 0; partIndex < staged.partCount(); partIndex++) {
            StageLayoutPart part = parts.get(new PartKey(streamId, staged.stagingId(), partIndex));
            if (part == null) {
                throw Validation.createError("partIndex=%d of the layouts of streamId=%d has not been staged"
                        .formatted(partIndex, streamId));
            }
            segments.addAll(part.segments());
        }
        int startCount = staged.startSegmentCount();
        Limits.checkRange("startSegmentCount", startCount, 1, segments.size() - 1);
        return request.withLayouts(
                List.copyOf(segments.subList(0, startCount)),
                List.copyOf(segments.subList(startCount, segments.size())),
                null);
    }

    /** Also removes the parts of interrupted runs. */
    void removeParts(long streamId) {
        parts.keySet().removeIf(key -> key.streamId == streamId);
    }

    List<StageLayoutPart> captureSnapshot() {
        return List.copyOf(parts.values());
    }
}
