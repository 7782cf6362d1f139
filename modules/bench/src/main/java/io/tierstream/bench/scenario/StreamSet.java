package io.tierstream.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.load.LoadGenerator;
import io.tierstream.bench.load.RunClock;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamDescription;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/**
 * The streams of {@link ManyStreamsScenario}. The first event of each is its name. The events of the key with the stream's
 * index follow, if there is such a key. Thread-safe.
 */
final class StreamSet {
    private static final int PARALLEL_OPERATION_COUNT = 128;
    private static final int PROGRESS_INTERVAL = 20_000;
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration EXPIRY_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration EXPIRY_POLL_INTERVAL = Duration.ofSeconds(1);

    private final BenchOptions options;
    private final Duration retention;
    private final TierstreamClient client;
    private final Report report = new Report();
    private final HistoryChecker checker;

    StreamSet(BenchOptions options, KeySpace keySpace, Duration retention, TierstreamClient client) {
        this.retention = retention;
        this.options = options;
        this.client = client;
        this.checker = new HistoryChecker(options.payloadFormat(), options.seed(), keySpace);
    }

    /** Creates a stream for each key, and returns their writers by key index. */
    List<EventWriter> createStreams() {
        var writers = new EventWriter[options.keyCount()];
        forEachStream("created", writers.length, index -> writers[index] = createStream(index));
        if (report.getViolationCount() > 0) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "cannot create the streams: " + report.getViolations().getFirst());
        }
        return List.of(writers);
    }

    /** Creates further streams in open loop, and returns the times until their first acknowledgements. */
    LatencyRecorder createOnSchedule(int streamCount, int streamsPerSecond, RunClock clock)
            throws InterruptedException {
        var latencies = new LatencyRecorder();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int count = 0; count < streamCount; count++) {
                long dueMicros = count * 1_000_000L / streamsPerSecond;
                int index = options.keyCount() + count;
                clock.sleepUntil(Duration.ofNanos(dueMicros * 1000));
                executor.execute(() -> runChecked(index, () -> {
                    try (var _ = createStream(index)) {
                        latencies.recordLatency(dueMicros, clock.getMicros());
                    }
                }));
            }
        }
        return latencies;
    }

    /** Returns the writer of a new stream, once its first event is acknowledged. */
    private EventWriter createStream(int index) {
        client.getAdmin()
                .createStream(getName(index), StreamConfig.DEFAULT.withRetention(retention.toMillis(), 0), List.of());
        EventWriter writer = client.createWriter(getName(index));
        var _ = writer.append("name", getName(index).getBytes(UTF_8));
        writer.flush();
        return writer;
    }

    /** Flushes the first {@code streamCount} streams, and checks every event of each from object storage. */
    void verifyStreams(int streamCount, LoadGenerator generator, Report result) {
        forEachStream("verified", streamCount, this::verifyStream);
        checker.checkCounts(generator::getAcknowledgedCount, generator::getSentCount);
        result.addViolations(report.getViolationCount(), report.getViolations());
        result.addViolations(checker.getViolationCount(), checker.getExamples());
        result.put("verified_event_count", checker.getVerifiedCount());
    }

    /** Waits until retention has emptied the first {@code streamCount} streams. */
    void awaitExpiry(int streamCount, Report result) {
        var clock = new RunClock();
        forEachStream("expired", streamCount, index -> awaitStreamExpiry(index, clock));
        result.put("verified_event_count", null);
        result.putDecimal("expiry_s", clock.getMicros() / 1e6);
        result.addViolations(report.getViolationCount(), report.getViolations());
    }

    private void awaitStreamExpiry(int index, RunClock clock) {
        while (clock.getElapsed().compareTo(retention.plus(EXPIRY_TIMEOUT)) < 0) {
            StreamDescription stream = client.getAdmin().describeStream(getName(index));
            Instant startTime = stream.startTime();
            if (startTime != null && startTime.isAfter(Instant.now().minus(retention))) {
                throw new IllegalStateException(
                        "startTime=%s is less than retention=%s ago".formatted(startTime, retention));
            } else if (startTime != null && stream.storedBytes() + stream.untieredBytes() == 0) {
                return;
            }
            LockSupport.parkNanos(EXPIRY_POLL_INTERVAL.toNanos());
        }
        throw new IllegalStateException("it still has events %s after their expiry".formatted(EXPIRY_TIMEOUT));
    }

    /** Runs an operation on a stream, and counts its failure as a violation. */
    private void runChecked(int index, Runnable operation) {
        try {
            operation.run();
        } catch (RuntimeException failure) {
            report.addViolations(1, List.of("stream=%s: %s".formatted(getName(index), failure)));
        }
    }

    private void verifyStream(int index) {
        client.getAdmin().flushStream(getName(index));
        long eventCount = 0;
        try (EventReader reader = client.createReader(getName(index), ReaderOptions.DEFAULT)) {
            while (!reader.isEndOfStream()) {
                List<Event> events = reader.poll(READ_TIMEOUT);
                if (events.isEmpty() && !reader.isEndOfStream()) {
                    throw new IllegalStateException("no event arrived within " + READ_TIMEOUT);
                }
                for (Event event : events) {
                    if (!(eventCount++ == 0
                            ? Arrays.equals(event.value(), getName(index).getBytes(UTF_8))
                            : isEventOfKey(event, index))) {
                        throw new IllegalStateException("event number %d does not belong to it".formatted(eventCount));
                    }
                }
            }
        }
        if (eventCount == 0) {
            throw new IllegalStateException("its first event is missing");
        }
    }

    private synchronized boolean isEventOfKey(Event event, int keyIndex) {
        EventStamp stamp = checker.checkEvent(event.key(), event.value());
        return stamp != null && stamp.keyIndex() == keyIndex;
    }

    private void forEachStream(String progressVerb, int streamCount, IntConsumer operation) {
        var nextIndex = new AtomicInteger();
        long startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int count = 0; count < PARALLEL_OPERATION_COUNT; count++) {
                executor.execute(() -> {
                    while (nextIndex.get() < streamCount && report.getViolationCount() == 0) {
                        int index = nextIndex.getAndIncrement();
                        if (index < streamCount) {
                            runChecked(index, () -> operation.accept(index));
                        }
                        if ((index + 1) % PROGRESS_INTERVAL == 0) {
                            System.err.printf(
                                    Locale.ROOT,
                                    "%,d streams %s in %.1f s%n",
                                    index + 1,
                                    progressVerb,
                                    (System.nanoTime() - startNanos) / 1e9);
                        }
                    }
                });
            }
        }
    }

    private String getName(int index) {
        return "bench-" + Long.toUnsignedString(options.seed()) + "-" + index;
    }
}
