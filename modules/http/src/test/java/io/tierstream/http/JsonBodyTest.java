package io.tierstream.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class JsonBodyTest {
    @Test
    void fieldNamesOfEarlierBodiesDoNotAffectALaterOne() {
        for (int index = 0; index < 20_000; index++) {
            String name = "cell_voltage_p%02d_m%02d_c%02d".formatted(index / 256, index / 16 % 16, index % 16);

            var body = new JsonBody("{\"%s\":1}".formatted(name).getBytes(UTF_8), List.of(name));

            assertThat(body.findInteger(name, 0, 1)).isEqualTo(1);
        }
    }
}
