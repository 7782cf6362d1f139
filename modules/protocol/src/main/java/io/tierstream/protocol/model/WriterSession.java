package io.tierstream.protocol.model;

/**
 * One incarnation of a writer.
 *
 * @param epoch from the controller for a named writer; 0 for a writer with a random id, which has only one session
 * @param callerSequences whether the caller supplies sequences. Only then are sequences comparable between sessions.
 */
public record WriterSession(String writerId, long epoch, boolean callerSequences) {}
