package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.scenario.KafkaBenchmark.KafkaOptions;
import io.tierstream.bench.scenario.KafkaBenchmark.Target;
import io.tierstream.cli.bench.KafkaPeerLoader;
import io.tierstream.protocol.model.Routing;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Needs {@code bin/build-kafka-peer}. The further tests show that Kafka loses and reorders records with {@code acks=0} where tierstream does
 * so only beyond its memory limits or between nodes, as in {@code UnacknowledgedProduceTest}.
 */
class KafkaPeerContractIT extends KafkaContract {
    /** Replaces the default of 10 minutes. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(8);

    private static BenchCluster brokers;

    @BeforeAll
    static void startBrokers(@TempDir Path directory) throws Exception {
        Path libraryDirectory = Path.of("../kafka-peer/target/lib").toAbsolutePath();
        assumeTrue(Files.isDirectory(libraryDirectory), "bin/build-kafka-peer has not been run");
        var options = new KafkaOptions(
                Target.KAFKA,
                libraryDirectory,
                directory,
                1,
                Routing.PARTITIONED,
                false,
                Map.of("broker.connections.max.idle.ms", String.valueOf(IDLE_TIMEOUT.toMillis())));
        brokers = KafkaPeerLoader.loadBenchmark(libraryDirectory).startBrokers(options);
    }

    @AfterAll
    static void stopBrokers() throws Exception {
        if (brokers != null) {
            brokers.close();
        }
    }

    @Test
    void dropsABatchWithoutAcksThatReachesAFormerLeader() throws Exception {
        createTopic("moved");
        assertThat(produceRecords("moved", createRecords("a"))).isEqualTo(Errors.NONE);
        try (Socket socket = getClients().listNodes().getFirst().openSocket()) {
            socket.getOutputStream().write(RawKafkaClient.encodeBatch("moved", 0, createRecords("b")));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }

        assertThat(readValues("moved")).containsExactly("a");
    }

    @Test
    void letsAProducerThatReconnectsOvertakeItsWaitingBatches() throws Exception {
        try (Socket socket =
                exceedQuota("overtaken", Duration.ofSeconds(15))) { // Kafka admits 10 s of a quota at once.
            socket.getOutputStream().write(RawKafkaClient.encodeBatch("overtaken", 0, createRecords("a")));
        }
        try (Socket socket = getLeader().openSocket()) {
            socket.getOutputStream().write(RawKafkaClient.encodeBatch("overtaken", 0, createRecords("b")));
        }
        waitForRecords("overtaken", 3);

        assertThat(readValues("overtaken")).endsWith("b", "a");
    }

    @Test
    void answersNoMetadataBehindWaitingBatchesAndDropsThemAtItsIdleTimeout() throws Exception {
        try (Socket socket = exceedQuota("expired", Duration.ofMinutes(1))) {
            socket.getOutputStream().write(RawKafkaClient.encodeBatch("expired", 0, createRecords("a")));
            socket.getOutputStream().write(RawKafkaClient.encodeMetadataRequest());

            assertThat(catchThrowable(
                            () -> assertThat(socket.getInputStream().read()).isEqualTo(-1)))
                    .as("the end of the connection, without a response")
                    .satisfiesAnyOf(
                            error -> assertThat(error).isNull(),
                            error -> assertThat(error).isInstanceOf(SocketException.class));
        }

        assertThat(readValues("expired")).hasSize(1);
    }

    /** The response makes the producer's kernel reset the connection, which discards the records that it has not sent. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void losesTheBatchesOfAProducerThatClosesWithAnUnansweredRequest(boolean unanswered) throws Exception {
        String topic = "reset-" + unanswered;
        try (Socket socket = exceedQuota(topic, Duration.ofSeconds(14))) {
            if (unanswered) {
                socket.getOutputStream().write(RawKafkaClient.encodeMetadataRequest());
            }
            socket.getOutputStream().write(RawKafkaClient.encodeBatch(topic, 0, createRecords("x".repeat(1 << 20))));
        }
        Thread.sleep(IDLE_TIMEOUT);

        assertThat(readValues(topic)).hasSize(unanswered ? 1 : 2);
    }

    @Override
    KafkaClients getClients() {
        return new KafkaClients(brokers.getEndpoints(), Map.of());
    }

    @Override
    void createTopic(String name) throws Exception {
        try (Admin admin = getClients().createAdmin()) {
            admin.createTopics(List.of(new NewTopic(name, Map.of(0, List.of(2, 1, 0)))))
                    .all()
                    .get();
        }
        KafkaClients.waitUntil("the leader of " + name, () -> readValues(name).isEmpty());
    }

    /** The broker applies the quota before it leads the topic, since both are in the same log. */
    @Override
    void createTopicWithQuota(String name) throws Exception {
        try (Admin admin = getClients().createAdmin()) {
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, name)),
                            List.of(new ClientQuotaAlteration.Op(
                                    "producer_byte_rate", (double) QUOTA_BYTES_PER_SECOND)))))
                    .all()
                    .get();
        }
        createTopic(name);
    }

    @Override
    void deleteTopic(String name) throws Exception {
        try (Admin admin = getClients().createAdmin()) {
            admin.deleteTopics(List.of(name)).all().get();
        }
    }

    @Override
    void killLeader() throws Exception {
        ProcessHandle leader = brokers.getNodeProcesses().getLast();
        leader.destroyForcibly();
        leader.onExit().join();
    }
}
