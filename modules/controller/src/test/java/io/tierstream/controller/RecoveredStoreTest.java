package io.tierstream.controller;

import static io.tierstream.controller.VaryingFleet.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each relapse doubles the time in which a store's weight rises. All durations are virtual time. */
class RecoveredStoreTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 7})
    void oneOfThreeStoresRegainsItsShareAfterRelapsesAndTheLayoutSettles(int slowPhaseCount) {
        var fleet = new VaryingFleet(1, 3, 2000, 0);
        fleet.setKeyLoads(0, KEY_COUNT, 200e6 / KEY_COUNT);
        fleet.runForSeconds(60);
        for (int count = 0; count < slowPhaseCount; count++) {
            fleet.fixedSteals.put(2, 0.9);
            fleet.runForSeconds(5);
            assertThat(fleet.getLoad(2)).isZero();
            fleet.fixedSteals.put(2, 0.0);
            fleet.runForSeconds(5);
        }

        int recoverySeconds = 2 << slowPhaseCount;
        fleet.runForSeconds(recoverySeconds + 10);

        DoubleSummaryStatistics loads =
                IntStream.rangeClosed(1, 3).mapToDouble(fleet::getLoad).summaryStatistics();
        assertThat(loads.getMax() / loads.getMin()).isLessThan(1.3);
        assertThat(fleet.runForSeconds(60)).isLessThanOrEqualTo(fleet.getSegmentCount() / 100);
    }
}
