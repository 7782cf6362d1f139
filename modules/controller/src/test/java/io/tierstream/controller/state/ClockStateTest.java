package io.tierstream.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ClockStateTest {
    private static final long SECOND_MICROS = 1_000_000;

    private record Append(long realMicros, long appendTimeMicros) {}

    @Property(seed = "1", tries = 200)
    void noSequenceOfStepsMakesAnEventLookOlder(@ForAll long seed) {
        var random = new Random(seed);
        long retentionMicros = random.nextLong(1, 3000) * SECOND_MICROS;
        ClockState state = ClockState.createInitial(0);
        List<Append> appends = new ArrayList<>();
        long realMicros = 0;
        long nowMicros = 0;
        for (int count = 0; count < 150; count++) {
            long elapsedMicros = random.nextLong(60 * SECOND_MICROS);
            realMicros += elapsedMicros;
            nowMicros += elapsedMicros;
            appends.add(new Append(realMicros, nowMicros));
            long stepMicros = random.nextLong(-300, 600) * SECOND_MICROS;
            state = state.applyStep(nowMicros, nowMicros + stepMicros, random.nextInt(4) == 0);
            nowMicros += stepMicros;

            long cutoffMicros = state.computeAgeCutoff(nowMicros, retentionMicros);
            long realCutoffMicros = realMicros - retentionMicros;
            assertThat(appends)
                    .noneMatch(
                            append -> append.appendTimeMicros < cutoffMicros && append.realMicros > realCutoffMicros);
        }
    }

    @Test
    void undoAndRedoOfADowntimeAddNoAge() {
        long hourMicros = 3600 * SECOND_MICROS;
        ClockState restarted = ClockState.createInitial(0).applyStep(0, 5 * hourMicros, true);
        long undoMicros = 5 * hourMicros + 60 * SECOND_MICROS;
        long redoMicros = undoMicros + 60 * SECOND_MICROS;

        ClockState undone = restarted.undoDowntime(undoMicros, undoMicros - hourMicros);
        ClockState redone = undone.redoDowntime(redoMicros - hourMicros, redoMicros);

        assertThat(undone.undoneDowntimeMicros()).isEqualTo(hourMicros);
        assertThat(undone.confirmDowntime().undoneDowntimeMicros()).isZero();
        assertThat(redone.undoneDowntimeMicros()).isZero();
        assertThat(redone.computeAgeCutoff(redoMicros, 30 * SECOND_MICROS))
                .isEqualTo(redoMicros - hourMicros - 30 * SECOND_MICROS);
        assertThat(redone.computeAgeCutoff(redoMicros, 120 * SECOND_MICROS)).isZero();
    }

    @Test
    void undoIsRedoableForAnHourWithAnyNumberOfEarlierSteps() {
        long hourMicros = 3600 * SECOND_MICROS;
        ClockState state = ClockState.createInitial(0);
        for (int stepCount = 0; stepCount < 40; stepCount++) {
            long stopMicros = state.timeMicros() + hourMicros;
            long undoMicros = stopMicros + 20 * hourMicros;
            ClockState undone = state.applyStep(stopMicros, stopMicros + 5 * hourMicros, true)
                    .undoDowntime(undoMicros + 5 * hourMicros, undoMicros);

            assertThat(undone.steps()).hasSizeLessThanOrEqualTo(32);
            assertThat(undone.getRedoableDowntimeMicros(undoMicros + hourMicros))
                    .isEqualTo(5 * hourMicros);
            assertThat(undone.getRedoableDowntimeMicros(undoMicros + hourMicros + 1))
                    .isZero();
            state = state.applyStep(stopMicros, stopMicros + SECOND_MICROS, false);
        }
    }

    @Property(seed = "1", tries = 200)
    void noSequenceOfStepsAddsAgeToAnEventFromBeforeTheOrigin(@ForAll long seed) {
        var random = new Random(seed);
        long appendTimeMicros = -1_000_000 * SECOND_MICROS;
        long retentionMicros = random.nextLong(1, 3000) * SECOND_MICROS;
        ClockState state = ClockState.createInitial(0);
        for (long ageMicros = 0; ageMicros < retentionMicros - SECOND_MICROS; ageMicros += 20 * SECOND_MICROS) {
            long cutoffMicros = state.computeAgeCutoff(state.timeMicros(), retentionMicros);
            assertThat(state.excludeTimeBeforeOrigin(cutoffMicros, LongStream.of(appendTimeMicros)))
                    .isLessThanOrEqualTo(appendTimeMicros);

            long nowMicros = state.timeMicros() + 20 * SECOND_MICROS;
            long toMicros = nowMicros + random.nextLong(-600, 600) * SECOND_MICROS;
            state = toMicros < nowMicros && random.nextBoolean()
                    ? state.undoDowntime(nowMicros, toMicros)
                    : state.applyStep(nowMicros, toMicros, random.nextBoolean());
        }
    }

    @Test
    void undoMovesOnlyAnOriginThatFollowsTheDowntime() {
        long errorMicros = 5 * 3600 * SECOND_MICROS;
        ClockState restarted = ClockState.createInitial(0).applyStep(0, errorMicros, true);

        assertThat(restarted.undoDowntime(errorMicros, 0).originMicros()).isZero();
        assertThat(restarted
                        .withOrigin(errorMicros)
                        .undoDowntime(errorMicros, 0)
                        .originMicros())
                .isZero();
    }

    @Test
    void stepDelaysOnlyTheEventsBeforeIt() {
        ClockState state = ClockState.createInitial(0).applyStep(0, 1000 * SECOND_MICROS, false);

        assertThat(state.computeAgeCutoff(1050 * SECOND_MICROS, 100 * SECOND_MICROS))
                .isEqualTo(-50 * SECOND_MICROS);
        assertThat(state.computeAgeCutoff(1110 * SECOND_MICROS, 100 * SECOND_MICROS))
                .isEqualTo(1010 * SECOND_MICROS);
    }
}
