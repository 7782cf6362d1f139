package io.tierstream.simulation.history;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.model.Bytes;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One lookup of the latest events of a key or prefix, and its check against the final read. */
public final class LatestRead {
    private final ReadOperation read;

    LatestRead(History history, ReaderOptions options) {
        this.read = new ReadOperation(history, "latest", options);
    }

    public void recordEvent(Event event) {
        read.recordEvent(event);
    }

    public void recordEnd() {
        read.recordEnd();
    }

    /** Throws the first {@link Violation} among the lookups of {@code history}, whose reads have passed their check. */
    public static void checkHistory(History history) {
        var stream = new StoredStream(history.getAppends(), history.getReads().getLast().events);
        history.getLatestReads().forEach(latest -> latest.checkEvents(stream));
    }

    /** An unfinished lookup is checked up to its last key. */
    private void checkEvents(StoredStream stream) {
        NavigableMap<Bytes, StoredEvent> foundByKey = new TreeMap<>();
        for (Event event : read.events) {
            StoredEvent stored = stream.getEvent(EventContent.parseEventId(event));
            Bytes key = stored.append().getContent().getOrderingKey();
            if (!stored.append().getContent().matchesEvent(event)
                    || !stored.equals(new StoredEvent(
                            stored.append(), event.segmentId(), event.offset(), event.appendTimeMicros()))) {
                throw new Violation(
                        Violation.Kind.UNKNOWN_EVENT, "%s returned %s for %s".formatted(read, event, stored));
            } else if (!read.selectsKey(key)) {
                throw new Violation(Violation.Kind.EXCLUDED_EVENT, "%s returned %s".formatted(read, stored));
            } else if (foundByKey.ceilingKey(key) != null) {
                throw new Violation(
                        Violation.Kind.WRONG_ORDER, "%s returned %s out of key order".formatted(read, stored));
            }
            foundByKey.put(key, stored);
        }
        stream.getEventsByKey().forEach((key, events) -> {
            if (read.selectsKey(key) && (read.ended || foundByKey.ceilingKey(key) != null)) {
                StoredEvent found = foundByKey.get(key);
                for (StoredEvent later : events.subList(events.indexOf(found) + 1, events.size())) {
                    if (later.append().getConfirmedTick() < read.startTick) {
                        throw new Violation(
                                Violation.Kind.SKIPPED_EVENT,
                                "%s returned %s instead of %s".formatted(read, found, later));
                    }
                }
            }
        });
    }
}
