package io.tierstream.client.reader;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.tierstream.client.Event;
import io.tierstream.client.GroupStart;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.StreamInfo;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The positions that follow the batches that a reader's consumer has released. They trail the reader's cursors by its
 * read-ahead. Confined to its event loop.
 */
final class CutTracker {
    private final StreamInfo stream;
    private final long fromMicros;
    private final SegmentFrontier frontier;
    private final Map<Long, Long> offsets;

    /** In delivery order. A step is applied when it and all earlier ones are complete. */
    private final Deque<Step> steps = new ArrayDeque<>();

    private static final class Step {
        final Runnable update;
        boolean complete;

        Step(Runnable update) {
            this.update = update;
        }
    }

    CutTracker(StreamInfo stream, GroupStart.Cut start, KeyRange range) {
        this.stream = stream;
        this.fromMicros = start.fromMicros();
        this.frontier = new SegmentFrontier(range, start.getSegments());
        this.offsets = start.getOffsets();
    }

    /** Returns {@code batch} with a release action that also advances the cut. */
    EventBatch trackBatch(EventBatch batch) {
        List<Event> events = batch.events();
        LongObjectMap<Event> lastEvents = new LongObjectHashMap<>();
        events.forEach(event -> lastEvents.put(event.segmentId(), event));
        Map<Long, Long> endOffsets = new HashMap<>();
        lastEvents.values().forEach(event -> endOffsets.put(event.segmentId(), event.offset() + 1));
        var step = new Step(() -> offsets.putAll(endOffsets));
        steps.add(step);
        return new EventBatch(events, batch.byteCount(), () -> {
            completeStep(step);
            batch.releaseAction().run();
        });
    }

    void finishSegment(SegmentInfo segment, List<SegmentInfo> successors) {
        var step = new Step(() -> {
            frontier.finishSegment(segment, successors);
            offsets.remove(segment.segmentId());
        });
        steps.add(step);
        completeStep(step);
    }

    GroupStart.Cut getCut() {
        List<SegmentPosition> positions = frontier.getSegments().stream()
                .map(segment -> new SegmentPosition(segment, offsets.getOrDefault(segment.segmentId(), 0L)))
                .toList();
        return GroupStart.Cut.ofStream(stream, positions, fromMicros);
    }

    private void completeStep(Step step) {
        step.complete = true;
        while (!steps.isEmpty() && steps.element().complete) {
            steps.remove().update.run();
        }
    }
}
