package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.client.EventWriter;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.s3emulator.S3EmulatorClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Appends and reads by event time on three node processes. */
@Timeout(180)
class EventTimeIT {
    /** Compaction and tables are off, since the emulator's GET counter would include their reads of the chunks. */
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(
            3,
            Map.of(
                    "tiering.window-size", "64KiB",
                    "compaction.rate", "0B",
                    "table.enabled", "false",
                    "scaling.automatic", "false"));

    private static final Instant START = Instant.parse("2026-03-01T00:00:00Z");
    private static final int BATCH_EVENT_COUNT = 1000;
    private static final Duration BATCH_DURATION = Duration.ofMinutes(10);
    private static final Duration HISTORY_DURATION = Duration.ofHours(50);

    private final TierstreamClient client = CLUSTER.getClient();
    private final CommandRunner commands = CLUSTER.getCommands();

    @Test
    void fetchesAtMostTwiceTheSlicesThatHoldAnHourWhenOnePercentIsADayLate() throws IOException, SQLException {
        Instant from = START.plus(Duration.ofHours(12).plusMinutes(7));
        Instant to = from.plus(Duration.ofHours(1));
        List<String> expected = appendHistory("late", from, to);
        long holdingBytes = sumSliceBytes(
                "late",
                "bool_or(epoch(event_time) >= %d AND epoch(event_time) < %d)"
                        .formatted(from.getEpochSecond(), to.getEpochSecond()));
        long spanningBytes = sumSliceBytes(
                "late",
                "max(epoch(event_time)) >= %d AND min(epoch(event_time)) < %d"
                        .formatted(from.getEpochSecond(), to.getEpochSecond()));
        var objectStore = new S3EmulatorClient(
                URI.create(queryStatus().at("/object_store/url").asText()));
        long previousBytes = objectStore.getCounters().getBytes();

        List<String> lines = readLines("late --event-from %s --event-to %s".formatted(from, to));

        long fetchedBytes = objectStore.getCounters().getBytes() - previousBytes;
        System.out.printf(
                "fetchedBytes=%d holdingBytes=%d spanningBytes=%d%n", fetchedBytes, holdingBytes, spanningBytes);
        assertThat(lines).isEqualTo(expected);
        assertThat(fetchedBytes).isBetween(holdingBytes, 2 * holdingBytes);
        assertThat(spanningBytes)
                .as("slices whose least and greatest time match")
                .isGreaterThan(5 * holdingBytes);
    }

    @Test
    void selectsAcrossTiersAndASplitThroughTheCommandLineGroupsAndHttp() throws IOException {
        client.getAdmin().createStream("trucks");
        HttpCaller http = createHttpCaller();
        String path = "/v1/streams/trucks/events?";
        String first = "{\"k\":\"a\",\"t\":\"2026-03-01T09:59:59.999999+01:00\"}";
        String second = "{\"k\":\"a\",\"t\":\"2026-03-01T08:00:00Z\"}";
        String third = "{\"k\":\"a\",\"t\":1772353800000}";
        String excluded = "{\"k\":\"z\",\"t\":\"2026-03-01T09:00:00Z\"}";
        commands.runWithInput("append trucks --key-field k --event-time-field t", first + "\n" + excluded)
                .assertStatus(0);
        commands.runWithInput("append trucks --key a", "no event time").assertStatus(0);
        client.getAdmin().flushStream("trucks");
        client.getAdmin().scaleStream("trucks", List.of(Bytes.ofUtf8("m")), List.of());
        http.fetchText(
                "POST " + path + "key_field=k&event_time_field=t&event_time_unit=ms",
                String.join("\n", second, excluded, third));

        String range = "--event-from 2026-03-01T08:00Z --event-to 2026-03-01T09:00Z";
        assertThat(readLines("trucks " + range)).containsExactly(first, second, third);
        assertThat(readLines("trucks --event-to 2026-03-01T09:00Z --speed 100000"))
                .containsExactly(first, second, third);
        assertThat(readLines("trucks --group g --commit-on-write " + range)).containsExactly(first, second, third);
        assertThat(client.getAdmin().describeGroup("trucks", "g").lagEventCount())
                .isZero();
        assertThat(commands.runFailingCommand(2, "read trucks --group g --commit-on-write"))
                .contains("from 2026-03-01T08:00:00Z");
        assertThat(http.fetchText(
                                "GET " + path + "format=value&event_from=2026-03-01T08:30&event_to=2026-03-01T09:00",
                                "")
                        .lines())
                .containsExactly(first, third);

        HttpResponse<String> refusal = http.sendRequest("POST " + path + "key=a&event_time_field=t", third);
        assertThat(refusal.statusCode()).isEqualTo(400);
        assertThat(refusal.body()).contains("event_time_field 't' is '1772353800000'", "event_time_unit");
        assertThat(commands.runFailingCommand(2, "read trucks --event-from 1h --event-to 2h"))
                .contains("must not be after --event-to");
    }

    @Test
    void resumesAGroupWithTheSameRelativeEventTime() throws IOException {
        client.getAdmin().createStream("recent");
        assertThat(commands.runFailingCommand(2, "read recent --group g --commit-on-write --event-to 1h"))
                .contains("--event-to must be an absolute time");

        for (int index = 0; index < 2; index++) {
            String selected = "{\"n\":%d,\"t\":\"%s\"}".formatted(index, Instant.now());
            String excluded = "{\"t\":\"2020-01-01T00:00:00Z\"}";
            commands.runWithInput("append recent --key a --event-time-field t", excluded + "\n" + selected)
                    .assertStatus(0);
            assertThat(readLines("recent --group g --commit-on-write --event-from 1h"))
                    .containsExactly(selected);
        }

        for (String filter : List.of("", " --event-from 2h", " --event-from 1h --event-to 2200-01-01")) {
            assertThat(commands.runFailingCommand(2, "read recent --group g --commit-on-write" + filter))
                    .contains("(a duration of 3600000 ms), but this member");
        }
    }

    /** The unread event is later than the first run's bound, and earlier than the bound that a second run computes. */
    @Test
    void continuesACutWithItsRelativeEventTime() throws IOException, InterruptedException {
        client.getAdmin().createStream("resumed");
        assertThat(readLines("resumed --event-from 1h --save-cut resumed.json --commit-on-write"))
                .isEmpty();
        GroupStart.Cut cut = CutFile.readCut(CLUSTER.getWorkingDirectory().resolve("resumed.json"));
        String unread = "{\"t\":\"%s\"}"
                .formatted(Instant.EPOCH.plus(cut.filter().eventTimes().minMicros(), ChronoUnit.MICROS));
        commands.runWithInput("append resumed --key a --event-time-field t", unread)
                .assertStatus(0);
        client.getAdmin().resetGroup("resumed", "reset", cut);

        for (String start : List.of(
                "--cut resumed.json",
                "--cut resumed.json --group new --commit-on-write",
                "--group reset --commit-on-write")) {
            assertThat(readLines("resumed --event-from 1h " + start)).as(start).containsExactly(unread);
        }
        String request = "GET /v1/streams/resumed/events?format=value&event_from=1h&from=" + cut.encodeText();
        assertThat(createHttpCaller().fetchText(request, "").lines()).containsExactly(unread);
        assertThat(readLines("resumed --event-from 30m --cut resumed.json")).isEmpty();
    }

    @Test
    void resumesAGroupWhoseRelativeStartHasPassedItsEnd() throws IOException {
        client.getAdmin().createStream("passed");
        for (String bounds : List.of("--from 1h --to 2020-01-01", "--event-from 1h --event-to 2020-01-01")) {
            assertThat(commands.runFailingCommand(2, "read passed --group g --commit-on-write " + bounds))
                    .contains("must not be after");
        }
        assertThat(client.getAdmin().listGroups("passed")).isEmpty();

        assertThat(readLines("passed --group g --commit-on-write --from 1h")).isEmpty();
        assertThat(readLines("passed --group g --commit-on-write --from 1h --to 2020-01-01"))
                .isEmpty();

        Instant toTime = Instant.now().minus(Duration.ofHours(2));
        ReaderOptions selection = ReaderOptions.DEFAULT
                .withEventTimes(toTime.minusSeconds(60), toTime)
                .withEventFromAge(Duration.ofHours(1));
        client.joinReaderGroup("passed", "earlier", GroupOptions.DEFAULT.withSelection(selection))
                .close();
        String late = "{\"t\":\"%s\"}".formatted(toTime.minusSeconds(1));
        commands.runWithInput("append passed --key a --event-time-field t", late)
                .assertStatus(0);
        assertThat(readLines("passed --group earlier --commit-on-write --event-from 1h --event-to " + toTime))
                .containsExactly(late);
    }

    /** Returns the values whose event time is in [{@code from}, {@code to}). Each batch fills a tiering window. */
    private List<String> appendHistory(String streamName, Instant from, Instant to) {
        client.getAdmin().createStream(streamName);
        var random = new Random(1);
        byte[] payload = new byte[64];
        List<String> selected = new ArrayList<>();
        try (EventWriter writer = client.createWriter(streamName)) {
            for (long index = 0; index < HISTORY_DURATION.dividedBy(BATCH_DURATION) * BATCH_EVENT_COUNT; index++) {
                Instant arrival = START.plus(BATCH_DURATION.multipliedBy(index).dividedBy(BATCH_EVENT_COUNT));
                Instant time = random.nextInt(100) == 0 ? arrival.minus(Duration.ofDays(1)) : arrival;
                random.nextBytes(payload);
                String value = HexFormat.of().formatHex(payload);
                var _ = writer.append(
                        ("truck-" + index % 20).getBytes(UTF_8),
                        value.getBytes(UTF_8),
                        ChronoUnit.MICROS.between(Instant.EPOCH, time),
                        List.of());
                if (!time.isBefore(from) && time.isBefore(to)) {
                    selected.add(value);
                }
                if ((index + 1) % BATCH_EVENT_COUNT == 0) {
                    writer.flush();
                }
            }
        }
        client.getAdmin().flushStream(streamName);
        return selected;
    }

    /** Sums the column bytes of the chunks, each of which is one slice, whose rows satisfy an SQL aggregate condition. */
    private long sumSliceBytes(String streamName, String condition) throws IOException, SQLException {
        Path objectDirectory = CLUSTER.getCluster().getObjectStoreDirectory();
        String files = commands.runCommand("stream files " + streamName).getLines().stream()
                .map(url -> "'" + objectDirectory.resolve(url.substring("s3://".length())) + "'")
                .collect(Collectors.joining(",", "[", "]"));
        var properties = new Properties();
        properties.setProperty("autoinstall_known_extensions", "false");
        properties.setProperty("autoload_known_extensions", "false");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("""
                        SELECT sum(total_compressed_size) FROM parquet_metadata(%s) WHERE file_name IN
                        (SELECT filename FROM read_parquet(%s, filename = true) GROUP BY filename HAVING %s)
                        """.formatted(files, files, condition))) {
            assertThat(rows.next()).isTrue();
            return rows.getLong(1);
        }
    }

    private JsonNode queryStatus() throws IOException {
        return commands.runCommand(
                        "cluster status --json --dir " + CLUSTER.getCluster().getDirectory())
                .parseJson();
    }

    private List<String> readLines(String arguments) throws IOException {
        return commands.runCommand("read " + arguments).getLines();
    }

    private HttpCaller createHttpCaller() throws IOException {
        return new HttpCaller(
                HttpClient.newHttpClient(),
                queryStatus().at("/nodes/0/http_url").asText(),
                null);
    }
}
