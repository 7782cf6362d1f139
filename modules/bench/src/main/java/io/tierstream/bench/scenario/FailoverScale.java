package io.tierstream.bench.scenario;

/**
 * The size of a failover run. Below the full rate, segments and readers shrink in proportion to the rate, and the backlog
 * in proportion to its square, so that it also takes less time to accumulate.
 *
 * @param victimSegmentCount the active segments that a victim owns at least
 * @param victimUntieredBytes the untiered bytes that a victim owns at least
 */
record FailoverScale(int victimSegmentCount, long victimUntieredBytes, int historyReaderCount) {
    static final long FULL_RATE = 100_000;
    static final FailoverScale FULL = new FailoverScale(2_000, 2_000_000_000L, 200);

    static FailoverScale forRate(long rate) {
        double fraction = Math.min(1, (double) rate / FULL_RATE);
        return new FailoverScale(
                (int) Math.ceil(FULL.victimSegmentCount * fraction),
                (long) Math.ceil((double) FULL.victimUntieredBytes * fraction * fraction),
                (int) Math.ceil(FULL.historyReaderCount * fraction));
    }
}
