package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.client.Event;
import io.tierstream.testkit.MinioServer;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32;

/** A Python process that reads Iceberg tables from MinIO with one query engine. */
final class TableReader implements AutoCloseable {
    private static final Pattern JSON_VALUE = Pattern.compile("\\{\"n\":(\\d+)}");

    final Engine engine;
    private final Process process;
    private final Path errorFile;

    enum Engine {
        PYICEBERG("pyiceberg"),
        /** Also needs {@code TIERSTREAM_SPARK_JARS}: the paths of iceberg-spark-runtime and iceberg-aws-bundle. */
        SPARK("pyspark");

        private final String command;

        Engine(String command) {
            this.command = command;
        }

        boolean isInstalled() {
            return MinioServer.findExecutable(command).isPresent()
                    && (this != SPARK || System.getenv("TIERSTREAM_SPARK_JARS") != null);
        }
    }

    /** The rows of a snapshot, each as {@link #formatEvent} gives it, the selection that its summary records, and what Spark's streaming read of the same stream has returned so far. */
    record Snapshot(
            List<String> rows,
            Instant startTime,
            NavigableMap<Long, Long> endOffsets,
            long deletedRowCount,
            long laterColumnRowCount,
            List<String> streamedPositions,
            String streamingError) {
        boolean selectsEvent(Event event) {
            long endOffset = endOffsets.getOrDefault(
                    event.segmentId(), event.segmentId() < endOffsets.lastKey() ? Long.MAX_VALUE : 0);
            return event.offset() < endOffset && !event.getAppendTime().isBefore(startTime);
        }
    }

    TableReader(Engine engine, MinioServer minio, Path directory) throws IOException {
        this.engine = engine;
        Path binDirectory =
                MinioServer.findExecutable(engine.command).orElseThrow().getParent();
        Path script = directory.resolve("read_table.py");
        try (var content = TableReader.class.getResourceAsStream("read_table.py")) {
            Files.copy(content, script);
        }
        errorFile = directory.resolve("read_table.log");
        var builder = new ProcessBuilder(
                binDirectory.resolve("python").toString(),
                script.toString(),
                engine.name().toLowerCase(Locale.ROOT),
                minio.endpoint.toString(),
                MinioServer.ACCESS_KEY,
                MinioServer.SECRET_KEY);
        builder.environment()
                .putAll(Map.of(
                        "AWS_ACCESS_KEY_ID",
                        MinioServer.ACCESS_KEY,
                        "AWS_SECRET_ACCESS_KEY",
                        MinioServer.SECRET_KEY,
                        "AWS_REGION",
                        "us-east-1",
                        "AWS_EC2_METADATA_DISABLED",
                        "true",
                        "SPARK_LOCAL_IP",
                        "127.0.0.1",
                        "PATH",
                        binDirectory + File.pathSeparator + System.getenv("PATH"),
                        "JAVA_HOME",
                        binDirectory.resolveSibling("lib/jvm").toString()));
        process = builder.directory(directory.toFile())
                .redirectError(errorFile.toFile())
                .start();
    }

    static String formatEvent(Event event) {
        return "%d %d %d %s %d %d %s%s"
                .formatted(
                        event.segmentId(),
                        event.offset(),
                        event.appendTimeMicros(),
                        event.getEventTime() == null ? "None" : event.eventTimeMicros(),
                        computeChecksum(event.key()),
                        computeChecksum(event.value()),
                        formatNumber(event.value()),
                        event.headers().stream()
                                .map(header -> " " + header.name() + "=" + computeChecksum(header.value()))
                                .collect(Collectors.joining()));
    }

    /** {@code location} is the URL of a metadata file, or that of a catalog, a space and a stream's name. */
    Snapshot readSnapshot(String location) throws IOException {
        process.outputWriter(UTF_8).append(location).append('\n').flush();
        String line = process.inputReader(UTF_8).readLine();
        assertThat(line)
                .as("the result for %s; standard error:%n%s", location, Files.readString(errorFile))
                .isNotNull();
        JsonNode result = CommandRunner.parseJson(line);
        JsonNode summary = result.get("summary");
        NavigableMap<Long, Long> endOffsets = new TreeMap<>();
        for (String position : summary.get("tierstream.end-offsets").asText().split(",")) {
            endOffsets.put(Long.valueOf(position.split(":")[0]), Long.valueOf(position.split(":")[1]));
        }
        return new Snapshot(
                result.get("rows").valueStream().map(JsonNode::asText).toList(),
                Instant.parse(summary.path("tierstream.start-time").asText(Instant.EPOCH.toString())),
                endOffsets,
                summary.get("total-position-deletes").asLong(),
                result.get("later_count").asLong(),
                Arrays.stream(summary.path("streamed-positions").asText().split(" "))
                        .filter(position -> !position.isEmpty())
                        .toList(),
                summary.path("streaming-error").asText());
    }

    @Override
    public void close() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
    }

    /** Returns the expected status and value of the declared column {@code number}. */
    private static String formatNumber(byte[] value) {
        if (value == null) {
            return "absent:None";
        }
        Matcher matcher = JSON_VALUE.matcher(new String(value, UTF_8));
        return matcher.matches() ? "ok:" + matcher.group(1) : "invalid_json:None";
    }

    private static long computeChecksum(byte[] content) {
        if (content == null) {
            return -1;
        }
        var checksum = new CRC32();
        checksum.update(content);
        return checksum.getValue();
    }
}
