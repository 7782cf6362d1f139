package io.tierstream.client;

import io.tierstream.protocol.model.Limits;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of an {@link EventWriter}. Start from {@link #DEFAULT}.
 *
 * @param writerId null for an anonymous writer. A new writer with the same id supersedes this one for each key
 *     that it stores, so the id is no lock on the stream.
 * @param callerSequences whether events are appended with {@code appendWithSequence}, which needs a {@code writerId}
 * @param bufferBytes the limit on unacknowledged events. An empty buffer admits one event of any valid size.
 *     If the stream is on several containers, one of them can fill at most about 85% of it.
 * @param bufferTimeout how long an append waits for buffer space before it fails with {@code THROTTLED}
 * @param deliveryTimeout how long a segment's pending events may make no progress before the writer fails with {@code TIMEOUT}.
 *     Waiting for a quota, or for earlier events to cross a slow link, is progress.
 * @param dedicatedConnections whether the writer opens its own connections. By default the writers of one client thread
 *     share connections and requests, which costs the servers less.
 */
public record WriterOptions(
        @Nullable String writerId,
        boolean callerSequences,
        long bufferBytes,
        Duration bufferTimeout,
        Duration deliveryTimeout,
        boolean dedicatedConnections) {
    public static final WriterOptions DEFAULT =
            new WriterOptions(null, false, 32 << 20, Duration.ofMinutes(1), Duration.ofMinutes(2), false);

    public WriterOptions {
        if (writerId != null) {
            OptionChecks.checkRange("writerId length", writerId.length(), 1, Limits.MAX_WRITER_ID_LENGTH);
        } else if (callerSequences) {
            throw OptionChecks.createError("callerSequences=true needs a writerId");
        }
        OptionChecks.checkRange("bufferBytes", bufferBytes, 1, 1L << 40);
        OptionChecks.checkTimeout("bufferTimeout", bufferTimeout, Duration.ZERO);
        OptionChecks.checkTimeout("deliveryTimeout", deliveryTimeout, Duration.ofMillis(1));
    }

    /** Names a writer whose sequences the client generates. */
    public WriterOptions withWriterId(String id) {
        return new WriterOptions(id, false, bufferBytes, bufferTimeout, deliveryTimeout, dedicatedConnections);
    }

    /** Names a writer whose sequences the caller supplies, so that a restarted process can resend its input. */
    public WriterOptions withCallerSequences(String id) {
        return new WriterOptions(id, true, bufferBytes, bufferTimeout, deliveryTimeout, dedicatedConnections);
    }

    public WriterOptions withBufferBytes(long byteCount) {
        return new WriterOptions(
                writerId, callerSequences, byteCount, bufferTimeout, deliveryTimeout, dedicatedConnections);
    }

    public WriterOptions withBufferTimeout(Duration timeout) {
        return new WriterOptions(
                writerId, callerSequences, bufferBytes, timeout, deliveryTimeout, dedicatedConnections);
    }

    public WriterOptions withDeliveryTimeout(Duration timeout) {
        return new WriterOptions(writerId, callerSequences, bufferBytes, bufferTimeout, timeout, dedicatedConnections);
    }

    public WriterOptions withDedicatedConnections(boolean dedicated) {
        return new WriterOptions(writerId, callerSequences, bufferBytes, bufferTimeout, deliveryTimeout, dedicated);
    }
}
