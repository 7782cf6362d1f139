package io.tierstream.protocol.model;

import java.time.Duration;

/** Size and time limits that clients and servers both enforce. */
public final class Limits {
    public static final int MAX_KEY_BYTES = 1024;

    /** The limit on the value and the encoded headers of one event together. */
    public static final int MAX_EVENT_BYTES = 8 << 20;

    /** The limit on one encoded message. It exceeds the largest journal entry and the slices of {@code ChunkLimits}. */
    public static final int MAX_FRAME_BYTES = 48 << 20;

    /** The limit on the payload of one append request. It holds at least one event of the maximum size. */
    public static final int MAX_APPEND_REQUEST_BYTES = MAX_EVENT_BYTES + (1 << 20);

    /** The limit on a frame from a client of a secured node. It exceeds the largest append request. */
    public static final int MAX_CLIENT_FRAME_BYTES = 16 << 20;

    /** The limit on the list elements of one message from a client, which bounds the heap that it decodes to. */
    public static final int MAX_CLIENT_LIST_ELEMENTS = 1 << 18;

    /** The limit on the frame that precedes authentication. */
    public static final int MAX_FIRST_FRAME_BYTES = 1 << 10;

    public static final int MAX_STREAM_NAME_LENGTH = 249;
    public static final int MAX_WRITER_ID_LENGTH = 249;

    public static final int MAX_PRINCIPAL_LENGTH = 64;

    /** The limit on a writer id as stored, which on a secured cluster includes its principal. */
    public static final int MAX_STORED_WRITER_ID_LENGTH = MAX_WRITER_ID_LENGTH + 1 + MAX_PRINCIPAL_LENGTH;

    /** The limit on the names of reader groups and of their members. */
    public static final int MAX_GROUP_NAME_LENGTH = 249;

    /** The limit on the writer ids that a segment remembers, beyond which it refuses new ones. */
    public static final int MAX_WRITERS_PER_SEGMENT = 1_000_000;

    public static final int MAX_GROUPS_PER_STREAM = 1024;
    public static final int MAX_MEMBERS_PER_GROUP = 1024;
    /** Exceeds a client's longest retry delay. */
    private static final Duration MIN_RECONNECT_TIMEOUT = Duration.ofMillis(500);

    public static final Duration DEFAULT_SESSION_TIMEOUT = Duration.ofSeconds(10);

    public static final Duration MIN_SESSION_TIMEOUT = Duration.ofMillis(500);
    public static final Duration MAX_SESSION_TIMEOUT = Duration.ofHours(1);

    /** How long a segment remembers a named writer's last sequence. */
    public static final Duration DEDUPLICATION_WINDOW = Duration.ofDays(7);

    private Limits() {}

    /** Returns how long a group member whose connection has closed keeps its segments. A long session extends that too. */
    public static long computeReconnectTimeoutMillis(long sessionTimeoutMillis) {
        return MIN_RECONNECT_TIMEOUT.toMillis()
                + Math.max(sessionTimeoutMillis - DEFAULT_SESSION_TIMEOUT.toMillis(), 0);
    }

    /** Throws {@code INVALID_ARGUMENT} unless {@code value} is in the closed range. */
    public static void checkRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "%s is %d, outside the range [%d, %d]".formatted(name, value, min, max));
        }
    }
}
