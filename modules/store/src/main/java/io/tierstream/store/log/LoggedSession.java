package io.tierstream.store.log;

import io.tierstream.protocol.model.WriterSession;

/** A writer session on one connection, and the short number by which the log's blocks currently refer to it. */
public final class LoggedSession {
    private final WriterSession session;
    private int number;
    private long definitionIndex = Long.MIN_VALUE;

    public LoggedSession(WriterSession session) {
        // Segments key their writers by the interned id, so a lookup compares references and reads no string.
        this.session = new WriterSession(session.writerId().intern(), session.epoch(), session.callerSequences());
    }

    public WriterSession getSession() {
        return session;
    }

    int getNumber() {
        return number;
    }

    /** Returns whether a recovery that starts at {@code checkpointIndex} reads the definition of the number. */
    boolean isDefinedSince(long checkpointIndex) {
        return definitionIndex >= checkpointIndex;
    }

    void define(int newNumber, long entryIndex) {
        number = newNumber;
        definitionIndex = entryIndex;
    }
}
