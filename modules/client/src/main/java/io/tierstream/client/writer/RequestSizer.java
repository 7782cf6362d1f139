package io.tierstream.client.writer;

import io.tierstream.protocol.message.AppendMessage.AppendResult;
import io.tierstream.protocol.model.AppendTimes;

/**
 * The size limit of one channel's requests. It starts small, grows while the container reads requests promptly, and shrinks
 * while it makes them wait. A backlog so stays in the writer, and little of it is sent twice when its segment splits.
 */
final class RequestSizer {
    private static final int MIN_BYTES = 32 << 10;
    private static final int MAX_BYTES = 1 << 20;

    /** A request is read promptly if it waits no longer than this and two commits. */
    private static final long TOLERATED_WAIT_MICROS = 5000;

    private int maxBytes = MIN_BYTES;

    int getMaxBytes() {
        return maxBytes;
    }

    /** A link that breaks before a request has crossed it needs smaller ones. So does a new owner, to which all writers resend. */
    void halveLimit() {
        maxBytes = Math.max(MIN_BYTES, maxBytes / 2);
    }

    /** {@code filled} tells whether a request since the previous result left events behind. */
    void recordResult(AppendResult result, boolean filled) {
        AppendTimes times = result.times();
        if (times.containerMicros() > TOLERATED_WAIT_MICROS + 2L * times.replicaMicros() + 2L * times.syncMicros()) {
            halveLimit();
        } else if (filled && result.refusals().isEmpty()) {
            maxBytes = Math.min(MAX_BYTES, maxBytes + maxBytes / 4);
        }
    }
}
