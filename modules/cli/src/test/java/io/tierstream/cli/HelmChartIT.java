package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import io.tierstream.s3emulator.S3Emulator;
import io.tierstream.testkit.MinioServer;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts real nodes from the rendered chart, with the arguments, variables and files that a kubelet would give them. Each pod is a
 * loopback address, and files take the role of DNS: the pods resolve only internal names, and the clients only external ones.
 */
class HelmChartIT {
    private static final Path CHART = Path.of("../../packaging/helm/tierstream").toAbsolutePath();
    private static final String INTERNAL_DOMAIN = "fleet.trucks.svc.cluster.local";
    private static final String EXTERNAL_DOMAIN = "streams.test";
    private static final int NODE_COUNT = 4;

    @TempDir
    Path directory;

    private final List<Process> pods = new ArrayList<>();
    private int port;

    @BeforeEach
    void requireHelm() {
        assumeTrue(MinioServer.findExecutable("helm").isPresent(), "helm is not installed");
    }

    @AfterEach
    void stopPods() throws InterruptedException {
        for (Process pod : pods) {
            pod.destroyForcibly().waitFor();
        }
    }

    @Test
    void podsFormAClusterThatServesAnOutsideClientThroughTheReplacementOfOne() throws Exception {
        port = LoopbackPorts.reserveRange(4);
        Files.createDirectories(directory.resolve("objects/bucket"));
        var runner = new CommandRunner(directory, "fleet-3.%s:%d".formatted(EXTERNAL_DOMAIN, port));
        runner.runCommand("security init secrets --host fleet+*.%s+*.%s+127.0.0.2+127.0.0.3+127.0.0.4+127.0.0.5"
                .formatted(INTERNAL_DOMAIN, EXTERNAL_DOMAIN));
        try (var emulator = S3Emulator.start("127.0.0.1", 0, directory.resolve("objects"));
                HttpClient httpClient = HttpCaller.createClient(directory.resolve("secrets/ca.pem"))) {
            Map<String, JsonNode> manifests =
                    parseManifests(renderChart("""
                    image: tierstream
                    nodeCount: %d
                    port: %d
                    external: {domain: %s}
                    settings:
                      object-store.endpoint: http://127.0.0.1:%d
                      object-store.bucket: bucket
                      journal.capacity: 256MiB
                      limits.max-connections: 2000000
                      store.warm-up: false
                    """.formatted(NODE_COUNT, port, EXTERNAL_DOMAIN, emulator.getPort()))
                            .assertStatus(0)
                            .output());
            assertThat(manifests)
                    .containsKeys("PodDisruptionBudget/fleet", "Service/fleet", "Service/fleet-3-external");
            JsonNode container = manifests.get("StatefulSet/fleet").at("/spec/template/spec/containers/0");
            Files.writeString(
                    Files.createDirectories(directory.resolve("config")).resolve("node.properties"),
                    manifests
                            .get("ConfigMap/fleet")
                            .at("/data/node.properties")
                            .asText()
                            .replace("/etc/tierstream/security", "../secrets/nodes/fleet")
                            .replace("/var/lib/tierstream/", ""));

            // A pod's name resolves only some time after the first pods have started.
            writeHostsFile("internal", INTERNAL_DOMAIN, 0);
            for (int ordinal = 0; ordinal < NODE_COUNT; ordinal++) {
                pods.add(startPod(runner, container, ordinal));
            }
            waitForProbes(httpClient, container.get("startupProbe"));
            writeHostsFile("internal", INTERNAL_DOMAIN, NODE_COUNT);
            waitForProbes(httpClient, container.get("readinessProbe"));

            writeHostsFile("external", EXTERNAL_DOMAIN, NODE_COUNT);
            runOutside(runner, "stream create s --routing hashed");
            Files.writeString(directory.resolve("events"), "{\"k\":1}\n{\"k\":2}\n");
            runOutside(runner, "append s events --key-field k");
            pods.getFirst().destroy();
            pods.getFirst().waitFor();
            pods.set(0, startPod(runner, container, 0));
            waitForProbes(httpClient, container.get("readinessProbe"));

            assertThat(runOutside(runner, "read s").getLines()).containsExactlyInAnyOrder("{\"k\":1}", "{\"k\":2}");
            JsonNode status = runOutside(runner, "cluster status --json").parseJson();
            assertThat(status.get("nodes").findValuesAsText("zone"))
                    .containsExactly("zone-0", "zone-1", "zone-2", "zone-0");
            assertThat(status.get("kafka_endpoints").asText()).contains("fleet-2." + EXTERNAL_DOMAIN);
            assertThat(Files.readString(directory.resolve("pods.log")))
                    .contains("AuditLog - principal='admin' change=CreateStream[name=s,");
        }
    }

    @Test
    void namesAMissingOrInvalidValue() throws IOException {
        String settings = "settings: {object-store.endpoint: 'http://127.0.0.1:1', object-store.bucket: b}\n";
        assertThat(renderChart(settings).assertStatus(1).errors()).contains("image must name");
        assertThat(renderChart("image: i").assertStatus(1).errors())
                .contains("settings must have object-store.endpoint");
        assertThat(renderChart(settings + "image: i\nnodeCount: 2")
                        .assertStatus(1)
                        .errors())
                .contains("nodeCount=2 must be at least voterCount=3");
    }

    private CommandRunner.Result renderChart(String values) throws IOException {
        Path valuesFile = Files.writeString(directory.resolve("values.yaml"), values);
        return CommandRunner.waitForResult(new ProcessBuilder(
                        "helm",
                        "template",
                        "fleet",
                        CHART.toString(),
                        "--namespace=trucks",
                        "--kube-version=1.35.0",
                        "--values=" + valuesFile)
                .start());
    }

    private static Map<String, JsonNode> parseManifests(String text) throws IOException {
        return new YAMLMapper()
                .readerFor(JsonNode.class).<JsonNode>readValues(text).readAll().stream()
                        .collect(Collectors.toMap(
                                manifest -> manifest.get("kind").asText() + "/"
                                        + manifest.at("/metadata/name").asText(),
                                manifest -> manifest));
    }

    private Process startPod(CommandRunner runner, JsonNode container, int ordinal) throws IOException {
        Map<String, String> fields = Map.of(
                "metadata.name", "fleet-" + ordinal,
                "metadata.labels['apps.kubernetes.io/pod-index']", String.valueOf(ordinal),
                "metadata.labels['topology.kubernetes.io/zone']", "zone-" + ordinal % 3);
        String arguments =
                container.get("args").valueStream().map(JsonNode::asText).collect(Collectors.joining(" "));
        ProcessBuilder builder = runner.createProcessBuilder(arguments.replace("/etc/tierstream/", "../"));
        Map<String, String> variables = builder.environment();
        for (JsonNode variable : container.get("env")) {
            variables.put(
                    variable.get("name").asText(),
                    variable.has("value")
                            ? variable.get("value").asText().replace("$(POD_NAME)", variables.get("POD_NAME"))
                            : fields.get(
                                    variable.at("/valueFrom/fieldRef/fieldPath").asText()));
        }
        variables.put("TIERSTREAM_SET_OBJECT_STORE_ACCESS_KEY_ID", "test");
        variables.put("TIERSTREAM_SET_OBJECT_STORE_SECRET_ACCESS_KEY", "test");
        variables.put("TIERSTREAM_SET_LISTEN_HOST", getPodAddress(ordinal));
        variables.merge(
                "TIERSTREAM_JAVA_OPTS", " -Djdk.net.hosts.file=" + directory.resolve("internal"), String::concat);
        return builder.directory(Files.createDirectories(directory.resolve("pod-" + ordinal))
                        .toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("pods.log").toFile()))
                .start();
    }

    private void waitForProbes(HttpClient httpClient, JsonNode probe) {
        for (int ordinal = 0; ordinal < NODE_COUNT; ordinal++) {
            var node = new HttpCaller(httpClient, "https://%s:%d".formatted(getPodAddress(ordinal), port + 3), null);
            String target = "GET " + probe.at("/httpGet/path").asText();
            KafkaClients.waitUntil(node.url() + " " + target, () -> {
                assertThat(pods)
                        .as(() -> String.join("\n", KafkaClients.readCompleteLines(directory.resolve("pods.log"))))
                        .allMatch(Process::isAlive);
                try {
                    return node.sendRequest(target, "").statusCode() == 200;
                } catch (IOException exception) {
                    return false;
                }
            });
        }
    }

    private CommandRunner.Result runOutside(CommandRunner runner, String commandLine) throws IOException {
        ProcessBuilder builder =
                runner.createProcessBuilder(commandLine + " --ca-file secrets/ca.pem --token-file secrets/admin.token");
        builder.environment().put("TIERSTREAM_JAVA_OPTS", "-Djdk.net.hosts.file=" + directory.resolve("external"));
        return CommandRunner.waitForResult(builder.start()).assertStatus(0);
    }

    private void writeHostsFile(String name, String domain, int podCount) throws IOException {
        Files.write(
                directory.resolve(name),
                IntStream.range(0, podCount)
                        .mapToObj(ordinal -> "%s fleet-%d.%s".formatted(getPodAddress(ordinal), ordinal, domain))
                        .toList());
    }

    private static String getPodAddress(int ordinal) {
        return "127.0.0." + (2 + ordinal);
    }
}
