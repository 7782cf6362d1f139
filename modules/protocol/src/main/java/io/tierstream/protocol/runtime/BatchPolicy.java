package io.tierstream.protocol.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Chooses every deliberate delay on the append path: between a writer's requests, between a container's log entries, between
 * its pushes to tail readers, and between a replica's writes. It is a pure function of the load, which the delays do not change, and of mean latencies.
 *
 * <p>A stage that runs every {@code T} costs {@code cost / T} of CPU and adds {@code T / 2} of latency. The CPU of requests grows with the
 * writers, and is worth more as events fill the container, so their interval grows with the root of both. Beyond a few containers, it
 * grows in proportion to them, so that more nodes cause no more requests. See journal/batching.md.
 */
public final class BatchPolicy {
    /** A hot key of 60 MB/s keeps its rate through round trips of 200 ms. See journal/writer-backlog.md. */
    public static final int MAX_WINDOW_BYTES = 16 << 20;

    /** The request interval for one connection and one event a second. 64 connections and 200,000 events/s get 2.5 ms. */
    private static final double REQUEST_INTERVAL_NANOS = 700;

    /** The containers of a client beyond which its requests a second stay constant. */
    private static final int MAX_UNSCALED_CONTAINER_COUNT = 3;

    /** A longer round would leave too little of 20 ms, unless the network has already used that up. */
    private static final long MAX_FAST_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

    /** The limit on a round, as a part of a longer round trip. Its packets queue, so fewer save more than the round adds. */
    private static final int ROUND_PERCENT_OF_ROUND_TRIP = 80;

    /** The intervals of a fully loaded container on a fast network. */
    private static final long CUT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long PUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** The readers of a container beyond which its pushes are further apart, up to {@link #MAX_PUSH_INTERVAL_NANOS}. */
    private static final int MAX_UNSCALED_READER_COUNT = 5;

    private static final long MAX_PUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Events a second. Below it, a container can afford a request and an entry for each event. */
    private static final Ramp BUSY_RAMP = new Ramp(8_000, 24_000);

    /** The part of the last two intervals that {@link #BUSY_RAMP} gives. */
    private static final int BUSY_PERCENT = 70;

    /** Events a second. Near saturation, fewer entries save as much queueing time as the longer delay adds. */
    private static final Ramp SATURATION_RAMP = new Ramp(50_000, 300_000);

    /** Microseconds that a commit spends in transit. Packets queue on such a network, so they cost more. See journal/fleet.md. */
    private static final Ramp SLOW_NETWORK_RAMP = new Ramp(3_000, 5_500);

    private static final int SLOW_NETWORK_EXTRA_PERCENT = 150;

    /** The interval between a replica's writes. Each costs 250 µs of CPU, whatever its size. See journal/commit-path-at-full-rate.md. */
    private static final long MIN_WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long MAX_WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Bytes a second to one replica. */
    private static final Ramp WRITE_RAMP = new Ramp(130_000_000, 230_000_000);

    /** The least interval between entries, as a part of their time in a replica. More frequent ones would only share a write. */
    private static final int CUT_PERCENT_OF_SYNC = 65;

    /** A replica's acknowledgement waits for the container's next poll, so polls are much more frequent than requests. */
    private static final int POLLS_PER_REQUEST_INTERVAL = 12;

    private static final long MAX_POLL_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** How long requests wait at a saturated container. The rest of a backlog stays in the writers, where a split need not resend it. */
    private static final long TOLERATED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final int MIN_WINDOW_BYTES = 128 << 10;
    private static final int FULL_REQUESTS_PER_WINDOW = 4;

    /** A container handles a request in one step, of about a millisecond for this size. */
    private static final int MAX_REQUEST_BYTES = 1 << 20;

    private BatchPolicy() {}

    /**
     * The least times between the batches of one container. The first batch after a longer silence is not delayed.
     *
     * @param requestNanos for a client that appends to few containers; see {@link #computeRoundNanos}
     * @param pushNanos for few readers; see {@link #computePushNanos}
     */
    public record Intervals(long requestNanos, long cutNanos, long pushNanos) {
        public static final Intervals NONE = new Intervals(0, 0, 0);
    }

    /**
     * Returns the intervals of a container.
     *
     * @param connectionCount the connections that have appended recently
     * @param transitMicros the mean time of a commit besides its sync
     * @param syncMicros the mean time of that sync
     */
    public static Intervals computeIntervals(
            long eventsPerSecond, int connectionCount, long transitMicros, long syncMicros) {
        long loadPercent = BUSY_RAMP.computeShare(BUSY_PERCENT, eventsPerSecond)
                + SATURATION_RAMP.computeShare(100 - BUSY_PERCENT, eventsPerSecond);
        long networkPercent = 100 + SLOW_NETWORK_RAMP.computeShare(SLOW_NETWORK_EXTRA_PERCENT, transitMicros);
        long percent = loadPercent * networkPercent / 100;
        long requestNanos = (long) (REQUEST_INTERVAL_NANOS * Math.sqrt((double) connectionCount * eventsPerSecond));
        long syncShareNanos = Math.min(
                TimeUnit.MICROSECONDS.toNanos(syncMicros) * CUT_PERCENT_OF_SYNC / 100, MAX_WRITE_INTERVAL_NANOS);
        return new Intervals(
                BUSY_RAMP.computeShare(requestNanos, eventsPerSecond) * networkPercent / 100,
                Math.max(CUT_INTERVAL_NANOS * percent / 100, BUSY_RAMP.computeShare(syncShareNanos, eventsPerSecond)),
                PUSH_INTERVAL_NANOS * percent / 100);
    }

    /**
     * Returns the interval between a client's rounds of requests. A server cannot impose more than {@code maxDelayNanos}.
     *
     * @param requestNanos the greatest {@link Intervals#requestNanos} of the client's containers
     * @param containerCount the containers to which the client sends in a round
     * @param roundTripNanos the mean time from a request to its result; see journal/fleet-network.md
     */
    public static long computeRoundNanos(
            long requestNanos, double containerCount, long roundTripNanos, long maxDelayNanos) {
        long limitNanos = Math.max(MAX_FAST_ROUND_NANOS, roundTripNanos * ROUND_PERCENT_OF_ROUND_TRIP / 100);
        double factor = Math.max(containerCount / MAX_UNSCALED_CONTAINER_COUNT, 1);
        // The root undoes that of the event rate, which more containers divide.
        return Math.min((long) (requestNanos * factor * Math.sqrt(factor)), Math.min(limitNanos, maxDelayNanos));
    }

    /** Returns the interval between a container's pushes. Each reader costs a packet and half an acknowledgement for each push. */
    public static long computePushNanos(long pushNanos, int readerCount) {
        double factor = Math.max((double) readerCount / MAX_UNSCALED_READER_COUNT, 1);
        return Math.min((long) (pushNanos * factor), MAX_PUSH_INTERVAL_NANOS);
    }

    /**
     * Returns how long a replica's partial batch waits after a write that took {@code writeNanos}: for the rest of the interval, but
     * no longer than that write. So a slow disk never waits, and a fast one adds little.
     */
    public static long computeWriteDelayNanos(long bytesPerSecond, long writeNanos) {
        long intervalNanos = MIN_WRITE_INTERVAL_NANOS
                + WRITE_RAMP.computeShare(MAX_WRITE_INTERVAL_NANOS - MIN_WRITE_INTERVAL_NANOS, bytesPerSecond);
        return Math.max(0, Math.min(writeNanos, intervalNanos - writeNanos));
    }

    /** Returns the delay between a container's polls, given its {@link Intervals#requestNanos}. */
    public static long computePollDelayNanos(long requestNanos) {
        return Math.min(requestNanos / POLLS_PER_REQUEST_INTERVAL, MAX_POLL_DELAY_NANOS);
    }

    /** Returns the time whose deliveries a connection may have in flight, given its round trip without the wait at the container. */
    public static long computeHorizonNanos(long roundTripNanos) {
        return TOLERATED_WAIT_NANOS + 2 * roundTripNanos;
    }

    /**
     * Returns the bytes that a connection may have in flight, given those that it has delivered within its horizon. With a backlog,
     * the window so doubles in about a round trip until the container saturates, and each connection then keeps its share.
     */
    public static int computeWindowBytes(long deliveredBytes) {
        return (int) Math.max(MIN_WINDOW_BYTES, Math.min(deliveredBytes, MAX_WINDOW_BYTES));
    }

    public static int computeMaxRequestBytes(int windowBytes) {
        return Math.min(windowBytes / FULL_REQUESTS_PER_WINDOW, MAX_REQUEST_BYTES);
    }
}
