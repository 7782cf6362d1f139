package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.check.CheckedReader;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.load.KeySpace;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Paced readers that each scan one region of a run's tiered history, again and again, and check every pass. A failed
 * reader and a gap are violations in the run's report.
 */
final class HistoryScans implements AutoCloseable {
    /** Exceeds any difference between the append clock of a local node and the wall clock. */
    private static final Duration CLOCK_MARGIN = Duration.ofMillis(200);

    /** The load that is tiered beyond the end of the history, so that a scan finds its end in object storage too. */
    private static final Duration TIERED_MARGIN = Duration.ofSeconds(1);

    private static final Duration START_INTERVAL = Duration.ofMillis(20);
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

    /** Small, since buffered events survive young collections and lengthen the pauses of the generator. */
    private static final long BUFFER_BYTES = 512 << 10;

    /** A reader sleeps only when it is this far ahead, and does not make up for being further behind. */
    private static final long PACING_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final BenchOptions options;
    private final KeySpace keySpace;
    private final LoadRun run;
    private final TierstreamClient client;
    private final List<Thread> threads = new ArrayList<>();
    private final LongAdder verifiedCount = new LongAdder();
    private final LongAdder completePassCount = new LongAdder();
    private final LongAccumulator maxWaitNanos = new LongAccumulator(Math::max, 0);
    private long startMicros;
    private volatile boolean stopRequested;

    /** The events before {@code endTime}: of each key, at least {@code requiredCounts} and at most {@code allowedCounts}. */
    private record History(Instant endTime, IntUnaryOperator requiredCounts, IntUnaryOperator allowedCounts) {}

    HistoryScans(BenchOptions options, KeySpace keySpace, BenchCluster cluster, LoadRun run) {
        this.options = options;
        this.keySpace = keySpace;
        this.run = run;
        int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 8);
        this.client = TierstreamClient.connect(
                cluster.getEndpoints(),
                ClientOptions.DEFAULT.withRequestTimeout(REQUEST_TIMEOUT).withThreadCount(threadCount));
    }

    /** Tiers what has been appended so far, and starts the readers, which together read {@code eventsPerSecond}. */
    void start(int readerCount, long eventsPerSecond) throws InterruptedException {
        IntUnaryOperator requiredCounts = captureCounts(run.getGenerator()::getAcknowledgedCount);
        Thread.sleep(CLOCK_MARGIN);
        Instant endTime = Instant.now();
        Thread.sleep(TIERED_MARGIN);
        var history = new History(endTime, requiredCounts, captureCounts(run.getGenerator()::getSentCount));
        client.getAdmin().flushStream(run.getStreamName());

        startMicros = run.getClock().getMicros();
        long eventIntervalNanos = TimeUnit.SECONDS.toNanos(readerCount) / eventsPerSecond;
        for (int index = 0; index < readerCount; index++) {
            var scan = new Scan("history-" + index, index % KeySpace.REGION_COUNT, history, eventIntervalNanos);
            threads.add(Thread.ofPlatform().name(scan.name).daemon().start(scan::runPasses));
            Thread.sleep(START_INTERVAL);
        }
    }

    /** Stops the readers, and adds their figures to the run's report. */
    void finish() throws InterruptedException {
        double seconds = (run.getClock().getMicros() - startMicros) / 1e6;
        stopRequested = true;
        for (Thread thread : threads) {
            thread.join();
        }
        Report report = run.getReport();
        report.put("history_reader_count", threads.size());
        report.put("history_events_per_s", Math.round(verifiedCount.doubleValue() / seconds));
        report.put("history_complete_pass_count", completePassCount.sum());
        report.putDecimal("history_max_wait_ms", maxWaitNanos.doubleValue() / 1e6);
    }

    @Override
    public void close() {
        stopRequested = true;
        client.close();
    }

    private IntUnaryOperator captureCounts(IntUnaryOperator liveCounts) {
        int[] counts =
                IntStream.range(0, keySpace.getKeyCount()).map(liveCounts).toArray();
        return keyIndex -> counts[keyIndex];
    }

    private final class Scan {
        private final String name;
        private final String keyPrefix;
        private final History history;
        private final long eventIntervalNanos;

        // Used by the reading thread of one pass at a time.
        private long lastEventNanos = System.nanoTime();
        private long dueNanos = lastEventNanos;

        Scan(String name, int region, History history, long eventIntervalNanos) {
            this.name = name;
            this.keyPrefix = KeySpace.getRegionPrefix(region);
            this.history = history;
            this.eventIntervalNanos = eventIntervalNanos;
        }

        void runPasses() {
            try {
                while (!stopRequested && run.getReport().getViolationCount() == 0) {
                    runPass();
                }
            } catch (TierstreamException | InterruptedException exception) {
                run.getReport().addViolations(1, List.of(name + " failed: " + exception));
            }
        }

        private void runPass() throws InterruptedException {
            ReaderOptions readerOptions = ReaderOptions.DEFAULT
                    .withKeyPrefix(keyPrefix)
                    .withToTime(history.endTime)
                    .withBufferBytes(BUFFER_BYTES);
            var reader = new CheckedReader(
                    name,
                    client.createReader(run.getStreamName(), readerOptions),
                    new HistoryChecker(options.payloadFormat(), options.seed(), keySpace),
                    _ -> paceEvent());
            reader.awaitEvents(Long.MAX_VALUE, () -> stopRequested);
            boolean complete = !stopRequested;
            IntPredicate selected = keyIndex -> keySpace.getKeys().get(keyIndex).startsWith(keyPrefix);
            verifiedCount.add(reader.finishCheck(
                    keyIndex -> complete && selected.test(keyIndex) ? history.requiredCounts.applyAsInt(keyIndex) : 0,
                    keyIndex -> selected.test(keyIndex) ? history.allowedCounts.applyAsInt(keyIndex) : 0,
                    run.getReport()));
            completePassCount.add(complete ? 1 : 0);
        }

        private void paceEvent() {
            long nowNanos = System.nanoTime();
            maxWaitNanos.accumulate(nowNanos - lastEventNanos);
            long leadNanos = Math.max(dueNanos - nowNanos, -PACING_TOLERANCE_NANOS) + eventIntervalNanos;
            dueNanos = nowNanos + leadNanos;
            lastEventNanos = nowNanos;
            if (leadNanos > PACING_TOLERANCE_NANOS && !stopRequested) {
                LockSupport.parkNanos(leadNanos);
                lastEventNanos = System.nanoTime();
            }
        }
    }
}
