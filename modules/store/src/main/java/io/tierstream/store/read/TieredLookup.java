package io.tierstream.store.read;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.state.Segment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Resolves a subscription whose segment or next event may be in the index. */
final class TieredLookup {
    private static final int MAX_SLICES_PER_MESSAGE = 256;

    private TieredLookup() {}

    /** Returns the message that ends {@code subscription}, or none if it continues in the log. */
    static CompletableFuture<Optional<Message>> findFinalMessage(Catalog catalog, Subscription subscription) {
        return catalog.loadSegment(subscription.getSegmentId()).thenCompose(loaded -> {
            if (loaded.isEmpty() || !subscription.needsTieredEvents(loaded.get())) {
                return CompletableFuture.completedFuture(loaded.map(subscription::findSegmentEnd));
            }
            Segment segment = loaded.get();
            return catalog.findSlices(
                            segment,
                            subscription.getOffset(),
                            subscription.getMinAppendTimeMicros(),
                            MAX_SLICES_PER_MESSAGE)
                    .thenApply(slices -> {
                        checkNoGap(subscription, segment, slices);
                        return Optional.of(new TieredSlices(segment.getId(), slices));
                    });
        });
    }

    /** Slices before the first one were skipped for their age, or dropped. A dropped slice ends before the start time. */
    private static void checkNoGap(Subscription subscription, Segment segment, List<Slice> slices) {
        boolean skipsEvents = slices.isEmpty() || slices.getFirst().firstOffset() > subscription.getOffset();
        if (slices.isEmpty() || (skipsEvents && subscription.getMinAppendTimeMicros() < segment.getStartMicros())) {
            throw new TierstreamException(
                    ErrorCode.DATA_EXPIRED,
                    "the events of stream=%s at offset=%d of segmentId=%d have been deleted; read from the stream's start again"
                            .formatted(segment.getStream().name(), subscription.getOffset(), segment.getId()));
        }
    }
}
