package io.tierstream.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers with caller sequences on a simulated cluster. An event is written, and stored as its own value, as {@code key:sequence}. */
class ResendVerificationTest {
    private static final String STREAM_NAME = "fleet";
    private static final String WRITER_ID = "import";
    private static final Duration LONG_INTERVAL = Duration.ofHours(1);
    private static final Duration SHORT_INTERVAL = Duration.ofMillis(500);

    private RestoreScenario scenario;

    @ParameterizedTest
    @ValueSource(strings = {"none", "flush", "power cut", "split", "merge", "truncation", "restore"})
    void refusesEveryReusedSequenceAndAcceptsEveryResend(String change) {
        startCluster(1, LONG_INTERVAL, LONG_INTERVAL, 1);
        assertThat(appendEvents("a:0", "a:1", "z:2", "a:4")).isZero();
        applyChange(change);
        List<String> storedEvents = readEvents();

        assertReuseRefused("d:1");
        assertReuseRefused("a:01"); // Another value.
        assertReuseRefused("a:3"); // A gap.
        assertReuseRefused("a:0", "a:1", "a:2", "a:5");
        assertThat(readEvents()).containsExactlyInAnyOrderElementsOf(storedEvents);

        assertThat(appendEvents("a:1")).isEqualTo(1);
        assertThat(appendEvents("z:2", "a:4", "d:5")).isEqualTo(2);
        assertThat(appendEvents("a:0", "a:1", "z:2", "a:4", "d:5", "z:6")).isEqualTo(5);
        assertThat(readEvents())
                .hasSize(storedEvents.size() + 2)
                .containsAll(storedEvents)
                .contains("d:5", "z:6");
    }

    /** Each hundred events are in another window, and each move takes the key to another container. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void completesTheResentEventsOfAKeyInOrder(int seed) {
        startCluster(seed, LONG_INTERVAL, LONG_INTERVAL, 1);
        List<String> input =
                IntStream.range(0, 300).mapToObj(sequence -> "a:" + sequence).toList();
        appendEvents(input.subList(0, 100));
        long streamId = scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME)).stream()
                .streamId();
        scenario.awaitResult(scenario.getClient()
                .callController(
                        new ScaleStream(1, STREAM_NAME, streamId, List.of(), List.of(), List.of(Bytes.EMPTY)),
                        Layout.class));
        appendEvents(input.subList(100, 200));
        flushStream();
        appendEvents(input.subList(200, 300));

        List<Long> completed = new ArrayList<>();
        StreamWriter writer = openWriter(STREAM_NAME, WRITER_ID);
        for (int sequence = 0; sequence < input.size(); sequence++) {
            byte[] record = EventRecord.encode(
                    "a".getBytes(UTF_8), input.get(sequence).getBytes(UTF_8), EventRecord.NO_EVENT_TIME, List.of());
            writer.append(sequence, record, (context, _) -> completed.add(context), sequence);
        }

        assertThat(awaitDuplicateCount(writer)).isEqualTo(input.size());
        assertThat(completed).hasSameSizeAs(input).isSorted();
    }

    @Test
    void acknowledgesNoEventOfAnotherWriterOrStream() {
        startCluster(1, LONG_INTERVAL, LONG_INTERVAL, 1);
        scenario.createStream("other", 1);
        appendEvents("a:0", "z:2");
        awaitDuplicateCount(sendEvents(openWriter(STREAM_NAME, "other"), List.of("d:1")));
        awaitDuplicateCount(sendEvents(openWriter("other", WRITER_ID), List.of("d:1")));

        assertReuseRefused("d:1");
        flushStream();
        assertReuseRefused("d:1");
    }

    @Test
    void verifiesAnInputOfManyWindowsAmongManyWriters() {
        startCluster(2, SHORT_INTERVAL, Duration.ofMillis(100), 2);
        List<String> input = createInput(50_000);
        List<StreamWriter> others = IntStream.range(0, 600)
                .mapToObj(index -> openWriter(STREAM_NAME, "truck-" + index))
                .toList();
        StreamWriter writer = openWriter(STREAM_NAME, WRITER_ID);
        for (int index = 0; index < input.size(); index += 500) {
            if (index % 10_000 == 0) {
                String event = "truck:" + index;
                others.forEach(other -> sendEvents(other, List.of(event)));
            }
            awaitDuplicateCount(sendEvents(writer, input.subList(index, index + 500)));
            scenario.world.runFor(Duration.ofMillis(150));
        }

        assertThat(appendEvents(input)).isEqualTo(input.size());
        assertReuseRefused("c:01");
        scenario.replaceCluster(3);
        scenario.restoreCluster();
        appendEvents(input);
        assertThat(awaitDuplicateCount(sendEvents(openWriter(STREAM_NAME, "truck-599"), List.of("truck:0"))))
                .isEqualTo(1);
        assertThat(readEvents()).hasSize(input.size() + 5 * others.size());
    }

    @Test
    void verifiesUntieredEventsDuringAnObjectStoreOutageAndWaitsForTieredOnes() {
        startCluster(3, LONG_INTERVAL, Duration.ofMillis(300), 1);
        appendEvents("a:0");
        flushStream();
        scenario.setObjectStoreOutage(true);
        for (int sequence = 1; sequence <= 3; sequence++) {
            appendEvents("a:" + sequence);
            scenario.world.runFor(Duration.ofSeconds(1));
        }
        cutPower();

        assertThat(appendEvents("a:1", "a:2", "a:3", "a:4")).isEqualTo(3);
        StreamWriter resend = sendEvents(openWriter(STREAM_NAME, WRITER_ID), List.of("a:0", "a:1"));
        CompletableFuture<Void> flushed = resend.flush();
        scenario.world.runFor(Duration.ofSeconds(40));
        assertThat(flushed).isNotDone();
        scenario.setObjectStoreOutage(false);
        assertThat(awaitDuplicateCount(resend)).isEqualTo(2);
    }

    /** The manifests are of different times, so a restore loses events, and discards later segments that have fingerprints. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void storesOnlyTheLostEventsOfAResendAfterEachRestore(long seed) {
        startCluster(seed, LONG_INTERVAL, Duration.ofMillis(300), 3);
        List<String> input = createInput(120);
        int sentCount = 0;
        for (int round = 0; round < 2; round++) {
            flushStream();
            for (int step = 0; step < 5; step++, sentCount += 12) {
                appendEvents(input.subList(sentCount, sentCount + 12));
                scenario.scaleStream(STREAM_NAME);
                Layout layout = scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME));
                scenario.flushContainer(layout.stream().streamId(), scenario.choices.chooseOne(layout.containerIds()));
            }
            scenario.replaceCluster(3);
            scenario.restoreWithInterruptions();
            int restoredCount = readEvents().size();

            assertThat(appendEvents(input.subList(0, sentCount))).isEqualTo(restoredCount);
            assertThat(groupByKey(readEvents())).isEqualTo(groupByKey(input.subList(0, sentCount)));
        }
    }

    @Test
    void restoresAStreamWhoseFingerprintsAreMissing() {
        startCluster(4, LONG_INTERVAL, LONG_INTERVAL, 1);
        appendEvents("a:0");
        flushStream();
        scenario.replaceCluster(3);
        List<String> keys = listFingerprintKeys();
        var _ = scenario.getCluster().getObjectStore().removeObjects(keys::contains);
        assertThatThrownBy(scenario::restoreCluster).hasMessageContaining(keys.getFirst());
        keys.forEach(key -> scenario.putObject(scenario.getCluster().getObjectStore(), key, new byte[1]));

        assertThat(scenario.restoreCluster().missingChunks().objectKeys()).isEmpty();

        assertThat(readEvents()).containsExactly("a:0");
    }

    @Test
    void deletesTheFingerprintsOfADeletedStream() {
        startCluster(5, SHORT_INTERVAL, LONG_INTERVAL, 1);
        appendEvents("a:0");
        flushStream();
        assertThat(listFingerprintKeys()).hasSize(1);

        scenario.deleteStream(STREAM_NAME);

        scenario.world.runUntil(() -> listFingerprintKeys().isEmpty(), Duration.ofMinutes(1));
    }

    /** The older writer continues in the segment that the newer one has not used, where neither gets a wrong answer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overlappingWritersOfOneIdStoreEachEventOnceAndInOrder(boolean callerSequences) {
        startCluster(6, LONG_INTERVAL, LONG_INTERVAL, 2);
        WriterOptions options = callerSequences
                ? WriterOptions.DEFAULT.withCallerSequences(WRITER_ID)
                : WriterOptions.DEFAULT.withWriterId(WRITER_ID);
        StreamWriter older = openWriter(STREAM_NAME, options);
        StreamWriter newer = openWriter(STREAM_NAME, options);
        awaitDuplicateCount(sendEvents(newer, List.of("a:1")));

        awaitDuplicateCount(sendEvents(older, List.of("z:2")));
        if (callerSequences) {
            assertReuseRefused("z:02");
            sendEvents(newer, List.of("z:2"));
        }
        assertThat(awaitDuplicateCount(sendEvents(newer, List.of("z:3")))).isEqualTo(callerSequences ? 1 : 0);

        assertThat(awaitFailure(sendEvents(older, List.of("z:4"))).getCode()).isEqualTo(ErrorCode.SESSION_SUPERSEDED);
        assertThat(groupByKey(readEvents())).isEqualTo(groupByKey(List.of("a:1", "z:2", "z:3")));
    }

    private void startCluster(long seed, Duration manifestInterval, Duration windowAge, int segmentCount) {
        scenario = new RestoreScenario(seed, manifestInterval, windowAge, 3);
        scenario.createStream(STREAM_NAME, segmentCount);
    }

    private void applyChange(String change) {
        List<Bytes> boundaries = List.of(Bytes.ofUtf8("b"), Bytes.ofUtf8("m"));
        switch (change) {
            case "flush" -> flushStream();
            case "power cut" -> cutPower();
            case "split" -> scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, boundaries, List.of()));
            case "merge" -> {
                applyChange("split");
                scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, List.of(), boundaries));
            }
            case "truncation" -> {
                flushStream();
                scenario.awaitResult(scenario.getAdmin().truncateStream(STREAM_NAME, scenario.getWallTime()));
            }
            case "restore" -> {
                applyChange("split");
                flushStream();
                scenario.replaceCluster(3);
                scenario.restoreCluster();
            }
            default -> assertThat(change).isEqualTo("none");
        }
    }

    private void cutPower() {
        scenario.stopCluster();
        scenario.startCluster(scenario.getCluster());
    }

    private void flushStream() {
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
    }

    private static List<String> createInput(int eventCount) {
        return IntStream.range(0, eventCount)
                .mapToObj(sequence -> "%c:%d".formatted('a' + sequence % 6, sequence))
                .toList();
    }

    private void assertReuseRefused(String... events) {
        TierstreamException failure = awaitFailure(sendEvents(openWriter(STREAM_NAME, WRITER_ID), List.of(events)));
        assertThat(failure.getCode()).as(List.of(events).toString()).isEqualTo(ErrorCode.SEQUENCE_REUSED);
    }

    private TierstreamException awaitFailure(StreamWriter writer) {
        CompletableFuture<Void> flushed = writer.flush();
        scenario.world.runUntil(flushed::isDone, Duration.ofMinutes(1));
        assertThat(flushed).as("the flush of a writer that must fail").isCompletedExceptionally();
        return (TierstreamException) flushed.exceptionNow();
    }

    /** Appends in a new session, and returns the number of duplicates. */
    private long appendEvents(String... events) {
        return appendEvents(List.of(events));
    }

    private long appendEvents(List<String> events) {
        StreamWriter writer = sendEvents(openWriter(STREAM_NAME, WRITER_ID), events);
        long duplicateCount = awaitDuplicateCount(writer);
        writer.close();
        return duplicateCount;
    }

    private StreamWriter openWriter(String streamName, String writerId) {
        return openWriter(streamName, WriterOptions.DEFAULT.withCallerSequences(writerId));
    }

    private StreamWriter openWriter(String streamName, WriterOptions options) {
        return scenario.awaitResult(
                new WriterFactory(scenario.getClient(), Duration.ZERO).openWriter(streamName, options));
    }

    private static StreamWriter sendEvents(StreamWriter writer, List<String> events) {
        for (String event : events) {
            byte[] record = EventRecord.encode(
                    parseKey(event).getBytes(UTF_8), event.getBytes(UTF_8), EventRecord.NO_EVENT_TIME, List.of());
            writer.append(Long.parseLong(event.substring(event.indexOf(':') + 1)), record, (_, _) -> {}, 0);
        }
        return writer;
    }

    private long awaitDuplicateCount(StreamWriter writer) {
        scenario.awaitResult(writer.flush());
        return writer.getDuplicateCount();
    }

    private List<String> readEvents() {
        return scenario.readEvents(STREAM_NAME).stream()
                .map(event -> new String(event.value(), UTF_8))
                .toList();
    }

    private List<String> listFingerprintKeys() {
        return scenario.getCluster().getObjectStore().getKeys().stream()
                .filter(key -> key.endsWith(".fingerprints"))
                .toList();
    }

    private static Map<String, List<String>> groupByKey(List<String> events) {
        return events.stream().collect(Collectors.groupingBy(ResendVerificationTest::parseKey));
    }

    private static String parseKey(String event) {
        return event.substring(0, event.indexOf(':'));
    }
}
