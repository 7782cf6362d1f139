package io.tierstream.iceberg;

import java.time.Duration;
import java.util.function.ToLongFunction;

/**
 * What a {@link SnapshotHistory} takes from the cluster.
 *
 * @param retention the time for which incremental readers can continue, or 0 for none
 * @param clock returns the cluster time of a given age, in milliseconds
 */
record HistoryContext(Duration retention, int featureLevel, ToLongFunction<Duration> clock) {
    long fetchTimeMillis() {
        return clock.applyAsLong(Duration.ZERO);
    }

    /** Returns a time before which every snapshot has at least the age {@link #retention}. */
    long fetchExpiryTimeMillis() {
        return clock.applyAsLong(retention);
    }
}
