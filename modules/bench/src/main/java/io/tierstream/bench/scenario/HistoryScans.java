package io.tierstream.bench.scenario;

import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.check.CheckedReader;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.payload.PayloadFormat;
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

/**
 * Paced readers that each scan one region of a run's tiered history, again and again, and check every pass. A failed
 * reader and a gap are violations.
 */
final class HistoryScans implements AutoCloseable {
    private static final Duration START_INTERVAL = Duration.ofMillis(20);
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

    /** Small, since buffered events survive young collections and lengthen the pauses of the generator. */
    private static final long BUFFER_BYTES = 512 << 10;

    /** A reader sleeps only when it is this far ahead, and does not make up for being further behind. */
    private static final long PACING_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Plan plan;
    private final KeySpace keySpace;
    private final Report report = new Report();
    private final TierstreamClient client;
    private final List<Thread> threads = new ArrayList<>();
    private final LongAdder verifiedCount = new LongAdder();
    private final LongAdder completePassCount = new LongAdder();
    private final LongAccumulator maxWaitNanos = new LongAccumulator(Math::max, 0);
    private long startNanos;
    private volatile boolean stopRequested;

    /**
     * What to read. Of each key, the events before {@code endTimeMillis} number at least {@code requiredCounts} and at most
     * {@code allowedCounts}.
     */
    record Plan(
            ClusterAccess access,
            String streamName,
            PayloadFormat payloadFormat,
            long seed,
            String skew,
            int readerCount,
            long eventsPerSecond,
            long endTimeMillis,
            List<Integer> requiredCounts,
            List<Integer> allowedCounts) {}

    record Outcome(
            int readerCount,
            long eventsPerSecond,
            long completePassCount,
            long maxWaitNanos,
            long violationCount,
            List<String> violations) {}

    HistoryScans(Plan plan) {
        this.plan = plan;
        this.keySpace = new KeySpace(plan.requiredCounts.size(), Double.parseDouble(plan.skew), plan.seed);
        int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 8);
        this.client = plan.access.connectClient(
                ClientOptions.DEFAULT.withRequestTimeout(REQUEST_TIMEOUT).withThreadCount(threadCount));
    }

    void start() throws InterruptedException {
        startNanos = System.nanoTime();
        long eventIntervalNanos = TimeUnit.SECONDS.toNanos(plan.readerCount) / plan.eventsPerSecond;
        for (int index = 0; index < plan.readerCount; index++) {
            var scan = new Scan("history-" + index, index % KeySpace.REGION_COUNT, eventIntervalNanos);
            threads.add(Thread.ofPlatform().name(scan.name).daemon().start(scan::runPasses));
            Thread.sleep(START_INTERVAL);
        }
    }

    /** Stops the readers. */
    Outcome finish() throws InterruptedException {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        stopRequested = true;
        for (Thread thread : threads) {
            thread.join();
        }
        return new Outcome(
                threads.size(),
                Math.round(verifiedCount.doubleValue() / seconds),
                completePassCount.sum(),
                maxWaitNanos.get(),
                report.getViolationCount(),
                report.getViolations());
    }

    @Override
    public void close() {
        stopRequested = true;
        client.close();
    }

    private final class Scan {
        private final String name;
        private final String keyPrefix;
        private final long eventIntervalNanos;

        // Used by the reading thread of one pass at a time.
        private long lastEventNanos = System.nanoTime();
        private long dueNanos = lastEventNanos;

        Scan(String name, int region, long eventIntervalNanos) {
            this.name = name;
            this.keyPrefix = KeySpace.getRegionPrefix(region);
            this.eventIntervalNanos = eventIntervalNanos;
        }

        void runPasses() {
            try {
                while (!stopRequested && report.getViolationCount() == 0) {
                    runPass();
                }
            } catch (TierstreamException | InterruptedException exception) {
                report.addViolations(1, List.of(name + " failed: " + exception));
            }
        }

        private void runPass() throws InterruptedException {
            ReaderOptions readerOptions = ReaderOptions.DEFAULT
                    .withKeyPrefix(keyPrefix)
                    .withToTime(Instant.ofEpochMilli(plan.endTimeMillis))
                    .withBufferBytes(BUFFER_BYTES);
            var reader = new CheckedReader(
                    name,
                    client.createReader(plan.streamName, readerOptions),
                    new HistoryChecker(plan.payloadFormat, plan.seed, keySpace),
                    _ -> paceEvent());
            reader.awaitEvents(Long.MAX_VALUE, () -> stopRequested);
            boolean complete = !stopRequested;
            IntPredicate selected = keyIndex -> keySpace.getKeys().get(keyIndex).startsWith(keyPrefix);
            verifiedCount.add(reader.finishCheck(
                    keyIndex -> complete && selected.test(keyIndex) ? plan.requiredCounts.get(keyIndex) : 0,
                    keyIndex -> selected.test(keyIndex) ? plan.allowedCounts.get(keyIndex) : 0,
                    report));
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
