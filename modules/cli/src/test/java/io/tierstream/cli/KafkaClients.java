package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.client.Credentials;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Creates stock Kafka clients for one cluster. {@code settings} apply to all of them. */
record KafkaClients(String bootstrapServers, Map<String, Object> settings) {
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    static KafkaClients of(ClusterExtension cluster) {
        return new KafkaClients(cluster.getCluster().getSpec().getKafkaEndpoints(), Map.of());
    }

    /** Returns clients that sign in to a secured {@code cluster} with its admin token. */
    static KafkaClients createForAdminToken(LocalCluster cluster) {
        Credentials credentials = cluster.findAdminCredentials();
        return new KafkaClients(
                cluster.getSpec().getKafkaEndpoints(),
                Map.of(
                        "security.protocol", "SASL_SSL",
                        "ssl.truststore.type", "PEM",
                        "ssl.truststore.location", credentials.caFile().toString(),
                        "sasl.mechanism", "PLAIN",
                        "sasl.jaas.config",
                                "%s required username=\"token\" password=\"%s\";"
                                        .formatted(
                                                PlainLoginModule.class.getName(),
                                                credentials.token().formatWithSecret())));
    }

    Admin createAdmin() {
        return Admin.create(mergeSettings(Map.of()));
    }

    KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
        return new KafkaProducer<>(mergeSettings(overrides), new StringSerializer(), new StringSerializer());
    }

    KafkaConsumer<String, String> createConsumer(Map<String, Object> overrides) {
        return new KafkaConsumer<>(mergeSettings(overrides), new StringDeserializer(), new StringDeserializer());
    }

    List<RawKafkaClient> listNodes() {
        return Address.parseList(bootstrapServers).stream()
                .map(RawKafkaClient::new)
                .toList();
    }

    /** Returns a builder for librdkafka's command line client. {@code arguments} are split at spaces. */
    ProcessBuilder createKcat(String arguments) {
        return new ProcessBuilder(("kcat -b " + bootstrapServers + " " + arguments).split(" "));
    }

    /** Reads the first {@code partitionCount} partitions from their start to their present end. */
    List<ConsumerRecord<String, String>> readTopic(String topic, int partitionCount) {
        try (var consumer = createConsumer(Map.of("auto.offset.reset", "none"))) {
            List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            long recordCount = consumer.endOffsets(partitions).values().stream()
                            .mapToLong(Long::longValue)
                            .sum()
                    - consumer.beginningOffsets(partitions).values().stream()
                            .mapToLong(Long::longValue)
                            .sum();
            return pollRecords(consumer, recordCount);
        }
    }

    static List<ConsumerRecord<String, String>> pollRecords(KafkaConsumer<String, String> consumer, long recordCount) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        waitUntil("the arrival of " + recordCount + " records", () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            return records.size() >= recordCount;
        });
        return records;
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as(description)
                    .isLessThan(TIMEOUT);
            LockSupport.parkNanos(1_000_000);
        }
    }

    /** Returns all events of a stream, through the native reader. */
    static List<Event> readStream(TierstreamClient client, String name) {
        List<Event> events = new ArrayList<>();
        try (EventReader reader = client.createReader(name, ReaderOptions.DEFAULT)) {
            waitUntil("the end of stream " + name, () -> {
                events.addAll(reader.poll(Duration.ofMillis(100)));
                return reader.isEndOfStream();
            });
        }
        return events;
    }

    static List<String> readCompleteLines(Path path) {
        try {
            String text = Files.readString(path);
            return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static String describeRecord(ConsumerRecord<String, String> record) {
        return record.partition() + " " + record.offset() + " " + record.value();
    }

    static CompletableFuture<Void> runInThread(Runnable task) {
        return CompletableFuture.runAsync(
                task, runnable -> Thread.ofPlatform().daemon().start(runnable));
    }

    private Map<String, Object> mergeSettings(Map<String, Object> overrides) {
        Map<String, Object> merged = new HashMap<>(settings);
        merged.put("bootstrap.servers", bootstrapServers);
        merged.putAll(overrides);
        return merged;
    }
}
