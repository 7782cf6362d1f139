package io.tierstream.protocol.model;

/** The checksum of the key and value that a writer id has stored with {@code sequence}. A resend may have another event time or headers. */
public record EventDigest(long sequence, int checksum) {}
