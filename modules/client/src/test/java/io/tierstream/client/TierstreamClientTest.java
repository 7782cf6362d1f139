package io.tierstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.cluster.Failures;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.client.fake.RecordingReader;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.message.ControllerMessage.RemoveNode;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.netty.NettyServer;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The blocking API on real threads and loopback sockets, against a one-node {@link FakeCluster}. */
@Timeout(60)
class TierstreamClientTest {
    private static final String STREAM = FakeCluster.STREAM_NAME;
    private static final byte[] VALUE = new byte[1000];

    private final AtomicReference<Throwable> serverError = new AtomicReference<>();
    private final NettyRuntime serverRuntime = new NettyRuntime(serverError::set);
    private final EventLoop serverLoop = serverRuntime.createLoop("fake-cluster");
    private final FakeCluster cluster = new FakeCluster();
    private NettyServer server;
    private FakeSegment segment;
    private String endpoints;
    private TierstreamClient client;

    @BeforeEach
    void startCluster() throws IOException {
        server = serverRuntime.listen("127.0.0.1", 0, "127.0.0.1");
        changeCluster(() -> {
            cluster.addNode(server.getAddress(), serverLoop, server);
            segment = cluster.createStream().get(0);
        });
        endpoints = server.getAddress().toString();
        client = TierstreamClient.connect(endpoints);
    }

    @AfterEach
    void stopCluster() {
        client.close();
        serverRuntime.close();
        assertThat(serverError.get()).isNull();
    }

    @Test
    void refusesAnEventTimeInSecondsOrMilliseconds() {
        Instant time = Instant.parse("2027-01-07T12:30:00Z");
        try (EventWriter writer = client.createWriter(STREAM)) {
            for (long wrongTime : List.of(time.getEpochSecond(), time.toEpochMilli())) {
                assertThatThrownBy(() -> writer.append(null, null, wrongTime, List.of()))
                        .hasMessageContainingAll("eventTimeMicros=" + wrongTime, "seconds or milliseconds");
            }
        }

        assertThat(readAll()).isEmpty();
    }

    @Test
    void storesEveryInstantToTheMicrosecond() {
        List<Instant> times = Arrays.asList(
                Instant.parse("2027-01-07T12:30:00.123456Z"),
                Instant.parse("1970-01-21T00:00:00Z"),
                Instant.parse("1969-12-31T23:59:59.999999Z"),
                null);
        try (EventWriter writer = client.createWriter(STREAM)) {
            for (Instant time : times) {
                writer.append(null, null, time == null ? null : time.plusNanos(999), List.of());
            }
        }

        assertThat(readAll()).map(Event::getEventTime).isEqualTo(times);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsEveryFieldOfAnEventWhoseArraysWereReused(boolean tiered) {
        byte[] bytes = {1, 2};
        try (EventWriter writer = client.createWriter(STREAM)) {
            writer.append(bytes, bytes, 42, List.of(new Header("unit", bytes)));
            Arrays.fill(bytes, (byte) 0);
            writer.append((byte[]) null, null);
        }
        if (tiered) {
            changeCluster(() -> cluster.tierSegment(segment, 10));
        }

        byte[] original = {1, 2};
        assertThat(readAll())
                .usingRecursiveComparison()
                .isEqualTo(List.of(
                        new Event(original, original, List.of(new Header("unit", original)), 42, 1000, 0, 0),
                        new Event(null, null, List.of(), EventWriter.NO_EVENT_TIME, 1000, 0, 1)));
    }

    @Test
    void acknowledgesBurstsOfAnySizeWithoutAFlushWhileTheBatchingLevelChanges() {
        var random = new Random(1);
        try (EventWriter writer = client.createWriter(STREAM)) {
            for (int burstIndex = 0; burstIndex < 60; burstIndex++) {
                int requestIntervalMicros = 4000 * random.nextInt(3);
                changeCluster(() -> cluster.requestIntervalMicros = requestIntervalMicros);
                CompletableFuture<?>[] appends = IntStream.range(0, 1 << random.nextInt(10))
                        .mapToObj(index -> writer.append("a", VALUE))
                        .toArray(CompletableFuture<?>[]::new);

                assertThat(CompletableFuture.allOf(appends)).succeedsWithin(Duration.ofSeconds(30));
            }
        }
    }

    @Test
    void keepsTheOrderOfEachOfSeveralThreadsThatShareASmallBuffer() throws InterruptedException {
        var contextSum = new AtomicLong();
        AppendCallback callback = (context, error) -> contextSum.addAndGet(error == null ? context : 0);
        List<Thread> threads = new ArrayList<>();
        try (EventWriter writer = client.createWriter(STREAM, WriterOptions.DEFAULT.withBufferBytes(20_000))) {
            for (String key : List.of("a", "b", "c", "d")) {
                threads.add(new Thread(() -> IntStream.range(0, 2000)
                        .forEach(index -> writer.append(
                                Bytes.ofUtf8(key).getArray(),
                                Bytes.ofUtf8("" + index).getArray(),
                                callback,
                                index))));
            }
            threads.forEach(Thread::start);
            for (Thread thread : threads) {
                thread.join();
            }
        }

        assertThat(contextSum).hasValue(4 * 1999 * 1000);
        assertThat(FakeCluster.groupByKey(
                        readAll().stream().map(RecordingReader::formatEvent).toList()))
                .hasSize(4)
                .allSatisfy((key, events) -> assertThat(events)
                        .isEqualTo(IntStream.range(0, 2000)
                                .mapToObj(index -> key + "=" + index)
                                .toList()));
    }

    @Test
    void staysUsableAfterAnAppendThatWasNotAccepted() {
        WriterOptions options = WriterOptions.DEFAULT
                .withCallerSequences("gateway")
                .withBufferBytes(100)
                .withBufferTimeout(Duration.ofMillis(20));
        changeCluster(() -> cluster.silentContainerIds.add(0));
        try (EventWriter writer = client.createWriter(STREAM, options)) {
            writer.appendWithSequence(5, null, VALUE);
            assertFailure(ErrorCode.THROTTLED, "bufferBytes=100", () -> writer.appendWithSequence(6, null, VALUE));
            changeCluster(cluster.silentContainerIds::clear);
            writer.flush();
            assertFailure(
                    ErrorCode.INVALID_ARGUMENT, "previous sequence=5", () -> writer.appendWithSequence(5, null, VALUE));
            assertFailure(ErrorCode.EVENT_TOO_LARGE, "1025", () -> writer.appendWithSequence(6, new byte[1025], VALUE));
            assertFailure(ErrorCode.INVALID_ARGUMENT, "callerSequences", () -> writer.append("a", VALUE));
            writer.appendWithSequence(6, null, VALUE);
        }

        assertThat(readAll()).hasSize(2);
    }

    @Test
    void leavesSpaceForOtherContainersAndNamesTheRangeOfAStalledOne() {
        changeCluster(() -> {
            cluster.addContainer(0);
            cluster.activateSegments(cluster.sealSegments(List.of(segment), "m"));
            cluster.silentContainerIds.add(1);
        });
        WriterOptions options = WriterOptions.DEFAULT.withBufferBytes(1 << 20).withBufferTimeout(Duration.ZERO);
        byte[] stalledKey = {'a'};
        int stalledCount = 0;
        try (EventWriter writer = client.createWriter(STREAM, options)) {
            for (; writer.hasSpace(stalledKey, VALUE); stalledCount++) {
                writer.append(stalledKey, VALUE);
            }
            assertThat(stalledCount).isBetween(800, 840);
            assertFailure(ErrorCode.THROTTLED, "of containerId=1", () -> writer.append(stalledKey, VALUE));

            for (int round = 0; round < 30; round++) {
                CompletableFuture.allOf(IntStream.range(0, 100)
                                .mapToObj(index -> writer.append("z", VALUE))
                                .toArray(CompletableFuture<?>[]::new))
                        .join();
            }
            changeCluster(cluster.silentContainerIds::clear);
        }

        assertThat(readAll()).hasSize(stalledCount + 3000);
    }

    @Test
    void acceptsNoSequenceBeyondOneThatFoundNoSpace() {
        WriterOptions options = WriterOptions.DEFAULT
                .withCallerSequences("gateway")
                .withBufferBytes(100)
                .withBufferTimeout(Duration.ZERO);
        changeCluster(() -> cluster.silentContainerIds.add(0));
        try (EventWriter writer = client.createWriter(STREAM, options)) {
            writer.appendWithSequence(5, null, VALUE);
            assertFailure(ErrorCode.THROTTLED, "bufferBytes=100", () -> writer.appendWithSequence(6, null, VALUE));
            changeCluster(cluster.silentContainerIds::clear);
            writer.flush();
            assertFailure(
                    ErrorCode.THROTTLED, "resend from sequence=6", () -> writer.appendWithSequence(7, null, VALUE));
        }

        try (EventWriter writer = client.createWriter(STREAM, WriterOptions.DEFAULT.withCallerSequences("gateway"))) {
            writer.appendWithSequence(6, null, VALUE);
            writer.appendWithSequence(7, null, VALUE);
        }
        assertThat(readAll()).hasSize(3);
    }

    @Test
    void refusesToBlockAClientThreadAndSurvivesTheCallbacksException() {
        EventWriter writer = client.createWriter(STREAM, WriterOptions.DEFAULT.withBufferBytes(100));
        var outcome = new CompletableFuture<Void>();

        writer.append(
                null,
                VALUE,
                (context, error) -> {
                    assertFailure(ErrorCode.INVALID_ARGUMENT, "blocking", writer::flush);
                    writer.append("a", VALUE);
                    assertFailure(ErrorCode.THROTTLED, "within 0 ms", () -> writer.append("a", VALUE));
                    outcome.complete(null);
                    throw new IllegalStateException("an expected exception from a test's callback");
                },
                0);
        outcome.orTimeout(30, TimeUnit.SECONDS).join();
        writer.close();

        assertThat(readAll()).hasSize(2);
    }

    @Test
    void completesEveryEventAfterACallbacksError() {
        var callCount = new AtomicLong();
        try (EventWriter writer = client.createWriter(STREAM)) {
            for (int index = 0; index < 100; index++) {
                writer.append(
                        null,
                        VALUE,
                        (context, error) -> {
                            callCount.addAndGet(error == null ? 1 : 0);
                            if (context == 50) {
                                throw new AssertionError("an expected error from a test's callback");
                            }
                        },
                        index);
            }
        }

        assertThat(callCount).hasValue(100);
        assertThat(readAll()).hasSize(100);
    }

    @Test
    void throwsTheFailureOfAWriterFromEveryLaterCall() {
        changeCluster(() -> segment.refusalCode = ErrorCode.SESSION_SUPERSEDED);
        EventWriter writer = client.createWriter(STREAM);

        CompletableFuture<Void> future = writer.append("a", VALUE);

        assertFailure(ErrorCode.SESSION_SUPERSEDED, "refusal", writer::flush);
        assertThat(future).isCompletedExceptionally();
        assertFailure(ErrorCode.SESSION_SUPERSEDED, "refusal", () -> writer.append("a", VALUE));
        assertFailure(ErrorCode.SESSION_SUPERSEDED, "refusal", writer::close);
    }

    @Test
    void failsPendingAndBlockedCallsWhenTheClientCloses() {
        changeCluster(() -> cluster.silentContainerIds.add(0));
        EventWriter writer = client.createWriter(STREAM, WriterOptions.DEFAULT.withBufferBytes(100));
        EventReader reader = client.createReader(STREAM, ReaderOptions.DEFAULT.withFollow(true));
        assertThat(reader.poll(Duration.ofMillis(10))).isEmpty();
        Executor newThread = task -> new Thread(task).start();
        List<CompletableFuture<Void>> calls = List.of(
                writer.append("a", VALUE),
                CompletableFuture.runAsync(() -> writer.append("a", VALUE), newThread),
                CompletableFuture.runAsync(writer::flush, newThread),
                CompletableFuture.runAsync(() -> reader.poll(Duration.ofDays(1)), newThread));

        client.close();

        for (CompletableFuture<Void> call : calls) {
            assertThat(call.handle((result, error) ->
                                    Failures.unwrapError(error).getCode())
                            .join())
                    .isEqualTo(ErrorCode.CLOSED);
        }
        assertThat(reader.isEndOfStream()).isFalse();
        assertFailure(ErrorCode.CLOSED, "closed", () -> client.createWriter(STREAM));
    }

    @Test
    void returnsEachEventOnceWhenCursorsAndListsAlternate() {
        EventWriter writer = client.createWriter(STREAM);
        ResumableReader reader = client.createReader(STREAM, ReaderOptions.DEFAULT.withFollow(true));
        List<Event> events = new ArrayList<>();

        for (int number = 0; number < 8; number++) {
            assertThat(reader.pollCursor(Duration.ZERO).advance()).isFalse();
            writer.append("a", new byte[] {(byte) number}).join();
            if (number % 2 == 0) {
                events.addAll(reader.poll(Duration.ofDays(1)));
            } else {
                EventCursor cursor = reader.pollCursor(Duration.ofDays(1));
                while (cursor.advance()) {
                    events.add(cursor.toEvent());
                }
            }
        }

        assertThat(events).extracting(event -> (int) event.value()[0]).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
        assertThat(reader.getCut().getOffsets()).containsEntry(events.get(7).segmentId(), 8L);
    }

    @Test
    void lendsTheEventsOfAnyReaderThroughACursor() {
        EventCursor cursor = new ListCursor(List.of(new Event(null, VALUE, List.of(), 1, 2, 3, 4)));

        assertThat(cursor.advance()).isTrue();
        assertThat(cursor.getKey()).isNull();
        assertThat(cursor.getValue()).isEqualTo(ByteBuffer.wrap(VALUE));
        assertThat(List.of(cursor.getEventTimeMicros(), cursor.getAppendTimeMicros()))
                .containsExactly(1L, 2L);
        assertThat(cursor.advance()).isFalse();
        assertThatThrownBy(cursor::toEvent).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void keepsTheInterruptStatusOfAnInterruptedPoll() {
        EventReader reader = client.createReader(STREAM, ReaderOptions.DEFAULT.withFollow(true));
        Thread.currentThread().interrupt();

        assertFailure(ErrorCode.INTERRUPTED, "interrupted", () -> reader.poll(Duration.ofDays(1)));

        assertThat(Thread.interrupted()).isTrue();
    }

    @Test
    void repeatsNoRequestOfAnInterruptedAdminCall() {
        Thread caller = Thread.currentThread();
        var interrupted = new AtomicBoolean();
        var laterAttemptCount = new AtomicLong();
        List<Message> lateRequests = new CopyOnWriteArrayList<>();
        changeCluster(() -> cluster.controllerScript = request -> {
            if (request instanceof RemoveNode) { // Its attempts outlast several retry delays of the interrupted call.
                if (laterAttemptCount.incrementAndGet() == 20) {
                    return new Success();
                }
            } else if (!interrupted.getAndSet(true)) {
                caller.interrupt();
            } else if (laterAttemptCount.get() > 0) {
                lateRequests.add(request);
            }
            return new Failure(ErrorCode.UNAVAILABLE, "no leader");
        });

        assertFailure(
                ErrorCode.INTERRUPTED, "interrupted", () -> client.getAdmin().deleteStream(STREAM));
        assertThat(Thread.interrupted()).isTrue();
        client.getAdmin().removeNode(2);

        assertThat(lateRequests).isEmpty();
    }

    @Test
    void namesTheCauseOfBadInput() {
        assertFailure(ErrorCode.STREAM_NOT_FOUND, "missing", () -> client.createWriter("missing"));
        assertFailure(ErrorCode.INVALID_ARGUMENT, "host:port", () -> TierstreamClient.connect("localhost"));
        assertFailure(ErrorCode.INVALID_ARGUMENT, "threadCount=0", () -> ClientOptions.DEFAULT.withThreadCount(0));
        assertFailure(ErrorCode.INVALID_ARGUMENT, "writerId length=0", () -> WriterOptions.DEFAULT.withWriterId(""));
    }

    @Test
    void readsThroughANodeThatOnlyAWriterHasSeen() throws IOException {
        try (var laterRuntime = new NettyRuntime(serverError::set)) {
            NettyServer laterServer = laterRuntime.listen("127.0.0.1", 0, "127.0.0.1");
            changeCluster(() -> {
                cluster.addNode(laterServer.getAddress(), serverLoop, laterServer);
                cluster.voters.add(laterServer.getAddress());
                cluster.scaleSegments(List.of(segment));
            });
            try (EventWriter writer = client.createWriter(STREAM)) {
                writer.append("truck", VALUE);
            }

            server.register(Service.CONTROLLER, serverLoop, connection -> null).cancel();

            assertThat(readAll()).hasSize(1);
        }
    }

    @Test
    void timesOutWhenNoEndpointAnswers() {
        var released = new CompletableFuture<Void>();
        serverLoop.execute(released::join);
        ClientOptions options = ClientOptions.DEFAULT.withConnectTimeout(Duration.ofMillis(100));

        try {
            assertFailure(ErrorCode.TIMEOUT, endpoints, () -> TierstreamClient.connect(endpoints, options));
        } finally {
            released.complete(null);
        }
    }

    private List<Event> readAll() {
        List<Event> events = new ArrayList<>();
        try (EventReader reader = client.createReader(STREAM, ReaderOptions.DEFAULT)) {
            while (!reader.isEndOfStream()) {
                events.addAll(reader.poll(Duration.ofDays(1)));
            }
        }
        return events;
    }

    private void changeCluster(Runnable change) {
        CompletableFuture.runAsync(change, serverLoop)
                .thenRunAsync(cluster::publishChanges, serverLoop)
                .join();
    }

    private static void assertFailure(ErrorCode code, String messagePart, Runnable call) {
        assertThatThrownBy(call::run)
                .hasMessageContaining(messagePart)
                .isInstanceOfSatisfying(
                        TierstreamException.class,
                        error -> assertThat(error.getCode()).isEqualTo(code));
    }
}
