package io.tierstream.bench.scenario;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The events of a run before {@code endTime}, all of which are in object storage: of each key, at least
 * {@code requiredCounts} and at most {@code allowedCounts}.
 */
record TieredHistory(Instant endTime, List<Integer> requiredCounts, List<Integer> allowedCounts) {
    /** Exceeds any difference between the append clock of a local node and the wall clock. */
    private static final Duration CLOCK_MARGIN = Duration.ofMillis(200);

    /** The load that is tiered beyond the end of the history, so that a scan finds its end in object storage too. */
    private static final Duration TIERED_MARGIN = Duration.ofSeconds(1);

    /** The time that {@link #captureHistory} takes before it flushes. */
    static final Duration CAPTURE_DURATION = CLOCK_MARGIN.plus(TIERED_MARGIN);

    /** Tiers what {@code run} has appended so far. */
    static TieredHistory captureHistory(LoadRun run, int keyCount) throws InterruptedException {
        List<Integer> requiredCounts = captureCounts(keyCount, run.getGenerator()::getAcknowledgedCount);
        Thread.sleep(CLOCK_MARGIN);
        Instant endTime = Instant.ofEpochMilli(System.currentTimeMillis());
        Thread.sleep(TIERED_MARGIN);
        var history =
                new TieredHistory(endTime, requiredCounts, captureCounts(keyCount, run.getGenerator()::getSentCount));
        run.getAdmin().flushStream(run.getStreamName());
        return history;
    }

    private static List<Integer> captureCounts(int keyCount, IntUnaryOperator liveCounts) {
        return IntStream.range(0, keyCount).map(liveCounts).boxed().toList();
    }
}
