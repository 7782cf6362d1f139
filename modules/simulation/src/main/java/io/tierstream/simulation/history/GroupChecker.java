package io.tierstream.simulation.history;

import io.tierstream.client.Event;
import io.tierstream.simulation.history.GroupHistory.Delivery;
import io.tierstream.simulation.history.Violation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks a {@link GroupHistory}, whose group has read to the end, against the stored stream. */
final class GroupChecker {
    private final StoredStream stream;
    private final Map<Position, StoredEvent> storedEvents = new LinkedHashMap<>();
    private final Map<Position, List<Delivery>> deliveries = new HashMap<>();
    private final Map<Long, Long> endOffsets = new HashMap<>();

    private record Position(long segmentId, long offset) {}

    private GroupChecker(StoredStream stream) {
        this.stream = stream;
        stream.getEventsByKey().values().stream().flatMap(List::stream).forEach(stored -> {
            storedEvents.put(new Position(stored.segmentId(), stored.offset()), stored);
            endOffsets.merge(stored.segmentId(), stored.offset() + 1, Math::max);
        });
    }

    /** Throws the first {@link Violation} in {@code group}. */
    static void checkGroup(GroupHistory group, StoredStream stream) {
        var checker = new GroupChecker(stream);
        group.deliveries.forEach(checker::checkDelivery);
        checker.storedEvents.forEach(checker::checkProcessed);
    }

    private void checkDelivery(Delivery delivery) {
        Event event = delivery.event;
        var position = new Position(event.segmentId(), event.offset());
        StoredEvent stored = storedEvents.get(position);
        if (stored == null || !stored.append().getContent().matchesEvent(event)) {
            throw new Violation(Kind.UNKNOWN_EVENT, "the group delivered other bytes than stored: " + delivery);
        }
        checkOrder(delivery);
        checkRedelivery(delivery, getDeliveries(position));
        deliveries.computeIfAbsent(position, _ -> new ArrayList<>()).add(delivery);
    }

    /**
     * A member continues its own deliveries of a segment, or those that another has processed, and a segment starts after
     * its ancestors are processed. Together these put the first deliveries of each key in stored order.
     */
    private void checkOrder(Delivery delivery) {
        Event event = delivery.event;
        if (event.offset() > 0) {
            if (getDeliveries(new Position(event.segmentId(), event.offset() - 1)).stream()
                    .noneMatch(previous ->
                            previous.memberId == delivery.memberId || previous.processedTick < delivery.tick)) {
                throw new Violation(Kind.WRONG_ORDER, "the previous offset was not processed before " + delivery);
            }
            return;
        }
        for (long ancestorId : stream.getAncestors(event.segmentId())) {
            var lastPosition = new Position(ancestorId, Objects.requireNonNull(endOffsets.get(ancestorId)) - 1);
            if (getDeliveries(lastPosition).stream().noneMatch(last -> last.processedTick < delivery.tick)) {
                throw new Violation(
                        Kind.EARLY_SUCCESSOR, "%s was not processed before %s".formatted(lastPosition, delivery));
            }
        }
    }

    /** A member that closes commits everything, so an event is repeated only if one ended without committing it. */
    private static void checkRedelivery(Delivery delivery, List<Delivery> earlierDeliveries) {
        for (Delivery earlier : earlierDeliveries) {
            if (earlier.memberId == delivery.memberId || (earlier.committed && delivery.committed)) {
                throw new Violation(
                        Kind.DUPLICATE_EVENT, "the group delivered %s, and again %s".formatted(earlier, delivery));
            }
        }
    }

    private void checkProcessed(Position position, StoredEvent stored) {
        if (getDeliveries(position).stream().allMatch(delivery -> delivery.processedTick == History.NEVER)) {
            throw new Violation(Kind.SKIPPED_EVENT, "no member of the group processed " + stored);
        }
    }

    private List<Delivery> getDeliveries(Position position) {
        return deliveries.getOrDefault(position, List.of());
    }
}
