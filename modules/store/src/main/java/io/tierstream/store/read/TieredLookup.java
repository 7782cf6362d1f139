package io.tierstream.store.read;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.model.EventTimeRanges;
import io.tierstream.protocol.model.Slice;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.RetentionState;
import io.tierstream.store.state.Segment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Resolves a subscription whose segment or next event may be in the index, or may have been removed. */
final class TieredLookup {
    private static final int MAX_SLICES_PER_MESSAGE = 256;

    /**
     * The outcome of a lookup.
     *
     * @param segments the subscription's segment, if it exists
     * @param finalMessage null if the subscription continues in the log
     */
    record Result(List<Segment> segments, @Nullable Message finalMessage) {}

    private TieredLookup() {}

    static CompletableFuture<Result> resolveSubscription(
            ContainerState state, Catalog catalog, Subscription subscription) {
        long segmentId = subscription.getSegmentId();
        return catalog.loadSegment(segmentId).thenCompose(loaded -> {
            List<Segment> segments = loaded.stream().toList();
            if (state.isRemoved(segmentId, loaded.orElse(null))) {
                return CompletableFuture.completedFuture(
                        new Result(segments, Failure.of(RetentionState.createRemovedException(segmentId))));
            }
            if (loaded.isEmpty() || !subscription.needsTieredEvents(loaded.get())) {
                return CompletableFuture.completedFuture(new Result(
                        segments, loaded.map(subscription::findSegmentEnd).orElse(null)));
            }
            return findSlices(catalog, loaded.get(), subscription)
                    .thenApply(slices -> new Result(segments, createSlicesMessage(subscription, loaded.get(), slices)));
        });
    }

    private static CompletableFuture<List<Slice>> findSlices(
            Catalog catalog, Segment segment, Subscription subscription) {
        EventTimeRanges.Range eventTimes = subscription.getEventTimes();
        return eventTimes == null
                ? catalog.findSlices(
                        segment,
                        subscription.getOffset(),
                        subscription.getMinAppendTimeMicros(),
                        MAX_SLICES_PER_MESSAGE)
                : EventTimeSearch.findSlices(catalog, segment, subscription, eventTimes, MAX_SLICES_PER_MESSAGE);
    }

    /**
     * Slices before the first one were skipped for their age, or dropped. A dropped slice ends before the start time.
     */
    private static Message createSlicesMessage(Subscription subscription, Segment segment, List<Slice> slices) {
        if (slices.isEmpty()
                || subscription.needsExpiredEvent(segment, slices.getFirst().lastAppendTimeMicros())
                || (slices.getFirst().firstOffset() > subscription.getOffset()
                        && subscription.getMinAppendTimeMicros() < segment.getStartMicros()
                        && slices.getFirst().mayFollowEventFrom(subscription.getMinAppendTimeMicros()))) {
            return subscription.createExpiredFailure(segment);
        }
        return new TieredSlices(segment.getId(), slices, segment.getStartMicros());
    }
}
