package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.check.CheckedReader;
import io.tierstream.bench.check.ConsumerCheck;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.check.MergedReader;
import io.tierstream.bench.load.EventSink;
import io.tierstream.bench.load.Flow;
import io.tierstream.bench.load.KeyGroup;
import io.tierstream.bench.load.LoadGenerator;
import io.tierstream.bench.load.RunClock;
import io.tierstream.bench.load.Shard;
import io.tierstream.bench.load.StageRecorder;
import io.tierstream.bench.load.WriterSet;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.Admin;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.EventReader;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamDescription;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What every scenario does: open-loop writers and a tail consumer on a new stream, then a flush and a replay of the stream
 * from object storage. Both check every event. A scenario acts between {@link #start} and {@link #finish}.
 */
final class LoadRun implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

    /** Above this, a tail consumer has a reader for each region, since one reader runs on one thread. */
    private static final int MAX_SINGLE_READER_RATE = 800_000;

    private static final int EVENTS_PER_SECOND_PER_WRITER_THREAD = 100_000;
    private static final int MIN_WRITER_THREAD_COUNT = 2;

    /** Key groups differ in size, and several for each shard even that out. */
    private static final int MIN_GROUPS_PER_SHARD = 3;

    private final BenchOptions options;
    private final RunSettings settings;
    private final KeySpace keySpace;
    private final String streamName;
    private final List<KeyGroup> ownGroups;
    private final TierstreamClient writerClient;
    private final TierstreamClient readerClient;
    private final Measurement measurement;
    private final LoadGenerator generator;
    private final Report report;

    /** The stream and the load of a scenario. */
    record Workload(
            String scenarioName, KeySpace keySpace, StreamConfig config, List<Bytes> splitKeys, List<Flow> flows) {
        /** Returns the steady load of {@code options}, which reaches its rate halfway through the warm-up. */
        static Workload createSteady(String scenarioName, BenchOptions options, StreamConfig config) {
            var keySpace = new KeySpace(options.keyCount(), options.skew(), options.seed());
            Flow flow =
                    Flow.createRamp(keySpace, options.rate(), options.warmup().dividedBy(2));
            return new Workload(scenarioName, keySpace, config, List.of(), List.of(flow));
        }
    }

    /** Creates the stream, and opens the writers and the tail consumer. */
    LoadRun(BenchOptions options, BenchCluster cluster, Workload workload) {
        this(options, RunSettings.DEFAULT, cluster, workload);
    }

    /**
     * Opens a run whose events can be spread over all containers. Each is then nearly a request of its own, so the writers need more
     * threads than their rate suggests.
     */
    static LoadRun openSpreadRun(BenchOptions options, BenchCluster cluster, Workload workload) {
        return new LoadRun(options, RunSettings.DEFAULT, cluster, workload, Measurement.getMaxThreadCount());
    }

    /** Creates the stream unless another shard has, and opens this shard's writers and its part of the tail consumer. */
    LoadRun(BenchOptions options, RunSettings settings, BenchCluster cluster, Workload workload) {
        this(options, settings, cluster, workload, MIN_WRITER_THREAD_COUNT);
    }

    private LoadRun(
            BenchOptions options,
            RunSettings settings,
            BenchCluster cluster,
            Workload workload,
            int minWriterThreadCount) {
        Shard shard = settings.shard();
        BenchOptions.checkRange("shard count, which --writers limits,", shard.count(), 1, options.writerCount());
        this.options = options;
        this.settings = settings;
        this.keySpace = workload.keySpace();
        Instant startTime = settings.startTime();
        this.streamName = "bench-" + workload.scenarioName() + "-" + Long.toUnsignedString(options.seed())
                + (startTime == null ? "" : "-" + startTime.getEpochSecond());
        int minGroupCount = Math.max(KeySpace.REGION_COUNT, shard.count() * MIN_GROUPS_PER_SHARD);
        List<KeyGroup> groups = KeyGroup.divideKeys(keySpace, Math.ceilDiv(keySpace.getKeyCount(), minGroupCount));
        this.ownGroups = KeyGroup.selectGroups(groups, shard);
        ClientOptions clientOptions = cluster.getClientOptions()
                .withRequestTimeout(REQUEST_TIMEOUT)
                .withThreadCount(Measurement.getMaxThreadCount());
        // Without batching, each event costs the client two socket calls. With it, a thread costs more in wake-ups than
        // in events.
        int writerThreadCount = settings.maxBatchDelay().isZero()
                ? clientOptions.threadCount() * 3 / 2
                : Math.clamp(
                        Math.ceilDiv(options.rate() / shard.count(), EVENTS_PER_SECOND_PER_WRITER_THREAD),
                        Math.min(minWriterThreadCount, clientOptions.threadCount()),
                        clientOptions.threadCount());
        writerClient = TierstreamClient.connect(
                cluster.getEndpoints(),
                clientOptions.withThreadCount(writerThreadCount).withMaxBatchDelay(settings.maxBatchDelay()));
        readerClient = TierstreamClient.connect(cluster.getEndpoints(), clientOptions);
        createStream(workload, groups);
        // Each writer stands for a separate gateway, so none shares a connection or a request with another.
        WriterOptions writerOptions = WriterOptions.DEFAULT.withDedicatedConnections(true);
        List<EventSink> writers = IntStream.range(0, shard.countOwnItems(options.writerCount()))
                .parallel()
                .mapToObj(_ -> writerClient.createWriter(streamName, writerOptions))
                .map(EventSink::wrapWriter)
                .toList();
        var subject = new Measurement.Subject(
                workload.scenarioName(),
                keySpace,
                workload.flows(),
                WriterSet.assignRoundRobin(writers, options.writerCount(), shard),
                cluster,
                shard.index() == 0 ? StreamProbe.forStream(getAdmin(), streamName) : StreamProbe.NONE);
        measurement = new Measurement(
                options,
                settings,
                subject,
                Measurement.chooseThreadCount(options.rate() / shard.count(), options.payloadFormat()));
        generator = measurement.getGenerator();
        report = measurement.getReport();
        writerClient.setAppendObserver((times, eventCount) ->
                getStages().recordRequest(times, eventCount, getClock().getMicros()));
        addTailConsumer();
    }

    Admin getAdmin() {
        return readerClient.getAdmin();
    }

    String getStreamName() {
        return streamName;
    }

    RunClock getClock() {
        return measurement.getClock();
    }

    LoadGenerator getGenerator() {
        return generator;
    }

    StageRecorder getStages() {
        return measurement.getStages();
    }

    Report getReport() {
        return report;
    }

    /** Returns the keys that this shard reads: the regions, if it is the only one. */
    List<KeyGroup> getOwnGroups() {
        return ownGroups;
    }

    /** See {@link Measurement#listOutliers}. */
    List<String> listOutliers(Duration from, Duration to, int maxCount) throws IOException {
        return measurement.listOutliers(from, to, maxCount);
    }

    /** Adds a tail consumer to the one that every run has. */
    void addTailConsumer() {
        boolean divided = settings.isSharded() || options.rate() > MAX_SINGLE_READER_RATE;
        List<KeyGroup> groups = divided ? ownGroups : KeyGroup.divideKeys(keySpace, Integer.MAX_VALUE);
        measurement.addTailConsumer(groups.stream()
                .map(group -> new Measurement.TailSource(
                        readerClient.createReader(
                                streamName, group.restrictReader(ReaderOptions.DEFAULT.withFollow(true))),
                        selectKeys(group)))
                .toList());
    }

    void start() {
        measurement.start();
    }

    /** Ends the load early, at the next whole second, which is after the warm-up. Returns that second. */
    long stopLoad() {
        return measurement.stopLoad();
    }

    /** Waits for the end of the load, verifies the stream, and returns the results. */
    Report finish() throws IOException, InterruptedException {
        measurement.finish();
        verifyHistory();
        measurement.addObjectWriteFigures();
        return report;
    }

    void saveResult(@Nullable Path file) throws IOException {
        measurement.saveResult(file);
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
        reader.awaitEvents(generator.getTotalAcknowledgedCount());
        return reader.finishCheck(generator::getAcknowledgedCount, generator::getSentCount, report);
    }

    /** Starts checking a group's events. Unless {@code complete}, each key may begin at any sequence. */
    ConsumerCheck.Part startReader(
            String name, KeyGroup group, ReaderOptions readerOptions, boolean complete, Consumer<EventStamp> observer) {
        var checker = new HistoryChecker(options.payloadFormat(), options.seed(), keySpace);
        if (!complete) {
            checker.allowAnyFirstSequence();
        }
        EventReader reader = readerClient.createReader(streamName, group.restrictReader(readerOptions));
        return new ConsumerCheck.Part(new CheckedReader(name, reader, checker, observer), selectKeys(group));
    }

    private IntPredicate selectKeys(KeyGroup group) {
        return keyIndex -> group.containsKey(keySpace.getKeys().get(keyIndex));
    }

    /** A sharded stream starts with a segment for each key group, so that no shard receives the events of another. */
    private void createStream(Workload workload, List<KeyGroup> groups) {
        List<Bytes> splitKeys = settings.isSharded()
                ? groups.stream()
                        .skip(1)
                        .map(group -> Bytes.ofUtf8(group.prefix()))
                        .toList()
                : workload.splitKeys();
        try {
            getAdmin().createStream(streamName, workload.config(), splitKeys);
        } catch (TierstreamException exception) {
            if (!settings.isSharded() || exception.getCode() != ErrorCode.STREAM_EXISTS) {
                throw exception;
            }
        }
        Duration retention = settings.retention();
        if (retention != null && settings.shard().index() == 0) {
            setRetention(retention);
        }
    }

    private void setRetention(Duration retention) {
        getAdmin().updateStream(streamName, new StreamUpdate(null, retention.toMillis(), null));
    }

    private void verifyHistory() throws InterruptedException {
        System.err.println("Flushing the stream, and verifying it from object storage.");
        boolean complete = settings.retention() == null;
        if (!complete) {
            setRetention(Duration.ZERO); // Keeps what is left during the replay.
        }
        getAdmin().flushStream(streamName);
        if (!settings.isSharded()) {
            checkTotals(complete);
        }
        List<ConsumerCheck.Part> parts = new ArrayList<>();
        for (KeyGroup group : ownGroups) {
            parts.add(startReader("replay-" + parts.size(), group, ReaderOptions.DEFAULT, complete, _ -> {}));
        }
        var replay = new ConsumerCheck(parts);
        replay.awaitEvents(Long.MAX_VALUE, PROGRESS_TIMEOUT);
        // A shard expects what its tail consumer received, which is compared with the writers' counts later.
        IntUnaryOperator tailCounts = measurement.getTailConsumers().getFirst()::getNextSequence;
        IntUnaryOperator required = settings.isSharded() ? tailCounts : generator::getAcknowledgedCount;
        IntUnaryOperator allowed = settings.isSharded() ? tailCounts : generator::getSentCount;
        // All events of a rare key may have expired.
        IntUnaryOperator retained =
                keyIndex -> replay.getNextSequence(keyIndex) == 0 ? 0 : required.applyAsInt(keyIndex);
        report.put("replayed_event_count", replay.finishCheck(complete ? required : retained, allowed, report));
    }

    private void checkTotals(boolean complete) {
        StreamDescription description = getAdmin().describeStream(streamName);
        long sentCount = IntStream.range(0, keySpace.getKeyCount())
                .mapToLong(generator::getSentCount)
                .sum();
        long acknowledgedCount = generator.getTotalAcknowledgedCount();
        if (acknowledgedCount != sentCount
                || (complete && description.eventCount() != sentCount)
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
        report.put("stored_bytes", description.storedBytes());
        report.putDecimal(
                "stored_bytes_per_value_byte",
                complete ? (double) description.storedBytes() / generator.getSentValueBytes() : Double.NaN);
    }
}
