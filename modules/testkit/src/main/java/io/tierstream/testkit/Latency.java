package io.tierstream.testkit;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A delay that is uniform in [{@code minNanos}, {@code maxNanos}], plus an occasional spike of up to {@code maxSpikeNanos}. */
public record Latency(long minNanos, long maxNanos, double spikeProbability, long maxSpikeNanos) {
    /** Returns a uniform delay without spikes. */
    public static Latency between(Duration min, Duration max) {
        return new Latency(min.toNanos(), max.toNanos(), 0, 0);
    }

    public Latency withSpikes(double probability, Duration maxSpike) {
        return new Latency(minNanos, maxNanos, probability, maxSpike.toNanos());
    }

    public long sampleNanos(RandomGenerator random) {
        long delayNanos = random.nextLong(minNanos, maxNanos + 1);
        return random.nextDouble() < spikeProbability ? delayNanos + random.nextLong(maxSpikeNanos + 1) : delayNanos;
    }
}
