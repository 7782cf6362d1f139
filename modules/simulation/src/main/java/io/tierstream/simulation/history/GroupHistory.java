package io.tierstream.simulation.history;

import io.tierstream.client.Event;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** What the members of one reader group, which starts at the start of its stream, received, processed and committed. */
public final class GroupHistory {
    final List<Delivery> deliveries = new ArrayList<>();

    private final History history;
    private final BitSet processedEventIds = new BitSet();

    /** One event that a poll returned to the member with {@code memberId}. */
    public static final class Delivery {
        final long memberId;
        final Event event;
        final long tick;
        long processedTick = History.NEVER;
        boolean committed;

        private Delivery(long memberId, Event event, long tick) {
            this.memberId = memberId;
            this.event = event;
            this.tick = tick;
        }

        @Override
        public String toString() {
            return "segmentId=%d offset=%d to memberId=%d at tick=%d"
                    .formatted(event.segmentId(), event.offset(), memberId, tick);
        }
    }

    GroupHistory(History history) {
        this.history = history;
    }

    public Delivery recordDelivery(long memberId, Event event) {
        var delivery = new Delivery(memberId, event, history.advanceTick());
        deliveries.add(delivery);
        return delivery;
    }

    /** Records that the application is about to declare {@code processed} as processed. */
    public void recordProcessed(List<Delivery> processed) {
        for (Delivery delivery : processed) {
            delivery.processedTick = history.advanceTick();
            processedEventIds.set(Math.max(EventContent.parseEventId(delivery.event), 0));
        }
    }

    /** Records that a commit of {@code memberId} succeeded. It does not cover deliveries of an expired session. */
    public void recordCommitted(long memberId, List<Delivery> processed) {
        processed.stream()
                .filter(delivery -> delivery.memberId == memberId)
                .forEach(delivery -> delivery.committed = true);
    }

    public boolean hasProcessedAllAcknowledgedEvents() {
        return history.getAppends().stream()
                .allMatch(append -> !append.isAcknowledged() || processedEventIds.get(append.eventId));
    }

    public boolean hasProcessed(Event event) {
        return processedEventIds.get(Math.max(EventContent.parseEventId(event), 0));
    }
}
