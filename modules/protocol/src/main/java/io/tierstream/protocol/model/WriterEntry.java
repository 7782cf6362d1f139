package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.Since;
import org.jspecify.annotations.Nullable;

/**
 * States that every event of {@code session} with routing bytes in {@code range} and a sequence up to
 * {@code lastSequence} is stored.
 *
 * @param idleMillis a lower bound on the time since the last of those events was stored
 * @param stamp of an anonymous session, at least the stamp of every batch that has carried one of those events; else 0
 * @param digest with caller sequences, that of an early event of the writer id, which need not be in {@code range}
 */
public record WriterEntry(
        WriterSession session,
        KeyRange range,
        long lastSequence,
        long idleMillis,
        @Since(2) int stamp,
        @Since(3) @Nullable EventDigest digest) {
    private static final int MAX_FIXED_BYTES = 40;
    private static final int MAX_DIGEST_BYTES = 15;

    /** Creates the entry of a session that is not anonymous. */
    public WriterEntry(WriterSession session, KeyRange range, long lastSequence, long idleMillis) {
        this(session, range, lastSequence, idleMillis, 0);
    }

    public WriterEntry(WriterSession session, KeyRange range, long lastSequence, long idleMillis, int stamp) {
        this(session, range, lastSequence, idleMillis, stamp, null);
    }

    public WriterEntry withRange(KeyRange newRange) {
        return new WriterEntry(session, newRange, lastSequence, idleMillis, stamp, digest);
    }

    /** Returns about the length of the encoded entry. */
    public int estimateBytes() {
        return MAX_FIXED_BYTES
                + (digest == null ? 0 : MAX_DIGEST_BYTES)
                + session.writerId().length()
                + range.start().getLength()
                + (range.end() == null ? 0 : range.end().getLength());
    }
}
