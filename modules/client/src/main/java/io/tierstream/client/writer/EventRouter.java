package io.tierstream.client.writer;

import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.KeyPrefix;
import io.tierstream.protocol.model.KeyRouter;
import io.tierstream.protocol.model.Routing;

/** Finds the segment of an encoded event, using one scratch array for all writers of an event loop. */
final class EventRouter {
    private final byte[] routingBytes = new byte[Routing.MAX_ROUTING_BYTES];
    private final KeyPrefix prefix = new KeyPrefix();

    int findIntervalIndex(SegmentMap segments, KeyRouter routing, byte[] record) {
        int length = routing.copyRoutingBytes(
                record, EventRecord.getKeyIndex(0), EventRecord.getKeyLength(record), routingBytes);
        prefix.loadKey(routingBytes, length);
        return segments.findIntervalIndex(prefix, routingBytes, length);
    }
}
