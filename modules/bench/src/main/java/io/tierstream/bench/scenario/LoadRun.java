package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.check.CheckedReader;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.check.MergedReader;
import io.tierstream.bench.load.Flow;
import io.tierstream.bench.load.KeySpace;
import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.load.LoadGenerator;
import io.tierstream.bench.load.RunClock;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.Admin;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamDescription;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What every scenario does: open-loop writers and a tail reader on a new stream, then a flush and a replay of the whole
 * stream from object storage. Both readers check every event. A scenario acts between {@link #start} and {@link #finish}.
 */
final class LoadRun implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(5);
    private static final int EVENTS_PER_SECOND_PER_THREAD = 200_000;

    private final BenchCluster cluster;
    private final KeySpace keySpace;
    private final String streamName;
    private final RunClock clock = new RunClock();
    private final Report report = new Report();
    private final LatencyRecorder tailLatencies = new LatencyRecorder();
    private final TierstreamClient writerClient;
    private final TierstreamClient readerClient;
    private final ServerUsage usage;
    private final LoadGenerator generator;
    private final CheckedReader tailReader;
    private final StreamMonitor monitor;
    private BenchOptions options;

    /** The stream and the load of a scenario. */
    record Workload(
            String scenarioName, KeySpace keySpace, StreamConfig config, List<Bytes> splitKeys, List<Flow> flows) {}

    /** Creates the stream, and opens the writers and the tail reader. */
    LoadRun(BenchOptions options, BenchCluster cluster, Workload workload) {
        this.options = options;
        this.cluster = cluster;
        this.keySpace = workload.keySpace();
        this.streamName = "bench-" + workload.scenarioName() + "-" + Long.toUnsignedString(options.seed());
        this.usage = new ServerUsage(cluster);
        report.put("scenario", workload.scenarioName());
        int maxThreadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
        int threadCount = Math.clamp(1 + options.rate() / EVENTS_PER_SECOND_PER_THREAD, 1, maxThreadCount);
        ClientOptions clientOptions =
                ClientOptions.DEFAULT.withRequestTimeout(REQUEST_TIMEOUT).withThreadCount(maxThreadCount);
        writerClient = TierstreamClient.connect(cluster.getEndpoints(), clientOptions);
        readerClient = TierstreamClient.connect(cluster.getEndpoints(), clientOptions);
        getAdmin().createStream(streamName, workload.config(), workload.splitKeys());
        // Each writer stands for a separate gateway, so none shares a connection or a request with another.
        WriterOptions writerOptions = WriterOptions.DEFAULT.withDedicatedConnections(true);
        List<EventWriter> writers = Stream.generate(() -> writerClient.createWriter(streamName, writerOptions))
                .limit(options.writerCount())
                .toList();
        generator = new LoadGenerator(options, keySpace, clock, writers, workload.flows(), threadCount);
        tailReader = startReader(
                "tail-reader",
                ReaderOptions.DEFAULT.withFollow(true),
                stamp -> tailLatencies.recordLatency(stamp.dueMicros(), clock.getMicros()));
        monitor = new StreamMonitor(getAdmin(), streamName, clock, generator.getAppendLatencies(), usage);
    }

    Admin getAdmin() {
        return readerClient.getAdmin();
    }

    String getStreamName() {
        return streamName;
    }

    RunClock getClock() {
        return clock;
    }

    LoadGenerator getGenerator() {
        return generator;
    }

    Report getReport() {
        return report;
    }

    void start() {
        clock.restart();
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

    /** Waits for the end of the load, verifies the stream, and returns the results. */
    Report finish() throws IOException, InterruptedException {
        generator.awaitCompletion();
        double endSeconds = clock.getMicros() / 1e6;
        RuntimeException failure = generator.getFailure();
        if (failure != null) {
            report.addViolations(1, List.of("a writer failed: " + failure));
        }
        tailReader.awaitEvents(sumCounts(generator::getAcknowledgedCount));
        var figures = new RunFigures(options, generator, tailLatencies, monitor.stop());
        figures.addFigures(report, endSeconds);
        report.put("max_node_resident_bytes", usage.getMaxResidentBytes());
        report.put("journal_storage", cluster.describeStorage());
        verifyHistory();
        report.put(
                "verified_event_count",
                tailReader.finishCheck(generator::getAcknowledgedCount, generator::getSentCount, report));
        report.put("timeline", figures.createTimeline());
        return report;
    }

    @Override
    public void close() {
        writerClient.close();
        readerClient.close();
    }

    /** Starts checking the events of a new reader group, which begins at the start of the stream. */
    CheckedReader startGroup(String groupName, int memberCount, boolean follow) {
        GroupOptions groupOptions = GroupOptions.DEFAULT.withFollow(follow);
        var members = new MergedReader(
                Stream.<EventReader>generate(() -> readerClient.joinReaderGroup(streamName, groupName, groupOptions))
                        .limit(memberCount)
                        .toList());
        return new CheckedReader(
                groupName, members, new HistoryChecker(options.payloadFormat(), options.seed(), keySpace), _ -> {});
    }

    /** Waits until {@code reader} has every event of the finished load, and returns the number that it verified. */
    long finishReader(CheckedReader reader) throws InterruptedException {
        reader.awaitEvents(sumCounts(generator::getAcknowledgedCount));
        return reader.finishCheck(generator::getAcknowledgedCount, generator::getSentCount, report);
    }

    private CheckedReader startReader(String name, ReaderOptions readerOptions, Consumer<EventStamp> observer) {
        return new CheckedReader(
                name,
                readerClient.createReader(streamName, readerOptions),
                new HistoryChecker(options.payloadFormat(), options.seed(), keySpace),
                observer);
    }

    private long sumCounts(IntUnaryOperator counts) {
        return IntStream.range(0, keySpace.getKeyCount())
                .mapToLong(counts::applyAsInt)
                .sum();
    }

    private void verifyHistory() throws InterruptedException {
        System.err.println("Flushing the stream, and verifying it from object storage.");
        getAdmin().flushStream(streamName);
        StreamDescription description = getAdmin().describeStream(streamName);
        long sentCount = sumCounts(generator::getSentCount);
        long acknowledgedCount = sumCounts(generator::getAcknowledgedCount);
        if (acknowledgedCount != sentCount
                || description.eventCount() != sentCount
                || description.untieredBytes() != 0) {
            report.addViolations(
                    1,
                    List.of("after the flush of sentCount=%d: acknowledgedCount=%d eventCount=%d untieredBytes=%d"
                            .formatted(
                                    sentCount,
                                    acknowledgedCount,
                                    description.eventCount(),
                                    description.untieredBytes())));
        }
        report.putDecimal(
                "stored_bytes_per_value_byte", (double) description.storedBytes() / generator.getSentValueBytes());
        List<CheckedReader> readers = IntStream.range(0, KeySpace.REGION_COUNT)
                .mapToObj(region -> startReader(
                        "replay-" + region,
                        ReaderOptions.DEFAULT.withKeyPrefix(KeySpace.getRegionPrefix(region)),
                        _ -> {}))
                .toList();
        long verifiedCount = 0;
        for (int region = 0; region < readers.size(); region++) {
            String prefix = KeySpace.getRegionPrefix(region);
            IntPredicate selected = keyIndex -> keySpace.getKeys().get(keyIndex).startsWith(prefix);
            readers.get(region).awaitEvents(Long.MAX_VALUE);
            verifiedCount += readers.get(region)
                    .finishCheck(
                            keyIndex -> selected.test(keyIndex) ? generator.getAcknowledgedCount(keyIndex) : 0,
                            keyIndex -> selected.test(keyIndex) ? generator.getSentCount(keyIndex) : 0,
                            report);
        }
        report.put("replayed_event_count", verifiedCount);
    }
}
