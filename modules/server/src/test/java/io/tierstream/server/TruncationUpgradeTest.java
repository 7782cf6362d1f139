package io.tierstream.server;

import static io.tierstream.server.TruncationSampleWriter.KEY_FILTER;
import static io.tierstream.server.TruncationSampleWriter.TRUNCATED_STREAM;
import static io.tierstream.server.TruncationSampleWriter.TWO_SLICE_STREAM;
import static io.tierstream.server.TruncationSampleWriter.appendEvent;
import static io.tierstream.server.TruncationSampleWriter.countGroupEvents;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupReader;
import io.tierstream.client.GroupStart.Cut;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Continues the positions in the segments that earlier releases have removed. See {@link TruncationSampleWriter}. */
@Timeout(120)
class TruncationUpgradeTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyCaughtUpPositionsContinue(boolean truncatesAgain) throws IOException {
        try (SampleCluster cluster = startCluster(3)) {
            if (truncatesAgain) {
                Event retained =
                        readEvents(cluster, TRUNCATED_STREAM, KEY_FILTER).getFirst();
                cluster.admin.truncateStream(TRUNCATED_STREAM, convertTime(retained.appendTimeMicros()));
            }
            Cut cut = readCut("caught-up.cut");
            Cut unreadCut = readCut("unread.cut");

            assertThat(readEvents(cluster, TRUNCATED_STREAM, KEY_FILTER.withFromCut(cut)))
                    .hasSize(1);
            assertThat(countGroupEvents(cluster, "filtered", KEY_FILTER)).isEqualTo(1);
            assertThat(countGroupEvents(cluster, "unjoined", KEY_FILTER)).isEqualTo(1);
            try (GroupReader reader = cluster.client.joinReaderGroup(
                    TRUNCATED_STREAM, "new", GroupOptions.DEFAULT.withStart(cut).withSelection(KEY_FILTER))) {
                assertThat(reader.poll(Duration.ofSeconds(30))).hasSize(1);
            }
            assertExpired(() -> readEvents(cluster, TRUNCATED_STREAM, KEY_FILTER.withFromCut(unreadCut)));
            assertExpired(() -> readEvents(cluster, TRUNCATED_STREAM, ReaderOptions.DEFAULT.withFromCut(cut)));
            assertExpired(() -> countGroupEvents(cluster, "unfiltered", ReaderOptions.DEFAULT));
        }
    }

    /** The node is secured, so its scan reads a group of a token's principal. */
    @Test
    void groupPassesExcludedEventsThatExpireAfterTheUpgrade() throws IOException {
        try (SampleCluster cluster = startCluster(3)) {
            assertThat(countGroupEvents(cluster, "filtered", KEY_FILTER)).isEqualTo(1);
            appendEvent(cluster, TRUNCATED_STREAM, "aa");
            cluster.admin.truncateStream(TRUNCATED_STREAM, Instant.now());
            appendEvent(cluster, TRUNCATED_STREAM, "a");

            assertThat(countGroupEvents(cluster, "filtered", KEY_FILTER)).isEqualTo(1);
        }
    }

    @Test
    void cutContinuesAfterTheStartHasPassedALaterMark() throws IOException, InterruptedException {
        try (SampleCluster cluster = startCluster(3)) {
            TruncationSampleWriter.createLineageMarks(cluster);
            cluster.admin.truncateStream(TRUNCATED_STREAM, Instant.now());
            Cut saved = readCut("caught-up.cut");

            // The expired event of key "a" is in another segment than the keys from "m" on, whose event "z" precedes
            // this time.
            Cut cut = new Cut(saved.streamId(), saved.positions(), readTimeMicros());
            appendEvent(cluster, TRUNCATED_STREAM, "z");
            assertThat(readEvents(
                            cluster,
                            TRUNCATED_STREAM,
                            ReaderOptions.DEFAULT.withKey("z").withFromCut(cut)))
                    .hasSize(1);
            assertExpired(() -> countGroupEvents(cluster, "filtered", KEY_FILTER));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void cutPassesRemovedSegmentsThatPrecedeItsFromTime(int version) throws IOException {
        try (SampleCluster cluster = startCluster(version)) {
            Cut saved = readCut("unread.cut");
            var cut = new Cut(saved.streamId(), saved.positions(), readTimeMicros());

            assertThat(readEvents(cluster, TRUNCATED_STREAM, ReaderOptions.DEFAULT.withFromCut(cut)))
                    .hasSize(1);
            assertExpired(() -> readEvents(cluster, TRUNCATED_STREAM, ReaderOptions.DEFAULT.withFromCut(saved)));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutContinuesAtASliceOfAnEarlierFormatAfterEarlierEventsHaveExpired(boolean dropsSlice)
            throws IOException, InterruptedException {
        try (SampleCluster cluster = startCluster(2, "catalog.interval=" + (dropsSlice ? "100ms" : "1h"));
                var reader = cluster.client.createReader(TWO_SLICE_STREAM, ReaderOptions.DEFAULT)) {
            Cut start = reader.getCut();
            long expiredMicros = readEvents(cluster, TWO_SLICE_STREAM, ReaderOptions.DEFAULT)
                    .getFirst()
                    .appendTimeMicros();
            long storedBytes = cluster.admin.describeStream(TWO_SLICE_STREAM).storedBytes();
            cluster.admin.truncateStream(TWO_SLICE_STREAM, convertTime(expiredMicros + 2));
            while (dropsSlice && cluster.admin.describeStream(TWO_SLICE_STREAM).storedBytes() == storedBytes) {
                Thread.sleep(50);
            }

            var laterCut = new Cut(start.streamId(), start.positions(), expiredMicros + 1);
            assertThat(readEvents(cluster, TWO_SLICE_STREAM, ReaderOptions.DEFAULT.withFromCut(laterCut)))
                    .extracting(Event::offset)
                    .containsExactly(1L);
            var expiredCut = new Cut(start.streamId(), start.positions(), expiredMicros);
            assertExpired(() -> readEvents(cluster, TWO_SLICE_STREAM, ReaderOptions.DEFAULT.withFromCut(expiredCut)));
        }
    }

    private SampleCluster startCluster(int version, String... settings) throws IOException {
        SampleCluster.extractArchive(Path.of("src/test/resources/truncations", version + ".zip"), directory, _ -> true);
        return new SampleCluster(directory, LoopbackPorts.reserveRange(InProcessCluster.PORT_COUNT + 1), settings);
    }

    private Cut readCut(String fileName) throws IOException {
        return Cut.decodeText(Files.readString(directory.resolve(fileName)));
    }

    /** Returns a time between the last expired event and the start time. */
    private long readTimeMicros() throws IOException {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(Files.readString(directory.resolve("time"))));
    }

    private static Instant convertTime(long timeMicros) {
        return Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS);
    }

    private static List<Event> readEvents(SampleCluster cluster, String streamName, ReaderOptions options) {
        List<Event> events = new ArrayList<>();
        try (EventReader reader = cluster.client.createReader(streamName, options)) {
            while (!reader.isEndOfStream()) {
                events.addAll(reader.poll(Duration.ofSeconds(1)));
            }
        }
        return events;
    }

    private static void assertExpired(ThrowingCallable operation) {
        assertThatThrownBy(operation)
                .isInstanceOfSatisfying(
                        TierstreamException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DATA_EXPIRED));
    }
}
