package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.cli.cluster.Polling;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What an operator and a waiting command see during an outage of the object store. */
class HealthIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(1, Map.of());

    private final CommandRunner commands = CLUSTER.getCommands();

    @Test
    void reportsAnOutageOfTheObjectStoreUntilItEnds() throws IOException {
        commands.runCommand("stream create fleet");
        commands.runCommand("stream create other");
        commands.runWithInput("append fleet --key truck", "first\n").assertStatus(0);
        commands.runCommand("stream flush fleet");
        JsonNode node = waitForHealth(true).path("nodes").get(0);
        assertThat(node.path("zone").asText()).isEqualTo("node-1");

        CLUSTER.getCluster().createObjectStoreClient().setErrorRate(1);
        Process reader = commands.startProcess("read fleet");
        try (var client = HttpClient.newHttpClient()) {
            JsonNode problem = waitForHealth(false).path("problems").get(0);
            assertThat(problem.path("code").asText()).isEqualTo("object_store_failing");
            assertThat(problem.path("node_id").asInt()).isEqualTo(1);
            var http = new HttpCaller(client, node.path("http_url").asText(), null);
            assertThat(http.sendRequest("GET /readyz", "").statusCode()).isEqualTo(200);
            commands.runWithInput("append other --key truck", "second\n").assertStatus(0);
            assertThat(http.fetchText("GET /metrics", ""))
                    .contains("tierstream_healthy 0", "tierstream_node_problems{code=\"object_store_failing\"} 1");
            assertThat(reader.errorReader(UTF_8).readLine()).contains("waiting", "object_store_failing on node 1");

            CLUSTER.getCluster().createObjectStoreClient().resetFaults();
            assertThat(CommandRunner.waitForResult(reader).assertStatus(0).getLines())
                    .containsExactly("first");
            assertThat(waitForHealth(true).path("problems")).isEmpty();
        } finally {
            reader.destroyForcibly();
        }
    }

    private JsonNode waitForHealth(boolean expected) throws IOException {
        assertThat(Polling.waitUntil(() -> fetchStatus().path("healthy").asBoolean() == expected, TIMEOUT))
                .isTrue();
        return fetchStatus();
    }

    private JsonNode fetchStatus() throws IOException {
        return commands.runCommand("cluster status --json").parseJson();
    }
}
