package io.tierstream.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed final state of a sealed segment, which its successors inherit.
 *
 * @param lastAppendTimeMicros the lower bound on the successors' append times; at least the time of the last event
 * @param partition null unless the stream is partitioned
 * @param counts null if the stream is partitioned
 * @param expiryHorizon the greatest sum of a stamp and a window among the anonymous entries that expired in the lineage
 */
public record Handoff(
        long segmentId,
        long lastAppendTimeMicros,
        List<WriterEntry> writerEntries,
        @Nullable PartitionState partition,
        int expiryHorizon,
        TopicCounts.@Nullable Parent counts) {
    /** The size at which writer entries, whose number has no limit, continue in another message. A page takes a loop about 2 ms. */
    public static final int PAGE_BYTES = 128 << 10;

    /** Creates the handoff of a stream that is not partitioned. */
    public Handoff(long segmentId, long lastAppendTimeMicros, List<WriterEntry> writerEntries) {
        this(segmentId, lastAppendTimeMicros, writerEntries, null, 0, null);
    }

    public Handoff withWriterEntries(List<WriterEntry> entries) {
        return new Handoff(segmentId, lastAppendTimeMicros, entries, partition, expiryHorizon, counts);
    }
}
