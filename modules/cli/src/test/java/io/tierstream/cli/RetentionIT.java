package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.Polling;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.Admin;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupReader;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Retention, truncation, deletion and SQL on three node processes. */
@Timeout(180)
class RetentionIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private static TemporaryCluster temporaryCluster;
    private static LocalCluster cluster;
    private static CommandRunner commands;
    private static TierstreamClient client;
    private static Admin admin;
    private static HistoryFixture history;

    @BeforeAll
    @Timeout(180)
    static void startCluster() throws IOException {
        temporaryCluster = TemporaryCluster.start(3, HistoryFixture.SETTINGS);
        cluster = temporaryCluster.getCluster();
        commands = new CommandRunner(cluster.getDirectory(), cluster.getEndpoints());
        client = TierstreamClient.connect(cluster.getEndpoints());
        admin = client.getAdmin();
        history = new HistoryFixture(client, cluster);
    }

    @AfterAll
    static void deleteCluster() {
        if (temporaryCluster != null) {
            client.close();
            temporaryCluster.close();
        }
    }

    @Test
    void sqlViewExtractsJsonFieldsAndKeepsBinaryValues() throws Exception {
        admin.createStream("reports");
        admin.createStream("binary");
        try (EventWriter reports = client.createWriter("reports");
                EventWriter binary = client.createWriter("binary")) {
            var _ = reports.append("k", "{\"speed\":57,\"city\":\"São Paulo\"}".getBytes(StandardCharsets.UTF_8));
            var _ = reports.append("k", null);
            var _ = binary.append("k", new byte[] {-1, 0});
        }
        admin.flushStream("reports");
        admin.flushStream("binary");

        assertThat(history.queryView(commands, "reports", "", "(value->>'speed') || (value::JSON->>'city')"))
                .containsExactly("57São Paulo", null);
        assertThat(history.queryView(commands, "binary", "", "value || ' ' || hex(value_bytes)"))
                .containsExactly("\\xFF\\x00 FF00");
    }

    @Test
    void expiresEventsByAgeAndBySizeAndDeletesTheirObjects() throws IOException {
        commands.runCommand("stream create sized --retention-size 250KB");
        long agedId = admin.createStream("aged").stream().streamId();
        history.appendValues("aged", "old", 100);
        admin.flushStream("aged");
        var random = new SplittableRandom(1);
        try (EventWriter writer = client.createWriter("sized")) {
            for (int index = 0; index < 8; index++) {
                byte[] value = new byte[100_000];
                random.nextBytes(value);
                writer.append("key-" + index, value).join();
                admin.flushStream("sized");
            }
        }
        assertThat(history.listObjects(agedId)).isNotEmpty();

        commands.runCommand("stream update aged --retention 1s");

        assertThat(Polling.waitUntil(() -> history.listObjects(agedId).isEmpty(), TIMEOUT))
                .isTrue();
        assertThat(history.readValues("aged")).isEmpty();
        assertThat(Polling.waitUntil(
                        () -> admin.getLayout("sized").startTimeMicros() > 0
                                && history.readEvents("sized", ReaderOptions.DEFAULT)
                                                .size()
                                        <= 3,
                        TIMEOUT))
                .isTrue();
        assertThat(history.readEvents("sized", ReaderOptions.DEFAULT))
                .extracting(event -> new String(event.key(), StandardCharsets.UTF_8))
                .containsExactly("key-5", "key-6", "key-7");
    }

    @Test
    void truncatesEventsAndLineageAndTellsAnOvertakenGroupHowToContinue() throws IOException, SQLException {
        long streamId = admin.createStream("cut").stream().streamId();
        admin.resetGroup("cut", "slow", GroupStart.Boundary.START);
        history.appendWhileScaling("cut", "expired", 2 * LineageMark.INTERVAL_EPOCHS);
        admin.flushStream("cut");
        List<String> expiredChunks = admin.listChunkUrls("cut", Bytes.EMPTY, null, null);
        history.appendValues("cut", "expired-in-a-retained-chunk", 20);
        Instant startTime = Instant.now();
        List<String> retained = history.appendValues("cut", "retained", 50);
        admin.flushStream("cut");

        commands.runCommand("stream truncate cut --before " + startTime.truncatedTo(ChronoUnit.MICROS));

        assertThat(history.readValues("cut")).containsExactlyInAnyOrderElementsOf(retained);
        assertThat(history.queryValues(commands, "cut", "")).containsExactlyInAnyOrderElementsOf(retained);
        assertThat(history.queryValues(commands, "cut", " --key-prefix k1"))
                .containsExactlyInAnyOrderElementsOf(retained.stream()
                        .filter(value -> value.startsWith("k1"))
                        .toList());
        assertThat(history.queryValues(commands, "cut", " --to 1d")).isEmpty();
        assertThat(admin.getLayout("cut").epoch()).isEqualTo(2 * LineageMark.INTERVAL_EPOCHS);
        assertThat(commands.runFailingCommand(1, "read cut --group slow --commit-on-write"))
                .contains("have expired", "reset the reader group");
        admin.resetGroup("cut", "slow", GroupStart.Boundary.START);
        assertThat(commands.runCommand("read cut --group slow --commit-on-write")
                        .getLines())
                .containsExactlyInAnyOrderElementsOf(retained);
        assertThat(Polling.waitUntil(
                        () -> history.listObjects(streamId).stream()
                                .noneMatch(key -> expiredChunks.stream().anyMatch(url -> url.endsWith(key))),
                        TIMEOUT))
                .isTrue();
        assertThat(history.listObjects(streamId))
                .filteredOn(key -> key.startsWith("lineage/"))
                .hasSizeLessThan(2);
        assertThat(commands.runFailingCommand(2, "stream truncate cut --before 2999-01-01"))
                .contains("must not be after the cluster's time");
    }

    @Test
    void deletesAStreamWithItsGroupsAndObjectsAndKeepsItsClientsFromASuccessorOfTheSameName()
            throws IOException, SQLException {
        List<String> neighbours =
                IntStream.range(0, 48).mapToObj(index -> "neighbour-" + index).toList();
        neighbours.forEach(admin::createStream);
        long streamId = admin.createStream("reused").stream().streamId();
        history.appendWhileScaling("reused", "first", LineageMark.INTERVAL_EPOCHS);
        EventWriter writer = client.createWriter("reused");
        try (EventReader reader = client.createReader(
                        "reused", ReaderOptions.DEFAULT.withFromTail().withFollow(true));
                GroupReader member = client.joinReaderGroup("reused", "group", GroupOptions.DEFAULT)) {
            neighbours.forEach(name -> history.appendValues(name, name, 1));

            commands.runCommand("stream delete reused");
            admin.createStream("reused");

            assertStreamNotFound(() -> {
                var _ = writer.append("k", new byte[1]);
                writer.close();
            });
            assertStreamNotFound(() -> pollUntilFailure(reader::poll));
            assertStreamNotFound(() -> pollUntilFailure(member::poll));
        } catch (TierstreamException closeError) {
            assertThat(closeError.getCode()).isEqualTo(ErrorCode.STREAM_NOT_FOUND);
        }
        List<String> values = history.appendValues("reused", "second", 10);
        admin.flushStream("reused");
        admin.flushStream("neighbour-0");
        assertThat(admin.listGroups("reused")).isEmpty();
        assertThat(history.readValues("reused")).containsExactlyInAnyOrderElementsOf(values);
        assertThat(history.queryValues(commands, "reused", "")).containsExactlyInAnyOrderElementsOf(values);
        assertThat(history.queryValues(commands, "neighbour-0", "")).containsExactly("k0/neighbour-0/0");
        assertThat(Polling.waitUntil(() -> history.listObjects(streamId).isEmpty(), TIMEOUT))
                .isTrue();
        assertThat(Polling.waitUntil(
                        () -> HistoryFixture.listObjects(history.cluster()).stream()
                                .noneMatch(key -> key.contains("/stream-" + streamId + "/")),
                        TIMEOUT))
                .as("the table is deleted")
                .isTrue();
    }

    private static void pollUntilFailure(Consumer<Duration> poll) {
        while (!Thread.currentThread().isInterrupted()) {
            poll.accept(TIMEOUT);
        }
    }

    private static void assertStreamNotFound(Runnable operation) {
        assertThatThrownBy(operation::run)
                .isInstanceOfSatisfying(
                        TierstreamException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.STREAM_NOT_FOUND));
    }
}
