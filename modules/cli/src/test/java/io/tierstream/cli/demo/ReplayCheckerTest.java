package io.tierstream.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tierstream.bench.payload.TelemetryGenerator;
import io.tierstream.client.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayCheckerTest {
    private static final Fleet FLEET = new Fleet(7, 1000, 0);
    private static final int ACKNOWLEDGED_COUNT = 3 * Fleet.TRUCK_COUNT;
    private static final int REGION_TRUCK_COUNT = Fleet.TRUCK_COUNT / Fleet.REGIONS.size();
    private static final String KEY_PREFIX = "denver/";

    private final List<Event> replay = generateReplay();

    @Test
    void acceptsTheAcknowledgedEventsOfTheRegion() throws IOException {
        assertThat(checkReplay()).isEqualTo(3 * REGION_TRUCK_COUNT);
    }

    @Test
    void rejectsALostEvent() {
        replay.removeLast();
        assertThatIOException().isThrownBy(this::checkReplay).withMessageContaining("is missing");
    }

    @Test
    void rejectsADuplicate() {
        replay.add(replay.getLast());
        assertThatIOException().isThrownBy(this::checkReplay).withMessageContaining("unexpected event");
    }

    @Test
    void rejectsReorderingWithinAKey() {
        Collections.swap(replay, 0, REGION_TRUCK_COUNT);
        assertThatIOException().isThrownBy(this::checkReplay).withMessageContaining("differs");
    }

    @Test
    void rejectsAChangedByte() {
        replay.getFirst().value()[500]++;
        assertThatIOException().isThrownBy(this::checkReplay).withMessageContaining("differs");
    }

    private int checkReplay() throws IOException {
        var checker = new ReplayChecker(FLEET, ACKNOWLEDGED_COUNT, KEY_PREFIX);
        for (Event event : replay) {
            checker.checkEvent(event);
        }
        return checker.checkCompleteness();
    }

    private static List<Event> generateReplay() {
        TelemetryGenerator generator = FLEET.createGenerator();
        List<Event> events = new ArrayList<>();
        for (int index = 0; index < ACKNOWLEDGED_COUNT; index++) {
            String key = Fleet.KEYS.get(Fleet.getTruckIndex(index));
            byte[] value = FLEET.generateValue(generator, index);
            if (key.startsWith(KEY_PREFIX)) {
                events.add(new Event(key.getBytes(UTF_8), value, List.of(), 0, 0, 0, index));
            }
        }
        return events;
    }
}
