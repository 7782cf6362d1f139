package io.tierstream.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.bench.KeySpace;
import io.tierstream.bench.check.HistoryChecker.Violation;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.bench.payload.PayloadFormat;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "FILE") // PayloadFileTest covers its values.
class HistoryCheckerTest {
    private static final long SEED = 7;
    private static final int KEY_INDEX = 3;

    private final KeySpace keySpace = new KeySpace(20, 0.8, SEED);
    private final PayloadFormat format;
    private final HistoryChecker checker;

    HistoryCheckerTest(PayloadFormat format) {
        this.format = format;
        this.checker = new HistoryChecker(format, SEED, keySpace);
    }

    @Test
    void acceptsACompleteHistory() {
        assertThat(checkHistory(3, 3, 0, 1, 2)).isEmpty();
        assertThat(checker.getVerifiedCount()).isEqualTo(3);
    }

    @Test
    void acceptsTheAbsenceOfAnUnacknowledgedSuffix() {
        assertThat(checkHistory(1, 3, 0, 1)).isEmpty();
    }

    @Test
    void rejectsALostEventInTheMiddle() {
        assertThat(checkHistory(0, 3, 0, 2)).isEqualTo(Map.of(Violation.LOST, 1L));
    }

    @Test
    void rejectsLostEventsAtTheEnd() {
        assertThat(checkHistory(3, 3, 0)).isEqualTo(Map.of(Violation.LOST, 2L));
        assertThat(checker.getExamples()).containsExactly("LOST key=region-1/truck-3 sequence=1");
    }

    @Test
    void rejectsOnlyLaterGapsWhenAnyFirstSequenceIsAllowed() {
        checker.allowAnyFirstSequence();
        assertThat(checkHistory(0, 9, 4, 5, 7)).isEqualTo(Map.of(Violation.LOST, 1L));
        assertThat(checker.getFirstSequence(KEY_INDEX)).isEqualTo(4);
    }

    @Test
    void rejectsADuplicate() {
        assertThat(checkHistory(3, 3, 0, 1, 1, 2)).isEqualTo(Map.of(Violation.DUPLICATE, 1L));
    }

    @Test
    void rejectsReorderedEvents() {
        assertThat(checkHistory(3, 3, 0, 2, 1)).isEqualTo(Map.of(Violation.REORDERED, 1L));
    }

    @Test
    void rejectsAnEventThatWasNeverSent() {
        assertThat(checkHistory(2, 2, 0, 1, 2)).isEqualTo(Map.of(Violation.UNEXPECTED, 1L));
    }

    @Test
    void rejectsAChangeOfAnyByteOrOfTheLength() {
        byte[] value = createValue(SEED, 0);
        for (int index = 0; index < value.length; index++) {
            byte[] changed = value.clone();
            changed[index] ^= 1;
            checker.checkEvent(keySpace.getKeyBytes(KEY_INDEX), changed);
            checker.checkEvent(keySpace.getKeyBytes(KEY_INDEX), Arrays.copyOf(value, index));
        }

        assertThat(checker.getViolationCounts()).isEqualTo(Map.of(Violation.CORRUPT, 2L * value.length));
    }

    @Test
    void rejectsAValueOfAnotherKeyOrRun() {
        checker.checkEvent(keySpace.getKeyBytes(KEY_INDEX + 1), createValue(SEED, 0));
        checker.checkEvent(keySpace.getKeyBytes(KEY_INDEX), createValue(SEED + 1, 0));
        checker.checkEvent(null, null);

        assertThat(checker.getViolationCounts()).isEqualTo(Map.of(Violation.CORRUPT, 3L));
    }

    private Map<Violation, Long> checkHistory(int acknowledgedCount, int sentCount, int... receivedSequences) {
        for (int sequence : receivedSequences) {
            checker.checkEvent(keySpace.getKeyBytes(KEY_INDEX), createValue(SEED, sequence));
        }
        checker.checkCounts(
                index -> index == KEY_INDEX ? acknowledgedCount : 0, index -> index == KEY_INDEX ? sentCount : 0);
        return checker.getViolationCounts();
    }

    private byte[] createValue(long seed, int sequence) {
        return format.createEncoder(seed, keySpace.getKeys(), 100)
                .apply(new EventStamp(KEY_INDEX, sequence, 1000L * sequence));
    }
}
