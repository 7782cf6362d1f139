package io.tierstream.client;

import io.tierstream.protocol.model.Priority;
import org.jspecify.annotations.Nullable;

/** New values for the settings of a stream. A null component leaves its setting unchanged. */
public record StreamUpdate(
        @Nullable Long segmentTargetBytesPerSecond,
        @Nullable Long retentionMillis,
        @Nullable Priority priority) {}
