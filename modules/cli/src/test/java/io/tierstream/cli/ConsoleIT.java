package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.Admin;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.Credentials;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.StreamConfig;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** Runs the browser tests of modules/http on a secured cluster of three processes. Screenshots go to target/console. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(300)
class ConsoleIT {
    private static final Path HTTP_MODULE_DIRECTORY = Path.of("../http");

    private static TemporaryCluster temporaryCluster;
    private static LocalCluster cluster;
    private static TierstreamClient client;
    private static String configJson;

    @BeforeAll
    static void startCluster() throws IOException {
        Optional<Path> chromium = Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(directory -> Path.of(directory, "chromium"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(
                chromium.isPresent() && Files.isDirectory(HTTP_MODULE_DIRECTORY.resolve("node_modules")),
                "needs chromium on PATH, and `npm ci` in modules/http");
        temporaryCluster = TemporaryCluster.start(
                3,
                ClusterSpec.parseOverrides(
                        List.of("journal.capacity=256MiB", "tiering.window-age=1h", "node.zone=zone-a"), true));
        cluster = temporaryCluster.getCluster();
        Credentials credentials = cluster.findAdminCredentials();
        client = TierstreamClient.connect(cluster.getEndpoints(), ClientOptions.DEFAULT.withCredentials(credentials));
        var limitedToken = client.getAdmin().createToken("user", List.of(new Permission(Right.APPEND, "unused")));
        configJson = new ObjectMapper()
                .writeValueAsString(Map.of(
                        "chromiumPath", chromium.get().toString(),
                        "adminToken", credentials.token().formatWithSecret(),
                        "limitedToken", limitedToken.formatWithSecret(),
                        "nodeUrls",
                                cluster.getSpec().getNodeIds().stream()
                                        .map(nodeId ->
                                                cluster.getNodeConfig(nodeId).findHttpUrl())
                                        .toList(),
                        "firstNodePid",
                                cluster.getNode(1).findHandle().orElseThrow().pid(),
                        "objectStorePid",
                                cluster.getObjectStore()
                                        .findHandle()
                                        .orElseThrow()
                                        .pid()));
    }

    @AfterAll
    static void stopCluster() {
        if (client != null) {
            client.close();
        }
        if (temporaryCluster != null) {
            temporaryCluster.close();
        }
    }

    @Test
    @Order(1)
    void showsStreamsGroupsAndEvents() throws Exception {
        Admin admin = client.getAdmin();
        assertThat(IntStream.range(0, 1100)
                        .mapToObj("sensor-%04d"::formatted)
                        .gather(Gatherers.mapConcurrent(64, name -> {
                            admin.createStream(name);
                            return name;
                        })))
                .hasSize(1100);
        admin.createStream("topic", StreamConfig.DEFAULT.withPartitions(1), List.of());
        try (EventWriter writer = client.createWriter("topic")) {
            IntStream.range(0, 3).forEach(_ -> writer.append("k", new byte[1]));
        }
        try (var kafka = KafkaClients.createForAdminToken(cluster).createAdmin()) {
            kafka.alterConsumerGroupOffsets("billing", Map.of(new TopicPartition("topic", 0), new OffsetAndMetadata(1)))
                    .all()
                    .get();
        }
        produceKafkaRecords(admin);

        runBrowserTests("usage.test.js");
    }

    @Test
    @Order(2)
    void reportsFailuresOfTheObjectStoreAndOfItsNode() throws IOException {
        runBrowserTests("faults.test.js");
    }

    /** The HTTP API can neither choose a partition nor store these values. */
    private static void produceKafkaRecords(Admin admin) {
        admin.createStream("clicks", StreamConfig.DEFAULT.withPartitions(3), List.of());
        admin.createStream("contents", StreamConfig.DEFAULT.withPartitions(1), List.of());
        try (var producer = KafkaClients.createForAdminToken(cluster).createProducer(Map.of())) {
            for (int index = 0; index < 1350; index++) {
                var _ = producer.send(new ProducerRecord<>("clicks", 2 - index / 450, "same", String.valueOf(index)));
                if (index % 50 == 49) {
                    producer.flush();
                }
            }
            var _ = producer.send(new ProducerRecord<>("contents", "k", null));
        }
        try (EventWriter writer = client.createWriter("contents")) {
            var _ = writer.append("k", new byte[] {(byte) 0xff});
            Stream.of("(null)", "(base64) /w==", "a\nb", "x".repeat(198) + "😀😀")
                    .forEach(value -> writer.append("k", value.getBytes(StandardCharsets.UTF_8)));
        }
    }

    private static void runBrowserTests(String fileName) throws IOException {
        var builder = new ProcessBuilder(
                "node",
                "--test-reporter=spec",
                HTTP_MODULE_DIRECTORY.resolve("src/test/js").resolve(fileName).toString());
        builder.environment().put("CONSOLE_TEST_CONFIG", configJson);
        builder.environment()
                .put(
                        "NODE_EXTRA_CA_CERTS",
                        cluster.findAdminCredentials().caFile().toString());
        var result = CommandRunner.waitForResult(builder.start());
        System.out.print(result.output());
        assertThat(result.exitStatus())
                .as("%s%s", result.output(), result.errors())
                .isZero();
    }
}
