package io.tierstream.checker.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.checker.cluster.Endpoints;
import io.tierstream.checker.history.Delivery;
import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.Selection;
import io.tierstream.protocol.model.ErrorCode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Appends and reads through the HTTP API. Each request goes to a random node. */
final class HttpClients {
    /** Shorter than most faults, so that a request is repeated on another node while the first one still runs. */
    private static final int TIMEOUT_MILLIS = 5_000;

    private HttpClients() {}

    static void sendBatch(ClientContext context, String writerId, List<EventSource.SentEvent> events) {
        postEvents(
                context,
                Map.of(
                        "key_field",
                        EventCodec.KEY_FIELD,
                        "sequence_field",
                        EventCodec.SEQUENCE_FIELD,
                        "writer_id",
                        writerId),
                events);
    }

    /** Sends one event without a writer id, and returns its key, which is new. */
    static String sendAnonymousEvent(ClientContext context) {
        var event = new EventSource(context.stream(), context.random(), 1, EventCodec.MetadataKind.NONE)
                .createEvent(RunClock.getMicros());
        postEvents(context, Map.of("key_field", EventCodec.KEY_FIELD), List.of(event));
        event.recordAcknowledgement();
        return event.key().getKey();
    }

    private static void postEvents(
            ClientContext context, Map<String, String> parameters, List<EventSource.SentEvent> events) {
        HttpURLConnection connection = createConnection(context, parameters);
        try {
            connection.setDoOutput(true);
            byte[] body = JsonLines.encodeEvents(events);
            // Outside streaming mode, the JDK silently repeats a POST whose connection closes before the response.
            connection.setFixedLengthStreamingMode(body.length);
            connection.getOutputStream().write(body);
            JsonNode result =
                    JsonLines.parseLine(new String(openResponse(connection).readAllBytes(), UTF_8));
            context.history()
                    .recordObservation(
                            Promise.METADATA,
                            "acknowledged_count of an HTTP append",
                            events.size(),
                            result.path("acknowledged_count").asInt());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            connection.disconnect();
        }
    }

    /** Reads a random selection. After a disconnection, it continues from the last cut on any node. */
    static void readRandomSelection(ClientContext context) {
        Selection selection = Selections.chooseKeysAndTimes(context);
        Map<String, String> parameters = JsonLines.encodeSelection(selection);
        parameters.put("cuts", "true");
        var attempt = new ReadAttempt(context, selection);
        while (context.isRunning()) {
            long requestMicros = RunClock.getMicros();
            HttpURLConnection connection = createConnection(context, parameters);
            try (var lines = new BufferedReader(new InputStreamReader(openResponse(connection), UTF_8))) {
                Interval opening = RunClock.getIntervalSince(requestMicros);
                ReadHistory read = attempt.getOrAddRead(ReadHistory.Kind.READER, opening);
                recordLines(context, lines, read, cut -> parameters.put("from", cut));
                read.recordEnd(opening);
                return;
            } catch (IOException exception) {
                context.recordFailure(new UncheckedIOException(exception));
                RunClock.sleepMillis(200);
            } catch (RequestException exception) {
                throw attempt.recordExpiry(exception);
            } finally {
                connection.disconnect();
            }
        }
    }

    static List<Delivery> fetchLatestEvents(ClientContext context, Selection selection) {
        Map<String, String> parameters = JsonLines.encodeSelection(selection);
        parameters.put("latest", "true");
        HttpURLConnection connection = createConnection(context, parameters);
        try (var lines = new BufferedReader(new InputStreamReader(openResponse(connection), UTF_8))) {
            List<Delivery> deliveries = new ArrayList<>();
            for (String text : lines.readAllLines()) {
                JsonNode line = JsonLines.parseLine(text);
                if (line.has("error")) {
                    throw createError(line);
                }
                deliveries.add(JsonLines.decodeDelivery(context.getStreamName(), line));
            }
            return deliveries;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            connection.disconnect();
        }
    }

    /** Records events when a cut follows them, because a read from the last cut repeats the others. */
    private static void recordLines(
            ClientContext context, BufferedReader lines, ReadHistory read, Consumer<String> cutConsumer)
            throws IOException {
        List<Delivery> deliveries = new ArrayList<>();
        for (String text = lines.readLine(); text != null; text = lines.readLine()) {
            JsonNode line = JsonLines.parseLine(text);
            if (line.has("error")) {
                throw createError(line);
            } else if (line.has("cut")) {
                Interval poll = RunClock.getIntervalSince(read.getStart().requestMicros());
                deliveries.forEach(delivery -> read.recordDelivery(delivery, poll));
                deliveries.clear();
                cutConsumer.accept(line.path("cut").asText());
            } else {
                deliveries.add(JsonLines.decodeDelivery(context.getStreamName(), line));
            }
        }
    }

    private static HttpURLConnection createConnection(ClientContext context, Map<String, String> parameters) {
        String query = parameters.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + URLEncoder.encode(entry.getValue(), UTF_8))
                .collect(Collectors.joining("&"));
        String url = "%s/v1/streams/%s/events?%s"
                .formatted(context.chooseElement(context.endpoints().httpUrls()), context.getStreamName(), query);
        return Endpoints.createConnection(url, context.endpoints().credentials(), TIMEOUT_MILLIS);
    }

    private static InputStream openResponse(HttpURLConnection connection) throws IOException {
        if (connection.getResponseCode() != HttpURLConnection.HTTP_OK && connection.getErrorStream() != null) {
            throw createError(
                    JsonLines.parseLine(new String(connection.getErrorStream().readAllBytes(), UTF_8)));
        }
        return connection.getInputStream();
    }

    private static RequestException createError(JsonNode body) {
        String code = body.path("error").asText().toUpperCase(Locale.ROOT);
        // A request that timed out can open its session after its own retry, which is then sent again.
        boolean isRetryable = body.path("retryable").asBoolean() || code.equals(ErrorCode.SESSION_SUPERSEDED.name());
        return new RequestException(code, isRetryable, body.toString());
    }
}
