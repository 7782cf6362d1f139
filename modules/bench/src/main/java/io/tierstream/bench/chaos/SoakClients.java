package io.tierstream.bench.chaos;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.load.LatencyRecorder.Latencies;
import io.tierstream.bench.load.LoadGenerator;
import io.tierstream.bench.load.RunClock;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The clients of a soak run. One stream with short retention gets load whose hot region moves, a tail reader that must
 * receive every event, and reads from its start. Small streams are created, truncated and deleted beside it.
 */
final class SoakClients implements AutoCloseable {
    private static final String STREAM_NAME = "bench-soak";
    private static final int EXPECTED_SEGMENT_COUNT = 12;
    private static final int SMALL_STREAM_COUNT = 8;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration HISTORY_READ_INTERVAL = Duration.ofSeconds(10);

    private final BenchOptions options;
    private final Duration retention;
    private final RunLog log;
    private final TierstreamClient client;
    private final KeySpace keySpace;
    private final LoadGenerator generator;
    private final HistoryChecker tailChecker;
    private final AtomicIntegerArray tailCounts;
    private final Activity tailActivity;
    private final List<Activity> activities = new ArrayList<>();

    /** How many events the tail reader has received with each append time that has not expired. */
    private final NavigableMap<Long, Long> eventCountsByTime = new ConcurrentSkipListMap<>();

    /** Creates the streams, restarts {@code clock}, and starts all clients. */
    SoakClients(BenchOptions options, Duration retention, BenchCluster cluster, RunClock clock, RunLog log) {
        this.options = options;
        this.retention = retention;
        this.log = log;
        client = TierstreamClient.connect(cluster.getEndpoints(), cluster.getClientOptions());
        long segmentTarget = 1 + options.rate() * options.estimateValueBytes() / EXPECTED_SEGMENT_COUNT;
        client.getAdmin()
                .createStream(
                        STREAM_NAME,
                        new StreamConfig(Routing.ORDERED, segmentTarget, retention.toMillis(), Priority.NORMAL),
                        List.of());
        keySpace = new KeySpace(options.keyCount(), options.skew(), options.seed());
        List<EventWriter> writers = IntStream.range(0, options.writerCount())
                .mapToObj(_ -> client.createWriter(STREAM_NAME))
                .toList();
        generator =
                new LoadGenerator(options, keySpace, clock, writers, ChaosClients.createFlows(options, keySpace), 1);
        tailChecker = new HistoryChecker(options.payloadFormat(), options.seed(), keySpace);
        tailCounts = new AtomicIntegerArray(keySpace.getKeyCount());
        EventReader tailReader = client.createReader(STREAM_NAME, ReaderOptions.DEFAULT.withFollow(true));
        tailActivity = new Activity("tail", log, activity -> pollTail(tailReader, activity));
        activities.add(new Activity("history-reads", log, _ -> readFromStart()));
        var random = new SplittableRandom(options.seed());
        for (int index = 0; index < SMALL_STREAM_COUNT; index++) {
            String name = "bench-soak-small-" + index;
            activities.add(new Activity(name, log, new StreamLifecycle(client, name, random.split(), log)));
        }
        clock.restart();
        generator.start();
    }

    /** Waits until every event sent so far has reached the tail reader. */
    void awaitDelivery() throws IOException, InterruptedException, NoProgressException {
        int[] sentCounts = IntStream.range(0, keySpace.getKeyCount())
                .map(generator::getSentCount)
                .toArray();
        Progress.waitUntil(() -> IntStream.range(0, sentCounts.length)
                .filter(key -> tailCounts.get(key) < sentCounts[key])
                .mapToObj(key -> "the tail reader lacks events of key=%s; writer failure: %s"
                        .formatted(keySpace.getKeys().get(key), generator.getFailure()))
                .findFirst());
    }

    /** Ends all appends and reads, and tiers everything. */
    void finishLoad() throws IOException, InterruptedException, NoProgressException {
        activities.forEach(Activity::requestStop);
        generator.awaitCompletion();
        awaitDelivery();
        Progress.waitUntil(() -> activities.stream()
                .filter(activity -> !activity.isFinished())
                .findFirst()
                .map(activity -> activity.getName() + " has not finished"));
        tailActivity.abort();
        // Otherwise retention would soon leave no chunk to tell from an orphan.
        client.getAdmin().updateStream(STREAM_NAME, new StreamUpdate(null, 0L, null));
        client.getAdmin().flushStream(STREAM_NAME);
        log.addCount(
                "operation_counts",
                "scaling_epoch",
                client.getAdmin().getLayout(STREAM_NAME).epoch());
    }

    /** Returns the object keys of the committed chunks of all streams. */
    Set<String> listChunkKeys() {
        return client.getAdmin().listStreams().stream()
                .flatMap(stream -> client.getAdmin().listChunkUrls(stream.name(), Bytes.EMPTY, null, null).stream())
                .map(url -> url.substring(url.indexOf("/data/") + 1))
                .collect(Collectors.toSet());
    }

    void deleteStreams() {
        client.getAdmin().listStreams().forEach(stream -> client.getAdmin().deleteStream(stream.name()));
    }

    /** Stops all clients, and reports what the tail reader received. */
    void stopClients(Report report) throws InterruptedException {
        for (Activity activity : activities) {
            activity.abort();
        }
        tailActivity.abort();
        if (generator.getFailure() != null) {
            log.addViolation("a writer failed: " + generator.getFailure());
        }
        tailChecker.checkCounts(generator::getAcknowledgedCount, generator::getSentCount);
        reportViolations("the tail reader", tailChecker);
        report.put("acknowledged_event_count", generator.getTotalAcknowledgedCount());
        report.put("verified_event_count", tailChecker.getVerifiedCount());
        Latencies latencies = generator
                .getAppendLatencies()
                .getLatencies(0, options.warmup().plus(options.duration()).toSeconds());
        report.putDecimal("append_p50_ms", latencies.p50Millis());
        report.putDecimal("append_p99_ms", latencies.p99Millis());
        report.putDecimal("max_key_stall_ms", latencies.maxMillis());
    }

    @Override
    public void close() {
        client.close();
    }

    private void pollTail(EventReader reader, Activity activity) {
        try {
            for (Event event : reader.poll(POLL_TIMEOUT)) {
                eventCountsByTime.merge(event.appendTimeMicros(), 1L, Long::sum);
                EventStamp stamp = tailChecker.checkEvent(event.key(), event.value());
                if (stamp != null) {
                    tailCounts.set(stamp.keyIndex(), stamp.sequence() + 1);
                }
            }
        } catch (TierstreamException error) {
            activity.requestStop();
            throw new IllegalStateException("the tail reader failed", error);
        }
    }

    /** Requires a read from the start to return exactly the events that the tail reader saw from the stream's start on. */
    private void readFromStart() throws InterruptedException {
        Thread.sleep(HISTORY_READ_INTERVAL);
        long earliestStartMicros = fetchStartTime();
        eventCountsByTime.headMap(earliestStartMicros).clear();
        Instant toTime = Instant.now();
        var checker = new HistoryChecker(options.payloadFormat(), options.seed(), keySpace);
        checker.allowAnyFirstSequence();
        long latestStartMicros;
        try (EventReader reader = client.createReader(
                STREAM_NAME, ReaderOptions.DEFAULT.withToTime(toTime).withFollow(true))) {
            latestStartMicros = fetchStartTime();
            while (!reader.isEndOfStream()) {
                reader.poll(POLL_TIMEOUT).forEach(event -> checker.checkEvent(event.key(), event.value()));
            }
            awaitDelivery();
        } catch (TierstreamException error) {
            if (error.getCode() != ErrorCode.DATA_EXPIRED) {
                throw error;
            }
            log.addCount("operation_counts", "overtaken_read", 1);
            return;
        } catch (IOException | NoProgressException exception) {
            throw new IllegalStateException(exception);
        }
        checker.checkCounts(_ -> 0, generator::getSentCount);
        reportViolations("a read from the start", checker);
        long minCount = countEvents(latestStartMicros, toTime);
        long maxCount = countEvents(earliestStartMicros, toTime);
        if (checker.getVerifiedCount() < minCount || checker.getVerifiedCount() > maxCount) {
            log.addViolation("a read from the start returned %d events, expected [%d, %d]"
                    .formatted(checker.getVerifiedCount(), minCount, maxCount));
        }
        log.addCount("operation_counts", "history_read", 1);
        log.addCount("operation_counts", "replayed_event", checker.getVerifiedCount());
    }

    private long fetchStartTime() {
        long startMicros = client.getAdmin().getLayout(STREAM_NAME).startTimeMicros();
        if (startMicros > ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().minus(retention))) {
            log.addViolation("startTimeMicros=%d is less than retention=%s ago".formatted(startMicros, retention));
        }
        return startMicros;
    }

    private long countEvents(long fromMicros, Instant toTime) {
        long toMicros = TimeBounds.of(null, toTime).toMicros();
        return eventCountsByTime.subMap(Math.min(fromMicros, toMicros), toMicros).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private void reportViolations(String source, HistoryChecker checker) {
        if (checker.getViolationCount() > 0) {
            log.addViolation("%s: %s %s".formatted(source, checker.getViolationCounts(), checker.getExamples()));
        }
    }
}
