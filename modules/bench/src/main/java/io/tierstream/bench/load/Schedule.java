package io.tierstream.bench.load;

import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The due times and keys of one generator thread's part of a flow: a Poisson process, independent of the system's speed. */
final class Schedule {
    /** The longest interval over which the rate is treated as constant. */
    private static final double STEP_SECONDS = 0.01;

    private final DoubleUnaryOperator rateAtSecond;
    private final int[] keyIndexes;
    private final double[] cumulativeWeights;
    private final double share;
    private final double endSecond;
    private final SplittableRandom random;
    private double dueSecond;

    Schedule(Flow flow, int keyCount, IntPredicate ownsKey, Duration duration, SplittableRandom random) {
        this.rateAtSecond = flow.rateAtSecond();
        this.endSecond = duration.toMillis() / 1000.0;
        this.random = random;
        keyIndexes = IntStream.range(0, keyCount)
                .filter(keyIndex -> ownsKey.test(keyIndex) && flow.keyWeights().applyAsDouble(keyIndex) > 0)
                .toArray();
        cumulativeWeights =
                Arrays.stream(keyIndexes).mapToDouble(flow.keyWeights()).toArray();
        double ownWeight = Arrays.stream(cumulativeWeights).sum();
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
        share = ownWeight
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
        int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[keyIndexes.length - 1]));
        return keyIndexes[index >= 0 ? index : -index - 1];
    }

    private void advanceDueTime() {
        double remainingEvents = random.nextExponential();
        while (dueSecond < endSecond) {
            double rate = share * rateAtSecond.applyAsDouble(dueSecond);
            if (remainingEvents < rate * STEP_SECONDS) {
                dueSecond += remainingEvents / rate;
                return;
            }
            remainingEvents -= rate * STEP_SECONDS;
            dueSecond += STEP_SECONDS;
        }
    }
}
