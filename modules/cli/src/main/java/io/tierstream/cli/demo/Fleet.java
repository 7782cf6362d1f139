package io.tierstream.cli.demo;

import io.tierstream.bench.payload.TelemetryGenerator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The demo's schedule of events, in which the trucks report in turn. It is a function of the event index, so the check of
 * a replay can generate every event again.
 *
 * @param startMillis the wall-clock time of event 0
 */
record Fleet(long seed, int eventsPerSecond, long startMillis) {
    static final List<String> REGIONS = List.of(
            "atlanta", "boston", "chicago", "dallas", "denver", "houston", "miami", "omaha", "phoenix", "seattle");
    static final int TRUCK_COUNT = 500;
    static final List<String> KEYS = IntStream.range(0, TRUCK_COUNT)
            .mapToObj(index -> REGIONS.get(index % REGIONS.size()) + "/truck-" + index)
            .toList();

    static int getTruckIndex(int eventIndex) {
        return eventIndex % TRUCK_COUNT;
    }

    /** Returns when an event is due, relative to event 0. */
    long getDueNanos(int eventIndex) {
        return eventIndex * 1_000_000_000L / eventsPerSecond;
    }

    TelemetryGenerator createGenerator() {
        return new TelemetryGenerator(seed, KEYS);
    }

    /** Returns the value of an event. {@code generator} must have produced exactly the earlier events of its truck. */
    byte[] generateValue(TelemetryGenerator generator, int eventIndex) {
        return generator.generateEvent(getTruckIndex(eventIndex), startMillis + getDueNanos(eventIndex) / 1_000_000);
    }
}
