package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Looks up the latest events on three node processes. */
@Timeout(180)
class LatestEventIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of("tiering.window-size", "1MiB"));

    private static final int KEY_COUNT = 200;

    private final TierstreamClient client = CLUSTER.getClient();
    private final CommandRunner commands = CLUSTER.getCommands();

    @Test
    void answersThroughTheCommandLineAndHttpAcrossTiersAndASplit() throws IOException {
        client.getAdmin().createStream("trucks");
        HttpCaller http = createHttpCaller();
        String path = "GET /v1/streams/trucks/events?latest=true&";
        commands.runWithInput("append trucks --key eu/silent", "old\nsilent").assertStatus(0);
        commands.runWithInput("append trucks --key us/7", "superseded").assertStatus(0);
        client.getAdmin().flushStream("trucks");
        client.getAdmin().scaleStream("trucks", List.of(Bytes.ofUtf8("m")), List.of());
        commands.runWithInput("append trucks --key us/70", "other").assertStatus(0);
        commands.runWithInput("append trucks --key us/7", "recent").assertStatus(0);

        assertThat(commands.runCommand("read trucks --latest").getLines()).containsExactly("silent", "recent", "other");
        assertThat(commands.runCommand("read trucks --latest --key us/7").getLines())
                .containsExactly("recent");
        assertThat(commands.runCommand("read trucks --latest --key us/8").getLines())
                .isEmpty();
        assertThat(http.fetchText(path + "format=value&key_prefix=us/", "").lines())
                .containsExactly("recent", "other");
        assertThat(http.fetchText(path + "format=value&limit=1", "").lines()).containsExactly("silent");
        assertThat(http.fetchText(path + "key=eu/silent", "").lines())
                .containsExactly(commands.runCommand("read trucks --key eu/silent --format json")
                        .getLines()
                        .getLast());

        assertThat(commands.runFailingCommand(2, "read trucks --latest --follow"))
                .contains("--latest allows only");
        assertThat(commands.runFailingCommand(1, "read absent --latest")).contains("absent");
        HttpResponse<String> refusal = http.sendRequest(path + "from=tail", "");
        assertThat(refusal.statusCode()).isEqualTo(400);
        assertThat(refusal.body()).contains("selects only by key");
        assertThat(http.sendRequest("GET /v1/streams/absent/events?latest=true", "")
                        .statusCode())
                .isEqualTo(404);
    }

    /** Each round leaves one more key silent. The values are regular enough for templates. */
    @Test
    void includesEveryAcknowledgedEventThroughScalingAndNodeKills() throws IOException {
        String name = "fleet";
        client.getAdmin().createStream(name, new StreamConfig(Routing.HASHED, 100_000, 0, Priority.NORMAL), List.of());
        Map<String, String> expected = new TreeMap<>();
        try (EventWriter writer = client.createWriter(name)) {
            for (int round = 0; round < 60; round++) {
                for (int index = round; index < KEY_COUNT; index++) {
                    String key = "truck-" + index;
                    expected.put(
                            key,
                            "{\"truck\":%d,\"round\":%d,\"route\":\"%s\"}"
                                    .formatted(index, round, "north ".repeat(150)));
                    var _ = writer.append(key.getBytes(UTF_8), expected.get(key).getBytes(UTF_8));
                }
                writer.flush();
                if (round % 20 == 10) {
                    CLUSTER.getCluster().start();
                    CLUSTER.getCluster().getNode(1 + round / 20).kill();
                }
                for (String key : List.of("truck-" + round / 2, "truck-" + (KEY_COUNT - 1 - round))) {
                    assertThat(client.findLatestEvent(name, key).orElseThrow().value())
                            .asString()
                            .isEqualTo(expected.get(key));
                }
            }
        }
        CLUSTER.getCluster().start();
        assertThat(client.getAdmin().describeStream(name).epoch()).isPositive();
        assertThat(commands.runCommand("read --latest " + name).getLines()).isEqualTo(List.copyOf(expected.values()));
        assertThat(client.findLatestEvent(name, "truck")).isEmpty();
    }

    private HttpCaller createHttpCaller() throws IOException {
        JsonNode status = commands.runCommand(
                        "cluster status --json --dir " + CLUSTER.getCluster().getDirectory())
                .parseJson();
        return new HttpCaller(
                HttpClient.newHttpClient(), status.at("/nodes/0/http_url").asText(), null);
    }
}
