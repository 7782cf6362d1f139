package io.tierstream.protocol.model;

import java.util.List;

/**
 * The committed final state of a sealed segment, which its successors inherit.
 *
 * @param lastAppendTimeMicros the lower bound on the successors' append times; at least the time of the last event
 */
public record Handoff(long segmentId, long lastAppendTimeMicros, List<WriterEntry> writerEntries) {}
