package io.tierstream.cli;

import io.tierstream.client.ClientOptions;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.server.scratch.KafkaWarmUp;
import io.tierstream.server.scratch.ScratchCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs appends, tail reads, tiering, seeks, a reader group and recoveries on a {@link ScratchCluster} while a node starts. Without it, the first
 * container that a node takes over waits for class loading and the interpreter, which makes the stall several times as
 * long (see {@code journal/failover.md}). A failure is logged, and does not affect the node.
 */
final class NodeWarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeWarmUp.class);
    private static final String STREAM_NAME = "warm-up";
    private static final String GROUP_NAME = "warm-up-group";
    private static final String TOPIC_NAME = "warm-up-topic";
    private static final int PARTITION_COUNT = 8;
    private static final Duration KAFKA_ROUND_DURATION = Duration.ofMillis(1500);
    private static final int MAX_ROUND_COUNT = 10;
    private static final int HISTORY_ROUND_COUNT = 2;
    private static final int GROUP_ROUND_INDEX = 1;
    private static final int SEGMENT_COUNT = 256;
    private static final int KEY_COUNT = 8 * SEGMENT_COUNT;
    private static final int WRITER_COUNT = 16;

    private static final int EVENTS_PER_ROUND = 4_000;

    /** Small, since the code that runs once for each request and log entry needs many calls too. */
    private static final int EVENTS_PER_REQUEST = 4;

    private static final long MAX_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** No round starts this long after the first, which loads the classes. Containers return only after the last. */
    private static final long LATER_ROUNDS_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    /** Selects 100 of the keys, which keeps the seek short. */
    private static final String HISTORY_KEY_PREFIX = "key-205";

    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

    private interface Task {
        void run() throws IOException;
    }

    private NodeWarmUp() {}

    /** The result does not wait for the tables, which a takeover does not need. */
    static CompletableFuture<?> startInBackground(boolean kafkaEnabled, boolean tableEnabled) {
        if (tableEnabled) {
            var _ = startThread("table", () -> TableWarmUp.runRounds(NodeWarmUp::logFailure));
        }
        return startThread("load", () -> {
            runRounds(NodeWarmUp::logFailure);
            CompletableFuture<?> ingest = startThread("ingest", () -> IngestWarmUp.runLoad(NodeWarmUp::logFailure));
            if (kafkaEnabled) {
                runKafkaRound(NodeWarmUp::logFailure);
            }
            ingest.join();
        });
    }

    private static CompletableFuture<?> startThread(String name, Task task) {
        var completion = new CompletableFuture<Void>();
        Thread.ofPlatform().name(ScratchCluster.THREAD_PREFIX + name).daemon().start(() -> {
            try {
                task.run();
            } catch (IOException | TierstreamException exception) {
                logFailure(exception);
            } finally {
                completion.complete(null);
            }
        });
        return completion;
    }

    /** Returns the number of events that were read back. */
    static long runRounds(Consumer<Throwable> errorHandler) throws IOException {
        long startNanos = System.nanoTime();
        LOGGER.info("Warming up on a private cluster in memory, which the warm-up threads' lines are about");
        List<Bytes> keys = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> Bytes.ofUtf8("key-" + (KEY_COUNT * 10 + index)))
                .toList();
        var cluster = new ScratchCluster(errorHandler);
        Instant startTime = Instant.now();
        var readCount = new AtomicLong();
        long deadlineNanos = 0;
        for (int round = 0; round < MAX_ROUND_COUNT && (round == 0 || System.nanoTime() - deadlineNanos < 0); round++) {
            int roundIndex = round;
            cluster.runNode(endpoint -> {
                try (var client = TierstreamClient.connect(
                        endpoint, ClientOptions.DEFAULT.withThreadCount(1).withMaxBatchDelay(Duration.ZERO))) {
                    if (roundIndex == 0) {
                        client.getAdmin().createStream(STREAM_NAME, StreamConfig.DEFAULT, chooseSplitKeys(keys));
                    }
                    readCount.addAndGet(appendAndRead(client, keys, roundIndex));
                    if (roundIndex < HISTORY_ROUND_COUNT) {
                        readCount.addAndGet(readHistory(client, startTime));
                    }
                    if (roundIndex == GROUP_ROUND_INDEX) {
                        readCount.addAndGet(readAsGroup(client, startTime));
                    }
                }
            });
            if (round == 0) {
                deadlineNanos = System.nanoTime() + LATER_ROUNDS_NANOS;
            }
        }
        LOGGER.info("Warmed up in {} ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        return readCount.get();
    }

    /** Produces to a partitioned and to an ordered stream, and returns the number of acknowledged records. */
    static long runKafkaRound(Consumer<Throwable> errorHandler) throws IOException {
        var acknowledgedCount = new AtomicLong();
        new ScratchCluster(errorHandler).runKafkaNode((endpoint, kafkaEndpoint) -> {
            try (var client = TierstreamClient.connect(endpoint, ClientOptions.DEFAULT.withThreadCount(1))) {
                client.getAdmin().createStream(STREAM_NAME, StreamConfig.DEFAULT, List.of());
                client.getAdmin()
                        .createStream(TOPIC_NAME, StreamConfig.DEFAULT.withPartitions(PARTITION_COUNT), List.of());
            }
            acknowledgedCount.set(KafkaWarmUp.produceRecords(
                    kafkaEndpoint, List.of(TOPIC_NAME, STREAM_NAME), KAFKA_ROUND_DURATION, errorHandler));
        });
        LOGGER.info("Warmed up the Kafka listener with recordCount={}", acknowledgedCount.get());
        return acknowledgedCount.get();
    }

    private static List<Bytes> chooseSplitKeys(List<Bytes> keys) {
        return IntStream.range(1, SEGMENT_COUNT)
                .mapToObj(index -> keys.get(index * KEY_COUNT / SEGMENT_COUNT))
                .toList();
    }

    /** Returns the number of events in the first batch of a seek in tiered history. */
    private static long readHistory(TierstreamClient client, Instant fromTime) {
        client.getAdmin().flushStream(STREAM_NAME);
        ReaderOptions options = ReaderOptions.DEFAULT.withFromTime(fromTime).withKeyPrefix(HISTORY_KEY_PREFIX);
        try (EventReader reader = client.createReader(STREAM_NAME, options)) {
            return reader.poll(POLL_TIMEOUT).size();
        }
    }

    /** A coordinator shares its loop with appends, which would wait for the first group's classes. */
    private static long readAsGroup(TierstreamClient client, Instant fromTime) {
        GroupOptions options = GroupOptions.DEFAULT
                .withFollow(false)
                .withStart(new GroupStart.Time(fromTime))
                .withSelection(ReaderOptions.DEFAULT.withKeyPrefix(HISTORY_KEY_PREFIX));
        try (EventReader first = client.joinReaderGroup(STREAM_NAME, GROUP_NAME, options);
                EventReader second = client.joinReaderGroup(STREAM_NAME, GROUP_NAME, options)) {
            return (long) first.poll(POLL_TIMEOUT).size()
                    + second.poll(Duration.ZERO).size();
        }
    }

    /** Every round starts with the same request of each writer, which is then a duplicate, as after a failover. */
    private static long appendAndRead(TierstreamClient client, List<Bytes> keys, int roundIndex) {
        WriterOptions options = WriterOptions.DEFAULT.withDedicatedConnections(true);
        List<EventWriter> writers = IntStream.range(0, WRITER_COUNT)
                .mapToObj(index -> client.createWriter(STREAM_NAME, options.withCallerSequences("writer-" + index)))
                .toList();
        var random = new SplittableRandom(0);
        List<byte[]> values = IngestWarmUp.createValues(random);
        long readCount = 0;
        try (EventReader reader = client.createReader(
                STREAM_NAME, ReaderOptions.DEFAULT.withFromTail().withFollow(true))) {
            long startNanos = System.nanoTime();
            for (int sentCount = 0;
                    sentCount < EVENTS_PER_ROUND
                            && (sentCount == 0 || System.nanoTime() - startNanos < MAX_ROUND_NANOS);
                    sentCount += EVENTS_PER_REQUEST * WRITER_COUNT) {
                long firstSequence = sentCount == 0 ? 0 : (long) roundIndex * EVENTS_PER_ROUND + sentCount;
                for (EventWriter writer : writers) {
                    for (int index = 0; index < EVENTS_PER_REQUEST; index++) {
                        byte[] key = keys.get(random.nextInt(KEY_COUNT)).getArray();
                        byte[] value = values.get(random.nextInt(values.size()));
                        var _ = writer.appendWithSequence(firstSequence + index, key, value);
                    }
                }
                writers.forEach(EventWriter::flush);
                readCount += reader.poll(POLL_TIMEOUT).size();
            }
        }
        return readCount;
    }

    private static void logFailure(Throwable error) {
        LOGGER.warn("The warm-up failed, so this node's first takeover of a container is slower", error);
    }
}
