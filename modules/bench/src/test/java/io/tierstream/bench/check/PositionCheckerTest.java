package io.tierstream.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.bench.KeySpace;
import io.tierstream.bench.check.PositionChecker.Violation;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.Event;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each region has one key, so key indexes are in key order. */
class PositionCheckerTest {
    private static final long DUE_MICROS = 500;

    private final KeySpace keySpace = new KeySpace(KeySpace.REGION_COUNT, 0, 1);
    private final EventLedger ledger = new EventLedger(keySpace.getKeyCount());
    private PositionChecker checker = new PositionChecker(keySpace, ledger, true);

    @Test
    void acceptsASplitThatTwoReadersInterleaveDifferently() {
        assertThat(checkEvent(2, 0, 1, 0, 10)).isNull();
        assertThat(checkEvent(7, 0, 3, 0, 11)).isNull();
        assertThat(checkEvent(2, 1, 2, 0, 10)).isNull();

        checker = new PositionChecker(keySpace, ledger, true);
        assertThat(checkEvent(2, 0, 1, 0, 10)).isNull();
        assertThat(checkEvent(2, 1, 2, 0, 10)).isNull();
        assertThat(checkEvent(7, 0, 3, 0, 11)).isNull();
    }

    @Test
    void rejectsAnotherSegmentOffsetOrAppendTimeForTheSameEvent() {
        checkEvent(2, 0, 1, 0, 10);
        assertThat(checkEvent(2, 0, 2, 0, 10)).isEqualTo(Violation.POSITION_CHANGED);
        assertThat(checkEvent(2, 0, 1, 1, 10)).isEqualTo(Violation.POSITION_CHANGED);
        assertThat(checkEvent(2, 0, 1, 0, 11)).isEqualTo(Violation.POSITION_CHANGED);
    }

    @Test
    void rejectsAnOffsetGapOnlyInACompleteRead() {
        assertThat(checkEvent(2, 0, 1, 5, 10)).isEqualTo(Violation.OFFSET_OUT_OF_ORDER);
        checker = new PositionChecker(keySpace, ledger, false);
        assertThat(checkEvent(2, 0, 1, 5, 10)).isNull();
    }

    @Test
    void rejectsTwoEventsAtOnePosition() {
        checker = new PositionChecker(keySpace, ledger, false);
        checkEvent(2, 0, 1, 5, 10);
        assertThat(checkEvent(3, 0, 1, 5, 10)).isEqualTo(Violation.OFFSET_OUT_OF_ORDER);
    }

    @Test
    void rejectsADecreasingAppendTimeOfOneKey() {
        checkEvent(2, 0, 1, 0, 10);
        assertThat(checkEvent(2, 1, 2, 0, 9)).isEqualTo(Violation.APPEND_TIME_DECREASED);
    }

    @Test
    void rejectsAPredecessorsEventInsideTheRangeOfAStartedSuccessor() {
        checkEvent(6, 0, 2, 0, 10);
        checkEvent(2, 0, 2, 1, 10);
        assertThat(checkEvent(4, 0, 1, 0, 9)).isEqualTo(Violation.PREDECESSOR_NOT_DRAINED);
    }

    @Test
    void rejectsAnEventThatWasSentAfterTheSealOfItsSegment() {
        ledger.recordSeal(1, DUE_MICROS);
        ledger.recordSeal(2, DUE_MICROS - 1);
        assertThat(checkEvent(2, 0, 1, 0, 10)).isNull();
        assertThat(checkEvent(2, 1, 2, 0, 10)).isEqualTo(Violation.APPENDED_AFTER_SEAL);
    }

    @Test
    void countsOnlyTheGapFreePrefixOfAKeyBeforeATime() {
        checkEvent(2, 0, 1, 0, 10);
        checkEvent(2, 1, 1, 1, 20);
        checkEvent(2, 3, 1, 3, 20);
        assertThat(ledger.getRecordedCount(2)).isEqualTo(2);
        assertThat(ledger.countEventsBefore(2, 20)).isEqualTo(1);
        assertThat(ledger.countEventsBefore(2, 21)).isEqualTo(2);
    }

    private @Nullable Violation checkEvent(int keyIndex, int sequence, long segmentId, long offset, long timeMicros) {
        return checker.checkEvent(
                new EventStamp(keyIndex, sequence, DUE_MICROS),
                new Event(keySpace.getKeyBytes(keyIndex), null, List.of(), 0, timeMicros, segmentId, offset));
    }
}
