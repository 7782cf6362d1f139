package io.tierstream.client.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.protocol.message.GroupMessage.Grant;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnprocessedEventsTest {
    private final UnprocessedEvents unprocessedEvents = new UnprocessedEvents();

    @Test
    void matchesTheEventsOfAnEvictedSegmentByInstance() {
        for (long segmentId = 1; segmentId <= UnprocessedEvents.MAX_ENDED_SEGMENT_COUNT + 1; segmentId++) {
            AssignedSegment segment = createSegment(segmentId);
            unprocessedEvents.addEvent(segment, createEvent(segmentId));
            unprocessedEvents.processAll(ignored -> {});
            unprocessedEvents.recordLoss(segment);
        }
        Event redeliveredEvent = createEvent(1);
        unprocessedEvents.addEvent(createSegment(1), redeliveredEvent);

        assertThat(unprocessedEvents.getDeliveredEndOffset(1)).isEqualTo(Long.MAX_VALUE);
        assertThat(unprocessedEvents.getDeliveredEndOffset(2)).isEqualTo(1);
        assertThat(unprocessedEvents.processThrough(createEvent(1), ignored -> {}))
                .isFalse();
        assertThat(unprocessedEvents.processThrough(redeliveredEvent, ignored -> {}))
                .isTrue();
    }

    private AssignedSegment createSegment(long segmentId) {
        var position = new SegmentPosition(new SegmentInfo(segmentId, KeyRange.ALL, 0), 0);
        return new AssignedSegment(new Grant(position, 1, null), 0, unprocessedEvents.getDeliveredEndOffset(segmentId));
    }

    private static Event createEvent(long segmentId) {
        return new Event(null, null, List.of(), 0, 0, segmentId, 0);
    }
}
