package io.tierstream.store.catalog;

import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.model.Bytes;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/** The latest event of each key that a {@link KeyIndexPass} has read and not committed. One thread uses it at a time. */
final class KeyBatch {
    /** An estimate of the heap of a key's event and of its index change, besides the key's bytes in each. */
    private static final int ENTRY_BYTES = 320;

    private final Map<Bytes, LatestEvent> eventsByKey = new HashMap<>();
    private long byteCount;

    /** Adds {@code events} until the batch has {@code maxBytes}. Returns whether any remain. */
    boolean addEvents(Iterator<LatestEvent> events, long maxBytes) {
        while (events.hasNext() && byteCount < maxBytes) {
            LatestEvent event = events.next();
            int previousCount = eventsByKey.size();
            eventsByKey.merge(event.key(), event, LatestEvent::selectLater);
            if (eventsByKey.size() > previousCount) {
                byteCount += ENTRY_BYTES + 2L * event.key().getLength();
            }
        }
        return events.hasNext();
    }

    /** The map's table can be among the collector's old objects, where it would keep the events alive. */
    void clear() {
        eventsByKey.clear();
        byteCount = 0;
    }

    Collection<LatestEvent> getEvents() {
        return eventsByKey.values();
    }
}
