package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocolserver.netty.LoopbackPorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class EarliestOffsetTest {
    private static final TopicPartition PARTITION = new TopicPartition("replay", 0);
    private static final String GROUP_NAME = "group";

    @Test
    void groupThatIsResetToTheEarliestOffsetOfABusyTopicReplaysFromIt(@TempDir Path directory) throws Exception {
        int port = LoopbackPorts.reserveRange(1);
        String address = "127.0.0.1:" + port;
        try (var cluster = new InProcessCluster(directory, 1)) {
            cluster.startNode(1, "kafka.port=" + port, "tiering.window-age=1s");
            Map<String, Object> settings = Map.of("bootstrap.servers", address);
            try (var admin = AdminClient.create(settings);
                    var producer =
                            new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
                var topic = new NewTopic(PARTITION.topic(), 1, (short) 1).configs(Map.of("retention.ms", "2000"));
                admin.createTopics(List.of(topic)).all().get();
                long resetOffset = produceUntilEarliestOffsetPasses(admin, producer, 0);
                admin.alterConsumerGroupOffsets(GROUP_NAME, Map.of(PARTITION, new OffsetAndMetadata(resetOffset)))
                        .all()
                        .get();
                long earliestOffset = produceUntilEarliestOffsetPasses(admin, producer, resetOffset + 100);

                assertThat(consumeOffsets(address, earliestOffset))
                        .startsWith(LongStream.rangeClosed(resetOffset, earliestOffset)
                                .boxed()
                                .toArray(Long[]::new));
            }
        }
    }

    /** Returns the first earliest offset above {@code offset}. */
    private static long produceUntilEarliestOffsetPasses(
            AdminClient admin, KafkaProducer<byte[], byte[]> producer, long offset)
            throws ExecutionException, InterruptedException {
        long earliestOffset;
        do {
            producer.send(new ProducerRecord<>(PARTITION.topic(), 0, null, new byte[100]))
                    .get();
            Thread.sleep(50);
            earliestOffset = admin.listOffsets(Map.of(PARTITION, OffsetSpec.earliest()))
                    .partitionResult(PARTITION)
                    .get()
                    .offset();
        } while (earliestOffset <= offset);
        return earliestOffset;
    }

    /** Returns the offsets that the group receives, at least up to {@code lastOffset}. */
    private static List<Long> consumeOffsets(String address, long lastOffset) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", address, "group.id", GROUP_NAME, "auto.offset.reset", "none");
        List<Long> offsets = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.subscribe(Set.of(PARTITION.topic()));
            while (offsets.isEmpty() || offsets.getLast() < lastOffset) {
                consumer.poll(Duration.ofMillis(200)).forEach(record -> offsets.add(record.offset()));
            }
        }
        return offsets;
    }
}
