package io.tierstream.client;

import io.tierstream.protocol.model.Priority;
import org.jspecify.annotations.Nullable;

/** New values for the settings of a stream. A null component leaves its setting unchanged. */
public record StreamUpdate(
        @Nullable Long segmentTargetBytesPerSecond,
        @Nullable Long retentionMillis,
        @Nullable Priority priority,
        @Nullable Long retentionBytes,
        @Nullable Long quotaBytesPerSecond) {
    /** Creates an update that keeps the size limit and the quota. */
    public StreamUpdate(
            @Nullable Long segmentTargetBytesPerSecond, @Nullable Long retentionMillis, @Nullable Priority priority) {
        this(segmentTargetBytesPerSecond, retentionMillis, priority, null, null);
    }
}
