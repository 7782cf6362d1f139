package io.tierstream.s3emulator;

import java.util.function.LongSupplier;

/**
 * A byte rate limit shared by all connections, served in order of arrival. Thread-safe.
 *
 * <p>A reservation is a position in the total of all reserved bytes, not a time, so a change of the rate also applies
 * to the reservations that are waiting.
 */
final class BandwidthLimiter {
    /** Bounds how long a waiting caller takes to observe a new rate. */
    static final long MAX_DELAY_NANOS = 50_000_000;

    /** Unused capacity is kept for this long, so that timer imprecision does not reduce the rate. */
    private static final double BURST_SECONDS = 0.01;

    private final LongSupplier nanoClock;
    private long bytesPerSecond;
    private long reservedBytes;
    private double grantedBytes;
    private long updateNanos;

    BandwidthLimiter(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        updateNanos = nanoClock.getAsLong();
    }

    /** Sets the rate; 0 removes the limit. */
    synchronized void setRate(long bytesPerSecond) {
        updateGrantedBytes();
        grantedBytes = Math.min(grantedBytes, (double) reservedBytes);
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Returns the reservation to pass to {@link #getDelayNanos}. */
    synchronized long reserveBytes(int byteCount) {
        updateGrantedBytes();
        reservedBytes += byteCount;
        return reservedBytes;
    }

    /** Returns 0 if {@code reservation} is granted, and otherwise the time to wait before calling this again. */
    synchronized long getDelayNanos(long reservation) {
        updateGrantedBytes();
        double missingBytes = (double) reservation - grantedBytes;
        return missingBytes <= 0
                ? 0
                : Math.min(MAX_DELAY_NANOS, (long) Math.ceil(missingBytes * 1e9 / (double) bytesPerSecond));
    }

    private void updateGrantedBytes() {
        long nowNanos = nanoClock.getAsLong();
        double rate = (double) bytesPerSecond;
        double maxGrantedBytes = (double) reservedBytes + rate * BURST_SECONDS;
        grantedBytes = bytesPerSecond == 0
                ? maxGrantedBytes
                : Math.min(maxGrantedBytes, grantedBytes + rate * (double) (nowNanos - updateNanos) / 1e9);
        updateNanos = nowNanos;
    }
}
