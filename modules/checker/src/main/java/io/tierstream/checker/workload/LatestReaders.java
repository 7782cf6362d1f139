package io.tierstream.checker.workload;

import io.tierstream.checker.history.Delivery;
import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.Selection;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.ReaderOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Looks up the latest events of keys, through the Java client and HTTP. */
final class LatestReaders {
    /** All keys except the null and the empty one, which a lookup treats as one. */
    static final Selection ALL_REGIONS = Selection.ALL.withKeys(EventSource.COMMON_KEY_PREFIX, false);

    private LatestReaders() {}

    static void lookUpRandomKeys(ClientContext context) {
        Selection chosen = Selections.chooseKeys(context);
        lookUpKeys(context, chosen.keyText().isEmpty() ? ALL_REGIONS : chosen);
    }

    static ReadHistory lookUpKeys(ClientContext context, Selection selection) {
        long requestMicros = RunClock.getMicros();
        List<Delivery> deliveries = context.random().nextInt(3) == 0
                ? HttpClients.fetchLatestEvents(context, selection)
                : fetchEvents(context, selection).stream()
                        .map(event -> EventCodec.decodeDelivery(context.getStreamName(), event))
                        .toList();
        Interval lookup = RunClock.getIntervalSince(requestMicros);
        ReadHistory read = context.stream().addRead(context.name(), ReadHistory.Kind.LATEST, selection, lookup);
        deliveries.forEach(delivery -> read.recordDelivery(delivery, lookup));
        read.recordEnd(lookup);
        List<Delivery> misorderedDeliveries = IntStream.range(1, deliveries.size())
                .filter(index -> deliveries
                                .get(index - 1)
                                .key()
                                .compareTo(deliveries.get(index).key())
                        >= 0)
                .mapToObj(deliveries::get)
                .toList();
        context.history()
                .recordObservation(
                        Promise.EXACT_SELECTION,
                        "repeated or unsorted keys in the latest events of stream=" + context.getStreamName(),
                        List.of(),
                        misorderedDeliveries);
        return read;
    }

    private static List<Event> fetchEvents(ClientContext context, Selection selection) {
        if (selection.isExactKey()) {
            return context.client().findLatestEvent(context.getStreamName(), selection.keyText()).stream()
                    .toList();
        }
        List<Event> events = new ArrayList<>();
        try (EventReader reader = context.client()
                .createLatestReader(
                        context.getStreamName(), ReaderOptions.DEFAULT.withKeyPrefix(selection.keyText()))) {
            while (!reader.isEndOfStream()) {
                events.addAll(reader.poll(Duration.ofSeconds(1)));
            }
        }
        return events;
    }
}
