package io.tierstream.client.partition;

/** A batch's sequences are stored, but by format version 1, which has kept no checksum to compare its records with. */
public final class UnverifiedRetryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long offset;

    public UnverifiedRetryException(long offset) {
        super("the sequences of the batch are already stored");
        this.offset = offset;
    }

    /** Returns the partition offset of the batch's first sequence, or {@code UNKNOWN_OFFSET}. */
    public long getOffset() {
        return offset;
    }
}
