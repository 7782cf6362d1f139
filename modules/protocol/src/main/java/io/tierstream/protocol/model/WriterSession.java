package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.Since;

/**
 * One incarnation of a writer.
 *
 * @param epoch from the controller for a named writer; 0 for a writer with a random id, which has only one session
 * @param callerSequences whether the caller supplies sequences. Only then are sequences comparable between sessions.
 * @param windowSeconds how long a segment remembers an anonymous session after its last append. Its batches carry stamps.
 *     0 for any other session, which is remembered for {@link Limits#DEDUPLICATION_WINDOW}.
 * @param fingerprinted whether containers keep a fingerprint of each event, against which a later session verifies its resends.
 *     With caller sequences, it is false only before format 4.
 */
public record WriterSession(
        String writerId,
        long epoch,
        boolean callerSequences,
        @Since(2) int windowSeconds,
        @Since(4) boolean fingerprinted) {
    public static final int MAX_WINDOW_SECONDS = (int) Limits.DEDUPLICATION_WINDOW.toSeconds();

    /** Creates a session without fingerprints. */
    public WriterSession(String writerId, long epoch, boolean callerSequences, int windowSeconds) {
        this(writerId, epoch, callerSequences, windowSeconds, false);
    }

    /** Creates a session that is not anonymous, and has no fingerprints. */
    public WriterSession(String writerId, long epoch, boolean callerSequences) {
        this(writerId, epoch, callerSequences, 0);
    }

    /** Creates a session with caller sequences and fingerprints. */
    public static WriterSession createFingerprinted(String writerId, long epoch) {
        return new WriterSession(writerId, epoch, true, 0, true);
    }

    public WriterSession withWriterId(String id) {
        return new WriterSession(id, epoch, callerSequences, windowSeconds, fingerprinted);
    }

    public boolean isAnonymous() {
        return windowSeconds > 0;
    }

    public int getEffectiveWindowSeconds() {
        return isAnonymous() ? windowSeconds : MAX_WINDOW_SECONDS;
    }
}
