package io.tierstream.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpectedRangeTest {
    @ParameterizedTest
    @CsvSource({"2,5,true", "3,6,true", "1,5,false", "4,5,false", "2,4,false", "2,7,false", "0,0,false"})
    void acceptsOnlyRunsWithinBothBounds(int start, int end, boolean accepted) {
        assertThat(new ExpectedRange(2, 3, 5, 6).acceptsRun(start, end)).isEqualTo(accepted);
    }

    @Test
    void acceptsNoEventsWhenTheReadMayStartAfterAllRequiredOnes() {
        assertThat(new ExpectedRange(2, 5, 5, 6).acceptsRun(0, 0)).isTrue();
    }

    @Test
    void rejectsAnyEventOfAKeyOutsideTheFilter() {
        assertThat(ExpectedRange.NONE.acceptsRun(0, 0)).isTrue();
        assertThat(ExpectedRange.NONE.acceptsRun(0, 1)).isFalse();
    }
}
