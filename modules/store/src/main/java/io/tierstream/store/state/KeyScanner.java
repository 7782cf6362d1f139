package io.tierstream.store.state;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyPrefix;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.KeyRouter;
import io.tierstream.protocol.model.Routing;
import java.util.Objects;

/** Compares the keys of event records with ranges of routing bytes, without allocating for each event. */
public final class KeyScanner {
    private final byte[] routingBytes = new byte[Routing.MAX_ROUTING_BYTES];
    private final KeyPrefix prefix = new KeyPrefix();
    private int length;

    /** Makes the record at {@code recordIndex} the subject of the following calls. */
    public void loadKey(KeyRouter routing, ByteBuf buffer, int recordIndex) {
        length = routing.copyRoutingBytes(
                buffer,
                EventRecord.getKeyIndex(recordIndex),
                EventRecord.getKeyLength(buffer, recordIndex),
                routingBytes);
    }

    public boolean isKeyIn(KeyRange range) {
        return range.contains(routingBytes, length);
    }

    public Bytes copyKey() {
        return Bytes.copyOf(routingBytes, length);
    }

    /**
     * Returns the smallest range that encloses the own range of {@code writer} and the keys of at least one record. It is the same instance
     * when no key lies outside it.
     */
    public KeyRange extendRange(
            SegmentWriter writer, KeyRouter routing, ByteBuf buffer, int recordsIndex, int endIndex) {
        KeyRange extended = writer.getOwnRange();
        for (int index = recordsIndex; index < endIndex; index += EventRecord.getLength(buffer, index)) {
            loadKey(routing, buffer, index);
            if (extended == null) {
                extended = KeyRange.ofKey(copyKey());
            } else if (!isKeyIn(extended, writer)) {
                Bytes key = copyKey();
                extended = key.compareTo(extended.start()) < 0
                        ? new KeyRange(key, extended.end())
                        : new KeyRange(extended.start(), key.getSuccessor());
            }
        }
        return Objects.requireNonNull(extended);
    }

    /** Tries the prefixes that {@code writer} holds of its own range first, since the bounds of {@code range} are rarely cached. */
    private boolean isKeyIn(KeyRange range, SegmentWriter writer) {
        prefix.loadKey(routingBytes, length);
        return (writer.hasOwnRange(range) && writer.isInOwnRange(prefix)) || isKeyIn(range);
    }
}
