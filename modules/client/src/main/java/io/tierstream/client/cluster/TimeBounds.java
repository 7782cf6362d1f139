package io.tierstream.client.cluster;

import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The half-open range of append times that an operation selects, in microseconds since the Unix epoch. */
public record TimeBounds(long fromMicros, long toMicros) {
    /** Converts optional bounds. They are rounded up, which selects exactly the same whole microseconds. */
    public static TimeBounds of(@Nullable Instant fromTime, @Nullable Instant toTime) {
        return new TimeBounds(
                fromTime == null ? Long.MIN_VALUE : convertToMicros(fromTime),
                toTime == null ? Long.MAX_VALUE : convertToMicros(toTime));
    }

    public boolean contains(long timeMicros) {
        return timeMicros >= fromMicros && timeMicros < toMicros;
    }

    private static long convertToMicros(Instant time) {
        long wholeSecondMicros = TimeUnit.SECONDS.toMicros(time.getEpochSecond()); // Saturates on overflow.
        return Math.min(wholeSecondMicros, Long.MAX_VALUE - 1_000_000) + (time.getNano() + 999) / 1000;
    }
}
