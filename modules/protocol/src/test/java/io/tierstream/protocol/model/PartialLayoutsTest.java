package io.tierstream.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartialLayoutsTest {
    private static final int SEGMENT_COUNT = 1000;
    private static final int CONTAINER_COUNT = 16;

    private final Random random = new Random(1);
    private final List<SegmentInfo> segments = IntStream.range(0, SEGMENT_COUNT)
            .mapToObj(index -> new SegmentInfo(
                    100 + index,
                    new KeyRange(
                            Partitions.getStart(index),
                            index + 1 < SEGMENT_COUNT ? Partitions.getStart(index + 1) : null),
                    random.nextInt(CONTAINER_COUNT)))
            .toList();
    private final List<List<SegmentInfo>> parts =
            List.copyOf(PartialLayouts.splitLayout(segments).values());

    @Test
    void partsAreLinearInTheSegmentCountAndTogetherExact() {
        assertThat(parts.stream().mapToInt(List::size).sum())
                .isLessThanOrEqualTo(2 * SEGMENT_COUNT + CONTAINER_COUNT * CONTAINER_COUNT);
        assertThat(PartialLayouts.mergeParts(parts, 0)).isEqualTo(segments);
    }

    @Test
    void somePartsKeepTheirOwnSegmentsAndNameEveryContainer() {
        List<SegmentInfo> merged = PartialLayouts.mergeParts(parts.subList(0, 2), 0);

        assertThat(merged)
                .filteredOn(segment -> segment.containerId() < 2)
                .isEqualTo(segments.stream()
                        .filter(segment -> segment.containerId() < 2)
                        .toList());
        assertThat(merged.stream().map(SegmentInfo::containerId).distinct()).hasSize(CONTAINER_COUNT);
    }

    @Test
    void onePartGivesEveryPartitionItsIdAndRange() {
        List<SegmentInfo> merged = PartialLayouts.mergeParts(parts.subList(0, 1), SEGMENT_COUNT);

        assertThat(merged)
                .map(SegmentInfo::segmentId)
                .isEqualTo(segments.stream().map(SegmentInfo::segmentId).toList());
        assertThat(merged)
                .map(SegmentInfo::range)
                .isEqualTo(segments.stream().map(SegmentInfo::range).toList());
    }
}
