package io.tierstream.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterSession;
import org.junit.jupiter.api.Test;

class SegmentTest {
    @Test
    void hasNoRoomForANewWriterIdAtTheLimit() {
        var segment = new Segment(
                new StoredStream(new StreamInfo(1, "fleet", StreamConfig.DEFAULT, 0)),
                new SegmentInfo(1, KeyRange.ALL, 0));
        for (int index = 1; index < Limits.MAX_WRITERS_PER_SEGMENT; index++) {
            segment.getWriter(new WriterSession(String.valueOf(index), 1, false));
        }
        var last = new WriterSession("last", 1, false);
        assertThat(segment.hasRoomForWriter(last)).isTrue();
        segment.getWriter(last);

        assertThat(segment.hasRoomForWriter(new WriterSession("new", 1, false))).isFalse();
        assertThat(segment.hasRoomForWriter(new WriterSession("last", 2, false)))
                .isTrue();
    }
}
