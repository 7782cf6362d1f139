package io.tierstream.controller.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.AncestorEnds.Entry;
import io.tierstream.protocol.model.AncestorEnds.Interval;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AncestorEndMapTest {
    private static final int KEY_COUNT = 12;
    private static final long MARK_SEGMENT_ID = 1_000_000;
    private static final List<SegmentInfo> MARK = List.of(new SegmentInfo(MARK_SEGMENT_ID, KeyRange.ALL, 0));

    @Test
    void keepsTheGreatestEndOfEachKeyInAnyOrder() {
        var random = new Random(1);
        for (int run = 0; run < 500; run++) {
            List<Interval> intervals = new ArrayList<>(List.of(new Interval(KeyRange.ALL, 0, 0, 0)));
            for (int count = random.nextInt(10); count > 0; count--) {
                int start = random.nextInt(KEY_COUNT);
                intervals.add(new Interval(
                        createRange(start, random.nextInt(start, KEY_COUNT) + 1),
                        random.nextInt(5),
                        random.nextInt(3),
                        0));
            }
            Entry entry = createEntry(intervals);

            for (int index = 0; index < KEY_COUNT; index++) {
                KeyRange keys = createRange(index, index + 1);
                Interval last = intervals.stream()
                        .filter(interval -> interval.range().overlaps(keys))
                        .max(Comparator.comparingLong(Interval::ancestorId).thenComparingLong(Interval::endOffset))
                        .orElseThrow();
                assertThat(entry.findIntervals(keys))
                        .containsExactly(new Interval(keys, last.ancestorId(), last.endOffset(), 0));
            }
            Collections.shuffle(intervals, random);
            assertThat(createEntry(intervals)).isEqualTo(entry);
        }
    }

    @Test
    void keepsOnlyTheGreatestEndIfTheIntervalsExceedTheLimit() {
        long intervalCount = AncestorEndMap.MAX_INTERVAL_BYTES / SegmentInfo.estimateBytes(createKey(0)) + 1;
        List<Interval> intervals = new ArrayList<>(List.of(new Interval(KeyRange.ALL, 0, 0, 0)));
        for (int index = 0; index < intervalCount; index++) {
            intervals.add(new Interval(createRange(index, index + 1), index + 1, 7, index == 1 ? 9 : 8));
        }

        assertThat(createEntry(intervals).findIntervals(createRange(0, 1)))
                .containsExactly(new Interval(createRange(0, 1), intervalCount, 7, 9));
    }

    @Test
    void omitsASegmentWithAKeyOfUnknownEnd() {
        var ends = new AncestorEndMap();
        ends.addInterval(new Interval(createRange(0, 1), 1, 1, 0));

        assertThat(ends.createEntries(MARK)).isEmpty();
    }

    private static Entry createEntry(List<Interval> intervals) {
        var ends = new AncestorEndMap();
        intervals.forEach(ends::addInterval);
        return ends.createEntries(MARK).getFirst();
    }

    private static KeyRange createRange(int startIndex, int endIndex) {
        return new KeyRange(createKey(startIndex), createKey(endIndex));
    }

    private static Bytes createKey(int index) {
        return Bytes.ofUtf8(Integer.toString(100_000 + index));
    }
}
