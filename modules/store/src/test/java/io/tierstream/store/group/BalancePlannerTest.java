package io.tierstream.store.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.store.group.BalancePlanner.Move;
import io.tierstream.store.group.BalancePlanner.WeightedSegment;
import java.util.List;
import org.junit.jupiter.api.Test;

class BalancePlannerTest {
    private final BalancePlanner planner = new BalancePlanner(List.of(1L, 2L));
    private long segmentCount;

    @Test
    void givesHalfOfEqualSegmentsToANewMember() {
        addSegments(1, 1, 1, 1, 1, 1, 1);
        assertThat(planner.planMoves()).hasSize(3).allMatch(move -> move.targetMemberId() == 2);
    }

    @Test
    void leavesAHotSegmentAloneOnItsMember() {
        addSegments(1, 100, 10, 10);
        addSegments(2, 10, 10, 10);
        assertThat(planner.planMoves()).extracting(Move::segmentId).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void movesNothingForASmallDifference() {
        addSegments(1, 10, 10, 1, 1);
        addSegments(2, 10, 8);
        assertThat(planner.planMoves()).isEmpty();
    }

    @Test
    void doesNotMoveTheOnlySegmentBackAndForth() {
        addSegments(1, 10);
        assertThat(planner.planMoves()).isEmpty();
    }

    @Test
    void placesSegmentsOnTheLeastLoadedMember() {
        addSegments(1, 10);
        assertThat(planner.planPlacements(List.of(new WeightedSegment(7, 3), new WeightedSegment(8, 12))))
                .containsExactly(new Move(8, 2), new Move(7, 1));
    }

    @Test
    void countsTheSegmentsOfASlowMemberAsAtLeastAverage() {
        var rates = new SegmentRates();
        rates.addEvents(1, 10_000);
        rates.addEvents(2, 10);
        rates.finishInterval(2);

        assertThat(rates.getWeight(2, false)).isLessThan(rates.getWeight(1, false) / 10);
        assertThat(rates.getWeight(2, true)).isGreaterThan(rates.getWeight(1, false) / 2);
    }

    private void addSegments(long memberId, double... weights) {
        for (double weight : weights) {
            planner.addSegment(memberId, new WeightedSegment(segmentCount++, weight), true);
        }
    }
}
