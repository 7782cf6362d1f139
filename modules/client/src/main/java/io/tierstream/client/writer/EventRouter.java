package io.tierstream.client.writer;

import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.KeyRouter;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;

/** Finds the segment of an encoded event, using one scratch array for all writers of an event loop. */
final class EventRouter {
    private final byte[] routingBytes = new byte[Routing.MAX_ROUTING_BYTES];

    SegmentInfo findSegment(SegmentMap segments, KeyRouter routing, byte[] record) {
        int length = routing.copyRoutingBytes(
                record, EventRecord.getKeyIndex(0), EventRecord.getKeyLength(record), routingBytes);
        return segments.findSegment(routingBytes, length);
    }
}
