package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.client.Admin;
import io.tierstream.client.EventWriter;
import io.tierstream.protocol.model.Address;
import io.tierstream.server.config.Settings;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Prefix topics have their stream's id, so a node must not share their lookups by that id. */
class PrefixTopicIT {
    /** Exceeds the time after which a node uses a cached layout. */
    private static final long PAUSE_MILLIS = 2500;

    /** Enough to fill the layout cache of each of a node's Kafka loops. */
    private static final int CONNECTION_COUNT = 32;

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listsEachTopicsOwnOffsetAfterItsStreamWasCreatedAgain(boolean votersPaused) throws Exception {
        String name = "fleet-" + votersPaused;
        List<String> topics = List.of(name + ".eu", name + ".us");
        LocalCluster cluster = CLUSTER.getCluster();
        Admin admin = CLUSTER.getClient().getAdmin();
        var kafka = new RawKafkaClient(
                new Address("127.0.0.1", cluster.getNodeConfig(1).getValue(Settings.KAFKA_PORT)));
        createStream(name, List.of());
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            assertThat(listEndOffsets(kafka, topics)).containsExactly(0L, 0L);
        }
        admin.deleteStream(name);
        createStream(name, List.of("eu/1", "us/1", "us/2", "us/3"));

        CompletableFuture<List<Long>> offsets;
        try {
            if (votersPaused) {
                cluster.getNode(2).pause();
                cluster.getNode(3).pause();
            }
            offsets = CompletableFuture.supplyAsync(() -> listEndOffsets(kafka, topics));
            Thread.sleep(PAUSE_MILLIS);
        } finally {
            cluster.getNode(2).resume();
            cluster.getNode(3).resume();
        }

        assertThat(offsets.get()).containsExactly(1L, 3L);
    }

    private static void createStream(String name, List<String> keys) throws IOException {
        CLUSTER.getCommands()
                .runCommand(
                        "stream create %s --topic-boundary us/ --prefix-topic %1$s.eu=eu/ --prefix-topic %1$s.us=us/"
                                .formatted(name))
                .assertStatus(0);
        try (EventWriter writer = CLUSTER.getClient().createWriter(name)) {
            keys.forEach(key -> writer.append(key, new byte[1]).join());
        }
    }

    /** Asks for partition 0 of all {@code topics} in one request, until each has had an answer without an error. */
    private static List<Long> listEndOffsets(RawKafkaClient kafka, List<String> topics) {
        List<ListOffsetsTopic> targets = topics.stream()
                .map(topic -> new ListOffsetsTopic()
                        .setName(topic)
                        .setPartitions(
                                List.of(new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP))))
                .toList();
        Map<String, Long> offsetsByTopic = new HashMap<>();
        KafkaClients.waitUntil("the end offsets of " + topics, () -> {
            var response = (ListOffsetsResponse)
                    kafka.sendRequest(ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
                            .setTargetTimes(targets)
                            .build((short) 5));
            for (var topic : response.topics()) {
                if (topic.partitions().getFirst().errorCode() == Errors.NONE.code()) {
                    offsetsByTopic.putIfAbsent(
                            topic.name(), topic.partitions().getFirst().offset());
                }
            }
            return offsetsByTopic.size() == topics.size();
        });
        return topics.stream().map(offsetsByTopic::get).toList();
    }
}
