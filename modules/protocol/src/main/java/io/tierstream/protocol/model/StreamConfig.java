package io.tierstream.protocol.model;

/**
 * The settings of a stream. {@code routing} is fixed at creation.
 *
 * @param segmentTargetBytesPerSecond the load above which a segment is split
 * @param retentionMillis the minimum time for which events are kept, or 0 to keep them indefinitely
 */
public record StreamConfig(Routing routing, long segmentTargetBytesPerSecond, long retentionMillis, Priority priority) {
    public static final StreamConfig DEFAULT = new StreamConfig(Routing.ORDERED, 4_000_000, 0, Priority.NORMAL);

    public StreamConfig {
        if (segmentTargetBytesPerSecond <= 0) {
            throw new IllegalArgumentException(
                    "segmentTargetBytesPerSecond=%d must be positive".formatted(segmentTargetBytesPerSecond));
        }
        if (retentionMillis < 0) {
            throw new IllegalArgumentException("retentionMillis=%d must not be negative".formatted(retentionMillis));
        }
    }
}
