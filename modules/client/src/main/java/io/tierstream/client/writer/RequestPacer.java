package io.tierstream.client.writer;

/**
 * Decides when a connection may send a request that is not full. It is a token bucket of one request per
 * {@code maxDelayNanos}: sporadic events are never delayed, and under load requests grow instead of multiplying. A caller
 * that waits for each acknowledgement is not delayed either, since there is nothing to batch its events with.
 */
final class RequestPacer {
    private static final int BURST_REQUEST_COUNT = 8;

    private final long maxDelayNanos;
    private long nextSendNanos;
    private int lastEventCount;

    RequestPacer(long maxDelayNanos, long nowNanos) {
        this.maxDelayNanos = maxDelayNanos;
        this.nextSendNanos = nowNanos - BURST_REQUEST_COUNT * maxDelayNanos;
    }

    /** Returns how long the next request should wait, between 0 and {@code maxDelayNanos}. */
    long getDelayNanos(long nowNanos, boolean requestInFlight) {
        return !requestInFlight && lastEventCount <= 1 ? 0 : Math.max(nextSendNanos - nowNanos, 0);
    }

    void recordRequest(long nowNanos, int eventCount) {
        long balanceNanos = Math.min(nowNanos - nextSendNanos, (BURST_REQUEST_COUNT - 1) * maxDelayNanos);
        nextSendNanos = nowNanos - Math.max(balanceNanos, 0) + maxDelayNanos;
        lastEventCount = eventCount;
    }
}
