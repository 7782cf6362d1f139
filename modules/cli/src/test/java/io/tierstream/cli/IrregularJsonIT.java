package io.tierstream.cli;

import static io.tierstream.cli.IrregularEvents.KEY_COUNT;
import static io.tierstream.cli.KafkaClients.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.ManagedProcess;
import io.tierstream.client.Admin;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Native readers and Kafka consumers get {@link IrregularEvents} unchanged, in key order and at stable positions, from every tier and
 * through faults. {@code -Dtierstream.irregularSeed} selects other schemas, boundaries and nodes.
 */
@Timeout(900)
class IrregularJsonIT {
    private static final long SEED = Long.getLong("tierstream.irregularSeed", 1);
    private static final int EVENTS_PER_STEP = 4000;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(
            3,
            Map.of(
                    "journal.capacity", "1GiB",
                    "tiering.window-age", "4s",
                    "catalog.interval", "1s",
                    "compaction.max-age", "5s",
                    "compaction.rate", "64MiB"));

    private final Random random = new Random(SEED);
    private final List<CompletableFuture<Void>> writers = new ArrayList<>();
    private final List<CompletableFuture<Void>> followers = new ArrayList<>();
    private final List<CheckedStream> streams = new ArrayList<>();

    /** Writers pause at this index. */
    private volatile int endIndex;

    private volatile boolean writing = true;
    private volatile boolean following = true;

    @AfterEach
    void stopClients() {
        writing = false;
        following = false;
    }

    @Test
    void everyTierReturnsTheSameEventsToNativeAndKafkaReaders() throws Exception {
        LocalCluster cluster = CLUSTER.getCluster();
        String columns = " --column number:long=/id --column first:double=/m0 --column second:string=/m1_name";
        startStream("rows", "--topic-boundary key-20" + columns);
        startStream("columns", "--routing hashed --topic-partitions 2 --storage columns" + columns);
        startStream("single", "--split-at key-10 --storage columns");

        runStep(() -> {});
        runStep(this::scaleStreams);
        runStep(() -> chooseNode().kill());
        runStep(this::scaleStreams);
        runStep(cluster::start);
        ManagedProcess paused = chooseNode();
        runStep(() -> {
            paused.pause();
            Thread.sleep(3000);
            paused.resume();
        });
        runStep(() -> cluster.createObjectStoreClient().setErrorRate(1));
        runStep(this::scaleStreams);
        runStep(() -> {
            for (int nodeId : cluster.getSpec().getNodeIds()) {
                cluster.getNode(nodeId).kill();
            }
            cluster.createObjectStoreClient().resetFaults();
            cluster.start();
        });
        runStep(this::scaleStreams);
        writing = false;
        writers.forEach(CompletableFuture::join);
        waitForClients("the followers' last events", stream -> stream.followedCount.get() == 2 * endIndex);
        following = false;
        followers.forEach(CompletableFuture::join);

        streams.forEach(CheckedStream::checkReads);
        streams.forEach(stream -> getAdmin().flushTable(stream.name));
        streams.forEach(CheckedStream::checkReads);
        waitUntil("a compaction of each stream", () -> streams.stream().allMatch(CheckedStream::isCompacted));
        streams.forEach(CheckedStream::checkReads);
        CLUSTER.getCommands().runCommand("stream update rows --topic-boundary key-07 --topic-boundary key-33");
        CLUSTER.getCommands().runCommand("stream update columns --topic-partitions 3");
        streams.subList(0, 2).forEach(stream -> stream.kafkaPositions.clear());
        streams.forEach(CheckedStream::checkReads);
        for (CheckedStream stream : streams) {
            stream.startTimeMicros =
                    stream.nativePositions.get(random.nextInt(endIndex)).appendTimeMicros();
            getAdmin().truncateStream(stream.name, Instant.EPOCH.plusNanos(stream.startTimeMicros * 1000));
            stream.checkReads();
        }
    }

    private interface Action {
        void run() throws IOException, InterruptedException;
    }

    private static Admin getAdmin() {
        return CLUSTER.getClient().getAdmin();
    }

    private ManagedProcess chooseNode() {
        return CLUSTER.getCluster().getNode(1 + random.nextInt(3));
    }

    private void startStream(String name, String options) throws IOException {
        CLUSTER.getCommands().runCommand("stream create " + name + " " + options);
        var stream = new CheckedStream(name, new IrregularEvents(10 * SEED + streams.size(), 5000));
        streams.add(stream);
        writers.add(KafkaClients.runInThread(stream::appendEvents));
        followers.add(KafkaClients.runInThread(stream::followStream));
        followers.add(KafkaClients.runInThread(stream::followTopic));
    }

    /** Runs {@code action} while the writers append {@link #EVENTS_PER_STEP} events each, and waits for the acknowledgements. */
    private void runStep(Action action) throws IOException, InterruptedException {
        int startIndex = endIndex;
        endIndex = startIndex + EVENTS_PER_STEP;
        waitForClients("the step's first events", stream -> stream.acknowledgedCount.get() > startIndex + 500);
        action.run();
        waitForClients("the step's last events", stream -> stream.acknowledgedCount.get() == endIndex);
    }

    private void waitForClients(String description, Predicate<CheckedStream> condition) {
        waitUntil(description, () -> {
            writers.forEach(writer -> writer.getNow(null));
            followers.forEach(follower -> follower.getNow(null));
            return streams.stream().allMatch(condition);
        });
    }

    /** Adds two boundaries to each ordered stream, and removes the earlier ones that no partition needs. */
    private void scaleStreams() {
        for (CheckedStream stream : List.of(streams.get(0), streams.get(2))) {
            List<Bytes> splitKeys = random.ints(1, KEY_COUNT)
                    .filter(index -> index % 10 != 0)
                    .mapToObj(index -> Bytes.wrap(IrregularEvents.createKey(index)))
                    .filter(key -> !stream.splitKeys.contains(key))
                    .distinct()
                    .limit(2)
                    .toList();
            getAdmin().scaleStream(stream.name, splitKeys, stream.splitKeys);
            stream.splitKeys = splitKeys;
        }
    }

    private static String formatContent(byte[] value, List<Header> headers) {
        var text = new StringBuilder(formatBytes(value));
        headers.forEach(header -> text.append(' ').append(header.name()).append(formatBytes(header.value())));
        return text.toString();
    }

    private static String formatBytes(byte[] bytes) {
        return bytes == null ? "null" : "<" + new String(bytes, ISO_8859_1) + ">";
    }

    private record NativePosition(long segmentId, long offset, long appendTimeMicros) {}

    private record KafkaPosition(int partition, long offset) {}

    /** One stream, with the position at which each event was first read. */
    private final class CheckedStream {
        final String name;
        final IrregularEvents events;
        final AtomicInteger acknowledgedCount = new AtomicInteger();
        final AtomicInteger followedCount = new AtomicInteger();
        final Map<Integer, NativePosition> nativePositions = new ConcurrentHashMap<>();
        final Map<Integer, KafkaPosition> kafkaPositions = new ConcurrentHashMap<>();
        List<Bytes> splitKeys = List.of();
        long startTimeMicros;

        CheckedStream(String name, IrregularEvents events) {
            this.name = name;
            this.events = events;
        }

        void appendEvents() {
            try (EventWriter writer =
                    CLUSTER.getClient().createWriter(name, WriterOptions.DEFAULT.withCallerSequences("source"))) {
                for (int index = 0; writing; LockSupport.parkNanos(5_000_000)) {
                    for (int count = 0; count < 10 && index < endIndex; count++, index++) {
                        writer.appendWithSequence(
                                index,
                                IrregularEvents.createKey(index),
                                events.createValue(index),
                                events.createEventTimeMicros(index),
                                events.createHeaders(index),
                                (_, error) -> acknowledgedCount.addAndGet(error == null ? 1 : 0),
                                0);
                    }
                }
            }
        }

        void followStream() {
            var cursor = new KeyCursor(index -> true);
            try (EventReader reader = CLUSTER.getClient().createReader(name, ReaderOptions.DEFAULT.withFollow(true))) {
                while (following) {
                    for (Event event : reader.poll(POLL_TIMEOUT)) {
                        checkEvent(cursor.takeIndex(event.key()), event);
                        followedCount.incrementAndGet();
                    }
                }
            }
        }

        void followTopic() {
            var cursor = new KeyCursor(index -> true);
            Map<Integer, Long> nextOffsets = new HashMap<>();
            try (var consumer = createConsumer()) {
                while (following) {
                    for (var record : consumer.poll(POLL_TIMEOUT)) {
                        checkRecord(cursor.takeIndex(record.key()), record);
                        assertThat(record.offset()).isEqualTo(nextOffsets.merge(record.partition(), 1L, Long::sum) - 1);
                        followedCount.incrementAndGet();
                    }
                }
            }
        }

        boolean isCompacted() {
            return getAdmin().listChunkUrls(name, Bytes.EMPTY, null, null).stream()
                    .anyMatch(url -> url.contains("compacted"));
        }

        void checkReads() {
            IntPredicate retained = index -> nativePositions.get(index).appendTimeMicros() >= startTimeMicros;
            checkNativeRead(ReaderOptions.DEFAULT, retained);
            checkNativeRead(ReaderOptions.DEFAULT.withKey("key-13"), retained.and(index -> index % KEY_COUNT == 13));
            try (var consumer = createConsumer()) {
                var cursor = new KeyCursor(retained);
                Map<Integer, TreeMap<Long, Integer>> indexes = new HashMap<>();
                Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
                waitUntil("the end of topic " + name, () -> {
                    for (var record : consumer.poll(POLL_TIMEOUT)) {
                        int index = cursor.takeIndex(record.key());
                        checkRecord(index, record);
                        indexes.computeIfAbsent(record.partition(), _ -> new TreeMap<>())
                                .put(record.offset(), index);
                    }
                    return endOffsets.entrySet().stream()
                            .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
                });
                cursor.checkEnd();
                indexes.forEach((partition, indexesByOffset) ->
                        checkSeeks(consumer, new TopicPartition(name, partition), indexesByOffset));
            }
        }

        private void checkNativeRead(ReaderOptions options, IntPredicate selection) {
            var cursor = new KeyCursor(selection);
            try (EventReader reader = CLUSTER.getClient().createReader(name, options)) {
                waitUntil("the end of stream " + name, () -> {
                    reader.poll(POLL_TIMEOUT).forEach(event -> checkEvent(cursor.takeIndex(event.key()), event));
                    return reader.isEndOfStream();
                });
            }
            cursor.checkEnd();
        }

        private void checkSeeks(
                KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition, Map<Long, Integer> indexes) {
            consumer.assign(List.of(partition));
            List<Long> offsets = List.copyOf(indexes.keySet());
            for (int count = 0; count < 3; count++) {
                long offset = offsets.get(random.nextInt(offsets.size()));
                consumer.seek(partition, offset);
                List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
                waitUntil("a record at offset=" + offset + " of " + partition, () -> {
                    consumer.poll(POLL_TIMEOUT).forEach(records::add);
                    return !records.isEmpty();
                });
                checkRecord(indexes.get(offset), records.getFirst());
                long timestamp = records.getFirst().timestamp();
                assertThat(consumer.offsetsForTimes(Map.of(partition, timestamp))
                                .get(partition)
                                .offset())
                        .as("the offset of timestamp=%d in %s", timestamp, partition)
                        .isEqualTo(offsets.stream()
                                .filter(other -> computeTimestamp(indexes.get(other)) >= timestamp)
                                .findFirst()
                                .orElseThrow());
            }
        }

        private long computeTimestamp(int index) {
            long micros = events.createEventTimeMicros(index);
            return (micros == EventWriter.NO_EVENT_TIME
                            ? nativePositions.get(index).appendTimeMicros()
                            : micros)
                    / 1000;
        }

        private KafkaConsumer<byte[], byte[]> createConsumer() {
            var consumer = new KafkaConsumer<>(
                    Map.of(
                            "bootstrap.servers",
                            CLUSTER.getCluster().getSpec().getKafkaEndpoints(),
                            "auto.offset.reset",
                            "none",
                            "fetch.max.wait.ms",
                            50),
                    new ByteArrayDeserializer(),
                    new ByteArrayDeserializer());
            consumer.assign(consumer.partitionsFor(name).stream()
                    .map(info -> new TopicPartition(name, info.partition()))
                    .toList());
            consumer.seekToBeginning(consumer.assignment());
            return consumer;
        }

        private void checkEvent(int index, Event event) {
            checkContent(index, event.value(), event.headers());
            assertThat(event.eventTimeMicros()).isEqualTo(events.createEventTimeMicros(index));
            var position = new NativePosition(event.segmentId(), event.offset(), event.appendTimeMicros());
            assertThat(position).isEqualTo(nativePositions.computeIfAbsent(index, _ -> position));
        }

        private void checkRecord(int index, ConsumerRecord<byte[], byte[]> record) {
            checkContent(
                    index,
                    record.value(),
                    Arrays.stream(record.headers().toArray())
                            .map(header -> new Header(header.key(), header.value()))
                            .toList());
            var position = new KafkaPosition(record.partition(), record.offset());
            assertThat(position).isEqualTo(kafkaPositions.computeIfAbsent(index, _ -> position));
        }

        private void checkContent(int index, byte[] value, List<Header> headers) {
            assertThat(formatContent(value, headers))
                    .as("index=%d of stream %s", index, name)
                    .isEqualTo(formatContent(events.createValue(index), events.createHeaders(index)));
        }
    }

    /** Tracks the index of the next selected event of each key. */
    private final class KeyCursor {
        private final IntPredicate selection;
        private final int[] nextIndexes = IntStream.range(0, KEY_COUNT).toArray();

        KeyCursor(IntPredicate selection) {
            this.selection = selection;
        }

        int takeIndex(byte[] key) {
            int keyIndex = Integer.parseInt(new String(key, UTF_8).substring("key-".length()));
            int index = findNextIndex(keyIndex);
            assertThat(index).as("an additional event of keyIndex=%d", keyIndex).isLessThan(endIndex);
            nextIndexes[keyIndex] = index + KEY_COUNT;
            return index;
        }

        void checkEnd() {
            assertThat(IntStream.range(0, KEY_COUNT).map(this::findNextIndex).filter(index -> index < endIndex))
                    .as("the first missing index of each key")
                    .isEmpty();
        }

        private int findNextIndex(int keyIndex) {
            int index = nextIndexes[keyIndex];
            while (index < endIndex && !selection.test(index)) {
                index += KEY_COUNT;
            }
            return index;
        }
    }
}
