package io.tierstream.server.scratch;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Sends many small produce requests to a listener in this process, so that the JVM loads and compiles that path. */
public final class KafkaWarmUp {
    private static final int MAX_RECORD_COUNT = 60_000;
    private static final int RECORDS_PER_FLUSH = 128;
    private static final int VALUE_BYTES = 256;

    /** Small batches fill the producer's pipeline, since the code that runs once for each request needs many calls too. */
    private static final int BATCH_BYTES = 4 * VALUE_BYTES;

    private KafkaWarmUp() {}

    /**
     * Produces to each of {@code topics} for at most {@code maxDuration} after the first flush, and returns the number of
     * acknowledged records.
     *
     * @param errorHandler receives, on any thread, the failure of a record or of the producer
     */
    public static long produceRecords(
            String endpoint, List<String> topics, Duration maxDuration, Consumer<Throwable> errorHandler) {
        Map<String, Object> config = Map.of(
                ProducerConfig.BOOTSTRAP_SERVERS_CONFIG,
                endpoint,
                ProducerConfig.CLIENT_ID_CONFIG,
                "warm-up",
                ProducerConfig.LINGER_MS_CONFIG,
                0,
                ProducerConfig.BATCH_SIZE_CONFIG,
                BATCH_BYTES,
                ProducerConfig.MAX_BLOCK_MS_CONFIG,
                10_000,
                ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG,
                10_000,
                ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
                10_000,
                ProducerConfig.ENABLE_METRICS_PUSH_CONFIG,
                false,
                ProducerConfig.METRIC_REPORTER_CLASSES_CONFIG,
                "");
        var acknowledgedCount = new AtomicLong();
        Callback callback = (_, error) -> {
            if (error == null) {
                acknowledgedCount.incrementAndGet();
            } else {
                errorHandler.accept(error);
            }
        };
        byte[] value = new byte[VALUE_BYTES];
        try (var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
            long startNanos = 0;
            int sentCount = 0;
            do {
                for (int index = 0; index < RECORDS_PER_FLUSH; index++) {
                    byte[] key = {'k', (byte) sentCount++};
                    var _ = producer.send(
                            new ProducerRecord<>(topics.get(index % topics.size()), key, value), callback);
                }
                producer.flush();
                if (sentCount == RECORDS_PER_FLUSH) {
                    startNanos = System.nanoTime();
                }
            } while (sentCount < MAX_RECORD_COUNT
                    && acknowledgedCount.get() == sentCount
                    && System.nanoTime() - startNanos < maxDuration.toNanos());
        } catch (KafkaException exception) {
            errorHandler.accept(exception);
        }
        return acknowledgedCount.get();
    }
}
