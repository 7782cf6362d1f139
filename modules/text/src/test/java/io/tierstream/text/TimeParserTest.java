package io.tierstream.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeParserTest {
    private static final Instant NOW = Instant.parse("2027-01-07T12:00:00Z");

    private final TimeParser parser = new TimeParser(ZoneId.of("America/Denver"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027-01-05T10:30:15Z            | 2027-01-05T10:30:15Z
            2027-01-05t10:30:15z            | 2027-01-05T10:30:15Z
            2027-01-05 10:30:15Z            | 2027-01-05T10:30:15Z
            2027-01-05T10:30Z               | 2027-01-05T10:30:00Z
            2027-01-05T10Z                  | 2027-01-05T10:00:00Z
            2027-01-05T10:30:15.123456789Z  | 2027-01-05T10:30:15.123456789Z
            2027-01-05T10:30:15,25+00:00    | 2027-01-05T10:30:15.250Z
            2027-01-05T10:30:15+05:30       | 2027-01-05T05:00:15Z
            2027-01-05T10:30:15+0530        | 2027-01-05T05:00:15Z
            2027-01-05T10:30:15-08          | 2027-01-05T18:30:15Z
            2027-01-05 10:30:15 -0800       | 2027-01-05T18:30:15Z
            2027-01-05 10:30:15 UTC         | 2027-01-05T10:30:15Z
            20270105T103015Z                | 2027-01-05T10:30:15Z
            2027-01-05T10:30:15             | 2027-01-05T17:30:15Z
            2027-07-05 10:30                | 2027-07-05T16:30:00Z
            2027-01-05                      | 2027-01-05T07:00:00Z
            now                             | 2027-01-07T12:00:00Z
            15m                             | 2027-01-07T11:45:00Z
            -15m                            | 2027-01-07T11:45:00Z
            1.5H ago                        | 2027-01-07T10:30:00Z
            2 d ago                         | 2027-01-05T12:00:00Z
            PT1H30M                         | 2027-01-07T10:30:00Z
            """)
    void parsesTimestampsAndDurationsAgo(String text, Instant expected) {
        assertThat(parser.parseTime(text).resolveTime(() -> NOW)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "01/02/2027",
                "2027-02-30",
                "2027-01-05T25:00Z",
                "2026-11-01 01:30",
                "2026-03-08 02:30",
                "1799323200",
                "1701051200",
                "15",
                "3M",
                "15 parsecs",
                "9999999999999d",
                "P9999999999999D",
                "yesterday"
            })
    void refusesInvalidAndAmbiguousText(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parser.parseTime(text))
                .withMessageContaining("'" + text + "'");
    }
}
