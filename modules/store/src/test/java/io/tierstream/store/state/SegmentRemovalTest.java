package io.tierstream.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.store.state.StoreRecord.SegmentRemoval;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SegmentRemovalTest {
    /** The stored form of earlier releases, which kept the ids in key order. */
    record UnsortedRemoval(long fromSegmentId, long toSegmentId, List<Long> keptIds) {}

    @Test
    void keepsTheSegmentsOfAnUnsortedStoredList() {
        byte[] encoding =
                RecordCodec.encodeToArray(UnsortedRemoval.class, new UnsortedRemoval(2, 10, List.of(9L, 3L, 7L, 2L)));

        SegmentRemoval removal = RecordCodec.decode(SegmentRemoval.class, encoding);

        assertThat(LongStream.range(0, 12).filter(removal::containsSegment)).containsExactly(4L, 5L, 6L, 8L);
    }

    @Test
    void doesNotScanTheKeptIdsForEachSegment() {
        int keptCount = 2000;
        var readCount = new AtomicLong();
        var removal = new SegmentRemoval(0, 2L * keptCount, new AbstractList<>() {
            @Override
            public Long get(int index) {
                readCount.incrementAndGet();
                return 2L * (keptCount - 1 - index);
            }

            @Override
            public int size() {
                return keptCount;
            }
        });

        assertThat(LongStream.range(0, 2L * keptCount).filter(removal::containsSegment))
                .hasSize(keptCount)
                .allMatch(segmentId -> segmentId % 2 == 1);
        assertThat(readCount).hasValueLessThan(50L * keptCount);
    }
}
