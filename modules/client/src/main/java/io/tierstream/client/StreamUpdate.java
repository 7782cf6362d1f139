package io.tierstream.client;

import static java.util.Objects.requireNonNullElse;

import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * New values for the settings of a stream. A null component leaves its setting unchanged.
 *
 * @param addedColumns those that the stream has already are ignored
 */
public record StreamUpdate(
        @Nullable Long segmentTargetBytesPerSecond,
        @Nullable Long retentionMillis,
        @Nullable Priority priority,
        @Nullable Long retentionBytes,
        @Nullable Long quotaBytesPerSecond,
        List<DeclaredColumn> addedColumns,
        @Nullable Storage storage) {
    /** Creates an update that keeps the columns and the storage. */
    public StreamUpdate(
            @Nullable Long segmentTargetBytesPerSecond,
            @Nullable Long retentionMillis,
            @Nullable Priority priority,
            @Nullable Long retentionBytes,
            @Nullable Long quotaBytesPerSecond) {
        this(
                segmentTargetBytesPerSecond,
                retentionMillis,
                priority,
                retentionBytes,
                quotaBytesPerSecond,
                List.of(),
                null);
    }

    /** Creates an update that keeps the size limit and the quota. */
    public StreamUpdate(
            @Nullable Long segmentTargetBytesPerSecond, @Nullable Long retentionMillis, @Nullable Priority priority) {
        this(segmentTargetBytesPerSecond, retentionMillis, priority, null, null);
    }

    /** Returns the settings of a new stream: these values, and the defaults for the null ones. */
    public StreamConfig createConfig(Routing routing, int partitionCount) {
        StreamConfig defaults = StreamConfig.DEFAULT;
        return new StreamConfig(
                        routing,
                        requireNonNullElse(segmentTargetBytesPerSecond, defaults.segmentTargetBytesPerSecond()),
                        requireNonNullElse(retentionMillis, defaults.retentionMillis()),
                        requireNonNullElse(priority, defaults.priority()),
                        partitionCount,
                        requireNonNullElse(retentionBytes, defaults.retentionBytes()),
                        requireNonNullElse(quotaBytesPerSecond, defaults.quotaBytesPerSecond()))
                .withColumns(addedColumns, requireNonNullElse(storage, defaults.storage()));
    }
}
