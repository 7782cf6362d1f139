package io.tierstream.store.catalog;

import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.model.Bytes;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest event of each key that a {@link KeyIndexPass} has read and not committed. One thread uses it at a time. */
final class KeyBatch {
    /** An estimate of the heap of a key's event and of its index change, besides the key's bytes in each. */
    private static final int ENTRY_BYTES = 320;

    private final Map<Bytes, LatestEvent> eventsByKey = new HashMap<>();
    private long byteCount;

    /**
     * Adds the events from {@code firstKey} on, in key order, until a new key finds the batch at {@code maxBytes}.
     *
     * @return that key, or null if all events have been added
     */
    @Nullable
    Bytes addEvents(Collection<LatestEvent> events, Bytes firstKey, long maxBytes) {
        List<LatestEvent> sortedEvents = events.stream()
                .filter(event -> event.key().compareTo(firstKey) >= 0)
                .sorted(Comparator.comparing(LatestEvent::key))
                .toList();
        for (LatestEvent event : sortedEvents) {
            if (!eventsByKey.containsKey(event.key())) {
                if (byteCount >= maxBytes) {
                    return event.key();
                }
                byteCount += ENTRY_BYTES + 2L * event.key().getLength();
            }
            eventsByKey.merge(event.key(), event, LatestEvent::selectLater);
        }
        return null;
    }

    Collection<LatestEvent> getEvents() {
        return eventsByKey.values();
    }
}
