package io.tierstream.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventTimeFieldTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "2027-01-07T12:30:00.1234569Z"   |    | 2027-01-07T12:30:00.123456Z
            "2027-01-07 05:30:00"            |    | 2027-01-07T12:30:00Z
            "20270107T133000+0100"           | MS | 2027-01-07T12:30:00Z
            1799325000.25                    | S  | 2027-01-07T12:30:00.250Z
            1.799325E12                      | MS | 2027-01-07T12:30:00Z
            "1799325000000001"               | US | 2027-01-07T12:30:00.000001Z
            -0.5                             | US | 1969-12-31T23:59:59.999999Z
            """)
    void parsesTimestampsAndNumbers(String json, EventTimeField.Unit unit, Instant expected) throws IOException {
        assertThat(Instant.EPOCH.plus(parseLine(json, unit).eventTimeMicros(), ChronoUnit.MICROS))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1799325000            |    | is '1799325000', and a number needs --unit with s, ms or us
            1799325000000         | S  | which with --unit=s is outside the years 1 to 9999
            1e999999999           | S  | must be ISO 8601
            "01/02/2027"          |    | is '01/02/2027', and must be ISO 8601
            "15m"                 |    | must be ISO 8601
            "2027-02-30"          |    | must be ISO 8601
            "2027-11-07T01:30:00" |    | repeated by a clock change in zone=America/Denver
            null                  | MS | must be a string or a number
            """)
    void namesTheLineAndTheValueOfAnInvalidTime(String json, EventTimeField.Unit unit, String expectedMessage) {
        assertThatThrownBy(() -> parseLine(json, unit))
                .isInstanceOf(InvalidLineException.class)
                .hasMessageContainingAll("line 7", "--field 'meta.time'", expectedMessage);
    }

    private static LineEvent parseLine(String json, EventTimeField.Unit unit) throws IOException {
        var timeParser = new TimeParser(ZoneId.of("America/Denver"));
        var field = new EventTimeField("meta.time", unit, timeParser, "--field", "--unit");
        String line = "{\"meta\":{\"id\":1,\"time\":%s}}".formatted(json);
        return new LineParser(null, "meta.id", null, field).parseLine(new Line(7, line.getBytes(UTF_8)));
    }
}
