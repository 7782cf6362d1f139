package io.tierstream.bench.payload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TelemetryGeneratorTest {
    private static final List<String> KEYS = List.of("region-0/truck-1", "région \"1\"/truck-2");

    @Test
    void generatesJsonOfAboutOneKilobyteWhoseReadingsDrift() throws IOException {
        var generator = new TelemetryGenerator(7, KEYS);
        var mapper = new ObjectMapper();
        JsonNode previous = mapper.readTree(generator.generateEvent(1, 0));
        for (int sequence = 1; sequence < 1000; sequence++) {
            byte[] event = generator.generateEvent(1, sequence);
            JsonNode current = mapper.readTree(event);
            assertThat(event.length).isBetween(900, 1100);
            assertThat(current.get("truck").asText()).isEqualTo(KEYS.get(1));
            assertThat(current.get("sequence").asInt()).isEqualTo(sequence);
            assertThat(current.at("/motion/accel_x").asDouble())
                    .isCloseTo(previous.at("/motion/accel_x").asDouble(), within(0.121));
            previous = current;
        }
    }

    @Test
    void reproducesATruckInAnyInterleavingOnlyWithTheSameSeed() {
        var interleaved = new TelemetryGenerator(7, KEYS);
        var isolated = new TelemetryGenerator(7, KEYS);
        var otherSeed = new TelemetryGenerator(8, KEYS);
        for (int timeMillis = 0; timeMillis < 100; timeMillis++) {
            interleaved.generateEvent(1, timeMillis);
            assertThat(interleaved.generateEvent(0, timeMillis))
                    .isEqualTo(isolated.generateEvent(0, timeMillis))
                    .isNotEqualTo(otherSeed.generateEvent(0, timeMillis));
        }
    }
}
