package io.tierstream.bench.payload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;

class RandomFillerTest {
    @Test
    void consecutiveValuesAreIncompressible() {
        byte[] value = new byte[100];
        byte[] values = new byte[value.length * 10_000];
        var filler = new RandomFiller(1, value);
        for (int index = 0; index < 10_000; index++) {
            filler.fillValue(index);
            System.arraycopy(value, 0, values, index * value.length, value.length);
        }

        try (var deflater = new Deflater(Deflater.BEST_COMPRESSION)) {
            deflater.setInput(values);
            deflater.finish();
            assertThat(deflater.deflate(new byte[2 * values.length])).isGreaterThanOrEqualTo(values.length);
        }
    }
}
