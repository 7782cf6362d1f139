package io.tierstream.controller.retention;

import io.tierstream.protocol.message.RetentionMessage.StoredInterval;
import io.tierstream.protocol.model.StreamConfig;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Computes the time before which the events of a stream expire under its settings. */
final class RetentionPolicy {
    /** An event outlives its retention time by at most this fraction of it, so that truncations are rare. */
    private static final int STEP_DIVISOR = 64;

    private static final long MAX_STEP_MICROS = TimeUnit.HOURS.toMicros(1);

    private RetentionPolicy() {}

    /**
     * Returns the new start time, which is {@code startMicros} when no truncation is due. Under a size limit it is only an
     * estimate, since the intervals have the sizes from before compaction.
     *
     * @param intervals the unexpired, tiered events of all containers
     */
    static long computeStartTime(
            StreamConfig config, long startMicros, long nowMicros, List<StoredInterval> intervals) {
        long newStartMicros = startMicros;
        if (config.retentionMillis() > 0 && !intervals.isEmpty()) {
            long retentionMicros = TimeUnit.MILLISECONDS.toMicros(config.retentionMillis());
            long oldestMicros = Math.max(
                    startMicros,
                    intervals.stream()
                            .mapToLong(StoredInterval::firstMicros)
                            .min()
                            .orElseThrow());
            long stepMicros = Math.min(retentionMicros / STEP_DIVISOR, MAX_STEP_MICROS);
            if (nowMicros - oldestMicros - stepMicros > retentionMicros) {
                newStartMicros = nowMicros - retentionMicros;
            }
        }
        if (config.retentionBytes() > 0) {
            newStartMicros =
                    Math.max(newStartMicros, Math.min(findSizeBound(config.retentionBytes(), intervals), nowMicros));
        }
        return newStartMicros;
    }

    /** Returns the times, in ascending order, of which a size limit can make one the new start time. */
    static List<Long> listSizeCandidates(
            long limitBytes, long startMicros, long maxStartMicros, List<StoredInterval> intervals) {
        long estimateMicros = computeStartTime(
                StreamConfig.DEFAULT.withRetention(0, limitBytes), startMicros, maxStartMicros, intervals);
        return intervals.stream()
                .map(interval -> Math.min(interval.lastMicros() + 1, estimateMicros))
                .filter(timeMicros -> timeMicros > Math.max(startMicros, 0))
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the latest time that frees an interval and leaves whole intervals of at least {@code limitBytes}. */
    private static long findSizeBound(long limitBytes, List<StoredInterval> intervals) {
        List<StoredInterval> newestFirst = intervals.stream()
                .sorted(Comparator.comparingLong(StoredInterval::firstMicros).reversed())
                .toList();
        long retainedBytes = 0;
        for (StoredInterval retained : newestFirst) {
            retainedBytes += retained.storedBytes();
            if (retainedBytes >= limitBytes) {
                return intervals.stream()
                        .mapToLong(interval -> interval.lastMicros() + 1)
                        .filter(endMicros -> endMicros <= retained.firstMicros())
                        .max()
                        .orElse(Long.MIN_VALUE);
            }
        }
        return Long.MIN_VALUE;
    }
}
