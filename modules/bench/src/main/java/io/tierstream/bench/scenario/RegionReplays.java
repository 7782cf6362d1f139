package io.tierstream.bench.scenario;

import com.github.luben.zstd.Zstd;
import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamDescription;
import io.tierstream.client.TierstreamClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The reads of {@link ReplayScenario}, which a {@link ReplayProcess} performs. They add to the run's report. */
final class RegionReplays implements AutoCloseable {
    private static final int SEEK_COUNT = 6;
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);

    /** The time in which the read-ahead of a closed reader arrives, and stops counting as fetched bytes. */
    private static final Duration READ_AHEAD_DURATION = Duration.ofMillis(500);

    /** The events that are compressed in append order for comparison: about one slice, in one zstd frame at level 1. */
    private static final int BASELINE_EVENT_COUNT = 16_000;

    private final BenchOptions options;
    private final KeySpace keySpace;
    private final LoadRun run;
    private final Report report;
    private final ClusterAccess access;
    private final Process process;

    RegionReplays(BenchOptions options, KeySpace keySpace, BenchCluster cluster, LoadRun run) throws IOException {
        this.options = options;
        this.keySpace = keySpace;
        this.run = run;
        this.report = run.getReport();
        this.access = ClusterAccess.of(cluster);
        this.process = ChildJvm.startProcess(ReplayProcess.class);
        ChildJvm.writeRecord(process.getOutputStream(), ClusterAccess.class, access);
    }

    /**
     * Tiers the history, and reads it until the run's clock shows {@code end}. It replays at least one region.
     *
     * @param faults counts the fetched bytes; null for a cluster that the user runs
     */
    void measureUntil(Duration end, @Nullable FaultControl faults) throws IOException, InterruptedException {
        TieredHistory history = TieredHistory.captureHistory(run, keySpace.getKeyCount());
        StreamDescription stream = run.getAdmin().describeStream(run.getStreamName());
        double tieredFraction = 1 - (double) stream.untieredBytes() / stream.appendedBytes();
        double storedBytesPerEvent = stream.storedBytes() / (tieredFraction * stream.eventCount());
        ChildJvm.writeRecord(
                process.getOutputStream(),
                ReplayProcess.Plan.class,
                new ReplayProcess.Plan(
                        run.getStreamName(),
                        options.payloadFormat(),
                        options.seed(),
                        history.endTime().toEpochMilli(),
                        history.requiredCounts(),
                        history.allowedCounts()));
        measureSeeks(history);
        Thread.sleep(READ_AHEAD_DURATION);

        List<Long> passRates = new ArrayList<>();
        var fetchRatios = new DoubleSummaryStatistics();
        double valueBytesPerEvent = (double) run.getGenerator().getSentValueBytes() / countSentEvents();
        long totalEventCount = 0;
        long totalNanos = 0;
        do {
            long fetchedBytes = getFetchedBytes(faults);
            ReplayProcess.Outcome outcome = performRead(passRates.size() % KeySpace.REGION_COUNT, 0);
            long eventCount = outcome.eventCount();
            long elapsedNanos = outcome.elapsedNanos();
            fetchedBytes = getFetchedBytes(faults) - fetchedBytes;
            passRates.add(Math.round(eventCount * valueBytesPerEvent * 1e9 / elapsedNanos));
            fetchRatios.accept(fetchedBytes / (eventCount * storedBytesPerEvent));
            totalEventCount += eventCount;
            totalNanos += elapsedNanos;
        } while (run.getClock().getElapsed().compareTo(end) < 0);

        report.put("replay_pass_count", passRates.size());
        report.put("replay_bytes_per_pass", Math.round(totalEventCount * valueBytesPerEvent / passRates.size()));
        report.put("replay_bytes_per_s", Math.round(totalEventCount * valueBytesPerEvent * 1e9 / totalNanos));
        report.put("pass_bytes_per_s", passRates);
        if (faults != null) {
            report.putDecimal("fetched_per_stored_byte", fetchRatios.getAverage());
            report.putDecimal("max_fetched_per_stored_byte", fetchRatios.getMax());
        }
        report.putDecimal("stored_bytes_per_event", storedBytesPerEvent);
        run.getGenerator().awaitCompletion();
        report.putDecimal(
                "stored_per_append_order_zstd_byte", storedBytesPerEvent / measureBaselineBytesPerEvent(history));
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private static long getFetchedBytes(@Nullable FaultControl faults) throws IOException {
        return faults == null ? 0 : faults.getObjectStoreCounters().getBytes();
    }

    /** Times the first event of a region from times in the later half of the history, after the stream has split. */
    private void measureSeeks(TieredHistory history) throws IOException {
        var random = new SplittableRandom(options.seed());
        List<Long> millis = new ArrayList<>();
        for (int index = 0; index < SEEK_COUNT; index++) {
            long timeMillis = history.endTime().toEpochMilli()
                    - random.nextLong(options.warmup().toMillis() / 2);
            millis.add(performRead(index % KeySpace.REGION_COUNT, timeMillis).elapsedNanos() / 1_000_000);
        }
        report.put("seek_ms", millis);
        report.put("seek_max_ms", Collections.max(millis));
    }

    private ReplayProcess.Outcome performRead(int region, long seekTimeMillis) throws IOException {
        ChildJvm.writeRecord(
                process.getOutputStream(), ReplayProcess.Read.class, new ReplayProcess.Read(region, seekTimeMillis));
        ReplayProcess.Outcome outcome = ChildJvm.readRecord(process.getInputStream(), ReplayProcess.Outcome.class);
        report.addViolations(outcome.violationCount(), outcome.violations());
        return outcome;
    }

    private double measureBaselineBytesPerEvent(TieredHistory history) {
        Duration interval = Duration.ofSeconds(BASELINE_EVENT_COUNT).dividedBy(options.rate());
        ReaderOptions sample = ReaderOptions.DEFAULT
                .withFromTime(history.endTime().minus(interval))
                .withToTime(history.endTime());
        List<Event> events = new ArrayList<>();
        try (TierstreamClient client = access.connectClient(ClientOptions.DEFAULT);
                EventReader reader = client.createReader(run.getStreamName(), sample)) {
            while (!reader.isEndOfStream()) {
                events.addAll(reader.poll(POLL_TIMEOUT));
            }
        }
        events.sort(Comparator.comparingLong(Event::appendTimeMicros));
        var values = new ByteArrayOutputStream();
        events.forEach(event -> values.writeBytes(Objects.requireNonNull(event.value())));
        return (double) Zstd.compress(values.toByteArray(), 1).length / events.size();
    }

    private long countSentEvents() {
        long count = 0;
        for (int keyIndex = 0; keyIndex < keySpace.getKeyCount(); keyIndex++) {
            count += run.getGenerator().getSentCount(keyIndex);
        }
        return count;
    }
}
