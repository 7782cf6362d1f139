package io.tierstream.controller.state;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The limits on input to the controller. Each check throws a {@code TierstreamException} of {@code INVALID_ARGUMENT}. */
public final class Validation {
    public static final int MAX_SEGMENTS_PER_STREAM = 100_000;
    public static final int MAX_BOUNDARIES_PER_REQUEST = 10_000;

    /** A layout must fit in one frame from a client, together with a position in each segment. */
    public static final int MAX_LAYOUT_BYTES = Limits.MAX_CLIENT_FRAME_BYTES / 4 * 3;

    /** One more than the longest routing bytes, since the range of a single key ends at that key plus a zero byte. */
    public static final int MAX_BOUNDARY_BYTES = Routing.MAX_ROUTING_BYTES + 1;

    private static final int MAX_BOUNDARY_BYTES_PER_REQUEST = 512 << 10;
    private static final int MAX_CONTAINER_CAPACITY = 1024;
    private static final int MAX_LABEL_LENGTH = 255;
    private static final Pattern STREAM_NAME = Pattern.compile("[A-Za-z0-9._-]+");

    private Validation() {}

    public static void checkStreamName(String name) {
        Limits.checkRange("the length of the stream name", name.length(), 1, Limits.MAX_STREAM_NAME_LENGTH);
        if (!STREAM_NAME.matcher(name).matches() || name.equals(".") || name.equals("..")) {
            throw createError(
                    "stream name='%s' must consist of [A-Za-z0-9._-], and must not be '.' or '..'".formatted(name));
        }
    }

    /** Checks {@code boundaries}, and returns them sorted and without duplicates. */
    public static NavigableSet<Bytes> normalizeBoundaries(List<Bytes> boundaries) {
        Limits.checkRange("the boundary count", boundaries.size(), 0, MAX_BOUNDARIES_PER_REQUEST);
        long byteCount = 0;
        for (Bytes boundary : boundaries) {
            Limits.checkRange("the length of a boundary", boundary.getLength(), 1, MAX_BOUNDARY_BYTES);
            byteCount += boundary.getLength();
        }
        Limits.checkRange("the total length of the boundaries", byteCount, 0, MAX_BOUNDARY_BYTES_PER_REQUEST);
        return new TreeSet<>(boundaries);
    }

    public static void checkSettings(Command.ChangeStreamConfig change) {
        checkSetting("segmentTargetBytesPerSecond", change.segmentTargetBytesPerSecond(), 1);
        checkSetting("retentionMillis", change.retentionMillis(), 0);
        checkSetting("retentionBytes", change.retentionBytes(), 0);
        checkSetting("quotaBytesPerSecond", change.quotaBytesPerSecond(), 0);
    }

    /** Returns {@code config} with the columns and the storage of {@code change}. */
    static StreamConfig applyColumns(StreamConfig config, Command.ChangeStreamConfig change) {
        try {
            return config.withColumns(
                    change.addedColumns(), Objects.requireNonNullElse(change.storage(), config.storage()));
        } catch (IllegalArgumentException exception) {
            throw createError(String.valueOf(exception.getMessage()));
        }
    }

    private static void checkSetting(String name, @Nullable Long value, long minValue) {
        if (value != null) {
            Limits.checkRange(name, value, minValue, Long.MAX_VALUE);
        }
    }

    public static void checkNode(NodeInfo node) {
        Limits.checkRange("nodeId", node.nodeId(), 0, Integer.MAX_VALUE);
        int minCapacity = node.roles().contains(Role.STORE) ? 1 : 0;
        Limits.checkRange("containerCapacity", node.containerCapacity(), minCapacity, MAX_CONTAINER_CAPACITY);
        Limits.checkRange("the role count", node.roles().size(), 0, Role.values().length);
        Limits.checkRange("the length of zone", node.zone().length(), 0, MAX_LABEL_LENGTH);
        Limits.checkRange("the length of host", node.address().host().length(), 1, MAX_LABEL_LENGTH);
    }

    public static TierstreamException createError(String message) {
        return new TierstreamException(ErrorCode.INVALID_ARGUMENT, message);
    }

    /** Returns the retryable failure of a command that was planned against a state that has since changed. */
    static TierstreamException createConflict(String message) {
        return new TierstreamException(ErrorCode.UNAVAILABLE, message);
    }
}
