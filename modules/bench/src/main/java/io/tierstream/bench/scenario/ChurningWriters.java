package io.tierstream.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.RunClock;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Anonymous sessions that open, append one event and end, and named writers that reconnect and repeat their last event.
 * Every event holds a distinct number, and must be stored exactly once.
 */
final class ChurningWriters {
    private static final int KEY_COUNT = 40_000;
    private static final int SEGMENT_COUNT = 24;
    private static final int SESSIONS_PER_CLIENT = 40_000;
    private static final int SESSIONS_PER_RECONNECT = 20;
    private static final int MAX_OPEN_SESSIONS = 4096;

    private final BenchCluster cluster;
    private final WriterChurnScenario.Churn churn;
    private final String streamName;
    private final RunClock clock;
    private final Report report;
    private final WriterOptions options;
    private final List<NamedWriter> namedWriters;
    private final AtomicLong maxLatencyMicros = new AtomicLong();
    private final Semaphore openSessions = new Semaphore(MAX_OPEN_SESSIONS);
    private final AtomicInteger nextEventNumber = new AtomicInteger();
    private final AtomicInteger finishedSessionCount = new AtomicInteger();

    ChurningWriters(BenchCluster cluster, WriterChurnScenario.Churn churn, LoadRun controlRun) {
        this.cluster = cluster;
        this.churn = churn;
        this.streamName = controlRun.getStreamName() + "-sessions";
        this.clock = controlRun.getClock();
        this.report = controlRun.getReport();
        this.options = WriterOptions.DEFAULT.withDeliveryTimeout(churn.deliveryTimeout());
        this.namedWriters = IntStream.range(0, churn.namedWriterCount())
                .mapToObj(NamedWriter::new)
                .toList();
        List<Bytes> splitKeys = IntStream.range(1, SEGMENT_COUNT)
                .mapToObj(index -> Bytes.wrap(createKey(index * KEY_COUNT / SEGMENT_COUNT)))
                .toList();
        controlRun.getAdmin().createStream(streamName, StreamConfig.DEFAULT, splitKeys);
    }

    int getFinishedSessionCount() {
        return finishedSessionCount.get();
    }

    /** Returns the longest time from an append to its acknowledgement since the previous call. */
    double takeMaxLatencyMillis() {
        return maxLatencyMicros.getAndSet(0) / 1000.0;
    }

    /** Runs all sessions at the configured rate, or as fast as the cluster opens them. Blocks until the last has ended. */
    void runSessions() throws InterruptedException {
        Duration startTime = clock.getElapsed();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int firstIndex = 0; firstIndex < churn.sessionCount(); firstIndex += SESSIONS_PER_CLIENT) {
                runClient(
                        threads,
                        startTime,
                        firstIndex,
                        Math.min(firstIndex + SESSIONS_PER_CLIENT, churn.sessionCount()));
            }
        }
    }

    /** Reads the stream, and returns the number of events that it holds. */
    int verifyEvents() {
        var storedNumbers = new BitSet();
        int duplicateCount = 0;
        try (TierstreamClient client = connectClient();
                EventReader reader = client.createReader(streamName, ReaderOptions.DEFAULT)) {
            while (!reader.isEndOfStream()) {
                for (Event event : reader.poll(Duration.ofSeconds(1))) {
                    int number = ByteBuffer.wrap(Objects.requireNonNull(event.value()))
                            .getInt();
                    duplicateCount += storedNumbers.get(number) ? 1 : 0;
                    storedNumbers.set(number);
                }
            }
        }
        int missingCount = nextEventNumber.get()
                - storedNumbers.get(0, nextEventNumber.get()).cardinality();
        if (duplicateCount + missingCount > 0) {
            report.addViolations(
                    duplicateCount + missingCount,
                    List.of("stream=%s has duplicateCount=%d and missingCount=%d"
                            .formatted(streamName, duplicateCount, missingCount)));
        }
        return storedNumbers.cardinality();
    }

    /** Runs sessions on a new client, which then ends together with the half of them that were not closed. */
    private void runClient(ExecutorService threads, Duration startTime, int firstIndex, int endIndex)
            throws InterruptedException {
        TierstreamClient client = connectClient();
        ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor();
        try {
            for (int index = firstIndex; index < endIndex; index++) {
                int sessionIndex = index;
                clock.sleepUntil(startTime.plusNanos(index * 1_000_000_000L / churn.sessionsPerSecond()));
                openSessions.acquire();
                sessions.execute(() -> runSession(client, sessionIndex));
            }
        } finally {
            threads.execute(() -> {
                sessions.close();
                client.close();
            });
        }
    }

    private void runSession(TierstreamClient client, int index) {
        try {
            EventWriter writer = client.createWriter(streamName, options);
            long startMicros = clock.getMicros();
            writer.append(createKey(index * 7919L), createValue(nextEventNumber.getAndIncrement()))
                    .join();
            maxLatencyMicros.accumulateAndGet(clock.getMicros() - startMicros, Math::max);
            if (index % 2 == 0) {
                writer.close();
            }
            if (index % SESSIONS_PER_RECONNECT == 0) {
                namedWriters
                        .get(index / SESSIONS_PER_RECONNECT % namedWriters.size())
                        .reconnect(client);
            }
        } catch (RuntimeException exception) {
            report.addViolations(1, List.of("session %d failed: %s".formatted(index, exception)));
        } finally {
            finishedSessionCount.incrementAndGet();
            openSessions.release();
        }
    }

    private TierstreamClient connectClient() {
        return TierstreamClient.connect(
                cluster.getEndpoints(),
                cluster.getClientOptions().withThreadCount(Math.min(2, Measurement.getMaxThreadCount())));
    }

    private static byte[] createKey(long index) {
        return ("truck-" + (100_000 + index % KEY_COUNT)).getBytes(UTF_8);
    }

    private static byte[] createValue(int eventNumber) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(eventNumber).array();
    }

    private final class NamedWriter {
        private final int index;
        private int lastEventNumber = -1;

        NamedWriter(int index) {
            this.index = index;
        }

        synchronized void reconnect(TierstreamClient client) {
            byte[] key = createKey(index * 7919L);
            try (EventWriter writer = client.createWriter(streamName, options.withCallerSequences("truck-" + index))) {
                if (lastEventNumber >= 0) {
                    var _ = writer.appendWithSequence(lastEventNumber, key, createValue(lastEventNumber));
                }
                lastEventNumber = nextEventNumber.getAndIncrement();
                writer.appendWithSequence(lastEventNumber, key, createValue(lastEventNumber))
                        .join();
            }
        }
    }
}
