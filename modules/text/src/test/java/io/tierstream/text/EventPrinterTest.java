package io.tierstream.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.client.EventWriter;
import io.tierstream.protocol.event.Header;
import io.tierstream.text.EventPrinter.Format;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventPrinterTest {
    private static final List<Event> EVENTS = List.of(
            new Event("é".getBytes(UTF_8), "a\"\n".getBytes(UTF_8), List.of(), EventWriter.NO_EVENT_TIME, 1, 2, 3),
            new Event(null, new byte[] {(byte) 0xff, 0}, List.of(new Header("h", null)), 1_000_000, 4, 5, 6));

    @Test
    void printsValuesUnchanged() throws IOException {
        assertThat(printEvents(Format.VALUE).toByteArray()).containsExactly('a', '"', '\n', '\n', 0xff, 0, '\n');
    }

    @Test
    void printsJsonWithBase64ForBytesThatAreNotUtf8() throws IOException {
        assertThat(printEvents(Format.JSON).toString(UTF_8)).isEqualTo("""
                {"key":"é","value":"a\\"\\n","append_time":"1970-01-01T00:00:00.000001Z","segment_id":2,"offset":3}
                {"key":null,"value_base64":"/wA=","append_time":"1970-01-01T00:00:00.000004Z",\
                "event_time":"1970-01-01T00:00:01.000000Z","segment_id":5,"offset":6,\
                "headers":[{"name":"h","value":null}]}
                """);
    }

    @Test
    void printsAppendTimesAcrossSeconds() throws IOException {
        var output = new ByteArrayOutputStream();
        var printer = new EventPrinter(output, Format.JSON);
        long[] timesMicros = {999_999, 1_000_000, 1_000_010, -1, 1_799_341_058_000_700L, 5};
        for (long timeMicros : timesMicros) {
            printer.printEvent(new Event(null, null, List.of(), EventWriter.NO_EVENT_TIME, timeMicros, 0, 0));
        }
        printer.flush();
        assertThat(output.toString(UTF_8))
                .containsSubsequence(Arrays.stream(timesMicros)
                        .mapToObj(EventPrinter::formatTime)
                        .toList());
    }

    private static ByteArrayOutputStream printEvents(Format format) throws IOException {
        var output = new ByteArrayOutputStream();
        var printer = new EventPrinter(output, format);
        for (Event event : EVENTS) {
            printer.printEvent(event);
        }
        printer.flush();
        return output;
    }
}
