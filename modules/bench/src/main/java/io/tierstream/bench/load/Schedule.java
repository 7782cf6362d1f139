package io.tierstream.bench.load;

import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The due times and keys of one generator thread's part of a flow: a Poisson process, independent of the system's speed. */
final class Schedule {
    /** The interval over which the rate is treated as constant. */
    private static final double STEP_SECONDS = 0.01;

    private final DoubleUnaryOperator rateAtSecond;
    private final AliasTable keys;
    private final double share;
    private final double endSecond;
    private final SplittableRandom random;
    private double dueSecond;
    private double stepEndSecond;
    private double stepRate;

    Schedule(Flow flow, int keyCount, IntPredicate ownsKey, Duration duration, SplittableRandom random) {
        this.rateAtSecond = flow.rateAtSecond();
        this.endSecond = duration.toMillis() / 1000.0;
        this.random = random;
        int[] keyIndexes = IntStream.range(0, keyCount)
                .filter(keyIndex -> ownsKey.test(keyIndex) && flow.keyWeights().applyAsDouble(keyIndex) > 0)
                .toArray();
        double[] weights =
                Arrays.stream(keyIndexes).mapToDouble(flow.keyWeights()).toArray();
        keys = new AliasTable(keyIndexes, weights);
        share = Arrays.stream(weights).sum()
                / IntStream.range(0, keyCount).mapToDouble(flow.keyWeights()).sum();
        advanceDueTime();
    }

    /** Returns the due time of the next event, or {@link Long#MAX_VALUE} after the last one. */
    long getDueMicros() {
        return dueSecond < endSecond ? (long) (dueSecond * 1e6) : Long.MAX_VALUE;
    }

    /** Returns the key index of the next event, and moves on to the one after it. */
    int takeKeyIndex() {
        advanceDueTime();
        return keys.drawValue(random.nextLong());
    }

    private void advanceDueTime() {
        double remainingEvents = random.nextExponential();
        while (dueSecond < endSecond) {
            double stepEvents = stepRate * (stepEndSecond - dueSecond);
            if (remainingEvents < stepEvents) {
                dueSecond += remainingEvents / stepRate;
                return;
            }
            remainingEvents -= stepEvents;
            dueSecond = stepEndSecond;
            stepEndSecond += STEP_SECONDS;
            stepRate = share * rateAtSecond.applyAsDouble(dueSecond + STEP_SECONDS / 2);
        }
    }
}
