package io.tierstream.server;

import static io.tierstream.server.FormatSampleWriter.createValue;
import static io.tierstream.server.SampleCluster.MAIN_STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends under sequences that formats 1 to 3 have stored without fingerprints. {@code journal/fingerprints.md} has the cases. */
@Timeout(120)
class UpgradedSequenceTest {
    private static final String TRUNCATED_STREAM = "truncated";
    private static final WriterOptions WRITER_OPTIONS =
            WriterOptions.DEFAULT.withCallerSequences(SampleCluster.WRITER_ID);
    private static final byte[] KEY = "key-0".getBytes(UTF_8);
    private static final byte[] NEW_VALUE = "new value".getBytes(UTF_8);

    /** The samples' main stream has tiered events of {@link #KEY} with this sequence and with the fourth after it. */
    private static final int TIERED_SEQUENCE = 8;

    private static final int TIERED_VALUE_BYTES = 100_000;

    private static final int FIRST_MAIN_SEQUENCE = 4;

    @TempDir
    Path directory;

    /** No stored state tells this reuse from the correct resend. A new writer id avoids the limit. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void countsAStoredKeyAndValueAsADuplicateOnlyUnderAPassedSequence(int version) throws IOException {
        byte[] tieredValue = createValue(TIERED_SEQUENCE, TIERED_VALUE_BYTES);
        try (SampleCluster cluster = startCluster(version)) {
            assertThat(countEvents(cluster, MAIN_STREAM, KEY, tieredValue)).isOne();

            try (EventWriter writer = cluster.client.createWriter(MAIN_STREAM, WRITER_OPTIONS)) {
                for (long sequence : List.of(TIERED_SEQUENCE, TIERED_SEQUENCE + 4, 1_000_000)) {
                    writer.appendWithSequence(sequence, KEY, tieredValue);
                }
                writer.flush();
                assertThat(writer.getDuplicateCount()).isEqualTo(2);
            }

            assertThat(countEvents(cluster, MAIN_STREAM, KEY, tieredValue)).isEqualTo(2);
        }
    }

    /** The input has tiered and untiered events in several segments, null keys and null values. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void deduplicatesTheResendOfAllRetainedEvents(int version) throws IOException {
        try (SampleCluster cluster = startCluster(version)) {
            List<String> storedEvents = cluster.describeEvents();
            List<Event> events = readEvents(cluster, MAIN_STREAM);

            try (EventWriter writer = cluster.client.createWriter(MAIN_STREAM, WRITER_OPTIONS)) {
                long sequence = FIRST_MAIN_SEQUENCE;
                for (Event event : events.stream()
                        .sorted(Comparator.comparingLong(Event::appendTimeMicros))
                        .toList()) {
                    // The first sequence of format 3 has a digest, and the read order is not the order of the calls.
                    writer.appendWithSequence(++sequence, event.key(), event.value());
                }
                writer.flush();
                assertThat(writer.getDuplicateCount()).isEqualTo(events.size());
            }

            assertThat(cluster.describeEvents()).isEqualTo(storedEvents);
        }
    }

    /** The resend of a truncated event is refused too, since nothing tells it from a new event. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void refusesAKeyAndValueThatTheStreamDoesNotHave(int version) throws IOException {
        byte[] otherKey = "key-1".getBytes(UTF_8);
        try (SampleCluster cluster = startCluster(version)) {
            List<String> storedEvents = cluster.describeEvents();

            assertRefused(cluster, MAIN_STREAM, TIERED_SEQUENCE, KEY, NEW_VALUE);
            assertRefused(
                    cluster, MAIN_STREAM, TIERED_SEQUENCE, otherKey, createValue(TIERED_SEQUENCE, TIERED_VALUE_BYTES));
            assertRefused(cluster, TRUNCATED_STREAM, 1, otherKey, NEW_VALUE);
            assertRefused(cluster, TRUNCATED_STREAM, 1, otherKey, createValue(1, 10));

            assertThat(cluster.describeEvents()).isEqualTo(storedEvents);
            try (EventWriter writer = cluster.client.createWriter(
                    TRUNCATED_STREAM, WriterOptions.DEFAULT.withCallerSequences("new-id"))) {
                writer.appendWithSequence(1, otherKey, NEW_VALUE).join();
            }
            assertThat(countEvents(cluster, TRUNCATED_STREAM, otherKey, NEW_VALUE))
                    .isOne();
        }
    }

    @Test
    void refusesAResendWithoutTheReadRightAndStoresALaterSequence() throws IOException {
        try (SampleCluster cluster = startCluster(3)) {
            // Only this principal shares the samples' writer id.
            TierstreamClient client = cluster.secured.connectClient(
                    cluster.secured.createToken("admin", new Permission(Right.APPEND, MAIN_STREAM)));
            byte[] tieredValue = createValue(TIERED_SEQUENCE, TIERED_VALUE_BYTES);

            assertThatThrownBy(() -> appendEvent(client, MAIN_STREAM, TIERED_SEQUENCE, KEY, tieredValue))
                    .isInstanceOfSatisfying(
                            TierstreamException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED))
                    .hasMessageContainingAll("has already passed sequence=" + TIERED_SEQUENCE, "read right");

            appendEvent(client, MAIN_STREAM, 1_000_000, KEY, NEW_VALUE);
            assertThat(countEvents(cluster, MAIN_STREAM, KEY, NEW_VALUE)).isOne();
        }
    }

    private static void assertRefused(
            SampleCluster cluster, String streamName, long sequence, byte[] key, byte[] value) {
        assertThatThrownBy(() -> appendEvent(cluster.client, streamName, sequence, key, value))
                .isInstanceOfSatisfying(
                        TierstreamException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.SEQUENCE_REUSED))
                .hasMessageContainingAll("has already passed sequence=" + sequence, "new writer id");
    }

    private SampleCluster startCluster(int version) throws IOException {
        Path archive = FormatSampleTest.SAMPLES_DIRECTORY.resolve(version + "/" + FormatSampleTest.ARCHIVE_FILE);
        SampleCluster.extractArchive(archive, directory, _ -> true);
        return new SampleCluster(directory, LoopbackPorts.reserveRange(InProcessCluster.PORT_COUNT + 1));
    }

    /** Appends in a new session of the samples' writer id. */
    private static void appendEvent(
            TierstreamClient client, String streamName, long sequence, byte[] key, byte[] value) {
        try (EventWriter writer = client.createWriter(streamName, WRITER_OPTIONS)) {
            writer.appendWithSequence(sequence, key, value);
        }
    }

    private static long countEvents(SampleCluster cluster, String streamName, byte[] key, byte[] value) {
        return readEvents(cluster, streamName).stream()
                .filter(event -> Arrays.equals(event.key(), key) && Arrays.equals(event.value(), value))
                .count();
    }

    private static List<Event> readEvents(SampleCluster cluster, String streamName) {
        List<Event> events = new ArrayList<>();
        try (var reader = cluster.client.createReader(streamName, ReaderOptions.DEFAULT)) {
            while (!reader.isEndOfStream()) {
                events.addAll(reader.poll(Duration.ofSeconds(1)));
            }
        }
        return events;
    }
}
