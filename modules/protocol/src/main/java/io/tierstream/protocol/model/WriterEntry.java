package io.tierstream.protocol.model;

/**
 * States that every event of {@code session} with routing bytes in {@code range} and a sequence up to
 * {@code lastSequence} is stored.
 *
 * @param idleMillis a lower bound on the time since the last of those events was stored
 */
public record WriterEntry(WriterSession session, KeyRange range, long lastSequence, long idleMillis) {
    private static final int MAX_FIXED_BYTES = 40;

    /** Returns about the length of the encoded entry. */
    public int estimateBytes() {
        return MAX_FIXED_BYTES
                + session.writerId().length()
                + range.start().getLength()
                + (range.end() == null ? 0 : range.end().getLength());
    }
}
