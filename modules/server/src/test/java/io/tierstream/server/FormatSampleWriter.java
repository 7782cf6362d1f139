package io.tierstream.server;

import static io.tierstream.server.SampleCluster.MAIN_STREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.client.EventWriter;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupReader;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.ResumableReader;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.Token;
import io.tierstream.store.catalog.CatalogManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writes the samples that {@link FormatSampleTest} opens. It runs only by name; {@code docs/formats.md} has the command. */
class FormatSampleWriter {
    /** Outside the range of {@code LoopbackPorts}, so that an address in a sample never belongs to another test. */
    private static final int FIRST_PORT = 8380;

    private static final String TOPIC = "partitioned";
    private static final String COLUMNS_STREAM = "columns";
    private static final String TRUNCATED_STREAM = "truncated";

    /** Enough streams with little data to share a chunk. */
    private static final List<String> SMALL_STREAMS =
            List.of("hashed", TOPIC, TRUNCATED_STREAM, "small-1", COLUMNS_STREAM);

    @TempDir
    Path directory;

    private final List<String> appendedEvents = new ArrayList<>();
    private SampleCluster cluster;
    private int nextSequence;

    @Test
    @Timeout(600)
    void writeSamples() throws Exception {
        String version = requireNonNull(System.getProperty("sample.version"), "-Dsample.version=N is required");
        Path outputDirectory = Files.createDirectories(FormatSampleTest.SAMPLES_DIRECTORY.resolve(version));
        // Each start begins a Raft log segment, so the snapshot of the second run purges most of these entries.
        try (var _ = startCluster()) {
            createStreams();
            addRaftEntries(8800);
        }
        try (var _ = startCluster()) {
            writeHistory();
            cluster.client.findLatestEvent(MAIN_STREAM, "absent"); // Builds the key index.
            changeGroupsAndTokens("in-checkpoint", 0);
            addRaftEntries(1300);
            cluster.writeCheckpoint();

            cluster.admin.scaleStream(MAIN_STREAM, List.of(Bytes.ofUtf8("key-2")), List.of());
            appendToAllStreams();
            flushStreams();
            List<String> tieredEvents = cluster.describeEvents();

            changeGroupsAndTokens("in-log", 1);
            appendPackedValues();
            produceCompressedBatch();
            appendToAllStreams();
            appendEvents(MAIN_STREAM, 8, 20_000);
            appendEvents(MAIN_STREAM, 1, 5 << 20);
            List<String> events = cluster.describeEvents();
            assertThat(events.stream().map(line -> line.substring(0, line.lastIndexOf(" at "))))
                    .containsExactlyInAnyOrderElementsOf(appendedEvents);
            Files.write(directory.resolve(FormatSampleTest.TIERED_EVENTS_FILE), tieredEvents);
            Files.write(directory.resolve(FormatSampleTest.EVENTS_FILE), events);
            Files.write(directory.resolve(FormatSampleTest.METADATA_FILE), cluster.describeMetadata());
        }
        for (String name : List.of("snapshot.", "-shared.parquet", ".pages", "lineage/")) {
            assertThat(findFiles(name)).as(name).isNotEmpty();
        }
        assertThat(findFiles(".parquet"))
                .as("a chunk with a slice of version 2, whose values are stored as columns")
                .anySatisfy(file -> assertThat(Files.readString(directory.resolve(file), ISO_8859_1))
                        .startsWith("PAR1TSS\2"));
        writeArchive(outputDirectory.resolve(FormatSampleTest.ARCHIVE_FILE));
        Files.write(outputDirectory.resolve(FormatSampleTest.RECORDS_FILE), RecordSamples.createSamples());
    }

    private SampleCluster startCluster() throws IOException {
        cluster = new SampleCluster(directory, FIRST_PORT, "catalog.interval=100ms", "catalog.deletion-delay=0s");
        return cluster;
    }

    private void createStreams() {
        StreamConfig hashed = new StreamConfig(Routing.HASHED, 1_000_000, 0, Priority.HIGH).withQuota(50_000_000);
        cluster.admin.createStream(
                "hashed", hashed.withRetention(Duration.ofDays(36_500).toMillis(), 1L << 40), List.of());
        cluster.admin.createStream(TOPIC, StreamConfig.DEFAULT.withPartitions(2), List.of());
        List<DeclaredColumn> columns = Stream.of(
                        "speed:double=/speed",
                        "count:long=/count",
                        "time:timestamp=/time",
                        "note:string=/note",
                        "moving:boolean=/moving")
                .map(DeclaredColumn::parseDeclaration)
                .toList();
        cluster.admin.createStream(
                COLUMNS_STREAM, StreamConfig.DEFAULT.withColumns(columns, Storage.COLUMNS), List.of());
        List.of(MAIN_STREAM, TRUNCATED_STREAM, "small-1", "deleted").forEach(cluster.admin::createStream);
        cluster.admin.deleteStream("deleted");
    }

    /** Opening a named writer commits one entry. */
    private void addRaftEntries(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            cluster.client
                    .createWriter(MAIN_STREAM, WriterOptions.DEFAULT.withWriterId("idle"))
                    .close();
        }
    }

    /** Leaves slices in key order, in append order and as columns, a lineage mark, and the index pages of a truncation. */
    private void writeHistory() throws Exception {
        appendEvents(TRUNCATED_STREAM, 4, 10);
        appendedEvents.clear();
        Instant startTime = Instant.now();
        appendEvents(MAIN_STREAM, 24, 100_000);
        appendEvents("hashed", 100, 100);
        appendEvents(COLUMNS_STREAM, 1000, FormatSampleWriter::createJsonValue);
        flushStreams();
        List<Bytes> boundary = List.of(Bytes.ofUtf8("key-1"));
        for (int epoch = 0; epoch < LineageMark.INTERVAL_EPOCHS; epoch += 2) {
            cluster.admin.scaleStream(MAIN_STREAM, boundary, List.of());
            appendEvents(MAIN_STREAM, 4, 10);
            flushStreams();
            cluster.admin.scaleStream(MAIN_STREAM, List.of(), boundary);
        }
        while (Files.notExists(
                directory.resolve("objects/extra/data"))) { // A hash of its key selects a chunk's bucket.
            appendEvents(MAIN_STREAM, 1, 10);
            flushStreams();
        }
        try (ResumableReader reader = cluster.client.createReader(MAIN_STREAM, ReaderOptions.DEFAULT.withFromTail())) {
            Files.writeString(
                    directory.resolve(SampleCluster.CUT_FILE), reader.getCut().encodeText());
        }
        appendToAllStreams();
        flushStreams();
        cluster.admin.truncateStream(TRUNCATED_STREAM, startTime);
        waitUntil(() -> !findFiles(".pages").isEmpty());
    }

    private void changeGroupsAndTokens(String name, int partition) throws Exception {
        try (GroupReader reader =
                cluster.client.joinReaderGroup(MAIN_STREAM, name, GroupOptions.DEFAULT.withFollow(false))) {
            while (!reader.isEndOfStream()) {
                reader.poll(Duration.ofSeconds(1));
            }
        }
        try (var kafka = AdminClient.create(cluster.getKafkaSettings())) {
            var offsets = Map.of(new TopicPartition(TOPIC, partition), new OffsetAndMetadata(partition + 1, name));
            kafka.alterConsumerGroupOffsets(SampleCluster.KAFKA_GROUP, offsets)
                    .all()
                    .get();
        }
        Token token = cluster.secured.createToken(name, new Permission(Right.READ, MAIN_STREAM));
        Files.writeString(directory.resolve(SampleCluster.READER_TOKEN_FILE), token.formatWithSecret() + "\n");
    }

    private void appendToAllStreams() {
        appendEvents(MAIN_STREAM, 8, 1000);
        SMALL_STREAMS.forEach(name -> appendEvents(name, 8, 10));
    }

    private void appendEvents(String streamName, int eventCount, int valueBytes) {
        appendEvents(streamName, eventCount, sequence -> createValue(sequence, valueBytes));
    }

    /** Some events have a null value. A short series also has a null key, which prevents a slice in append order. */
    private void appendEvents(String streamName, int eventCount, IntFunction<byte[]> valuesBySequence) {
        WriterOptions options = WriterOptions.DEFAULT.withCallerSequences(SampleCluster.WRITER_ID);
        try (EventWriter writer = cluster.client.createWriter(streamName, options)) {
            for (int index = 0; index < eventCount; index++) {
                int sequence = nextSequence++;
                byte[] key = index == 5 && eventCount < 100 ? null : ("key-" + index % 4).getBytes(UTF_8);
                byte[] value = index == 6 ? null : valuesBySequence.apply(sequence);
                long timeMicros = index % 2 == 0 ? EventWriter.NO_EVENT_TIME : 1_700_000_000_000_000L + sequence;
                List<Header> headers = index % 3 == 0
                        ? List.of(new Header("unit", new byte[] {0, -1}), new Header("unit", null))
                        : List.of();
                writer.appendWithSequence(sequence, key, value, timeMicros, headers, (_, _) -> {}, 0);
                appendedEvents.add(SampleCluster.describeContent(streamName, key, value, timeMicros, headers));
            }
        }
    }

    /** Single events make the container train a dictionary, with which the final burst is packed. */
    private void appendPackedValues() {
        byte[] key = "key-0".getBytes(UTF_8);
        try (EventWriter writer = cluster.client.createWriter("hashed")) {
            for (int index = 0; index < 400; index++) {
                byte[] value = createValue(index, 4000);
                CompletableFuture<?> acknowledgement = writer.append(key, value);
                if (index < 350) {
                    acknowledgement.join();
                }
                appendedEvents.add(
                        SampleCluster.describeContent("hashed", key, value, EventWriter.NO_EVENT_TIME, List.of()));
            }
        }
    }

    private void produceCompressedBatch() {
        Map<String, Object> settings = new HashMap<>(cluster.getKafkaSettings());
        settings.putAll(Map.of("compression.type", "lz4", "linger.ms", 10_000));
        byte[] key = "key-0".getBytes(UTF_8);
        long timeMillis = 1_700_000_000_000L;
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (int index = 0; index < 10; index++) {
                byte[] value = createValue(index, 1000);
                System.arraycopy(
                        createValue(index, 100), 0, value, 0, 100); // A batch that shrinks eightfold is not kept.
                System.arraycopy(createValue(index + 100, 100), 0, value, 100, 100);
                var _ = producer.send(new ProducerRecord<>(TOPIC, 0, timeMillis, key, value));
                appendedEvents.add(SampleCluster.describeContent(TOPIC, key, value, 1000 * timeMillis, List.of()));
            }
        }
    }

    /** Small values are incompressible, which selects another layout of their slice. */
    static byte[] createValue(int sequence, int valueBytes) {
        byte[] value = "value-%04d".formatted(sequence).repeat(valueBytes / 10).getBytes(UTF_8);
        if (valueBytes <= 100) {
            new Random(sequence).nextBytes(value);
        }
        return value;
    }

    /** Has each kind of field, an optional member and several formats of numbers. A few values are not JSON. */
    private static byte[] createJsonValue(int sequence) {
        var random = new Random(sequence);
        String value = "{\"id\":\"%020x\",\"count\":%d,\"speed\":%s,\"time\":\"%s\",%s\"moving\":%b}"
                .formatted(
                        sequence * 7919L,
                        sequence * 1009,
                        random.nextLong(-2000, 2000) / 100.0,
                        Instant.ofEpochSecond(1_700_000_000L + 13L * sequence),
                        sequence % 3 == 0 ? "\"note\":\"stop " + sequence % 50 + "\"," : "",
                        sequence % 7 > 0);
        return (sequence % 200 == 0 ? "not JSON" : value).getBytes(UTF_8);
    }

    /** Returns when a manifest includes every event. */
    private void flushStreams() throws Exception {
        long flushMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        cluster.admin.listStreams().forEach(stream -> cluster.admin.flushStream(stream.name()));
        waitUntil(() -> {
            for (Path file : findFiles("manifest/")) {
                ByteBuf content = Unpooled.wrappedBuffer(Files.readAllBytes(directory.resolve(file)));
                if (CatalogManifest.decodeManifest(file.toString(), content).completeBeforeMicros() >= flushMicros) {
                    return true;
                }
            }
            return false;
        });
    }

    /** Returns the relative paths that contain {@code text}. */
    private List<Path> findFiles(String text) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile)
                    .map(directory::relativize)
                    .filter(file -> file.toString().contains(text))
                    .sorted()
                    .toList();
        }
    }

    private void writeArchive(Path archive) throws IOException {
        try (var output = new ZipOutputStream(Files.newOutputStream(archive))) {
            for (Path file : findFiles("")) {
                if (!file.startsWith("security") || SampleCluster.SECURITY_FILES.contains(file.toString())) {
                    output.putNextEntry(new ZipEntry(file.toString()));
                    Files.copy(directory.resolve(file), output);
                }
            }
        }
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (true) {
            try {
                if (condition.call()) {
                    return;
                }
            } catch (NoSuchFileException | UncheckedIOException _) {
                // The node has deleted a file since it was listed.
            }
            Thread.sleep(50);
        }
    }
}
