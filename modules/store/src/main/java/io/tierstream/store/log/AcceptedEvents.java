package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.SegmentWriter;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive event records in [{@code recordsIndex}, {@code endIndex}) of an append request that passed every check. It borrows
 * {@code buffer}.
 *
 * @param addedRange encloses the keys of these events that are outside the writer's own range; null if there are none
 * @param recordBytes the length of the records with plain values
 * @param sequencesIndex where {@code buffer} has the events' sequences, 8 bytes each. Only a session with fingerprints needs it.
 * @param dictionary that of the packed values, or null if there are none
 * @param kafkaBatch the batch from which the records were converted, if the journal should store that instead
 */
public record AcceptedEvents(
        Segment segment,
        SegmentWriter writer,
        @Nullable KeyRange addedRange,
        ByteBuf buffer,
        int recordsIndex,
        int endIndex,
        int recordBytes,
        int eventCount,
        long lastSequence,
        int sequencesIndex,
        @Nullable LoggedDictionary dictionary,
        @Nullable Bytes kafkaBatch) {}
