package io.tierstream.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.GroupStart.Cut;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocolserver.log.TieringResult;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import io.tierstream.server.config.NodeConfig;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the committed samples of every format version. {@code docs/formats.md} says what to do when a format changes. */
@Timeout(120)
class FormatSampleTest {
    static final Path SAMPLES_DIRECTORY = Path.of("src/test/samples");
    static final String RECORDS_FILE = "records.tsv";
    static final String ARCHIVE_FILE = "cluster.zip";
    static final String EVENTS_FILE = "expected-events.txt";
    static final String TIERED_EVENTS_FILE = "expected-tiered-events.txt";
    static final String METADATA_FILE = "expected-metadata.txt";

    @TempDir
    Path directory;

    /** Returns the directory of each version, oldest first. */
    static List<Path> listVersions() throws IOException {
        try (Stream<Path> versions = Files.list(SAMPLES_DIRECTORY)) {
            return versions.sorted(Comparator.comparingInt(FormatSampleTest::getVersionNumber))
                    .toList();
        }
    }

    @Test
    void newestVersionHasEveryStoredRecordType() throws IOException {
        List<String> missingSamples = new ArrayList<>(RecordSamples.createSamples());
        missingSamples.removeAll(Files.readAllLines(listVersions().getLast().resolve(RECORDS_FILE)));

        assertThat(missingSamples)
                .as("changed stored types; see docs/formats.md")
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listVersions")
    void decodesEveryRecord(Path version) throws IOException {
        assertThat(Files.readAllLines(version.resolve(RECORDS_FILE)))
                .isNotEmpty()
                .allSatisfy(sample -> {
                    String[] fields = sample.split("\t", -1);
                    assertThat(RecordSamples.decodeSample(fields[0], fields[1], getVersionNumber(version)))
                            .isEqualTo(fields[2]);
                });
    }

    @ParameterizedTest
    @MethodSource("listVersions")
    void nodeRecoversDataDirectoryAndBuckets(Path version) throws Exception {
        extractArchive(version, _ -> true);

        try (SampleCluster cluster = startCluster()) {
            assertThat(cluster.describeEvents()).containsExactlyElementsOf(readLines(EVENTS_FILE));
            assertThat(cluster.describeMetadata()).containsExactlyElementsOf(readLines(METADATA_FILE));

            assertSequencesPassed(
                    cluster,
                    true,
                    SampleCluster.MAIN_STREAM,
                    List.of(writer -> writer.appendWithSequence(0, "key-1".getBytes(UTF_8), null)));
            cluster.admin.flushStream(SampleCluster.MAIN_STREAM);
            assertThat(cluster.describeEvents()).containsExactlyElementsOf(readLines(EVENTS_FILE));
        }
    }

    @ParameterizedTest
    @MethodSource("listVersions")
    void latestEventsAreTheLastOnesOfAScan(Path version) throws IOException {
        extractArchive(version, _ -> true);
        try (SampleCluster cluster = startCluster()) {
            for (StreamInfo stream : cluster.admin.listStreams()) {
                Map<Bytes, Event> expected = new TreeMap<>();
                readAll(cluster.client.createReader(stream.name(), ReaderOptions.DEFAULT)).stream()
                        .sorted(Comparator.comparingLong(Event::appendTimeMicros))
                        .forEach(event ->
                                expected.put(event.key() == null ? Bytes.EMPTY : Bytes.wrap(event.key()), event));
                assertThat(readAll(cluster.client.createLatestReader(stream.name(), ReaderOptions.DEFAULT)))
                        .map(event -> SampleCluster.describeEvent(stream.name(), event))
                        .isEqualTo(expected.values().stream()
                                .map(event -> SampleCluster.describeEvent(stream.name(), event))
                                .toList());
            }
        }
    }

    private static List<Event> readAll(EventReader reader) {
        List<Event> events = new ArrayList<>();
        try (reader) {
            while (!reader.isEndOfStream()) {
                events.addAll(reader.poll(Duration.ofSeconds(1)));
            }
        }
        return events;
    }

    /** The segments of earlier versions have no counts, so their offsets are counted back from the first segments that have. */
    @ParameterizedTest
    @MethodSource("listVersions")
    void kafkaConsumerGetsEveryRetainedEventWithOffsetsThatScalingKeeps(Path version) throws IOException {
        extractArchive(version, _ -> true);
        try (SampleCluster cluster = startCluster()) {
            for (StreamInfo stream : cluster.admin.listStreams()) {
                if (!stream.config().isPartitioned()) {
                    List<String> records = cluster.describeKafkaRecords(stream);
                    assertThat(records)
                            .hasSameSizeAs(
                                    SampleCluster.readEvents(cluster.client, stream.name(), ReaderOptions.DEFAULT));
                    cluster.admin.scaleStream(
                            stream.name(), List.of(Bytes.ofUtf8("key-25"), Bytes.ofUtf8("key-05")), List.of());
                    assertThat(cluster.describeKafkaRecords(stream)).isEqualTo(records);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1/cluster.zip, 05dafde5294c2a2544151e6ae4006d04d8485c3c15cbb796fb6983ab4953798c",
        "1/records.tsv, d1aaf74a728251c131548874b32d0d937b4abbaa9df7f765ad070ce8cdb41917",
        "2/cluster.zip, 63625f9698b294c0fbabde02c9eca09655a8cda901c48decc544f1dee2dd8baf",
        "2/records.tsv, 9f4a8a610f2d14077fef0031b564f2e98659a592e1f00c7834290a5e5981148d",
        "3/cluster.zip, f88ee3335264870b310c5b73040fb0f76279af311d04bdb9999a7215c6d89edc",
        "3/records.tsv, f9ba116b4b1a9d8c72db35420a4c0dcfea440da54a827530d0708dd15e2b738f",
        "4/cluster.zip, 6fa6157c39c9526e7e7544380f83d608ff71cad18b5c7ee7eecfce8f9da1747b",
        "4/records.tsv, e6b6fd60b9c21b41e78133dbfa8e8b478e82f1b7ed6ed86ae5e2917724a1003f"
    })
    void releasedSampleIsUnchanged(String fileName, String expectedSha256) throws Exception {
        byte[] content = Files.readAllBytes(SAMPLES_DIRECTORY.resolve(fileName));

        assertThat(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content)))
                .as("the SHA-256 of %s; never rewrite the samples of a release", fileName)
                .isEqualTo(expectedSha256);
    }

    /** The entries come from a checkpoint, a split and the untiered log. The last event's value starts with its sequence. */
    @ParameterizedTest
    @MethodSource("listVersions")
    void recoveredWriterEntriesCoverExactlyTheStoredSequences(Path version) throws IOException {
        extractArchive(version, _ -> true);
        assertWriterEntriesCoverExactlyTheStoredSequences(version);
    }

    /** Format 1 has the entries in its checkpoints' streams, and later formats have them in pages. */
    @Test
    void writerEntriesSurviveTheFirstCheckpointAfterAnUpgrade() throws IOException {
        extractArchive(listVersions().getFirst(), _ -> true);
        try (SampleCluster cluster = startCluster()) {
            assertThat(cluster.describeEvents()).isNotEmpty(); // Waits for the container's recovery.
            cluster.writeCheckpoint();
        }

        assertWriterEntriesCoverExactlyTheStoredSequences(listVersions().getFirst());
    }

    private void assertWriterEntriesCoverExactlyTheStoredSequences(Path version) throws IOException {
        assertThat(readLines(EVENTS_FILE))
                .hasSizeGreaterThan(readLines(TIERED_EVENTS_FILE).size());
        WriterOptions options = WriterOptions.DEFAULT.withCallerSequences(SampleCluster.WRITER_ID);

        try (SampleCluster cluster = startCluster()) {
            for (var stream : cluster.admin.listStreams()) {
                assertSequencesPassed(
                        cluster,
                        !hasFingerprints(version) || !stream.name().equals("truncated"), // That one had these events.
                        stream.name(),
                        IntStream.range(0, 4)
                                .<Consumer<EventWriter>>mapToObj(index -> writer -> writer.appendWithSequence(
                                        index,
                                        ("key-" + index).getBytes(UTF_8),
                                        FormatSampleWriter.createValue(index, 10)))
                                .toList());
            }
            assertThat(cluster.describeEvents()).containsExactlyElementsOf(readLines(EVENTS_FILE));

            List<byte[]> values = readNumberedValues(cluster);
            long lastSequence = parseSequence(values.getLast());
            try (EventWriter writer = cluster.client.createWriter(SampleCluster.MAIN_STREAM, options)) {
                for (byte[] value : values) {
                    writer.appendWithSequence(parseSequence(value), "key-0".getBytes(UTF_8), value)
                            .join();
                }
                writer.appendWithSequence(lastSequence + 1, "key-0".getBytes(UTF_8), null)
                        .join();
                assertThat(writer.getDuplicateCount()).isEqualTo(values.size());
            }
            assertThat(cluster.describeEvents()).hasSize(readLines(EVENTS_FILE).size() + 1);
        }
    }

    @ParameterizedTest
    @MethodSource("listVersions")
    void newClusterRestoresBuckets(Path version) throws IOException {
        extractArchive(version, name -> !name.startsWith("node-1/"));
        String clusterId = NodeConfig.readSettings(directory.resolve("objects/bucket/owner/0"))
                .get("cluster_id");

        try (SampleCluster cluster = startCluster("restore.cluster-id=" + clusterId)) {
            cluster.admin.restoreCluster();

            assertThat(cluster.describeEvents()).containsExactlyElementsOf(readLines(TIERED_EVENTS_FILE));
        }
    }

    @ParameterizedTest
    @MethodSource("listVersions")
    void newClusterRestoresEveryEventAfterTheJournalsAreTiered(Path version) throws IOException {
        extractArchive(version, _ -> true);
        Path oldDirectory = Files.move(directory.resolve("node-1"), directory.resolve("old-node"));
        var printed = new ByteArrayOutputStream();
        try (var cluster = new InProcessCluster(directory, 1)) {
            NodeConfig config = OfflineProcess.loadConfig(
                    null,
                    Map.of(),
                    List.of(
                            "object-store.endpoint="
                                    + cluster.createBucket("bucket").resolve("/"),
                            "object-store.bucket=bucket",
                            "object-store.extra-buckets=" + cluster.createBucket("extra"),
                            "object-store.access-key-id=test",
                            "object-store.secret-access-key=test"));
            for (int runIndex = 0; runIndex < 2; runIndex++) {
                assertThat(OfflineProcess.tierJournals(config, List.of(oldDirectory), printed))
                        .extracting(TieringResult::outcome)
                        .containsOnly(TieringResult.Outcome.COMPLETE);
            }
        }
        assertThat(printed.size()).isZero();
        String clusterId = NodeConfig.readSettings(directory.resolve("objects/bucket/owner/0"))
                .get("cluster_id");
        try (SampleCluster cluster = startCluster("restore.cluster-id=" + clusterId)) {
            cluster.admin.restoreCluster();
            assertThat(cluster.describeEvents()).containsExactlyElementsOf(readLines(EVENTS_FILE));
        }
    }

    @ParameterizedTest
    @MethodSource("listVersions")
    void findsStoredEventsByEventTime(Path version) throws IOException {
        extractArchive(version, _ -> true);
        List<String> expected = readLines(EVENTS_FILE).stream()
                .filter(line -> line.matches(".* 1700000000[0-9]{6} \\[.*"))
                .toList();
        Instant from = Instant.ofEpochSecond(1_700_000_000);

        try (SampleCluster cluster = startCluster()) {
            assertThat(cluster.describeEvents(ReaderOptions.DEFAULT.withEventTimes(from, from.plusSeconds(1))))
                    .isNotEmpty()
                    .containsExactlyElementsOf(expected);
        }
    }

    /** The samples' metadata covers a cut that the earlier release has saved. */
    @ParameterizedTest
    @MethodSource("listVersions")
    void storedStreamAcceptsItsNewCutsAndRefusesThoseOfOtherClusters(Path version) throws IOException {
        extractArchive(version, _ -> true);

        try (SampleCluster cluster = startCluster();
                var reader = cluster.client.createReader(SampleCluster.MAIN_STREAM, ReaderOptions.DEFAULT)) {
            Cut cut = Cut.decodeText(reader.getCut().encodeText());
            var foreignCut = new Cut(cut.streamId(), cut.positions(), cut.fromMicros(), cut.streamNonce() ^ 2);

            cluster.admin.resetGroup(SampleCluster.MAIN_STREAM, "resumed", cut);
            assertThatThrownBy(() -> cluster.admin.resetGroup(SampleCluster.MAIN_STREAM, "resumed", foreignCut))
                    .hasMessageContaining("another cluster");
        }
    }

    /** Without them, the resend of a truncated event cannot be verified. */
    private static boolean hasFingerprints(Path version) {
        return getVersionNumber(version) >= 4;
    }

    /** Sends events that must be refused as reused sequences, or else all count as duplicates. */
    private static void assertSequencesPassed(
            SampleCluster cluster, boolean refusalExpected, String streamName, List<Consumer<EventWriter>> appends) {
        var writer = cluster.client.createWriter(
                streamName, WriterOptions.DEFAULT.withCallerSequences(SampleCluster.WRITER_ID));
        Throwable failure = catchThrowable(() -> {
            appends.forEach(append -> append.accept(writer));
            writer.close();
        });
        if (!refusalExpected) {
            assertThat(failure).isNull();
            assertThat(writer.getDuplicateCount()).as(streamName).isEqualTo(appends.size());
        } else {
            assertThat(failure).as(streamName).hasMessageContaining("has already passed sequence=");
        }
    }

    private static long parseSequence(byte[] value) {
        return Long.parseLong(new String(value, "value-".length(), 4, UTF_8));
    }

    /** Returns the tiered and untiered values of the main stream's key-0 that start with their sequence. */
    private static List<byte[]> readNumberedValues(SampleCluster cluster) {
        List<byte[]> values = new ArrayList<>();
        try (var reader = cluster.client.createReader(SampleCluster.MAIN_STREAM, ReaderOptions.DEFAULT)) {
            while (!reader.isEndOfStream()) {
                for (Event event : reader.poll(Duration.ofSeconds(1))) {
                    if (Arrays.equals(event.key(), "key-0".getBytes(UTF_8)) && event.value().length > 100) {
                        values.add(event.value());
                    }
                }
            }
        }
        return values;
    }

    private static int getVersionNumber(Path version) {
        return Integer.parseInt(version.getFileName().toString());
    }

    private SampleCluster startCluster(String... settings) throws IOException {
        return new SampleCluster(directory, LoopbackPorts.reserveRange(InProcessCluster.PORT_COUNT + 1), settings);
    }

    private List<String> readLines(String fileName) throws IOException {
        return Files.readAllLines(directory.resolve(fileName));
    }

    private void extractArchive(Path version, Predicate<String> nameFilter) throws IOException {
        SampleCluster.extractArchive(version.resolve(ARCHIVE_FILE), directory, nameFilter);
    }
}
