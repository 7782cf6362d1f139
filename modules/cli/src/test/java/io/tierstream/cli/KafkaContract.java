package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * The limits of Kafka's protocol. {@link KafkaContractIT} runs these scenarios against tierstream, and {@link KafkaPeerContractIT}
 * against Kafka's brokers.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class KafkaContract {
    static final int QUOTA_BYTES_PER_SECOND = 1000;

    abstract KafkaClients getClients();

    /** Creates a topic with one partition, which {@link #getLeader} leads or forwards. */
    abstract void createTopic(String name) throws Exception;

    /** Does the same, and limits {@link RawKafkaClient#encodeBatch} for the topic to {@link #QUOTA_BYTES_PER_SECOND}. */
    abstract void createTopicWithQuota(String name) throws Exception;

    abstract void deleteTopic(String name) throws Exception;

    /** Kills the process of {@link #getLeader}. */
    abstract void killLeader() throws Exception;

    RawKafkaClient getLeader() {
        return getClients().listNodes().getLast();
    }

    @Test
    void storesAResendWithoutASequenceTwice() throws Exception {
        createTopic("resent");
        try (Socket abandoned = getLeader().openSocket()) {
            abandoned.getOutputStream().write(RawKafkaClient.encodeBatch("resent", -1, createRecords("a")));
            waitForRecords("resent", 1);
        }

        assertThat(produceRecords("resent", createRecords("a"))).isEqualTo(Errors.NONE);

        assertThat(readValues("resent")).containsExactly("a", "a");
    }

    @Test
    void storesADelayedBatchWithoutASequenceAfterLaterOnes() throws Exception {
        createTopic("delayed");

        delayBatch("delayed", createRecords("a"), createRecords("a", "b"));

        assertThat(readValues("delayed")).containsExactly("a", "b", "a");
    }

    /** librdkafka renumbers its records under a new epoch at each message timeout. */
    @Test
    void storesRenumberedRecordsTwiceIfTheirFirstCopyArrivesFirst() throws Exception {
        createTopic("renumbered");
        long producerId = fetchProducerId();
        try (Socket abandoned = getLeader().openSocket()) {
            abandoned
                    .getOutputStream()
                    .write(RawKafkaClient.encodeBatch("renumbered", -1, createRecords(producerId, 0, "a")));
            waitForRecords("renumbered", 1);
        }

        assertThat(produceRecords("renumbered", createRecords(producerId, 1, "a", "b")))
                .isEqualTo(Errors.NONE);

        assertThat(readValues("renumbered")).containsExactly("a", "a", "b");
    }

    @Test
    void refusesTheFirstCopyOfRenumberedRecordsIfItArrivesLast() throws Exception {
        createTopic("fenced");
        long producerId = fetchProducerId();

        delayBatch("fenced", createRecords(producerId, 0, "a"), createRecords(producerId, 1, "a", "b"));

        assertThat(readValues("fenced")).containsExactly("a", "b");
    }

    @Test
    void storesAJavaBatchTwiceIfADisconnectFailsAnExpiredOne() throws Exception {
        createTopic("java-expired");

        checkDuplicateAfterDeliveryTimeout("java-expired");
    }

    @Test
    void storesJavaBatchesOnceIfTheirDeliveryTimeoutOutlastsTheOutage() throws Exception {
        createTopic("java-retried");

        checkRetriesWithinDeliveryTimeout("java-retried");
    }

    @Test
    void appliesThePositionOfASeekToARecreatedTopic() throws Exception {
        var partition = new TopicPartition("seek", 0);
        createTopic("seek");
        produceRecords("seek", createRecords("old-0", "old-1"));
        try (var consumer = getClients().createConsumer(Map.of("auto.offset.reset", "earliest"))) {
            consumer.assign(List.of(partition));
            consumer.seekToEnd(List.of(partition));
            assertThat(consumer.position(partition)).isEqualTo(2);
            deleteTopic("seek");
            createTopic("seek");
            produceRecords("seek", createRecords("new-0", "new-1", "new-2"));

            assertThat(KafkaClients.pollRecords(consumer, 1))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("new-2");
        }
    }

    @Test
    void appliesThePositionOfLibrdkafkaToARecreatedTopic() throws Exception {
        assertThat(runLibrdkafka("old-position")).isEqualTo("new-2");
    }

    @Test
    void librdkafkaProducesToARecreatedTopicWithFewerPartitions() throws Exception {
        assertThat(runLibrdkafka("fewer-partitions")).isEqualTo("200 200");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void losesWaitingBatchesWithoutAcksWhenTheirNodeStops() throws Exception {
        try (Socket socket = exceedQuota("stopped", Duration.ofMinutes(10))) {
            socket.getOutputStream().write(RawKafkaClient.encodeBatch("stopped", 0, createRecords("waiting")));
            killLeader();
        }

        assertThat(readValues("stopped")).hasSize(1);
    }

    /**
     * The Java client starts a new epoch and renumbers its unanswered batches if an error reaches a batch whose delivery timeout has
     * passed since the last expiry check. The callback of an earlier batch delays the next check until then.
     */
    void checkDuplicateAfterDeliveryTimeout(String topic) throws Exception {
        Duration timeout = Duration.ofSeconds(8);
        var secondBatchExpiry = new CompletableFuture<Void>();
        try (var proxy = new KafkaProxy(getLeader().address());
                var producer = createProducer(proxy, timeout)) {
            producer.send(new ProducerRecord<>(topic, "answered")).get();
            proxy.dropResponses();
            var _ = producer.send(new ProducerRecord<>(topic, "a"), (_, _) -> {
                secondBatchExpiry.join();
                proxy.resetConnections();
            });
            Thread.sleep(timeout.dividedBy(4));
            Future<RecordMetadata> expired = producer.send(new ProducerRecord<>(topic, "b"));
            var _ = secondBatchExpiry.completeOnTimeout(null, timeout.toMillis() + 100, TimeUnit.MILLISECONDS);
            Thread.sleep(timeout.dividedBy(2));

            producer.send(new ProducerRecord<>(topic, "c")).get();

            assertThatThrownBy(expired::get).hasCauseInstanceOf(RetriableException.class);
        }
        assertThat(readValues(topic)).containsExactly("answered", "a", "b", "c", "c");
    }

    /** Loses the same responses as {@link #checkDuplicateAfterDeliveryTimeout}. */
    void checkRetriesWithinDeliveryTimeout(String topic) throws Exception {
        try (var proxy = new KafkaProxy(getLeader().address());
                var producer = createProducer(proxy, KafkaClients.TIMEOUT)) {
            producer.send(new ProducerRecord<>(topic, "answered")).get();
            proxy.dropResponses();
            List<Future<RecordMetadata>> results = new ArrayList<>();
            for (String value : List.of("a", "b", "c")) {
                results.add(producer.send(new ProducerRecord<>(topic, value)));
                waitForRecords(topic, results.size() + 1);
            }

            proxy.resetConnections();

            assertThat(results).allSatisfy(result -> assertThat(result).succeedsWithin(KafkaClients.TIMEOUT));
        }
        assertThat(readValues(topic)).containsExactly("answered", "a", "b", "c");
    }

    private static KafkaProducer<String, String> createProducer(KafkaProxy proxy, Duration timeout) {
        int timeoutMillis = (int) timeout.toMillis();
        return new KafkaClients(proxy.getAddress().toString(), Map.of())
                .createProducer(Map.of(
                        "linger.ms", 0, "request.timeout.ms", timeoutMillis, "delivery.timeout.ms", timeoutMillis));
    }

    /** Creates a topic, and returns a connection that has stored one record with {@code acks=0}, which uses the quota of {@code duration}. */
    Socket exceedQuota(String topic, Duration duration) throws Exception {
        createTopicWithQuota(topic);
        Socket socket = getLeader().openSocket();
        String value = "x".repeat((int) duration.toSeconds() * QUOTA_BYTES_PER_SECOND);
        socket.getOutputStream().write(RawKafkaClient.encodeBatch(topic, 0, createRecords(value)));
        waitForRecords(topic, 1);
        return socket;
    }

    /** The network holds the last byte of {@code delayed} until the producer has stored {@code later} on another connection. */
    private void delayBatch(String topic, MemoryRecords delayed, MemoryRecords later) throws IOException {
        byte[] frame = RawKafkaClient.encodeBatch(topic, -1, delayed);
        try (Socket socket = getLeader().openSocket()) {
            socket.getOutputStream().write(frame, 0, frame.length - 1);
            assertThat(produceRecords(topic, later)).isEqualTo(Errors.NONE);
            socket.getOutputStream().write(frame, frame.length - 1, 1);
            assertThat(socket.getInputStream().read())
                    .as("the first byte of the response")
                    .isZero();
        }
    }

    Errors produceRecords(String topic, MemoryRecords records) {
        return Errors.forCode(getLeader().produceUntilFinal(topic, records).errorCode());
    }

    List<String> readValues(String topic) {
        return getClients().readTopic(topic, 1).stream()
                .map(ConsumerRecord::value)
                .toList();
    }

    void waitForRecords(String topic, int recordCount) {
        KafkaClients.waitUntil(recordCount + " records", () -> readValues(topic).size() >= recordCount);
    }

    static MemoryRecords createRecords(String... values) {
        return createRecords(-1, -1, values);
    }

    private static MemoryRecords createRecords(long producerId, int epoch, String... values) {
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                producerId,
                (short) epoch,
                producerId < 0 ? -1 : 0,
                Stream.of(values)
                        .map(value -> new SimpleRecord(System.currentTimeMillis(), value.getBytes(UTF_8)))
                        .toArray(SimpleRecord[]::new));
    }

    private long fetchProducerId() {
        var producerId = new AtomicLong();
        KafkaClients.waitUntil(
                "a producer id", () -> producerId.updateAndGet(_ -> getLeader().initProducerId()) >= 0);
        return producerId.get();
    }

    /** Returns the output of a scenario of {@code recreate_topic.py}. */
    private String runLibrdkafka(String scenario) throws IOException {
        String python = System.getenv("TIERSTREAM_LIBRDKAFKA_PYTHON");
        assumeTrue(
                python != null, "TIERSTREAM_LIBRDKAFKA_PYTHON names no interpreter with confluent-kafka 2.10 or later");
        Process process = new ProcessBuilder(python, "-", getClients().bootstrapServers(), scenario)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (var script = KafkaContract.class.getResourceAsStream("recreate_topic.py");
                var input = process.getOutputStream()) {
            script.transferTo(input);
        }
        return new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    }
}
