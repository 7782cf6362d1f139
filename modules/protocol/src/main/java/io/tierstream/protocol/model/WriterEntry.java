package io.tierstream.protocol.model;

/**
 * States that every event of {@code session} with routing bytes in {@code range} and a sequence up to
 * {@code lastSequence} is stored.
 *
 * @param idleMillis a lower bound on the time since the last of those events was stored
 */
public record WriterEntry(WriterSession session, KeyRange range, long lastSequence, long idleMillis) {}
