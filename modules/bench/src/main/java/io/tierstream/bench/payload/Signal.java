package io.tierstream.bench.payload;

import java.util.random.RandomGenerator;

/**
 * A sensor whose reading is a bounded random walk. Values are fixed-point integers.
 *
 * @param jsonPrefix the JSON text between the previous value and this one
 * @param maxStep the largest change between two samples
 * @param scale the power of ten by which values are divided for output
 */
record Signal(String jsonPrefix, int minValue, int maxValue, int maxStep, int scale) {
    int sampleInitialValue(RandomGenerator random) {
        return random.nextInt(minValue, maxValue + 1);
    }

    int sampleNextValue(int value, RandomGenerator random) {
        int step = random.nextInt(-maxStep, maxStep + 1);
        return Math.clamp(value + step, minValue, maxValue);
    }

    void appendJson(StringBuilder text, int value) {
        appendDecimal(text.append(jsonPrefix), value, scale);
    }

    /** Appends {@code value / scale}, with as many fraction digits as {@code scale} has zeros. */
    static void appendDecimal(StringBuilder text, int value, int scale) {
        if (value < 0) {
            text.append('-');
        }
        int magnitude = Math.abs(value);
        text.append(magnitude / scale);
        if (scale > 1) {
            // Adding the scale yields the leading zeros, after a 1 that the point replaces.
            int pointIndex = text.length();
            text.append(scale + magnitude % scale).setCharAt(pointIndex, '.');
        }
    }
}
