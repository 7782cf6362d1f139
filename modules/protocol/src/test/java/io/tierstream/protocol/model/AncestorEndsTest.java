package io.tierstream.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.AncestorEnds.Entry;
import io.tierstream.protocol.model.AncestorEnds.Interval;
import java.util.List;
import org.junit.jupiter.api.Test;

class AncestorEndsTest {
    private static final Bytes BOUNDARY = Bytes.ofUtf8("m");
    private static final Entry ENTRY = new Entry(
            10,
            5,
            20,
            200,
            List.of(
                    new Interval(new KeyRange(Bytes.EMPTY, BOUNDARY), 3, 30, 100),
                    new Interval(new KeyRange(BOUNDARY, null), 5, 20, 200)));

    @Test
    void mergeKeepsTheIntervalsOfEqualEntries() {
        assertMergedEntries(List.of(ENTRY), List.of(ENTRY));
    }

    @Test
    void mergeKeepsTheGreatestEndAndTimeOfDifferentEntries() {
        assertMergedEntries(List.of(new Entry(10, 7, 1, 150, List.of())), List.of(new Entry(10, 7, 1, 200, List.of())));
        assertMergedEntries(List.of(new Entry(10, -1, 0)), List.of(new Entry(10, 5, 20)));
        List<Entry> withoutIntervals = List.of(new Entry(10, 5, 20, 200, List.of()));
        assertMergedEntries(withoutIntervals, withoutIntervals);
    }

    @Test
    void mergeOmitsEntriesThatDisagreeOnTheEndOfAnAncestor() {
        assertMergedEntries(List.of(new Entry(10, 5, 21)), List.of());
    }

    @Test
    void mergeOmitsAnEntryThatOneSideLacks() {
        assertMergedEntries(List.of(), List.of());
        assertMergedEntries(List.of(new Entry(9, 5, 20), ENTRY), List.of(ENTRY));
    }

    private static void assertMergedEntries(List<Entry> otherEntries, List<Entry> expectedEntries) {
        var ends = new AncestorEnds(11, List.of(ENTRY));
        var otherEnds = new AncestorEnds(11, otherEntries);
        assertThat(ends.mergeEnds(otherEnds).entries()).isEqualTo(expectedEntries);
        assertThat(otherEnds.mergeEnds(ends).entries()).isEqualTo(expectedEntries);
    }
}
