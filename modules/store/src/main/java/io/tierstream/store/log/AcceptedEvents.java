package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.SegmentWriter;

/**
 * Consecutive event records of an append request that passed every check. It borrows {@code buffer}.
 *
 * @param extendedRange the writer's own range, extended by the keys of these events
 */
public record AcceptedEvents(
        Segment segment,
        SegmentWriter writer,
        KeyRange extendedRange,
        ByteBuf buffer,
        int recordsIndex,
        int recordBytes,
        int eventCount,
        long lastSequence) {}
