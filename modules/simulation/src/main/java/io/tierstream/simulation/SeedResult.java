package io.tierstream.simulation;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failure null when the seed passed
 * @param counters the coverage counters that are not zero
 */
record SeedResult(long seed, long traceHash, @Nullable Throwable failure, SortedMap<String, Long> counters) {
    /** Returns the cause of the failure and the command that replays it. */
    String describeFailure() {
        return "seed=%d failed: %s%n  replay: bin/simulate --first-seed %d --seeds 1 --trace"
                .formatted(seed, failure, seed);
    }
}
