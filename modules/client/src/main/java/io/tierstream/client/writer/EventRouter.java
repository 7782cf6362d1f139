package io.tierstream.client.writer;

import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.KeyPrefix;
import io.tierstream.protocol.model.KeyRouter;
import io.tierstream.protocol.model.Routing;

/** Finds the segment of an encoded event. It holds a scratch array, and so is confined to one thread. */
final class EventRouter {
    private final byte[] routingBytes = new byte[Routing.MAX_ROUTING_BYTES];
    private final KeyPrefix prefix = new KeyPrefix();

    /** Returns the interval of the record at {@code index}. */
    int findIntervalIndex(SegmentMap segments, KeyRouter routing, byte[] array, int index) {
        int length = routing.copyRoutingBytes(
                array, EventRecord.getKeyIndex(index), EventRecord.getKeyLength(array, index), routingBytes);
        prefix.loadKey(routingBytes, length);
        return segments.findIntervalIndex(prefix, routingBytes, length);
    }
}
