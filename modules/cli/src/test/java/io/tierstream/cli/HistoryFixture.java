package io.tierstream.cli;

import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Appends to the streams of a local cluster, and reads them back through the client, DuckDB and the bucket's files. */
record HistoryFixture(TierstreamClient client, LocalCluster cluster) {
    static final Map<String, String> SETTINGS = Map.of(
            "journal.capacity",
            "128MiB",
            "memory.budget",
            "512MiB",
            "store.warm-up",
            "false",
            "scaling.automatic",
            "false",
            "catalog.interval",
            "1s",
            "catalog.orphan-delay",
            "1s",
            "controller.retention-grace-period",
            "3s",
            "catalog.deletion-delay",
            "0s");

    private static final int KEY_COUNT = 10;

    /** Returns the values, each of which starts with its key. */
    List<String> appendValues(String streamName, String label, int count) {
        List<String> values = IntStream.range(0, count)
                .mapToObj(index -> "k" + index % KEY_COUNT + "/" + label + "/" + index)
                .toList();
        try (EventWriter writer = client.createWriter(streamName)) {
            for (String value : values) {
                var _ = writer.append(value.substring(0, 2), value.getBytes(StandardCharsets.UTF_8));
            }
        }
        return values;
    }

    /** Appends before each of {@code epochCount} alternating splits and merges. */
    List<String> appendWhileScaling(String streamName, String label, int epochCount) {
        List<Bytes> boundaries = List.of(Bytes.ofUtf8("k3"), Bytes.ofUtf8("k6"));
        List<String> values = new ArrayList<>();
        for (int epoch = 0; epoch < epochCount; epoch++) {
            values.addAll(appendValues(streamName, label + "-" + epoch, 2 * KEY_COUNT));
            boolean split = client.getAdmin().getLayout(streamName).segments().size() == 1;
            client.getAdmin().scaleStream(streamName, split ? boundaries : List.of(), split ? List.of() : boundaries);
        }
        return values;
    }

    List<Event> readEvents(String streamName, ReaderOptions options) {
        List<Event> events = new ArrayList<>();
        try (EventReader reader = client.createReader(streamName, options)) {
            while (!reader.isEndOfStream()) {
                events.addAll(reader.poll(Duration.ofSeconds(1)));
            }
        }
        return events;
    }

    List<String> readValues(String streamName) {
        return readEvents(streamName, ReaderOptions.DEFAULT).stream()
                .map(event -> new String(event.value(), StandardCharsets.UTF_8))
                .toList();
    }

    /** Runs the output of {@code stream sql} in DuckDB, and returns the view's values in append order. */
    List<String> queryValues(CommandRunner commands, String streamName, String options)
            throws IOException, SQLException {
        return queryView(commands, streamName, options, "decode(value)");
    }

    /** Like {@link #queryValues}, for the values of {@code expression}. */
    List<String> queryView(CommandRunner commands, String streamName, String options, String expression)
            throws IOException, SQLException {
        String view = commands.runCommand("stream sql %s --object-store-dir %s%s"
                        .formatted(streamName, cluster.getObjectStoreDirectory(), options))
                .output();
        var properties = new Properties();
        properties.setProperty("autoinstall_known_extensions", "false");
        properties.setProperty("autoload_known_extensions", "false");
        List<String> values = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
                Statement statement = connection.createStatement()) {
            statement.execute(view);
            try (ResultSet rows = statement.executeQuery(
                    "SELECT %s FROM \"%s\" ORDER BY segment_id, event_offset".formatted(expression, streamName))) {
                while (rows.next()) {
                    values.add(rows.getString(1));
                }
            }
        }
        return values;
    }

    /** Returns the keys of a stream's own chunks and lineage marks. */
    List<String> listObjects(long streamId) {
        return listObjects(cluster).stream()
                .filter(key -> key.matches("(?!table/).*stream-" + streamId + "[./].*"))
                .toList();
    }

    static List<String> listObjects(LocalCluster cluster) {
        Path bucket = cluster.getObjectStoreDirectory().resolve("tierstream");
        return streamFiles(bucket.toFile())
                .map(file -> bucket.relativize(file.toPath()).toString())
                .sorted()
                .toList();
    }

    /** Unlike {@code Files.walk}, it tolerates concurrent deletions. */
    private static Stream<File> streamFiles(File file) {
        File[] children = file.listFiles();
        return children == null ? Stream.of(file) : Stream.of(children).flatMap(HistoryFixture::streamFiles);
    }
}
