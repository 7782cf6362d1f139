package io.tierstream.controller.state;

import io.tierstream.protocol.codec.Since;
import io.tierstream.protocol.message.ClockMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * The replicated record of the cluster time. No monotonic clock has measured a forward step, so a step does not count
 * towards the age of an event.
 *
 * @param version the number of times that the cluster time has been set
 * @param timeMicros a recent cluster time
 * @param steps the forward steps, oldest first
 * @param originMicros the time of the first start or of the last restore. Earlier events have the times of other clocks.
 * @param provisional whether the time started without clocks of a majority that agreed, and none have confirmed it since
 * @param undoneDowntimeMicros the size of the last {@link #undoDowntime}, or 0 after {@link #redoDowntime} or a confirmation
 */
public record ClockState(
        long version,
        long timeMicros,
        List<Step> steps,
        long originMicros,
        @Since(3) boolean provisional,
        @Since(3) long undoneDowntimeMicros) {
    private static final int MAX_STEP_COUNT = 32;

    /** A store can stamp events with the earlier time for this long after a step, unless {@link #extendSteps} records more. */
    public static final long PROPAGATION_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** This long after a downtime, a backward jump of the clocks is more likely a fault than a correction. */
    private static final long UNDO_PERIOD_MICROS = TimeUnit.DAYS.toMicros(1);

    /** Shorter than {@link #UNDO_PERIOD_MICROS}, because the append times after a wrong redo stay in the future. */
    private static final long REDO_PERIOD_MICROS = TimeUnit.HOURS.toMicros(1);

    /**
     * The cluster time was set forward by {@code sizeMicros}, to {@code endMicros}. {@link #undoDowntime} records its time as
     * a step of size 0, and {@link #extendSteps} can raise {@code endMicros}.
     *
     * @param assumedDowntime whether all nodes were stopped, and since then no operator has confirmed their clocks and
     *     no downtime has been undone
     */
    public record Step(long endMicros, long sizeMicros, boolean assumedDowntime) {}

    public static ClockState createInitial(long timeMicros) {
        return new ClockState(1, timeMicros, List.of(), timeMicros, false, 0);
    }

    ClockState withOrigin(long newOriginMicros) {
        return new ClockState(version, timeMicros, steps, newOriginMicros, provisional, undoneDowntimeMicros);
    }

    public ClockState withTime(long newTimeMicros) {
        return new ClockState(version, newTimeMicros, steps, originMicros, provisional, undoneDowntimeMicros);
    }

    public ClockState withProvisional(boolean newProvisional) {
        return new ClockState(version, timeMicros, steps, originMicros, newProvisional, undoneDowntimeMicros);
    }

    private ClockState withUndoneDowntime(long newUndoneMicros) {
        return new ClockState(version, timeMicros, steps, originMicros, provisional, newUndoneMicros);
    }

    public ClockState confirmDowntime() {
        return new ClockState(
                version,
                timeMicros,
                steps.stream()
                        .map(step -> new Step(step.endMicros, step.sizeMicros, false))
                        .toList(),
                originMicros,
                false,
                0);
    }

    /** Returns the size of the latest step of assumed downtime, or 0. */
    public long getAssumedDowntimeMicros() {
        int index = findAssumedDowntime();
        return index < 0 ? 0 : steps.get(index).sizeMicros;
    }

    /** Returns the size of the latest assumed downtime if it is recent enough for {@link #undoDowntime}, or 0. */
    public long getUndoableDowntimeMicros(long nowMicros) {
        int index = findAssumedDowntime();
        return index >= 0 && nowMicros - steps.get(index).endMicros <= UNDO_PERIOD_MICROS
                ? steps.get(index).sizeMicros
                : 0;
    }

    /** Sets the time back into the latest assumed downtime. No earlier one stays assumed, so one redo restores the time. */
    public ClockState undoDowntime(long fromMicros, long toMicros) {
        return applyStep(fromMicros, toMicros, false)
                .confirmDowntime()
                .withProvisional(provisional)
                .withUndoneDowntime(fromMicros - toMicros)
                .appendEmptyStep();
    }

    /** Merges first, since a merge into the new step would change its size. */
    private ClockState appendEmptyStep() {
        List<Step> newSteps = new ArrayList<>(steps);
        if (newSteps.size() >= MAX_STEP_COUNT) {
            mergeSmallestStep(newSteps);
        }
        newSteps.add(new Step(timeMicros, 0, false));
        return new ClockState(
                version, timeMicros, List.copyOf(newSteps), originMicros, provisional, undoneDowntimeMicros);
    }

    /** Returns the size of the last undo if it is recent enough for {@link #redoDowntime}, or 0. */
    public long getRedoableDowntimeMicros(long nowMicros) {
        for (Step step : steps.reversed()) {
            if (step.sizeMicros == 0) {
                return nowMicros - step.endMicros <= REDO_PERIOD_MICROS ? undoneDowntimeMicros : 0;
            }
        }
        return 0;
    }

    /** Reverts {@link #undoDowntime} by a new step of assumed downtime. */
    public ClockState redoDowntime(long fromMicros, long toMicros) {
        return applyStep(fromMicros, toMicros, true).withUndoneDowntime(0);
    }

    /** Returns the state after the cluster time is set. A backward step shortens the latest assumed downtime. */
    public ClockState applyStep(long fromMicros, long toMicros, boolean assumedDowntime) {
        List<Step> newSteps = new ArrayList<>(steps);
        int downtimeIndex = findAssumedDowntime();
        long originShiftMicros = Math.max(fromMicros - toMicros, 0);
        if (toMicros > fromMicros) {
            newSteps.add(new Step(toMicros, toMicros - fromMicros, assumedDowntime));
        } else if (toMicros < fromMicros && downtimeIndex >= 0) {
            long undoneMicros = Math.min(fromMicros - toMicros, getAssumedDowntimeMicros());
            if (steps.get(downtimeIndex).endMicros > originMicros) {
                // An origin that precedes the downtime does not contain its error.
                originShiftMicros -= undoneMicros;
            }
            for (int index = downtimeIndex; index < steps.size(); index++) {
                Step step = steps.get(index);
                long sizeMicros = step.sizeMicros - (index == downtimeIndex ? undoneMicros : 0);
                newSteps.set(index, new Step(step.endMicros - undoneMicros, sizeMicros, false));
            }
        }
        if (newSteps.size() > MAX_STEP_COUNT) {
            mergeSmallestStep(newSteps);
        }
        return new ClockState(
                version + 1,
                toMicros,
                List.copyOf(newSteps),
                originMicros - originShiftMicros,
                provisional,
                undoneDowntimeMicros);
    }

    /**
     * Records that a node may have stamped events with the time of {@code nodeVersion} until {@code nowMicros}, by moving the
     * ends of the later steps there. Each version adds at most one step.
     */
    public ClockState extendSteps(long nodeVersion, long nowMicros) {
        List<Step> newSteps = new ArrayList<>(steps);
        for (int index = 0; index < steps.size(); index++) {
            Step step = steps.get(index);
            if (nodeVersion <= version - (steps.size() - index)
                    && step.sizeMicros > 0
                    && nowMicros > step.endMicros + PROPAGATION_MICROS) {
                newSteps.set(index, new Step(nowMicros, step.sizeMicros, step.assumedDowntime));
            }
        }
        return new ClockState(
                version, timeMicros, List.copyOf(newSteps), originMicros, provisional, undoneDowntimeMicros);
    }

    /** Returns a time such that events with an earlier append time were appended at least {@code ageMicros} ago. */
    public long computeAgeCutoff(long nowMicros, long ageMicros) {
        long cutoffMicros = nowMicros - ageMicros;
        for (Step step : steps.reversed()) {
            if (cutoffMicros < step.endMicros + PROPAGATION_MICROS) {
                cutoffMicros -= step.sizeMicros;
            }
        }
        return cutoffMicros;
    }

    /**
     * Corrects {@code cutoffMicros} for the events from before the origin. Nothing has measured the time from the last of them to
     * the origin, so it does not count.
     *
     * @param appendTimesMicros some append times of the stream; omitting one can only lower the result
     */
    public long excludeTimeBeforeOrigin(long cutoffMicros, LongStream appendTimesMicros) {
        long limitMicros = getOriginLimitMicros();
        if (cutoffMicros >= limitMicros) {
            return cutoffMicros;
        }
        return cutoffMicros
                - limitMicros
                + appendTimesMicros.filter(time -> time < limitMicros).max().orElse(0);
    }

    /** Returns the least append time of an event that follows the origin, since a store may stamp slightly early. */
    public long getOriginLimitMicros() {
        return originMicros - ClockMessage.TOLERANCE_MICROS;
    }

    private int findAssumedDowntime() {
        int index = steps.size() - 1;
        while (index >= 0 && !steps.get(index).assumedDowntime) {
            index--;
        }
        return index;
    }

    /** Adds a step to its successor, which only makes the events between the two look younger. */
    private static void mergeSmallestStep(List<Step> steps) {
        int smallestIndex = 0;
        for (int index = 1; index < steps.size() - 1; index++) {
            if (steps.get(index).sizeMicros < steps.get(smallestIndex).sizeMicros) {
                smallestIndex = index;
            }
        }
        Step smallest = steps.remove(smallestIndex);
        Step next = steps.get(smallestIndex);
        steps.set(
                smallestIndex,
                new Step(
                        Math.max(smallest.endMicros, next.endMicros),
                        smallest.sizeMicros + next.sizeMicros,
                        next.assumedDowntime));
    }
}
