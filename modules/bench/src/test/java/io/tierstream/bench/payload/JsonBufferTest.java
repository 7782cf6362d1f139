package io.tierstream.bench.payload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class JsonBufferTest {
    @Test
    void formatsNumbersAsTheStandardLibraryDoes() {
        var random = new SplittableRandom(1);
        var buffer = new JsonBuffer();

        for (int count = 0; count < 50_000; count++) {
            long value = random.nextLong() >> random.nextInt(1, Long.SIZE);
            int fractionDigitCount = random.nextInt(8);
            buffer.clear().appendDecimal(value, fractionDigitCount).appendHex((int) value);

            assertThat(new String(buffer.getBytes(), 0, buffer.getLength(), US_ASCII))
                    .isEqualTo(BigDecimal.valueOf(value, fractionDigitCount).toPlainString()
                            + HexFormat.of().toHexDigits((int) value));
        }
    }
}
