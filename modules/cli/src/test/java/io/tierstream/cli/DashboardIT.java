package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import io.tierstream.testkit.MinioServer;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's dashboard and alert rules, on a real Prometheus that scrapes a cluster. */
class DashboardIT {
    private static final Path DOCS_DIRECTORY = Path.of("../../docs").toAbsolutePath();

    @Test
    void everyPanelHasDataAndEveryRuleEvaluates(@TempDir Path directory) throws Exception {
        assumeTrue(MinioServer.findExecutable("prometheus").isPresent(), "prometheus is not installed");
        try (var temporary =
                        TemporaryCluster.start(3, ClusterSpec.parseOverrides(List.of("store.warm-up=false"), false));
                var httpClient = HttpClient.newHttpClient()) {
            LocalCluster cluster = temporary.getCluster();
            generateTraffic(cluster, new CommandRunner(directory, cluster.getEndpoints()));
            String address = "127.0.0.1:" + LoopbackPorts.reserveRange(1);
            Process process = startPrometheus(cluster, directory, address);
            try {
                var prometheus = new HttpCaller(httpClient, "http://" + address, null);
                List<String> queries = CommandRunner.parseJson(
                                Files.readString(DOCS_DIRECTORY.resolve("dashboard.json")))
                        .findValuesAsText("expr");
                assertThat(queries).hasSizeGreaterThan(20);
                for (String query : queries) {
                    KafkaClients.waitUntil(
                            query, () -> hasSamples(prometheus, query.replace("$__rate_interval", "5m")));
                }
                assertThat(hasSamples(prometheus, "sum(tierstream_stream_appended_events_total{stream='s'}) == 3"))
                        .isTrue();
                assertThat(hasSamples(
                                prometheus,
                                "tierstream_stream_refused_batches_total{stream='s',code='session_superseded'}"))
                        .isTrue();
                assertThat(prometheus.fetchJson("GET /api/v1/rules", "").findValuesAsText("health"))
                        .containsOnly("ok");
            } finally {
                process.destroyForcibly().waitFor();
            }
        }
    }

    private static void generateTraffic(LocalCluster cluster, CommandRunner runner) throws Exception {
        runner.runCommand("stream create s");
        try (var client = TierstreamClient.connect(cluster.getEndpoints())) {
            WriterOptions options = WriterOptions.DEFAULT.withWriterId("w");
            EventWriter superseded = client.createWriter("s", options);
            superseded.append("k", new byte[1]).get();
            EventWriter successor = client.createWriter("s", options);
            successor.append("k", new byte[1]).get();
            assertThatThrownBy(superseded.append("k", new byte[1])::get).hasMessageContaining("opened again");
            successor.append("k", new byte[1]).get();
        }
        runner.runCommand("read s --group g --commit-on-write");
        runner.runCommand("stream flush s");
        runner.runCommand("read s");
        try (var kafka = new KafkaClients(cluster.getSpec().getKafkaEndpoints(), Map.of()).createAdmin()) {
            kafka.alterConsumerGroupOffsets("k", Map.of(new TopicPartition("s", 0), new OffsetAndMetadata(1)))
                    .all()
                    .get();
        }
    }

    private static Process startPrometheus(LocalCluster cluster, Path directory, String address) throws IOException {
        List<String> targets = cluster.getSpec().getNodeIds().stream()
                .map(nodeId ->
                        URI.create(cluster.getNodeConfig(nodeId).findHttpUrl()).getAuthority())
                .toList();
        Path configFile = Files.writeString(
                directory.resolve("prometheus.yml"), """
                global: {scrape_interval: 2s, evaluation_interval: 1s}
                rule_files: [%s]
                scrape_configs:
                  - job_name: tierstream
                    static_configs: [targets: %s]
                """.formatted(DOCS_DIRECTORY.resolve("alerts.yml"), targets));
        return new ProcessBuilder(
                        "prometheus",
                        "--config.file=" + configFile,
                        "--storage.tsdb.path=" + directory.resolve("series"),
                        "--web.listen-address=" + address)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("prometheus.log").toFile())
                .start();
    }

    /** Returns false while Prometheus starts, and fails if it rejects {@code query}. */
    private static boolean hasSamples(HttpCaller prometheus, String query) {
        try {
            var response = prometheus.sendRequest("GET /api/v1/query?query=" + URLEncoder.encode(query, UTF_8), "");
            if (response.statusCode() == 503) {
                return false;
            }
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
            JsonNode samples = CommandRunner.parseJson(response.body()).at("/data/result");
            return !samples.isEmpty();
        } catch (IOException exception) {
            return false;
        }
    }
}
