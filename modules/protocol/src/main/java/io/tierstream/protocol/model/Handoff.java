package io.tierstream.protocol.model;

import java.util.List;

/**
 * The committed final state of a sealed segment, which its successors inherit.
 *
 * @param lastAppendTimeMicros the lower bound on the successors' append times; at least the time of the last event
 */
public record Handoff(long segmentId, long lastAppendTimeMicros, List<WriterEntry> writerEntries) {
    /** The size at which writer entries, whose number has no limit, continue in another message. */
    public static final int PAGE_BYTES = 4 << 20;
}
