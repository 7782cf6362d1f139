package io.tierstream.client;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Limits;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The settings of an {@link EventReader}. Start from {@link #DEFAULT}, which reads every key from the start of the stream
 * to its tail as of the reader's creation. Times are append times.
 *
 * @param fromTail whether to skip the events that were stored before the reader's creation
 * @param fromTime the inclusive lower bound, or null
 * @param toTime the exclusive upper bound, or null
 * @param follow whether to continue beyond the tail as of the reader's creation, until {@code toTime} if there is one
 * @param keyPrefix only keys that start with these bytes are read. A null key counts as the empty key.
 * @param exactKey whether {@code keyPrefix} must be the whole key
 * @param bufferBytes the approximate limit on events that are requested or received, but not yet polled
 */
public record ReaderOptions(
        boolean fromTail,
        @Nullable Instant fromTime,
        @Nullable Instant toTime,
        boolean follow,
        Bytes keyPrefix,
        boolean exactKey,
        long bufferBytes) {
    public static final ReaderOptions DEFAULT =
            new ReaderOptions(false, null, null, false, Bytes.EMPTY, false, 128 << 20);

    public ReaderOptions {
        if (fromTime != null && toTime != null && fromTime.isAfter(toTime)) {
            throw OptionChecks.createError("fromTime=%s must not be after toTime=%s".formatted(fromTime, toTime));
        }
        OptionChecks.checkRange("keyPrefix length", keyPrefix.getLength(), 0, Limits.MAX_KEY_BYTES);
        OptionChecks.checkRange("bufferBytes", bufferBytes, 1, 1L << 40);
    }

    /** Starts at the tail. Useful together with {@link #withFollow}. */
    public ReaderOptions withFromTail() {
        return new ReaderOptions(true, null, toTime, follow, keyPrefix, exactKey, bufferBytes);
    }

    public ReaderOptions withFromTime(Instant time) {
        return new ReaderOptions(false, time, toTime, follow, keyPrefix, exactKey, bufferBytes);
    }

    public ReaderOptions withToTime(Instant time) {
        return new ReaderOptions(fromTail, fromTime, time, follow, keyPrefix, exactKey, bufferBytes);
    }

    public ReaderOptions withFollow(boolean enabled) {
        return new ReaderOptions(fromTail, fromTime, toTime, enabled, keyPrefix, exactKey, bufferBytes);
    }

    public ReaderOptions withKeyPrefix(Bytes prefix) {
        return new ReaderOptions(fromTail, fromTime, toTime, follow, prefix, false, bufferBytes);
    }

    public ReaderOptions withKeyPrefix(String prefix) {
        return withKeyPrefix(Bytes.ofUtf8(prefix));
    }

    public ReaderOptions withKey(Bytes key) {
        return new ReaderOptions(fromTail, fromTime, toTime, follow, key, true, bufferBytes);
    }

    public ReaderOptions withKey(String key) {
        return withKey(Bytes.ofUtf8(key));
    }

    public ReaderOptions withBufferBytes(long byteCount) {
        return new ReaderOptions(fromTail, fromTime, toTime, follow, keyPrefix, exactKey, byteCount);
    }
}
