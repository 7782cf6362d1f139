package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.Admin;
import io.tierstream.client.Event;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.server.config.Settings;
import io.tierstream.testkit.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A query engine reads the tables of a cluster of node processes from MinIO. Each engine has a subclass, so that they run in parallel. */
@Tag("long")
@Timeout(600)
abstract class IcebergTableContract {
    private static final String STREAM_NAME = "fleet";
    private static final List<String> SMALL_STREAM_NAMES =
            List.of("small0", "small1", "small2", "small3", "small4", "small5");
    private static final List<Bytes> BOUNDARIES = List.of(Bytes.ofUtf8("k3"), Bytes.ofUtf8("k6"));

    static final StreamConfig CONFIG =
            StreamConfig.DEFAULT.withColumns(List.of(DeclaredColumn.parseDeclaration("number:long=/n")), Storage.ROWS);

    @TempDir
    Path directory;

    /** Every event of the stream that has been read, in the order of segment ids and offsets. */
    private final NavigableSet<Event> history =
            new TreeSet<>(Comparator.comparingLong(Event::segmentId).thenComparingLong(Event::offset));

    private final AtomicBoolean stopped = new AtomicBoolean();
    private MinioServer minio;

    @AfterEach
    void stopBackgroundWork() throws InterruptedException {
        stopped.set(true);
        if (minio != null) {
            minio.kill();
        }
    }

    abstract TableReader.Engine getEngine();

    @Test
    void returnsExactlyTheEventsBeforeTheCutThroughFaultsAndARestore() throws Exception {
        TableReader.Engine engine = getEngine();
        assumeTrue(MinioServer.isInstalled() && engine.isInstalled(), "minio or the engine is not on PATH");
        minio = new MinioServer(directory, List.of("tierstream"));
        minio.start();
        try (var reader = new TableReader(engine, minio, directory)) {
            String clusterId;
            String metadataUrl;
            try (var temporary = TemporaryCluster.start(3, createSettings(minio));
                    var client = TierstreamClient.connect(temporary.getCluster().getEndpoints())) {
                var fixture = new HistoryFixture(client, temporary.getCluster());
                clusterId = client.getAdmin().getClusterStatus().view().clusterId();
                client.getAdmin().createStream(STREAM_NAME, CONFIG, List.of());
                SMALL_STREAM_NAMES.forEach(name -> client.getAdmin().createStream(name, CONFIG, List.of()));
                reader.readSnapshot(
                        getCatalogUrl(fixture.cluster(), 1) + " " + STREAM_NAME); // Starts the streaming read.
                mergeLargeChunks(fixture);
                checkSnapshotsUnderFaults(fixture, reader);
                metadataUrl = checkFlushedTables(fixture, reader);
            }
            checkSnapshot(reader.readSnapshot(metadataUrl), true);
            checkRestoredTable(clusterId, reader);
        }
    }

    static Map<String, String> createSettings(MinioServer minio) {
        Map<String, String> settings = new HashMap<>(HistoryFixture.SETTINGS);
        settings.putAll(Map.of(
                "journal.capacity", "256MiB",
                "catalog.interval", "300ms",
                "catalog.deletion-delay", "1h",
                "compaction.max-age", "3s",
                "object-store.endpoint", minio.endpoint.toString(),
                "object-store.access-key-id", MinioServer.ACCESS_KEY,
                "object-store.secret-access-key", MinioServer.SECRET_KEY));
        return settings;
    }

    /** Tiers chunks that are large enough for a multipart copy, until MinIO has concatenated two of them. */
    private void mergeLargeChunks(HistoryFixture fixture) throws InterruptedException {
        Admin admin = fixture.client().getAdmin();
        var random = new SplittableRandom(1);
        for (int index = 0;
                admin.listChunkUrls(STREAM_NAME, Bytes.EMPTY, null, null).size() >= index;
                index++) {
            try (EventWriter writer = fixture.client().createWriter(STREAM_NAME)) {
                for (int key = 0; key < 50; key++) {
                    byte[] value = new byte[110_000];
                    random.nextBytes(value);
                    var _ = writer.append("k" + key % 10, value);
                }
            }
            admin.flushStream(STREAM_NAME);
            Thread.sleep(500);
        }
    }

    private void checkSnapshotsUnderFaults(HistoryFixture fixture, TableReader reader) throws Exception {
        Admin admin = fixture.client().getAdmin();
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> appendContinuously(fixture.client()));
        CompletableFuture<Void> scaling = CompletableFuture.runAsync(() -> scaleAndTier(admin));
        List<TableReader.Snapshot> snapshots = new ArrayList<>();
        for (int round = 0; round < 9; round++) {
            if (round % 3 == 1) {
                history.addAll(fixture.readEvents(STREAM_NAME, ReaderOptions.DEFAULT));
                List<Instant> times =
                        history.stream().map(Event::getAppendTime).sorted().toList();
                admin.truncateStream(STREAM_NAME, times.get(round == 1 ? 75 : times.size() * round / 20));
            }
            if (round == 3) {
                admin.updateStream(
                        STREAM_NAME,
                        new StreamUpdate(
                                null,
                                null,
                                null,
                                null,
                                null,
                                List.of(DeclaredColumn.parseDeclaration("later:double=/n")),
                                null));
            }
            int publisherId =
                    admin.getClusterStatus().view().containers().getFirst().nodeId();
            if (round == 5) {
                fixture.cluster().getNode(publisherId).kill();
            }
            int nodeId = round == 5 ? publisherId % 3 + 1 : publisherId;
            String previousUrl = admin.getTableMetadataUrl(STREAM_NAME);
            while (admin.getTableMetadataUrl(STREAM_NAME).equals(previousUrl)) {
                Thread.sleep(50);
            }
            snapshots.add(reader.readSnapshot(getCatalogUrl(fixture.cluster(), nodeId) + " " + STREAM_NAME));
            if (round == 5) {
                fixture.cluster().start();
            }
        }
        stopped.set(true);
        CompletableFuture.allOf(load, scaling).join();
        history.addAll(fixture.readEvents(STREAM_NAME, ReaderOptions.DEFAULT));

        snapshots.forEach(snapshot -> checkSnapshot(snapshot, false));
        assertThat(snapshots).anyMatch(snapshot -> snapshot.deletedRowCount() > 0);
        assertThat(snapshots)
                .anyMatch(snapshot -> snapshot.laterColumnRowCount() > 0
                        && snapshot.laterColumnRowCount() < snapshot.rows().size());
        assertThat(snapshots.getLast().endOffsets().lastKey())
                .isGreaterThan(snapshots.getFirst().endOffsets().lastKey());
    }

    /** Returns the URL of the stream's metadata file. */
    private String checkFlushedTables(HistoryFixture fixture, TableReader reader) throws IOException {
        var commands = new CommandRunner(directory, fixture.cluster().getEndpoints());
        String smallName = SMALL_STREAM_NAMES.getFirst();
        commands.runCommand("stream flush " + smallName);
        assertThat(reader.readSnapshot(getCatalogUrl(fixture.cluster(), 1) + " " + smallName)
                        .rows())
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(fixture.readEvents(smallName, ReaderOptions.DEFAULT).stream()
                        .map(TableReader::formatEvent)
                        .toList());
        commands.runCommand("stream flush " + STREAM_NAME);
        if (reader.engine == TableReader.Engine.SPARK) {
            TableReader.Snapshot snapshot =
                    reader.readSnapshot(getCatalogUrl(fixture.cluster(), 1) + " " + STREAM_NAME);
            assertThat(snapshot.streamingError()).isEmpty();
            // An event that expires in a shared chunk never reaches the table.
            Set<String> streamed = new HashSet<>(snapshot.streamedPositions());
            assertThat(snapshot.streamedPositions().size())
                    .as("the rows of a streaming read, with duplicates")
                    .isEqualTo(streamed.size());
            assertThat(history)
                    .filteredOn(snapshot::selectsEvent)
                    .isNotEmpty()
                    .allMatch(event -> streamed.contains(event.segmentId() + ":" + event.offset()));
        }
        return commands.runCommand("stream table %s --json".formatted(STREAM_NAME))
                .parseJson()
                .get("metadata_url")
                .asText();
    }

    private void checkRestoredTable(String clusterId, TableReader reader) throws IOException {
        Map<String, String> settings = createSettings(minio);
        settings.putAll(Map.of("restore.cluster-id", clusterId, "journal.replication-factor", "1"));
        try (var temporary = TemporaryCluster.start(1, settings);
                var client = TierstreamClient.connect(temporary.getCluster().getEndpoints())) {
            client.getAdmin().restoreCluster();
            var fixture = new HistoryFixture(client, temporary.getCluster());
            fixture.appendWhileScaling(STREAM_NAME, "restored", 2);
            client.getAdmin().flushTable(STREAM_NAME);
            history.addAll(fixture.readEvents(STREAM_NAME, ReaderOptions.DEFAULT));

            TableReader.Snapshot snapshot =
                    reader.readSnapshot(client.getAdmin().getTableMetadataUrl(STREAM_NAME));
            checkSnapshot(snapshot, true);
            if (reader.engine == TableReader.Engine.SPARK) {
                assertThat(snapshot.streamingError())
                        .as("a streaming read that cannot continue")
                        .containsAnyOf("Cannot process overwrite snapshot", "the snapshot was expired or removed");
                assertThat(reader.readSnapshot(getCatalogUrl(temporary.getCluster(), 1) + " " + STREAM_NAME + " new")
                                .streamingError())
                        .as("a new streaming read, which would miss the rows from before the restore")
                        .contains("Cannot process overwrite snapshot");
            }
        }
    }

    /** With {@code complete}, the cut must follow every event. */
    private void checkSnapshot(TableReader.Snapshot snapshot, boolean complete) {
        assertThat(snapshot.rows().stream().sorted().toList())
                .isEqualTo(history.stream()
                        .filter(snapshot::selectsEvent)
                        .map(TableReader::formatEvent)
                        .sorted()
                        .toList());
        Set<String> cutKeys = new HashSet<>();
        for (Event event : history) {
            String key = Arrays.toString(event.key());
            if (snapshot.selectsEvent(event)) {
                assertThat(cutKeys.contains(key)).as("a gap before %s", event).isFalse();
            } else if (!event.getAppendTime().isBefore(snapshot.startTime())) {
                assertThat(complete).as("the flushed %s is missing", event).isFalse();
                cutKeys.add(key);
            }
        }
    }

    /** Some values are null or not UTF-8, and some events have headers and an event time. */
    private void appendContinuously(TierstreamClient client) {
        List<EventWriter> smallWriters =
                SMALL_STREAM_NAMES.stream().map(client::createWriter).toList();
        try (EventWriter writer = client.createWriter(STREAM_NAME)) {
            for (int index = 0; !stopped.get(); index++) {
                byte[] key = ("k" + index * 7 % 10).getBytes(UTF_8);
                byte[] value =
                        index % 11 == 0 ? new byte[] {-1, (byte) index} : ("{\"n\":" + index + "}").getBytes(UTF_8);
                var _ = writer.append(
                        key,
                        index % 13 == 0 ? null : value,
                        index % 3 == 0 ? Instant.ofEpochSecond(index) : null,
                        index % 5 == 0 ? List.of(new Header("a", value), new Header("b", null)) : List.of());
                if (index % 100 == 0) {
                    smallWriters.forEach(smallWriter -> smallWriter.append(key, value));
                }
                if (index % 4 == 0) {
                    writer.flush();
                }
            }
        } finally {
            smallWriters.forEach(EventWriter::close);
        }
    }

    /** Flushes single streams, so that the containers tier at different times and successors overtake their parents. */
    private void scaleAndTier(Admin admin) {
        for (int index = 0; !stopped.get(); index++) {
            boolean split = index % 2 == 0;
            admin.scaleStream(STREAM_NAME, split ? BOUNDARIES : List.of(), split ? List.of() : BOUNDARIES);
            admin.flushStream(index % 7 == 0 ? STREAM_NAME : SMALL_STREAM_NAMES.get(index % SMALL_STREAM_NAMES.size()));
        }
    }

    static String getCatalogUrl(LocalCluster cluster, int nodeId) {
        return "http://127.0.0.1:%d/iceberg"
                .formatted(cluster.getNodeConfig(nodeId).getValue(Settings.HTTP_PORT));
    }
}
