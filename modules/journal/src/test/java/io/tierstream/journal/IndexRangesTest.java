package io.tierstream.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.JournalMessage.IndexRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IndexRangesTest {
    private static final int LIMIT = 60;

    @Test
    void agreesWithABitSetUnderRandomChanges() {
        var random = new SplittableRandom(1);
        var ranges = new IndexRanges();
        var expected = new BitSet();
        for (int step = 0; step < 20_000; step++) {
            int first = random.nextInt(LIMIT);
            int end = Math.min(LIMIT, first + random.nextInt(12));
            boolean adding = random.nextBoolean();
            expected.set(first, end, adding);
            if (adding) {
                ranges.add(first, end);
            } else {
                ranges.remove(first, end);
            }
            int probe = random.nextInt(LIMIT);
            var gaps = new BitSet();
            gaps.set(probe, LIMIT);
            gaps.andNot(expected);
            assertThat(ranges.toList()).isEqualTo(toRanges(expected));
            assertThat(ranges.findFirstAbsent(probe)).isEqualTo(expected.nextClearBit(probe));
            assertThat(ranges.findGaps(probe, LIMIT)).isEqualTo(toRanges(gaps));
        }
    }

    private static List<IndexRange> toRanges(BitSet bits) {
        List<IndexRange> ranges = new ArrayList<>();
        for (int first = bits.nextSetBit(0); first >= 0; first = bits.nextSetBit(bits.nextClearBit(first))) {
            ranges.add(new IndexRange(first, bits.nextClearBit(first)));
        }
        return ranges;
    }
}
