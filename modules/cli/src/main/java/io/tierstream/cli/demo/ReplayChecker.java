package io.tierstream.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.bench.payload.TelemetryGenerator;
import io.tierstream.client.Event;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Checks that a replay has exactly the acknowledged events of one region, byte for byte and in order for each truck. */
final class ReplayChecker {
    private final Fleet fleet;
    private final int acknowledgedCount;
    private final TelemetryGenerator generator;
    private final Map<String, Integer> nextEventIndexByKey = new LinkedHashMap<>();
    private int checkedCount;

    /** Expects the events with an index below {@code acknowledgedCount} whose key starts with {@code keyPrefix}. */
    ReplayChecker(Fleet fleet, int acknowledgedCount, String keyPrefix) {
        this.fleet = fleet;
        this.acknowledgedCount = acknowledgedCount;
        generator = fleet.createGenerator();
        for (int truckIndex = 0; truckIndex < Fleet.TRUCK_COUNT; truckIndex++) {
            if (Fleet.KEYS.get(truckIndex).startsWith(keyPrefix)) {
                nextEventIndexByKey.put(Fleet.KEYS.get(truckIndex), truckIndex);
            }
        }
    }

    void checkEvent(Event event) throws IOException {
        String key = new String(Objects.requireNonNullElse(event.key(), new byte[0]), UTF_8);
        Integer eventIndex = nextEventIndexByKey.get(key);
        if (eventIndex == null || eventIndex >= acknowledgedCount) {
            throw new IOException("verification failed: the replay has an unexpected event of key=" + key);
        }
        if (!Arrays.equals(event.value(), fleet.generateValue(generator, eventIndex))) {
            throw new IOException("verification failed: event %d of key=%s differs from the one that was appended"
                    .formatted(eventIndex / Fleet.TRUCK_COUNT, key));
        }
        nextEventIndexByKey.put(key, eventIndex + Fleet.TRUCK_COUNT);
        checkedCount++;
    }

    /** Checks that no event is missing at the end of the replay, and returns the number of events. */
    int checkCompleteness() throws IOException {
        for (Map.Entry<String, Integer> truck : nextEventIndexByKey.entrySet()) {
            if (truck.getValue() < acknowledgedCount) {
                throw new IOException("verification failed: acknowledged event %d of key=%s is missing"
                        .formatted(truck.getValue() / Fleet.TRUCK_COUNT, truck.getKey()));
            }
        }
        return checkedCount;
    }
}
