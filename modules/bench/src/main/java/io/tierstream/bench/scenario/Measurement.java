package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.check.CheckedReader;
import io.tierstream.bench.check.ConsumerCheck;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.load.Flow;
import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.load.LoadGenerator;
import io.tierstream.bench.load.RunClock;
import io.tierstream.bench.load.StageRecorder;
import io.tierstream.bench.load.WriterSet;
import io.tierstream.bench.payload.PayloadFormat;
import io.tierstream.bench.scenario.RunFigures.RunLatencies;
import io.tierstream.bench.scenario.StreamMonitor.Sample;
import io.tierstream.client.EventReader;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The part of a run that is the same for every system: the generator, the checked tail consumers and the figures. */
public final class Measurement {
    private static final int RANDOM_EVENTS_PER_SECOND_PER_THREAD = 400_000;

    /** A client compresses on the appending thread, which needs spare capacity to catch up after a delay. */
    private static final int JSON_EVENTS_PER_SECOND_PER_THREAD = 100_000;

    private static final int LISTED_OUTLIER_COUNT = 8;
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

    /** A shard cannot know what the others have sent, so its consumers end when they have been idle for this long. */
    private static final Duration SHARD_IDLE_TIMEOUT = Duration.ofSeconds(10);

    private final RunSettings settings;
    private final KeySpace keySpace;
    private final BenchCluster cluster;
    private final RunClock clock = new RunClock();
    private final Report report = new Report();
    private final LatencyRecorder tailLatencies = new LatencyRecorder();
    private final StageRecorder stages = new StageRecorder();
    private final List<ConsumerCheck> tailConsumers = new ArrayList<>();
    private final LoadGenerator generator;
    private final StreamMonitor monitor;
    private BenchOptions options;
    private NavigableMap<Long, Sample> samples = new TreeMap<>();
    private double completionSeconds;

    /** The load of a run, and the system that receives it. */
    public record Subject(
            String scenarioName,
            KeySpace keySpace,
            List<Flow> flows,
            WriterSet writers,
            BenchCluster cluster,
            StreamProbe probe) {}

    /** A reader from the start of the stream, and the key indexes that it selects. */
    public record TailSource(EventReader reader, IntPredicate selectsKey) {}

    public Measurement(BenchOptions options, RunSettings settings, Subject subject, int threadCount) {
        this.options = options;
        this.settings = settings;
        this.keySpace = subject.keySpace;
        this.cluster = subject.cluster;
        report.put("scenario", subject.scenarioName);
        generator = new LoadGenerator(options, keySpace, clock, subject.writers, subject.flows, threadCount);
        monitor = new StreamMonitor(subject.scenarioName, clock, generator, cluster, subject.probe);
    }

    /** Returns the number of generator threads that one process needs for {@code rate}. */
    public static int chooseThreadCount(long rate, PayloadFormat format) {
        int ratePerThread = format == PayloadFormat.RANDOM
                ? RANDOM_EVENTS_PER_SECOND_PER_THREAD
                : JSON_EVENTS_PER_SECOND_PER_THREAD;
        return Math.clamp(Math.ceilDiv(rate, ratePerThread), 1, Math.max(2, 3 * getMaxThreadCount() / 2));
    }

    static int getMaxThreadCount() {
        return Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
    }

    RunClock getClock() {
        return clock;
    }

    LoadGenerator getGenerator() {
        return generator;
    }

    StageRecorder getStages() {
        return stages;
    }

    Report getReport() {
        return report;
    }

    List<ConsumerCheck> getTailConsumers() {
        return tailConsumers;
    }

    /** Starts a consumer whose delivery latency counts, and which must receive every event. */
    public void addTailConsumer(List<TailSource> sources) {
        List<ConsumerCheck.Part> parts = new ArrayList<>();
        for (TailSource source : sources) {
            var reader = new CheckedReader(
                    "tail-reader-%d-%d".formatted(tailConsumers.size(), parts.size()),
                    source.reader,
                    new HistoryChecker(options.payloadFormat(), options.seed(), keySpace),
                    stamp -> tailLatencies.recordLatency(stamp.dueMicros(), clock.getMicros()));
            parts.add(new ConsumerCheck.Part(reader, source.selectsKey));
        }
        tailConsumers.add(new ConsumerCheck(parts));
    }

    /** Starts the load, at once or at the start time of the settings. Does not wait. */
    public void start() {
        Instant startTime = settings.startTime();
        if (startTime == null) {
            clock.restart();
        } else if (startTime.isBefore(Instant.now())) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "--start-at=%s had passed when the set-up ended at %s".formatted(startTime, Instant.now()));
        } else {
            clock.restartAt(startTime);
        }
        generator.abandonAt(options.warmup().plus(options.duration()).plus(settings.sendTimeout()));
        generator.start();
        monitor.start();
    }

    /** Ends the load early, at the next whole second, which is after the warm-up. Returns that second. */
    long stopLoad() {
        Duration end = Duration.ofSeconds(clock.getElapsed().toSeconds() + 1);
        generator.stopAt(end);
        options = options.withDuration(end.minus(options.warmup()));
        return end.toSeconds();
    }

    /** Waits for the end of the load and for the tail consumers, and returns the figures and the violations. */
    public Report finish() throws IOException, InterruptedException {
        generator.awaitCompletion();
        completionSeconds = generator.getLastAcknowledgementMicros() / 1e6;
        RuntimeException failure = generator.getFailure();
        if (failure != null) {
            report.addViolations(1, List.of("a writer failed: " + failure));
        }
        for (ConsumerCheck consumer : tailConsumers) {
            if (settings.isSharded()) {
                consumer.awaitEvents(Long.MAX_VALUE, SHARD_IDLE_TIMEOUT);
            } else {
                consumer.awaitEvents(generator.getTotalAcknowledgedCount(), PROGRESS_TIMEOUT);
            }
        }
        samples = monitor.stop();
        var figures = new RunFigures(options, getLatencies(), samples);
        figures.addLoadFigures(report, completionSeconds);
        report.put("tls", cluster.getClientOptions().credentials() != null);
        report.put("overloaded", generator.isAbandoned());
        report.put("refused_append_count", generator.getRefusalCount());
        figures.addResourceFigures(report);
        report.put("max_node_resident_bytes", monitor.getUsage().getMaxResidentBytes());
        report.put("journal_storage", cluster.describeStorage());
        long verifiedCount = Long.MAX_VALUE;
        for (ConsumerCheck consumer : tailConsumers) {
            // The counts of a sharded run are compared when its results are combined.
            long count = settings.isSharded()
                    ? consumer.finishCheck(_ -> 0, _ -> Integer.MAX_VALUE, report)
                    : consumer.finishCheck(generator::getAcknowledgedCount, generator::getSentCount, report);
            verifiedCount = Math.min(verifiedCount, count);
        }
        report.put("verified_event_count", verifiedCount);
        figures.addTables(report);
        report.put(
                "server_outliers",
                listOutliers(options.warmup(), options.warmup().plus(options.duration()), LISTED_OUTLIER_COUNT));
        return report;
    }

    /** Returns the longest delays that local nodes logged between two times of the run. */
    List<String> listOutliers(Duration from, Duration to, int maxCount) throws IOException {
        Instant startTime = Instant.now().minus(clock.getElapsed());
        return cluster.listOutliers(startTime.plus(from), startTime.plus(to)).stream()
                .limit(maxCount)
                .toList();
    }

    /** Adds the writes to a local cluster's object store since its start, relative to this load. Call it after a flush. */
    void addObjectWriteFigures() throws IOException {
        FaultControl faults = cluster.findFaultControl().orElse(null);
        if (faults != null) {
            FaultControl.ObjectStoreCounters counters = faults.getObjectStoreCounters();
            double valueBytes = (double) generator.getSentValueBytes();
            report.putDecimal("object_writes_per_gb", counters.putCount() * 1e9 / valueBytes);
            report.putDecimal("written_bytes_per_value_byte", counters.putBytes() / valueBytes);
            report.putDecimal("copied_bytes_per_value_byte", counters.copiedBytes() / valueBytes);
        }
    }

    /** Writes the results of a finished run for {@link ShardCombiner}, if {@code file} is not null. */
    public void saveResult(@Nullable Path file) throws IOException {
        if (file != null) {
            createResult().writeFile(file);
        }
    }

    private ShardResult createResult() {
        RunLatencies latencies = getLatencies();
        return new ShardResult(
                ShardResult.VERSION,
                ShardResult.RunIdentity.of(options, settings),
                settings.shard().index(),
                completionSeconds,
                latencies.append().exportHistograms(),
                latencies.tail().exportHistograms(),
                latencies.sendLag().exportHistograms(),
                stages.exportHistograms(),
                captureCounts(generator::getSentCount),
                captureCounts(generator::getAcknowledgedCount),
                tailConsumers.stream()
                        .map(consumer -> captureCounts(consumer::getNextSequence))
                        .toList(),
                samples,
                report.getFields());
    }

    private int[] captureCounts(IntUnaryOperator counts) {
        return IntStream.range(0, keySpace.getKeyCount()).map(counts).toArray();
    }

    private RunLatencies getLatencies() {
        return new RunLatencies(generator.getAppendLatencies(), tailLatencies, generator.getSendLags(), stages);
    }
}
