package io.tierstream.bench.load;

import io.tierstream.bench.KeySpace;
import java.time.Duration;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;

/**
 * Load on a set of keys.
 *
 * @param keyWeights the relative frequency of each key index, which is 0 for keys outside the flow
 * @param rateAtSecond the events per second at each time since the start of the run
 */
public record Flow(IntToDoubleFunction keyWeights, DoubleUnaryOperator rateAtSecond) {
    /** Returns load on all keys that rises linearly to {@code rate} during {@code rampDuration}, and then stays there. */
    public static Flow createRamp(KeySpace keySpace, long rate, Duration rampDuration) {
        double rampSeconds = rampDuration.toMillis() / 1000.0;
        return new Flow(keySpace::getWeight, second -> second >= rampSeconds ? rate : rate * second / rampSeconds);
    }
}
