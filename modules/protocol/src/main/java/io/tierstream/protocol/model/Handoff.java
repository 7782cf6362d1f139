package io.tierstream.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed final state of a sealed segment, which its successors inherit.
 *
 * @param lastAppendTimeMicros the lower bound on the successors' append times; at least the time of the last event
 * @param partition null unless the stream is partitioned
 */
public record Handoff(
        long segmentId,
        long lastAppendTimeMicros,
        List<WriterEntry> writerEntries,
        @Nullable PartitionState partition) {
    /** The size at which writer entries, whose number has no limit, continue in another message. */
    public static final int PAGE_BYTES = 4 << 20;

    /** Creates the handoff of a stream that is not partitioned. */
    public Handoff(long segmentId, long lastAppendTimeMicros, List<WriterEntry> writerEntries) {
        this(segmentId, lastAppendTimeMicros, writerEntries, null);
    }

    public Handoff withWriterEntries(List<WriterEntry> entries) {
        return new Handoff(segmentId, lastAppendTimeMicros, entries, partition);
    }
}
