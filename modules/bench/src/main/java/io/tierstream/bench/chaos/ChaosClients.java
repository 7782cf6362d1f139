package io.tierstream.bench.chaos;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.chaos.RandomReads.Kind;
import io.tierstream.bench.check.EventLedger;
import io.tierstream.bench.check.GroupChecker;
import io.tierstream.bench.load.Flow;
import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.load.LoadGenerator;
import io.tierstream.bench.load.RunClock;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamDescription;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The clients of a chaos run. One stream gets open-loop load whose hot region moves, so that it splits and merges by itself;
 * a second has the {@link RestartingWriter}. Each has a tail reader, random reads and random administration,
 * and the first also a reader group whose members come and go.
 */
final class ChaosClients implements AutoCloseable {
    private static final int EXPECTED_SEGMENT_COUNT = 12;
    private static final double HOT_REGION_SHARE = 0.4;
    private static final int HOT_REGION_SECONDS = 10;
    private static final int RESTART_KEY_COUNT = 200;
    private static final int GROUP_MEMBER_COUNT = 2;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final WriterOptions WRITER_OPTIONS =
            WriterOptions.DEFAULT.withBufferBytes(2 << 20).withDeliveryTimeout(Duration.ofMinutes(10));

    private final RunClock clock;
    private final RunLog log;
    private final TierstreamClient writerClient;
    private final TierstreamClient readerClient;
    private final LoadGenerator generator;
    private final CheckedStream mainStream;
    private final GroupChecker group;
    private final RestartingWriter restartingWriter;
    private final Map<CheckedStream, CheckedRead> tailReads = new LinkedHashMap<>();
    private final List<Activity> tailActivities = new ArrayList<>();
    private final List<Activity> activities = new ArrayList<>();

    /** Creates the streams, restarts {@code clock}, and starts all clients. */
    ChaosClients(BenchOptions options, BenchCluster cluster, RunClock clock, RunLog log) {
        this.clock = clock;
        this.log = log;
        String endpoints = cluster.getEndpoints();
        ClientOptions clientOptions = cluster.getClientOptions().withRequestTimeout(REQUEST_TIMEOUT);
        writerClient = TierstreamClient.connect(endpoints, clientOptions);
        readerClient = TierstreamClient.connect(endpoints, clientOptions);
        var random = new SplittableRandom(options.seed());
        String name = "bench-chaos-" + Long.toUnsignedString(options.seed());
        long bytesPerSecond = options.estimateAppendedBytes()
                / options.warmup().plus(options.duration()).toSeconds();
        var config = new StreamConfig(Routing.ORDERED, 1 + bytesPerSecond / EXPECTED_SEGMENT_COUNT, 0, Priority.NORMAL);
        readerClient.getAdmin().createStream(name, config, List.of());
        readerClient.getAdmin().createStream(name + "-restarts");

        var keySpace = new KeySpace(options.keyCount(), options.skew(), options.seed());
        List<EventWriter> writers = IntStream.range(0, options.writerCount())
                .mapToObj(index ->
                        writerClient.createWriter(name, WRITER_OPTIONS.withDedicatedConnections(index % 2 == 0)))
                .toList();
        // A thread that is blocked on one writer's buffer leaves the writers of the other threads running.
        int threadCount = Math.min(4, writers.size());
        generator = new LoadGenerator(options, keySpace, clock, writers, createFlows(options, keySpace), threadCount);
        mainStream = new CheckedStream(
                name,
                keySpace,
                options.payloadFormat(),
                options.seed(),
                generator::getSentCount,
                generator::getAcknowledgedCount,
                new EventLedger(keySpace.getKeyCount()));
        restartingWriter = new RestartingWriter(
                writerClient, name + "-restarts", new KeySpace(RESTART_KEY_COUNT, 0, 0), random.nextLong(), log);
        clock.restart();
        startReaders(mainStream, random);
        startReaders(restartingWriter.getStream(), random);
        activities.add(new Activity("restarting-writer", log, restartingWriter));
        group = new GroupChecker(keySpace.getKeyCount());
        for (int index = 0; index < GROUP_MEMBER_COUNT; index++) {
            tailActivities.add(new Activity(
                    "group-member-" + index,
                    log,
                    new GroupMember(readerClient, mainStream, group, random.split(), log)));
        }
        generator.start();
    }

    LatencyRecorder getAppendLatencies() {
        return generator.getAppendLatencies();
    }

    /** Returns the number of acknowledged events of the open-loop load. */
    long getAcknowledgedCount() {
        return mainStream.sumCounts(mainStream.acknowledgedCounts());
    }

    /** Waits until every event sent so far is acknowledged, and has reached the tail reader. */
    void awaitDelivery() throws IOException, InterruptedException, NoProgressException {
        for (CheckedStream stream : tailReads.keySet()) {
            int[] sentCounts = stream.copyCounts(stream.sentCounts());
            CheckedRead tailRead = Objects.requireNonNull(tailReads.get(stream));
            Progress.waitUntil(() -> stream.findLaggingKey(stream.acknowledgedCounts(), sentCounts)
                    .map(key -> "acknowledgements are missing: %s; writer failure: %s"
                            .formatted(key, generator.getFailure())));
            Progress.waitUntil(() -> stream.findLaggingKey(tailRead::getReceivedCount, sentCounts)
                    .map(key -> "the tail reader lacks acknowledged events: " + key));
        }
    }

    /** Waits until the group has caught up, and every other client has received something or completed an operation. */
    void awaitActivities() throws IOException, InterruptedException, NoProgressException {
        int[] sentCounts = mainStream.copyCounts(mainStream.sentCounts());
        Progress.waitUntil(() -> mainStream
                .findLaggingKey(group::getDeliveredCount, sentCounts)
                .map(key -> "the reader group lacks events: " + key));
        long[] counts =
                activities.stream().mapToLong(Activity::getProgressCount).toArray();
        for (int index = 0; index < counts.length; index++) {
            awaitProgress(activities.get(index), counts[index]);
        }
    }

    /** Ends the load, flushes the streams, verifies them from object storage, and adds the totals to {@code report}. */
    void verifyStreams(Report report) throws IOException, InterruptedException, NoProgressException {
        awaitDelivery();
        generator.awaitCompletion();
        if (generator.getFailure() != null) {
            log.addViolation("a writer failed: " + generator.getFailure());
        }
        activities.forEach(Activity::requestStop);
        for (Activity activity : activities) {
            awaitEnd(activity);
        }
        awaitSuccess("last-restart", _ -> restartingWriter.completeInput());
        awaitDelivery();
        awaitActivities();
        log.printLine("flushing the streams, and verifying them from object storage");
        var replayedCount = new AtomicLong();
        long epochCount = 0;
        for (CheckedStream stream : tailReads.keySet()) {
            awaitSuccess(
                    "replay-" + stream.name(), activity -> replayedCount.addAndGet(replayStream(stream, activity)));
            epochCount += readerClient.getAdmin().getLayout(stream.name()).epoch();
        }
        report.put("scaling_epoch_count", epochCount);
        report.put("replayed_event_count", replayedCount.get());
    }

    /** Stops all clients, and reports what the tail readers received. */
    void stopClients(Report report) throws InterruptedException {
        for (Activity activity : activities) {
            activity.abort();
        }
        for (Activity activity : tailActivities) {
            activity.abort();
        }
        report.put(
                "acknowledged_event_count",
                tailReads.keySet().stream()
                        .mapToLong(stream -> stream.sumCounts(stream.acknowledgedCounts()))
                        .sum());
        report.put(
                "verified_event_count",
                tailReads.values().stream().mapToLong(CheckedRead::finishCheck).sum());
    }

    @Override
    public void close() {
        writerClient.close();
        readerClient.close();
    }

    /** Returns uneven load whose hot region moves. */
    static List<Flow> createFlows(BenchOptions options, KeySpace keySpace) {
        List<Flow> flows = new ArrayList<>();
        flows.add(new Flow(keySpace::getWeight, _ -> options.rate() * (1 - HOT_REGION_SHARE)));
        for (int region = 0; region < KeySpace.REGION_COUNT; region++) {
            int ownRegion = region;
            String prefix = KeySpace.getRegionPrefix(region);
            flows.add(new Flow(
                    keyIndex -> keySpace.getKeys().get(keyIndex).startsWith(prefix) ? keySpace.getWeight(keyIndex) : 0,
                    second -> findHotRegion(options.seed(), second) == ownRegion
                            ? options.rate() * HOT_REGION_SHARE
                            : 0));
        }
        return flows;
    }

    private static int findHotRegion(long seed, double second) {
        return new SplittableRandom(seed + (long) second / HOT_REGION_SECONDS).nextInt(KeySpace.REGION_COUNT);
    }

    private void startReaders(CheckedStream stream, SplittableRandom random) {
        var tailRead = new CheckedRead(readerClient, stream, ReaderOptions.DEFAULT.withFollow(true), log);
        tailReads.put(stream, tailRead);
        tailActivities.add(new Activity("tail-" + stream.name(), log, _ -> tailRead.pollEvents()));
        List<Kind> recentKinds =
                Stream.of(Kind.values()).filter(kind -> kind != Kind.FROM_START).toList();
        activities.add(new Activity(
                "history-reads-" + stream.name(),
                log,
                new RandomReads(readerClient, stream, List.of(Kind.FROM_START), random.split(), log)));
        activities.add(new Activity(
                "recent-reads-" + stream.name(),
                log,
                new RandomReads(readerClient, stream, recentKinds, random.split(), log)));
        activities.add(new Activity(
                "administration-" + stream.name(),
                log,
                new RandomAdministration(readerClient.getAdmin(), stream, clock, random.split(), log)));
    }

    private long replayStream(CheckedStream stream, Activity activity) throws InterruptedException {
        readerClient.getAdmin().flushStream(stream.name());
        StreamDescription description = readerClient.getAdmin().describeStream(stream.name());
        long sentCount = stream.sumCounts(stream.sentCounts());
        if (description.untieredBytes() != 0 || description.eventCount() != sentCount) {
            log.addViolation(
                    "after the last flush of sentCount=%d, the stream is %s".formatted(sentCount, description));
        }
        try (var read = new CheckedRead(readerClient, stream, ReaderOptions.DEFAULT, log)) {
            read.readToEnd(activity);
            return read.finishCheck();
        }
    }

    /** Repeats {@code step} until it succeeds once. */
    private void awaitSuccess(String name, Activity.Step step)
            throws IOException, InterruptedException, NoProgressException {
        activities.add(new Activity(name, log, activity -> {
            step.runStep(activity);
            activity.requestStop();
        }));
        awaitEnd(activities.getLast());
    }

    private static void awaitEnd(Activity activity) throws IOException, InterruptedException, NoProgressException {
        while (!activity.isFinished()) {
            awaitProgress(activity, activity.getProgressCount());
        }
    }

    private static void awaitProgress(Activity activity, long previousCount)
            throws IOException, InterruptedException, NoProgressException {
        Progress.waitUntil(() -> activity.isFinished() || activity.getProgressCount() > previousCount
                ? Optional.empty()
                : Optional.of(activity.getName() + " has made no progress"));
    }
}
