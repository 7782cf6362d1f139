package io.tierstream.checker.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierstream.checker.history.Delivery;
import io.tierstream.checker.history.Position;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.Selection;
import io.tierstream.client.EventWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The text formats that the HTTP API and the command line share. */
final class JsonLines {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private JsonLines() {}

    static byte[] encodeEvents(List<EventSource.SentEvent> events) {
        var output = new ByteArrayOutputStream();
        for (EventSource.SentEvent event : events) {
            output.writeBytes(event.value());
            output.write('\n');
        }
        return output.toByteArray();
    }

    /** Returns the parameters of a read, under their names in the HTTP API. */
    static Map<String, String> encodeSelection(Selection selection) {
        Map<String, String> parameters = new TreeMap<>();
        if (!selection.keyText().isEmpty()) {
            parameters.put(selection.isExactKey() ? "key" : "key_prefix", selection.keyText());
        }
        if (selection.hasFromTime()) {
            parameters.put("from", RunClock.toInstant(selection.fromMicros()).toString());
        }
        if (selection.hasToTime()) {
            parameters.put("to", RunClock.toInstant(selection.toMicros()).toString());
        }
        return parameters;
    }

    static JsonNode parseLine(String line) {
        try {
            return MAPPER.readTree(line);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static Delivery decodeDelivery(String streamName, JsonNode line) {
        var metadata = new EventCodec.Metadata(
                line.has("event_time") ? parseMicros(line.path("event_time")) : EventWriter.NO_EVENT_TIME,
                line.path("headers")
                        .valueStream()
                        .map(header -> Map.entry(
                                header.path("name").asText(),
                                header.path("value").asText()))
                        .toList());
        var position = new Position.Native(
                line.path("segment_id").asLong(), line.path("offset").asLong(), parseMicros(line.path("append_time")));
        return EventCodec.decodeDelivery(
                streamName,
                line.path("key").asText(EventCodec.NULL_TEXT),
                line.path("value").isNull() ? null : line.path("value").asText().getBytes(UTF_8),
                metadata,
                position);
    }

    private static long parseMicros(JsonNode time) {
        return RunClock.toMicros(Instant.parse(time.asText()));
    }
}
