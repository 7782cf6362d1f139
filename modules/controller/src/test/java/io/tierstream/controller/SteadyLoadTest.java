package io.tierstream.controller;

import static io.tierstream.controller.VaryingFleet.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which moves still happen once the load has been steady for a minute. All durations are virtual time. */
class SteadyLoadTest {
    @Test
    void twentyFourMachinesOfVaryingSpeedReplaceAtMostOnePercentInAMinute() {
        var fleet = startFleet(24, 8000, 0.35, 800e6);
        assertThat(fleet.getSegmentCount()).isGreaterThanOrEqualTo(350);

        assertThat(fleet.runForSeconds(60)).isLessThanOrEqualTo(fleet.getSegmentCount() / 100);
    }

    @Test
    void loadLeavesASlowStoreInFiveSecondsAndReturnsGraduallyInALargeCluster() {
        var fleet = startFleet(8, 8000, 0, 500e6);
        assertThat(fleet.getLoad(5)).isGreaterThan(40e6);

        fleet.fixedSteals.put(5, 0.9);
        fleet.runForSeconds(5);
        assertThat(fleet.getLoad(5)).isZero();

        fleet.fixedSteals.put(5, 0.0);
        assertThat(fleet.runForSeconds(120)).isLessThanOrEqualTo(2 * fleet.getSegmentCount() / 100);
        assertThat(fleet.getLoad(5)).isPositive();
    }

    @Test
    void loadReturnsAtOnceToOneOfThreeStores() {
        var fleet = startFleet(3, 2000, 0, 200e6);
        fleet.fixedSteals.put(2, 0.9);
        fleet.runForSeconds(5);
        assertThat(fleet.getLoad(2)).isZero();

        fleet.fixedSteals.put(2, 0.0);
        fleet.runForSeconds(20);

        assertLoadsAreBalanced(fleet, 3);
    }

    @Test
    void loadReturnsAtOnceToOneOfThreeStoresThatHasKeptAPartOfIt() {
        var fleet = startFleet(3, 15_000, 0, 200e6); // The others never report spare capacity.
        fleet.fixedAppendMicros.put(2, 200_000L);
        fleet.runForSeconds(5);
        assertThat(fleet.getLoad(2) / fleet.getLoad(1)).isBetween(0.1, 0.5);

        fleet.fixedAppendMicros.clear();
        fleet.runForSeconds(20);

        assertLoadsAreBalanced(fleet, 3);
    }

    @Test
    void idleStoreReceivesAllTheLoadOfASlowOne() {
        var fleet = startFleet(4, 2000, 0, 200e6);
        double load = fleet.getLoad(2);
        assertThat(load).isPositive();
        assertThat(fleet.getLoad(4)).isZero();

        fleet.fixedAppendMicros.put(2, 16_000L);
        fleet.runForSeconds(10);

        assertThat(fleet.getLoad(2)).isZero();
        assertThat(fleet.getLoad(4)).isGreaterThan(0.8 * load);
    }

    @Test
    void loadThatShiftsBetweenKeysIsBalancedAtOnce() {
        var fleet = startFleet(3, 2000, 0, 200e6);
        int segmentCount = fleet.getSegmentCount();

        fleet.setKeyLoads(0, KEY_COUNT / 2, 0.6 * 200e6 / KEY_COUNT);
        fleet.runForSeconds(15);

        assertThat(fleet.getSegmentCount()).isEqualTo(segmentCount);
        assertLoadsAreBalanced(fleet, 3);
    }

    @Test
    void phasesOfLateCommitsSpreadTheLoadOnce() {
        var fleet = startFleet(6, 2000, 0, 200e6);
        assertThat(IntStream.rangeClosed(1, 6).filter(nodeId -> fleet.getLoad(nodeId) > 0))
                .hasSize(3);

        fleet.baseAppendMicros = 9000;
        fleet.runForSeconds(15);
        assertLoadsAreBalanced(fleet, 6);

        fleet.baseAppendMicros = 2000;
        assertThat(fleet.runForSeconds(40)).isZero();
    }

    private static VaryingFleet startFleet(int nodeCount, long baseAppendMicros, double maxMedianSteal, double load) {
        var fleet = new VaryingFleet(1, nodeCount, baseAppendMicros, maxMedianSteal);
        fleet.setKeyLoads(0, KEY_COUNT, load / KEY_COUNT);
        fleet.runForSeconds(60);
        return fleet;
    }

    private static void assertLoadsAreBalanced(VaryingFleet fleet, int nodeCount) {
        DoubleSummaryStatistics loads =
                IntStream.rangeClosed(1, nodeCount).mapToDouble(fleet::getLoad).summaryStatistics();
        assertThat(loads.getMax() / loads.getMin()).isLessThan(1.25);
    }
}
