package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.ClusterConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.Latency;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writers upload a backlog as fast as the journal disks allow, beside a steady stream in the same containers. */
class SurgeIsolationTest {
    private static final int WRITE_BYTES = 256 << 10;
    private static final Duration WRITE_LATENCY = Duration.ofMillis(1);
    private static final long DISK_BYTES_PER_SECOND =
            WRITE_BYTES * Duration.ofSeconds(1).dividedBy(WRITE_LATENCY);
    private static final int BULK_WRITER_COUNT = 24;
    private static final int BULK_EVENT_BYTES = 16 << 10;
    private static final int BULK_EVENTS_IN_FLIGHT = 128;
    private static final Duration STEP = Duration.ofMillis(2);
    private static final Duration UPLOAD_DURATION = Duration.ofMillis(800);
    private static final List<Bytes> KEYS =
            IntStream.range(10, 22).mapToObj(index -> Bytes.ofUtf8("k" + index)).toList();
    private static final StoreConfig DEFAULT_STORE = StoreConfig.createDefault(256 << 20);

    /** Scales the gate's limits to an eighth, so that seconds of a load above them are quick to simulate. */
    private static final StoreConfig SMALL_STORE = new StoreConfig(
            DEFAULT_STORE.memoryBytes(),
            DEFAULT_STORE.entryBytes(),
            DEFAULT_STORE.maxUncommittedBytes() / 8,
            DEFAULT_STORE.checkpointIntervalBytes(),
            DEFAULT_STORE.windowBytes(),
            DEFAULT_STORE.windowAgeNanos(),
            DEFAULT_STORE.sliceBytes(),
            DEFAULT_STORE.journalReadBytesPerSecond(),
            DEFAULT_STORE.catalog());

    private static final int UPLOAD_SEED_COUNT = 15;

    /** One result for each seed, shared by two tests. */
    private static final List<UploadResult> UPLOAD_RESULTS = new ArrayList<>();

    private record UploadResult(Duration p99Latency, Duration maxLatency, long bytesPerSecond) {}

    private SimulatedWorld world = new SimulatedWorld(1);
    private SimulatedCluster cluster;
    private long loadStartNanos;
    private long sequence;
    private long uploadedBytes;

    @Test
    void backlogUploadDelaysSteadyStreamOnlyBriefly() {
        List<UploadResult> results = getUploadResults();

        assertThat(results.getFirst().p99Latency()).isLessThan(Duration.ofMillis(20));
        assertThat(results.stream()
                        .map(UploadResult::p99Latency)
                        .sorted()
                        .toList()
                        .get(UPLOAD_SEED_COUNT / 2))
                .isLessThan(Duration.ofMillis(20));
        assertThat(results).allSatisfy(result -> {
            assertThat(result.maxLatency()).isLessThan(Duration.ofMillis(100));
            assertThat(result.bytesPerSecond()).isGreaterThan(DISK_BYTES_PER_SECOND / 2);
        });
    }

    @Test
    void backlogUploadKeepsTheSteadyStreamsP99WithEverySeed() {
        assertThat(getUploadResults())
                .as("the steady stream's p99 with each seed")
                .allMatch(result -> result.p99Latency().compareTo(Duration.ofMillis(20)) < 0);
    }

    private List<UploadResult> getUploadResults() {
        while (UPLOAD_RESULTS.size() < UPLOAD_SEED_COUNT) {
            UPLOAD_RESULTS.add(measureUpload(UPLOAD_RESULTS.size() + 1));
        }
        return UPLOAD_RESULTS;
    }

    private UploadResult measureUpload(int seed) {
        world = new SimulatedWorld(seed);
        sequence = 0;
        uploadedBytes = 0;
        startCluster(DEFAULT_STORE);
        StreamWriter steady = openWriters("steady", 1).getFirst();
        List<StreamWriter> uploaders = openWriters("backlog", BULK_WRITER_COUNT);
        runSteadyLoad(List.of(steady), 100, Duration.ofSeconds(1));

        uploaders.forEach(writer -> IntStream.range(0, BULK_EVENTS_IN_FLIGHT).forEach(_ -> uploadEvent(writer)));
        List<Duration> latencies = runSteadyLoad(List.of(steady), 100, UPLOAD_DURATION);
        long bytesPerSecond = uploadedBytes
                * 1000
                / Duration.ofNanos(world.getNanos() - loadStartNanos).toMillis();

        return new UploadResult(latencies.get(latencies.size() * 99 / 100), latencies.getLast(), bytesPerSecond);
    }

    @Test
    void backlogUploadFillsLinkWithLongRoundTrip() {
        startCluster(DEFAULT_STORE);
        world.getNetwork().setLatency(Latency.between(Duration.ofMillis(10), Duration.ofMillis(10)));
        enableGates();
        List<StreamWriter> uploaders = openWriters("backlog", BULK_WRITER_COUNT);

        uploaders.forEach(writer -> IntStream.range(0, BULK_EVENTS_IN_FLIGHT).forEach(_ -> uploadEvent(writer)));
        world.runFor(UPLOAD_DURATION);

        assertThat(uploadedBytes * 1000 / UPLOAD_DURATION.toMillis()).isGreaterThan(DISK_BYTES_PER_SECOND / 2);
    }

    @Test
    void steadyStreamCatchesUpAfterDisksStall() {
        startCluster(DEFAULT_STORE);
        enableGates();
        List<StreamWriter> writers = openWriters("steady", 8);
        runSteadyLoad(writers, BULK_EVENT_BYTES, Duration.ofSeconds(1));
        stallDisks(Duration.ofMillis(300));

        List<Duration> latencies = runSteadyLoad(writers, BULK_EVENT_BYTES, Duration.ofMillis(1200));

        assertThat(latencies.get(latencies.size() / 2)).isLessThan(Duration.ofMillis(20));
        assertThat(latencies.getLast()).isLessThan(Duration.ofMillis(450));
    }

    @Test
    void steadyStreamCatchesUpOnNoisyNetwork() {
        startCluster(SMALL_STORE);
        List<StreamWriter> writers = openSingleSegmentWriters();
        runSteadyLoad(writers, 4 << 10, Duration.ofSeconds(8));
        world.getNetwork().setLatency(Latency.between(Duration.ofMillis(4), Duration.ofMillis(12)));
        stallDisks(Duration.ofSeconds(1));

        List<Duration> latencies = runSteadyLoad(writers, 4 << 10, Duration.ofSeconds(10));

        assertThat(latencies.get(latencies.size() / 2)).isLessThan(Duration.ofMillis(100));
        assertThat(latencies.getLast()).isLessThan(Duration.ofMillis(1500));
    }

    @Test
    void streamThatStartsAtFullRateKeepsUpOnNoisyNetwork() {
        startCluster(SMALL_STORE);
        List<StreamWriter> writers = openSingleSegmentWriters();
        runSteadyLoad(writers, 100, Duration.ofSeconds(1));
        world.getNetwork().setLatency(Latency.between(Duration.ofMillis(4), Duration.ofMillis(12)));

        List<Duration> latencies = runSteadyLoad(writers, 4 << 10, Duration.ofSeconds(10));

        assertThat(latencies.getLast()).isLessThan(Duration.ofSeconds(1));
    }

    /** A stream that is alone on its node is not gated. */
    private void enableGates() {
        runSteadyLoad(openWriters("bystander", 1), 100, Duration.ofMillis(200));
    }

    private void stallDisks(Duration duration) {
        cluster.getNodes().forEach(node -> node.getDisk().setHung(true));
        world.schedule(
                duration.toNanos(),
                () -> cluster.getNodes().forEach(node -> node.getDisk().setHung(false)));
    }

    private void startCluster(StoreConfig store) {
        ClusterConfig small = ScriptedCluster.createConfig(3, store);
        cluster = new SimulatedCluster(
                world,
                new ClusterConfig(
                        3, 3, 1, small.controller(), createJournalConfig(), small.store(), small.historyMemoryBytes()));
        world.runFor(Duration.ofSeconds(20));
        world.getNetwork().setSocketBufferBytes(1 << 20);
        cluster.getNodes().forEach(node -> node.getDisk().setLatency(Latency.between(WRITE_LATENCY, WRITE_LATENCY)));
    }

    private static JournalConfig createJournalConfig() {
        JournalConfig defaults = JournalConfig.createDefault(3, 8L << 30);
        return new JournalConfig(
                3,
                defaults.capacityBytes(),
                8 << 20,
                defaults.reserveBytes(),
                WRITE_BYTES,
                defaults.extentBytes(),
                defaults.maxReplicaLagBytes(),
                defaults.repairBytesPerSecond(),
                defaults.tickNanos(),
                defaults.replicaTimeoutNanos(),
                defaults.repairIntervalNanos(),
                defaults.maxFileAgeNanos());
    }

    private List<StreamWriter> openWriters(String streamName, int writerCount) {
        return openWriters(streamName, writerCount, StreamConfig.DEFAULT, KEYS);
    }

    private List<StreamWriter> openSingleSegmentWriters() {
        enableGates();
        return openWriters(
                "steady", 8, new StreamConfig(Routing.ORDERED, 1_000_000_000, 0, Priority.NORMAL), List.of());
    }

    private List<StreamWriter> openWriters(
            String streamName, int writerCount, StreamConfig config, List<Bytes> splitKeys) {
        var client = new ClusterClient(
                world.startProcess(streamName).createEventLoop(), cluster.getAddresses(), Duration.ofSeconds(30));
        awaitResult(new AdminOperations(client).createStream(streamName, config, splitKeys));
        var factory = new WriterFactory(client, Duration.ZERO);
        return IntStream.range(0, writerCount)
                .mapToObj(_ -> awaitResult(
                        factory.openWriter(streamName, WriterOptions.DEFAULT.withDedicatedConnections(true))))
                .toList();
    }

    /** Has each writer append one event in each step, and returns the sorted latencies. */
    private List<Duration> runSteadyLoad(List<StreamWriter> writers, int valueBytes, Duration duration) {
        List<Duration> latencies = new ArrayList<>();
        loadStartNanos = world.getNanos();
        for (long step = duration.dividedBy(STEP); step > 0; step--) {
            long startNanos = world.getNanos();
            writers.forEach(writer -> appendEvent(
                    writer, valueBytes, () -> latencies.add(Duration.ofNanos(world.getNanos() - startNanos))));
            world.runFor(STEP);
        }
        writers.forEach(writer -> awaitResult(writer.flush()));
        Collections.sort(latencies);
        return latencies;
    }

    private void uploadEvent(StreamWriter writer) {
        appendEvent(writer, BULK_EVENT_BYTES, () -> {
            uploadedBytes += BULK_EVENT_BYTES;
            uploadEvent(writer);
        });
    }

    private void appendEvent(StreamWriter writer, int valueBytes, Runnable onAcknowledged) {
        byte[] value = new byte[valueBytes];
        world.getRandom().nextBytes(value);
        byte[] key = KEYS.get(world.getRandom().nextInt(KEYS.size())).getArray();
        writer.append(
                sequence++,
                EventRecord.encode(key, value, EventRecord.NO_EVENT_TIME, List.of()),
                (_, error) -> {
                    if (error == null) {
                        onAcknowledged.run();
                    }
                },
                0);
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, Duration.ofSeconds(5));
        return future.join();
    }
}
