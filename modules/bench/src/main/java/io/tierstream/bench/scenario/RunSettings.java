package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.load.Shard;
import io.tierstream.bench.payload.PayloadFormat;
import io.tierstream.client.ClientOptions;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one generator process takes part in a run.
 *
 * @param startTime the common start of all shards, or null to start at once
 * @param retention the stream's retention, which bounds the stored bytes, or null to keep every event
 * @param maxBatchDelay of the writers' client
 * @param sendTimeout how long after the end of the run overdue events are still sent
 */
public record RunSettings(
        Shard shard,
        @Nullable Instant startTime,
        @Nullable Duration retention,
        Duration maxBatchDelay,
        Duration sendTimeout) {
    /** One process that sends and keeps every event. */
    public static final RunSettings DEFAULT =
            new RunSettings(Shard.WHOLE, null, null, ClientOptions.DEFAULT.maxBatchDelay(), Duration.ofDays(1));

    /** A run that stores more than this has a retention by default. */
    private static final long MAX_KEPT_BYTES = 32_000_000_000L;

    private static final int MIN_JSON_COMPRESSION_FACTOR = 6;

    /** Covers the time from the expiry of an event to the deletion of its object. */
    private static final Duration DELETION_DELAY = Duration.ofSeconds(20);

    private static final Map<String, String> PROMPT_DELETION =
            Map.of("catalog.interval", "5s", "catalog.deletion-delay", "1s");

    public RunSettings {
        if (retention != null) {
            BenchOptions.checkRange("retention in seconds", retention.toSeconds(), 1, Integer.MAX_VALUE);
        }
    }

    /** Sets {@code defaultRetention} if there is no retention and the run is too large to keep. */
    public RunSettings boundStorage(BenchOptions options, Duration defaultRetention) {
        return retention != null || options.estimateAppendedBytes() / getCompressionFactor(options) <= MAX_KEPT_BYTES
                ? this
                : new RunSettings(shard, startTime, defaultRetention, maxBatchDelay, sendTimeout);
    }

    RunSettings withoutBatching() {
        return new RunSettings(shard, startTime, retention, Duration.ZERO, sendTimeout);
    }

    RunSettings withoutSharding() {
        return new RunSettings(Shard.WHOLE, startTime, retention, maxBatchDelay, sendTimeout);
    }

    /** Provides a cluster with space for the run, which deletes the objects of expired events within seconds. */
    public BenchCluster launchCluster(BenchCluster.Launcher launcher, BenchOptions options) throws IOException {
        return launcher.launchCluster(retention == null ? Map.of() : PROMPT_DELETION, estimateStoredBytes(options));
    }

    long estimateStoredBytes(BenchOptions options) {
        long keptSeconds = retention == null
                ? Integer.MAX_VALUE
                : retention.plus(DELETION_DELAY).toSeconds();
        long runSeconds = options.warmup().plus(options.duration()).toSeconds();
        return options.rate()
                * options.estimateValueBytes()
                * Math.min(keptSeconds, runSeconds)
                / getCompressionFactor(options);
    }

    private static int getCompressionFactor(BenchOptions options) {
        return options.payloadFormat() == PayloadFormat.RANDOM || options.payloadFormat() == PayloadFormat.FILE
                ? 1
                : MIN_JSON_COMPRESSION_FACTOR;
    }

    boolean isSharded() {
        return shard.count() > 1;
    }
}
