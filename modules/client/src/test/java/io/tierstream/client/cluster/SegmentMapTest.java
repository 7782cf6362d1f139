package io.tierstream.client.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentMapTest {
    private final SegmentInfo left = createSegment(1, "", "g");
    private final SegmentInfo right = createSegment(2, "g", null);
    private final SegmentInfo rightLower = createSegment(3, "g", "p");
    private final SegmentInfo rightUpper = createSegment(4, "p", null);
    private final SegmentInfo merged = createSegment(5, "", "p");
    private final SegmentMap initial = SegmentMap.of(List.of(left, right));

    @Test
    void mapsABoundaryToTheSegmentThatStartsThere() {
        assertThat(initial.findSegment(Bytes.EMPTY)).isEqualTo(left);
        assertThat(initial.findSegment(Bytes.ofUtf8("fzz"))).isEqualTo(left);
        assertThat(initial.findSegment(Bytes.ofUtf8("g"))).isEqualTo(right);
        assertThat(initial.findSegments(left.range())).containsExactly(left);
    }

    @Test
    void keepsASupersededSegmentForTheRangeWithUnknownSuccessors() {
        SegmentMap map = initial.overlaySegments(List.of(merged));

        assertThat(map.findSegments(KeyRange.ALL)).containsExactly(merged, right);
        assertThat(map.isCurrent(merged)).isTrue();
        assertThat(map.isCurrent(right)).isFalse();
    }

    @Test
    void ignoresOlderSegmentsThatAreLearnedLater() {
        SegmentMap map = initial.overlaySegments(List.of(merged)).overlaySegments(List.of(rightLower, rightUpper));

        assertThat(map.findSegments(KeyRange.ALL))
                .containsExactly(merged, rightUpper)
                .allMatch(map::isCurrent);
        assertThat(map.overlaySegments(List.of(left, right, merged))).isSameAs(map);
    }

    private static SegmentInfo createSegment(long segmentId, String start, String end) {
        return new SegmentInfo(segmentId, new KeyRange(Bytes.ofUtf8(start), end == null ? null : Bytes.ofUtf8(end)), 0);
    }
}
