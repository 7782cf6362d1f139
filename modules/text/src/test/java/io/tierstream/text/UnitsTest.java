package io.tierstream.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
    @ParameterizedTest
    @CsvSource({"17,17", "256MiB,268435456", "' 256 mib ',268435456", "4MB,4000000", "1.5KiB,1536", "2TB,2000000000000"
    })
    void parsesSizesAndRates(String text, long expectedBytes) {
        assertThat(Units.parseBytes(text)).isEqualTo(expectedBytes);
        assertThat(Units.parseBytesPerSecond(text.strip() + "/S")).isEqualTo(expectedBytes);
        assertThat(Units.parseBytes(Units.formatBytes(expectedBytes))).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @CsvSource({"0,PT0S", "300ms,PT0.3S", "1.5S,PT1.5S", "5m,PT5M", "2 h,PT2H", "730d,P730D"})
    void parsesDurations(String text, Duration expected) {
        assertThat(Units.parseDuration(text)).isEqualTo(expected);
        assertThat(Units.parseDuration(Units.formatDuration(expected))).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "MiB", "-1MiB", "256M", "1,5GB", "4MB/s", "1e9", "9999999TiB"})
    void refusesAnInvalidSizeByQuotingIt(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Units.parseBytes(text))
                .withMessageContaining("'" + text + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "300", "-1s", "6M", "2y", "999999d"})
    void refusesAnInvalidOrAmbiguousDurationByQuotingIt(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Units.parseDuration(text))
                .withMessageContaining("'" + text + "'");
    }

    @Test
    void formatsInTheLargestExactUnit() {
        assertThat(Units.formatBytes(256 << 20)).isEqualTo("256MiB");
        assertThat(Units.formatBytes(4_000_000)).isEqualTo("4MB");
        assertThat(Units.formatDuration(Duration.ofMillis(1_500))).isEqualTo("1500ms");
    }

    @Test
    void formatsADurationThatExceedsTheRangeOfNanoseconds() {
        assertThat(Units.formatDuration(Duration.ofMillis(Long.MAX_VALUE))).isEqualTo(Long.MAX_VALUE + "ms");
        assertThat(Units.formatDuration(Duration.ofDays(200_000))).isEqualTo("200000d");
    }
}
