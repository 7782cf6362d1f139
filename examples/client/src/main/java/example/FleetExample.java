package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.client.ClientOptions;
import io.tierstream.client.Credentials;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.GroupReader;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The examples of the documentation. Arguments: {@code ENDPOINTS NEW_STREAM_NAME [CA_FILE TOKEN_FILE]}. */
public final class FleetExample {
    private final TierstreamClient client;
    private final String streamName;
    private int processedCount;

    private FleetExample(TierstreamClient client, String streamName) {
        this.client = client;
        this.streamName = streamName;
    }

    public static void main(String[] arguments) {
        if (arguments.length != 2 && arguments.length != 4) {
            throw new IllegalArgumentException("expected ENDPOINTS NEW_STREAM_NAME [CA_FILE TOKEN_FILE]");
        }
        try (TierstreamClient client = arguments.length == 2
                ? TierstreamClient.connect(arguments[0])
                : connectSecurely(arguments[0], Path.of(arguments[2]), Path.of(arguments[3]))) {
            var example = new FleetExample(client, arguments[1]);
            example.appendAndRead();
            List<String> lines = List.of("{\"speed\": 62}", "{\"speed\": 63}");
            example.importLines(lines);
            example.importLines(lines);
            example.readInGroup(1 + lines.size());
        }
    }

    private static TierstreamClient connectSecurely(String endpoints, Path caFile, Path tokenFile) {
        ClientOptions options = ClientOptions.DEFAULT.withCredentials(Credentials.readFiles(caFile, tokenFile));
        TierstreamClient client = TierstreamClient.connect(endpoints, options);
        return client;
    }

    private void appendAndRead() {
        client.getAdmin().createStream(streamName);

        try (EventWriter writer = client.createWriter(streamName)) {
            // Returns a CompletableFuture that completes when the event is durable. close() waits for all.
            writer.append("region-1/truck-7", "{\"speed\": 61}".getBytes(UTF_8));
        }

        try (EventReader reader = client.createReader(streamName, ReaderOptions.DEFAULT.withKeyPrefix("region-1/"))) {
            while (!reader.isEndOfStream()) {
                reader.poll(Duration.ofSeconds(1)).forEach(this::processEvent);
            }
        }
    }

    private void importLines(List<String> lines) {
        byte[] key = "region-2/truck-3".getBytes(UTF_8);
        try (EventWriter writer = client.createWriter(streamName, WriterOptions.DEFAULT.withCallerSequences("gateway-3"))) {
            for (int index = 0; index < lines.size(); index++) {
                writer.appendWithSequence(index, key, lines.get(index).getBytes(UTF_8));
            }
            writer.flush();
            System.out.println(writer.getDuplicateCount() + " events were already stored");
        }
    }

    private void readInGroup(int expectedCount) {
        processedCount = 0;
        try (GroupReader reader = client.joinReaderGroup(streamName, "dispatch")) {
            while (processedCount < expectedCount) {
                reader.poll(Duration.ofSeconds(1)).forEach(this::processEvent);
            }
            reader.commitAndClose(); // After an exception, close() leaves the last poll to the next member.
        }
    }

    private void processEvent(Event event) {
        System.out.println(new String(event.key(), UTF_8) + " " + new String(event.value(), UTF_8));
        processedCount++;
    }
}
