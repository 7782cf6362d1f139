package io.tierstream.protocol.model;

import java.util.List;

/** The committed final state of a sealed segment, which its successors inherit. */
public record Handoff(long segmentId, long lastAppendTimeMicros, List<WriterEntry> writerEntries) {}
