package io.tierstream.controller.state;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A violation is not a {@code Failure} result, but an exception, which halts the node. */
class MetadataInvariantsTest {
    private static final SegmentInfo WHOLE = new SegmentInfo(1, KeyRange.ALL, 0);

    @Test
    void stopsAtASnapshotWhoseSegmentsHaveAGapOrAnOverlap() {
        var right = new SegmentInfo(2, new KeyRange(Bytes.ofUtf8("m"), null), 0);
        for (String leftEnd : List.of("k", "p")) {
            var left = new SegmentInfo(1, new KeyRange(Bytes.EMPTY, Bytes.ofUtf8(leftEnd)), 0);

            assertThatIllegalStateException()
                    .isThrownBy(() -> restoreCatalog(left, right))
                    .withMessageContaining("cover the key space exactly");
        }
    }

    @Test
    void stopsBeforeAStartTimeMovesBack() {
        StreamState stream = restoreCatalog(WHOLE).getStream("fleet");

        assertThatIllegalStateException()
                .isThrownBy(() -> stream.setStart(new LineageMark(99, List.of(WHOLE))))
                .withMessageContaining("never moves back");
    }

    @Test
    void stopsBeforeAnEpochIsGrantedTwice() {
        var previous = new ClusterView("id", 1, List.of(), List.of(), List.of(new Ownership(0, 7, 1, 1)));
        var next = new ClusterView("id", 2, List.of(), List.of(), List.of(new Ownership(0, 7, 2, 1)));

        assertThatIllegalStateException()
                .isThrownBy(() -> MetadataInvariants.checkViewChange(previous, next))
                .withMessageContaining("granted to one node incarnation");
    }

    private static StreamCatalog restoreCatalog(SegmentInfo... segments) {
        var stream = new StreamState.Snapshot(
                new StreamInfo(1, "fleet", StreamConfig.DEFAULT, 1),
                1,
                0,
                0,
                new LineageMark(100, List.of(WHOLE)),
                false,
                Stream.of(segments).map(info -> new Segment(info, 1, 0, false)).toList(),
                List.of(),
                List.of());
        return new StreamCatalog(
                new StreamCatalog.Snapshot(2, 3, 1, List.of(stream), List.of(), null), new MetadataState.Observer() {});
    }
}
