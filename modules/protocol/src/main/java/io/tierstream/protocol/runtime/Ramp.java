package io.tierstream.protocol.runtime;

/** A share that rises linearly from nothing at {@code startValue} to the whole at {@code endValue}. */
public record Ramp(long startValue, long endValue) {
    /** Returns the share of {@code whole} at {@code value}. */
    public long computeShare(long whole, long value) {
        return whole * Math.max(0, Math.min(value, endValue) - startValue) / (endValue - startValue);
    }
}
