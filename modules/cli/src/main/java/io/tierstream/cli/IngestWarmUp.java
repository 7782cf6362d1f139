package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.client.Admin;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.server.scratch.ScratchCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a load that grows from one segment on a {@link ScratchCluster} while a node starts: anonymous writers, packed values, a tail
 * reader, splits under load and tiering. It sends enough requests for the optimizing compiler (see {@code journal/latency-tail.md}).
 */
final class IngestWarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(IngestWarmUp.class);
    private static final String STREAM_NAME = "warm-up-ingest";
    private static final int WRITER_COUNT = 64;
    private static final int KEY_COUNT = 4096;
    private static final int MAX_EVENTS_PER_REQUEST = 4;
    private static final int MAX_ROUND_COUNT = 512;
    private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_SEGMENT_COUNT = 64;

    private static final int EVENT_BYTES = 1024;
    private static final int VALUE_COUNT = 64;
    private static final int NUMBERS_PER_VALUE = 50;

    private IngestWarmUp() {}

    /** Returns the number of events that were read back. */
    static long runLoad(Consumer<Throwable> errorHandler) throws IOException {
        var readCount = new AtomicLong();
        new ScratchCluster(errorHandler).runNode(endpoint -> {
            try (var client = TierstreamClient.connect(
                    endpoint, ClientOptions.DEFAULT.withThreadCount(1).withMaxBatchDelay(Duration.ZERO))) {
                readCount.set(appendAndRead(client));
            }
        });
        LOGGER.info("Warmed up the append path with eventCount={}", readCount.get());
        return readCount.get();
    }

    /** Returns JSON with each kind of template field and a few other values, so that training and both codecs run. */
    static List<byte[]> createValues(SplittableRandom random) {
        List<byte[]> values = new ArrayList<>(List.of(new byte[EVENT_BYTES]));
        while (values.size() < VALUE_COUNT) {
            var json = new StringBuilder("{\"id\":\"" + Long.toHexString(random.nextLong()) + "\",\"valid\":");
            json.append(random.nextBoolean()).append(",\"text\":\"").append("x".repeat(random.nextInt(20)));
            json.append("\",\"time_of_the_first_reading\":").append(random.nextLong());
            for (int index = 0; index < NUMBERS_PER_VALUE; index++) {
                json.append(",\"reading_").append(index).append("\":").append(random.nextInt(10_000));
            }
            values.add(json.append('}').toString().getBytes(UTF_8));
        }
        return values;
    }

    private static long appendAndRead(TierstreamClient client) {
        Admin admin = client.getAdmin();
        admin.createStream(STREAM_NAME);
        List<Bytes> keys = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> Bytes.ofUtf8("group-%d/key-%d".formatted(index % 7, index)))
                .sorted()
                .toList();
        List<EventWriter> writers = IntStream.range(0, WRITER_COUNT)
                .mapToObj(_ -> client.createWriter(STREAM_NAME, WriterOptions.DEFAULT.withDedicatedConnections(true)))
                .toList();
        var random = new SplittableRandom(0);
        List<byte[]> values = createValues(random);
        long readCount = 0;
        try (EventReader reader = client.createReader(STREAM_NAME, ReaderOptions.DEFAULT.withFollow(true))) {
            long startNanos = System.nanoTime();
            for (int round = 1;
                    round <= MAX_ROUND_COUNT && (round == 1 || System.nanoTime() - startNanos < MAX_DURATION_NANOS);
                    round++) {
                for (EventWriter writer : writers) {
                    for (int count = random.nextInt(MAX_EVENTS_PER_REQUEST); count >= 0; count--) {
                        byte[] key = keys.get(random.nextInt(KEY_COUNT)).getArray();
                        var _ = writer.append(key, values.get(random.nextInt(values.size())));
                    }
                }
                if (Integer.bitCount(round) == 1 && round < MAX_SEGMENT_COUNT) {
                    admin.scaleStream(STREAM_NAME, chooseMiddleKeys(keys, round), List.of());
                }
                writers.forEach(EventWriter::flush);
                readCount += reader.poll(Duration.ofSeconds(1)).size();
            }
        }
        admin.flushStream(STREAM_NAME);
        return readCount;
    }

    /** Returns the keys that halve each of {@code segmentCount} equal segments. */
    private static List<Bytes> chooseMiddleKeys(List<Bytes> keys, int segmentCount) {
        return IntStream.range(0, segmentCount)
                .mapToObj(index -> keys.get((2 * index + 1) * KEY_COUNT / (2 * segmentCount)))
                .toList();
    }
}
