package io.tierstream.cli;

import static io.tierstream.cli.KafkaClients.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.DeletedRecords;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;

/** Requests of Kafka's admin client, and the answers that Kafka's brokers give. They can answer before all of them know a change. */
final class AdminScript {
    static final String OFFSETS_TOPIC = "admin-offsets";

    private static final Uuid UNKNOWN_ID = new Uuid(1L << 40, 7);

    private AdminScript() {}

    static void runScript(KafkaClients kafka) throws Exception {
        try (Admin admin = kafka.createAdmin()) {
            DescribeClusterResult cluster =
                    admin.describeCluster(new DescribeClusterOptions().includeAuthorizedOperations(true));
            assertThat(cluster.nodes().get())
                    .hasSize(3)
                    .contains(cluster.controller().get());
            assertThat(cluster.authorizedOperations().get()).isNotEmpty();
            checkTopicIds(admin);
            createTopic(admin, new NewTopic(OFFSETS_TOPIC, 1, (short) 1));
            createTopic(
                    admin, new NewTopic("admin-compacted", 1, (short) 1).configs(Map.of("cleanup.policy", "compact")));
            assertThat(findError(deleteRecords(admin, new TopicPartition("admin-compacted", 0), 0)))
                    .isEqualTo(Errors.POLICY_VIOLATION);
        }
        checkOffsets(kafka, OFFSETS_TOPIC);
    }

    /** {@code topic} is empty, and has one partition. */
    static void checkOffsets(KafkaClients kafka, String topic) throws Exception {
        var partition = new TopicPartition(topic, 0);
        long baseMillis = System.currentTimeMillis() - 60_000;
        List<Integer> timeOffsets = List.of(30, 90, 10, 90, 50, 70, 20);
        try (Admin admin = kafka.createAdmin();
                var producer = kafka.createProducer(Map.of());
                var consumer = kafka.createConsumer(Map.of("auto.offset.reset", "none"))) {
            assertThat(listOffset(admin, partition, OffsetSpec.maxTimestamp())).containsExactly(-1L, -1L);
            for (int index = 0; index < timeOffsets.size(); index++) {
                String key = String.valueOf(index);
                producer.send(new ProducerRecord<>(topic, 0, baseMillis + timeOffsets.get(index), key, key))
                        .get();
            }
            assertThat(listOffset(admin, partition, OffsetSpec.maxTimestamp())).containsExactly(1L, baseMillis + 90);

            assertThat(findError(deleteRecords(admin, partition, 8))).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
            assertThat(findError(deleteRecords(admin, partition, -2))).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
            assertThat(deleteRecords(admin, partition, 0).get().lowWatermark()).isZero();
            assertThat(deleteRecords(admin, partition, 2).get().lowWatermark()).isEqualTo(2);
            assertThat(deleteRecords(admin, partition, 1).get().lowWatermark()).isEqualTo(2);
            assertThat(listOffset(admin, partition, OffsetSpec.earliest())).containsExactly(2L, -1L);
            assertThat(listOffset(admin, partition, OffsetSpec.forTimestamp(baseMillis + 25)))
                    .containsExactly(3L, baseMillis + 90);
            assertThat(kafka.readTopic(topic, 1))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("2", "3", "4", "5", "6");
            consumer.assign(List.of(partition));
            consumer.seek(partition, 1);
            assertThatThrownBy(() -> consumer.poll(KafkaClients.TIMEOUT)).isInstanceOf(OffsetOutOfRangeException.class);

            assertThat(deleteRecords(admin, partition, -1).get().lowWatermark()).isEqualTo(7);
            assertThat(listOffset(admin, partition, OffsetSpec.earliest())).containsExactly(7L, -1L);
            assertThat(listOffset(admin, partition, OffsetSpec.latest())).containsExactly(7L, -1L);
            producer.send(new ProducerRecord<>(topic, 0, "7", "7")).get();
            assertThat(kafka.readTopic(topic, 1))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("7");
        }
    }

    /** {@code topic} has one partition. */
    static void checkAddedPartitions(KafkaClients kafka, String topic) throws Exception {
        try (Admin admin = kafka.createAdmin()) {
            assertThat(addPartitions(admin, "missing", 2, false)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
            assertThat(addPartitions(admin, topic, 1, false)).isEqualTo(Errors.INVALID_PARTITIONS);
            assertThat(addPartitions(admin, topic, 3, true)).isEqualTo(Errors.NONE);
            assertThat(countPartitions(admin, topic)).isEqualTo(1);
            assertThat(addPartitions(admin, topic, 3, false)).isEqualTo(Errors.NONE);
            waitUntil("the added partitions", () -> countPartitions(admin, topic) == 3);
            assertThat(addPartitions(admin, topic, 2, false)).isEqualTo(Errors.INVALID_PARTITIONS);
        }
    }

    static Errors findError(KafkaFuture<?> result) {
        return result.toCompletionStage()
                .handle((_, error) -> error == null ? Errors.NONE : Errors.forException(error))
                .toCompletableFuture()
                .join();
    }

    private static void checkTopicIds(Admin admin) throws Exception {
        String name = "admin-ids";
        var topic = new NewTopic(name, 2, (short) 1).configs(Map.of("retention.ms", "86400000"));
        CreateTopicsResult validated = admin.createTopics(List.of(topic), new CreateTopicsOptions().validateOnly(true));
        assertThat(validated.numPartitions(name).get()).isEqualTo(2);
        CreateTopicsResult created = createTopic(admin, topic);
        Uuid id = created.topicId(name).get();
        assertThat(created.numPartitions(name).get()).isEqualTo(2);
        assertThat(created.replicationFactor(name).get()).isEqualTo(1);
        assertThat(created.config(name).get().get("retention.ms").value()).isEqualTo("86400000");
        assertThat(created.config(name).get().get("cleanup.policy").isDefault()).isTrue();

        assertThat(findError(describeTopic(admin, UNKNOWN_ID))).isEqualTo(Errors.UNKNOWN_TOPIC_ID);
        TopicDescription description = describeTopic(admin, id).get();
        assertThat(description.name()).isEqualTo(name);
        assertThat(description.topicId()).isEqualTo(id);
        assertThat(description.partitions()).hasSize(2);

        assertThat(deleteTopic(admin, UNKNOWN_ID)).isEqualTo(Errors.UNKNOWN_TOPIC_ID);
        assertThat(deleteTopic(admin, id)).isEqualTo(Errors.NONE);
        assertThat(createTopic(admin, topic).topicId(name).get()).isNotEqualTo(id);
        assertThat(deleteTopic(admin, id))
                .as("the deletion of the earlier topic")
                .isEqualTo(Errors.UNKNOWN_TOPIC_ID);
    }

    private static CreateTopicsResult createTopic(Admin admin, NewTopic topic) throws Exception {
        CreateTopicsResult result = admin.createTopics(List.of(topic));
        Uuid id = result.topicId(topic.name()).get();
        waitUntil("the topic's creation", () -> findError(describeTopic(admin, id)) == Errors.NONE);
        return result;
    }

    private static KafkaFuture<TopicDescription> describeTopic(Admin admin, Uuid id) {
        return admin.describeTopics(TopicCollection.ofTopicIds(List.of(id)))
                .topicIdValues()
                .get(id);
    }

    private static Errors deleteTopic(Admin admin, Uuid id) {
        return findError(
                admin.deleteTopics(TopicCollection.ofTopicIds(List.of(id))).all());
    }

    private static int countPartitions(Admin admin, String topic) {
        return admin.describeTopics(List.of(topic))
                .topicNameValues()
                .get(topic)
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .partitions()
                .size();
    }

    private static Errors addPartitions(Admin admin, String topic, int count, boolean validateOnly) {
        return findError(admin.createPartitions(
                        Map.of(topic, NewPartitions.increaseTo(count)),
                        new CreatePartitionsOptions().validateOnly(validateOnly))
                .all());
    }

    private static KafkaFuture<DeletedRecords> deleteRecords(Admin admin, TopicPartition partition, long offset) {
        return admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
                .lowWatermarks()
                .get(partition);
    }

    /** Returns the offset and the timestamp. */
    private static List<Long> listOffset(Admin admin, TopicPartition partition, OffsetSpec spec) throws Exception {
        ListOffsetsResultInfo result = admin.listOffsets(Map.of(partition, spec))
                .partitionResult(partition)
                .get();
        return List.of(result.offset(), result.timestamp());
    }
}
