package io.tierstream.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SegmentFrontierTest {
    private static final SegmentInfo LEFT = createSegment(1, "", "m");
    private static final SegmentInfo RIGHT = createSegment(2, "m", null);
    private static final SegmentInfo MERGED = createSegment(3, "", null);

    @Test
    void startsAMergedSegmentAfterBothParents() {
        var frontier = new SegmentFrontier(KeyRange.ALL, List.of(LEFT, RIGHT));

        assertThat(frontier.finishSegment(RIGHT, List.of(MERGED))).containsExactly(MERGED);
        assertThat(frontier.isReadable(MERGED)).isFalse();
        frontier.finishSegment(LEFT, List.of(MERGED));
        assertThat(frontier.isReadable(MERGED)).isTrue();
        assertThat(frontier.getSegments()).containsExactly(MERGED);
    }

    @Test
    void ignoresAParentOutsideItsRange() {
        var frontier = new SegmentFrontier(KeyRange.ofPrefix(Bytes.ofUtf8("a")), List.of(LEFT));

        frontier.finishSegment(LEFT, List.of(MERGED));
        assertThat(frontier.isReadable(MERGED)).isTrue();
    }

    @Test
    void rejectsSegmentsThatLeaveAGap() {
        assertThatThrownBy(() -> new SegmentFrontier(KeyRange.ALL, List.of(LEFT)))
                .hasMessageContaining("key='m'");
        assertThatThrownBy(() -> SegmentFrontier.checkSuccessors(LEFT, List.of()))
                .hasMessageContaining("covers");
        assertThatThrownBy(() -> SegmentFrontier.checkSuccessors(MERGED, List.of(LEFT, RIGHT)))
                .hasMessageContaining("must be greater");
    }

    @Test
    void agreesWithTheLineageInAnyOrderAndAfterEveryRestore() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            List<SegmentInfo> unfinished = new ArrayList<>(List.of(createSegment(0, "", null)));
            Map<SegmentInfo, List<SegmentInfo>> successors = createLineage(unfinished, random);
            var frontier = new SegmentFrontier(KeyRange.ALL, unfinished.subList(0, 1));
            while (true) {
                List<SegmentInfo> expected = unfinished.stream()
                        .filter(segment -> unfinished.stream()
                                .noneMatch(other -> other.segmentId() < segment.segmentId()
                                        && other.range().overlaps(segment.range())))
                        .toList();
                assertThat(frontier.getSegments().stream().filter(frontier::isReadable))
                        .containsExactlyInAnyOrderElementsOf(expected);
                List<SegmentInfo> sealed =
                        expected.stream().filter(successors::containsKey).toList();
                if (sealed.isEmpty()) {
                    break;
                }
                SegmentInfo finished = sealed.get(random.nextInt(sealed.size()));
                unfinished.remove(finished);
                frontier.finishSegment(finished, successors.get(finished));
                if (random.nextBoolean()) {
                    frontier = new SegmentFrontier(KeyRange.ALL, frontier.getSegments());
                }
            }
        }
    }

    /** Scales up to three adjacent segments at a time, and adds each successor to {@code segments}. */
    private static Map<SegmentInfo, List<SegmentInfo>> createLineage(List<SegmentInfo> segments, Random random) {
        Map<SegmentInfo, List<SegmentInfo>> successors = new HashMap<>();
        List<SegmentInfo> latest = new ArrayList<>(segments);
        for (int epoch = 0; epoch < 20; epoch++) {
            int index = random.nextInt(latest.size());
            List<SegmentInfo> parents = latest.subList(index, Math.min(index + random.nextInt(1, 4), latest.size()));
            var range = new KeyRange(
                    parents.get(0).range().start(),
                    parents.get(parents.size() - 1).range().end());
            var starts = new TreeSet<>(List.of(range.start()));
            random.ints(4, 'a', 'z')
                    .mapToObj(letter -> Bytes.ofUtf8(Character.toString(letter)))
                    .filter(range::contains)
                    .forEach(starts::add);
            List<SegmentInfo> created = new ArrayList<>();
            for (Bytes start : starts) {
                Bytes end = start.equals(starts.last()) ? range.end() : starts.higher(start);
                created.add(new SegmentInfo(segments.size() + (long) created.size(), new KeyRange(start, end), 0));
            }
            segments.addAll(created);
            parents.forEach(parent -> successors.put(parent, created));
            parents.clear();
            latest.addAll(index, created);
        }
        return successors;
    }

    private static SegmentInfo createSegment(long segmentId, String start, String end) {
        return new SegmentInfo(segmentId, new KeyRange(Bytes.ofUtf8(start), end == null ? null : Bytes.ofUtf8(end)), 0);
    }
}
