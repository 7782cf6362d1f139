package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.Polling;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.Credentials;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.http.Route;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Token;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** The HTTP API and metrics on a secured cluster of three processes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(300)
class HttpIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Path ROOT_DIRECTORY = Path.of("../..");
    private static final Pattern METRIC_NAME = Pattern.compile("tierstream_[a-z_]+");

    private static TemporaryCluster temporaryCluster;
    private static LocalCluster cluster;
    private static TierstreamClient client;
    private static final List<HttpCaller> NODES = new ArrayList<>();
    private static HttpCaller http;

    @BeforeAll
    static void startCluster() throws Exception {
        temporaryCluster =
                TemporaryCluster.start(3, ClusterSpec.parseOverrides(List.of("journal.capacity=512MiB"), true));
        cluster = temporaryCluster.getCluster();
        Credentials credentials = cluster.findAdminCredentials();
        client = TierstreamClient.connect(cluster.getEndpoints(), ClientOptions.DEFAULT.withCredentials(credentials));
        HttpClient httpClient = HttpCaller.createClient(credentials.caFile());
        for (int nodeId : cluster.getSpec().getNodeIds()) {
            NODES.add(new HttpCaller(
                    httpClient,
                    cluster.getNodeConfig(nodeId).findHttpUrl(),
                    credentials.token().formatWithSecret()));
        }
        http = NODES.getFirst();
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
    void appendsLinesAsPeopleSaveThemAndStopsAtAnInvalidOne() throws IOException {
        http.fetchText("PUT /v1/streams/lines", "");
        String target = "POST /v1/streams/lines/events?key_field=a.b&writer_id=w&sequence_field=n";
        String first = "{\"a\":{\"b\":7.0},\"n\":1}";
        String second = "{\"a\":{\"b\":7},\"n\":2,\"text\":\"é\"}";
        var refusal = http.sendRequest(target, "\uFEFF" + first + "\r\n\r\n{\"n\":2}\r\n" + second);
        assertThat(refusal.statusCode()).isEqualTo(400);
        assertThat(refusal.body())
                .contains("line 3: key_field 'a.b' is missing", "\"acknowledged_count\":1", "\"line\":3");
        assertThat(NODES.get(1).fetchText(target, first + "\n" + second))
                .contains("\"appended_count\":1,\"duplicate_count\":1");
        assertThat(http.sendRequest(target, second + "\n" + first).body())
                .contains("line 2: sequence=1 must be greater");
        assertThat(http.fetchText("GET /v1/streams/lines/events?key=7&format=value", "")
                        .lines())
                .containsExactly(first, second);
    }

    @Test
    void storesEachEventOnceWithAWriterIdForEachTruck() throws IOException {
        http.fetchText("PUT /v1/streams/gateway", "{\"split_at\":[\"m\"]}");
        List<String> trucks = List.of("denver/7", "denver/8", "reno/2");
        List<Integer> sequences = List.of(500, 3, 3);
        for (int attempt = 0; attempt < 2; attempt++) {
            for (int index = 0; index < trucks.size(); index++) {
                assertThat(appendTruckEvent("truck/" + trucks.get(index), trucks.get(index), sequences.get(index)))
                        .isEqualTo(attempt == 0);
            }
        }
        assertThat(http.fetchText("GET /v1/streams/gateway/events", "").lines()).hasSize(trucks.size());

        assertThat(appendTruckEvent("shared", "denver/7", 501)).isTrue();
        HttpResponse<String> lowerSequence = http.sendRequest(
                "POST /v1/streams/gateway/events?key_field=truck&sequence_field=n&writer_id=shared",
                "{\"truck\":\"denver/7\",\"n\":4}");
        assertThat(lowerSequence.statusCode()).isEqualTo(409);
        assertThat(lowerSequence.body()).contains("sequence_reused", "sequence=4");
    }

    /** Returns whether the event was stored, and not counted as a duplicate. */
    private static boolean appendTruckEvent(String writerId, String truck, int sequence) throws IOException {
        String target = "POST /v1/streams/gateway/events?key_field=truck&sequence_field=n&writer_id=" + writerId;
        String line = "{\"truck\":\"%s\",\"n\":%d}".formatted(truck, sequence);
        return http.fetchJson(target, line).get("appended_count").asInt() == 1;
    }

    @Test
    void storesNothingAfterAnInvalidLineOfALargeBody() throws IOException {
        http.fetchText("PUT /v1/streams/prefix", "");
        List<String> lines = IntStream.range(0, 50_000)
                .mapToObj("{\"k\":1,\"n\":%d}"::formatted)
                .toList();
        String text = String.join("\n", lines);
        assertThat(http.sendRequest("POST /v1/streams/prefix/events?key_field=k", text + "\n{\n" + text)
                        .body())
                .contains("\"acknowledged_count\":50000,\"uncertain_count\":0,\"line\":50001");
        assertThat(http.fetchText("GET /v1/streams/prefix/events?format=value", "")
                        .equals(text + "\n"))
                .isTrue();
    }

    @Test
    void administersStreamsAndAppendsToARecreatedOne() throws IOException {
        for (int round = 0; round < 4; round++) {
            assertThat(http.fetchText("PUT /v1/streams/s", "{\"split_at\":[\"m\"],\"priority\":\"low\"}"))
                    .contains("\"active_segment_count\":2", "\"low\"");
            http.fetchText("POST /v1/streams/s/events?key=k", "round " + round);
            assertThat(http.fetchJson("GET /v1/streams/s/events", "")
                            .get("value")
                            .asText())
                    .isEqualTo("round " + round);
            http.fetchText("DELETE /v1/streams/s", "");
        }
        assertThat(http.sendRequest("POST /v1/streams/s/events?key=k", "x").statusCode())
                .isEqualTo(404);
        http.fetchText("PUT /v1/streams/s", "");
        http.fetchText("POST /v1/streams/s/events?key=k", "a\nb");
        assertThat(http.fetchText("PATCH /v1/streams/s", "{\"retention_ms\":86400000}"))
                .contains("\"retention_ms\":86400000");
        http.fetchText("PUT /v1/streams/s/groups/g", "{\"from\":\"start\"}");
        assertThat(http.fetchText("GET /v1/streams/s/groups/g", "")).contains("\"lag_event_count\":2");
        http.fetchText("DELETE /v1/streams/s/groups/g", "");
        assertThat(http.fetchJson("GET /v1/streams/s/groups", "").get("groups")).isEmpty();
        http.fetchText("POST /v1/streams/s/flush", "");
        assertThat(http.fetchText("GET /v1/streams/s/files", "")).contains("s3://");
        assertThat(http.fetchText("GET /v1/streams/s/segments", "")).contains("\"tiered_event_count\":2");
        http.fetchText("POST /v1/streams/s/truncate", "{\"before\":\"now\"}");
        assertThat(http.fetchText("GET /v1/streams/s/events", "")).isEmpty();
    }

    @Test
    void refusesMissingWrongRevokedAndUnderPrivilegedTokensOnEveryRoute() throws IOException {
        http.fetchText("PUT /v1/streams/private", "");
        http.fetchText("POST /v1/streams/private/events?key=k", "secret");
        Token revoked = createToken(Right.ADMIN, "");
        try (BufferedReader follower =
                http.withToken(revoked.formatWithSecret()).openLines("/v1/streams/private/events?from=tail&follow")) {
            client.getAdmin().revokeToken(revoked.tokenId());
            assertThatThrownBy(() -> follower.lines().toList()).isInstanceOf(UncheckedIOException.class);
        }
        for (String token : Arrays.asList(
                null, "text", new Token(0, Token.generateSecret()).formatWithSecret(), revoked.formatWithSecret())) {
            assertOnlyAllowed(token, 401, Set.of());
        }
        String outsider = createToken(Right.ADMIN, "public").formatWithSecret();
        assertOnlyAllowed(outsider, 403, withListings());
        assertThat(http.withToken(outsider)
                        .fetchJson("GET /iceberg/v1/namespaces/streams/tables", "")
                        .get("identifiers"))
                .isEmpty();
        assertThat(http.withToken(outsider).fetchJson("GET /v1/streams", "").get("streams"))
                .isEmpty();
        assertOnlyAllowed(
                createToken(Right.APPEND, "private").formatWithSecret(),
                403,
                withListings(Route.APPEND_EVENTS, Route.CHECK_ICEBERG_TABLE));
        assertOnlyAllowed(
                createToken(Right.READ, "private").formatWithSecret(),
                403,
                withListings(
                        Route.GET_ICEBERG_TABLE,
                        Route.CHECK_ICEBERG_TABLE,
                        Route.READ_EVENTS,
                        Route.READ_FROM_CUT,
                        Route.DESCRIBE_STREAM,
                        Route.LIST_FILES,
                        Route.LIST_SEGMENTS,
                        Route.LIST_GROUPS,
                        Route.RESET_GROUP,
                        Route.DESCRIBE_GROUP,
                        Route.DELETE_GROUP));
    }

    @Test
    void holdsBackAnUnreadResponseWithoutLosingEvents() throws IOException {
        http.fetchText("PUT /v1/streams/large", "");
        List<String> lines = IntStream.range(0, 60_000)
                .mapToObj(index -> index + "x".repeat(1000))
                .toList();
        try (BufferedReader follower = http.openLines("/v1/streams/large/events?follow&format=value&limit=60000")) {
            http.fetchText("POST /v1/streams/large/events?key=k", String.join("\n", lines));
            http.fetchText("POST /v1/streams/large/flush", "");
            assertThat(follower.lines().toList().equals(lines)).isTrue();
        }
    }

    @Test
    void survivesManyClientsThatNeverReadTheirHistory() throws Exception {
        http.fetchText("PUT /v1/streams/stalled", "{\"segment_target_bytes_per_s\":1000000000}");
        String text = ("x".repeat(999) + "\n").repeat(40_000);
        http.fetchText("POST /v1/streams/stalled/events?key=k", text);
        http.fetchText("POST /v1/streams/stalled/flush", "");
        String target = "GET /v1/streams/stalled/events?format=value";
        List<HttpResponse<InputStream>> responses = new ArrayList<>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Callable<HttpResponse<InputStream>> request =
                    () -> http.sendRequest(target, "", HttpResponse.BodyHandlers.ofInputStream());
            for (var response : threads.invokeAll(Collections.nCopies(120, request))) {
                responses.add(response.get());
            }
        }
        assertThat(responses).map(HttpResponse::statusCode).isSubsetOf(200, 429);
        for (var response : responses) {
            response.body().close();
        }
        assertThat(Polling.waitUntil(() -> http.sendRequest(target, "").body().equals(text), TIMEOUT))
                .isTrue();
    }

    @Test
    void exportsTheDocumentedMetrics() throws Exception {
        client.getAdmin().createStream("topic", StreamConfig.DEFAULT.withPartitions(1), List.of());
        http.fetchText("POST /v1/streams/topic/events?key=k", "a\nb\nc");
        try (var kafka = KafkaClients.createForAdminToken(cluster).createAdmin()) {
            kafka.alterConsumerGroupOffsets("k", Map.of(new TopicPartition("topic", 0), new OffsetAndMetadata(1)))
                    .all()
                    .get();
        }
        assertThat(http.fetchText("GET /v1/streams/topic/groups", ""))
                .contains("kafka_groups", "\"lag_event_count\":2");
        http.fetchText("PUT /v1/streams/measured", "");
        http.fetchText("PUT /v1/streams/measured/groups/g", "{\"from\":\"start\"}");
        http.fetchText("POST /v1/streams/measured/events?key=k", "a\nb\nc");
        // A refusal and a read of history have no series before their first sample.
        http.fetchText("PUT /v1/streams/tiered", "");
        WriterOptions options = WriterOptions.DEFAULT.withCallerSequences("w");
        byte[] key = {'k'};
        EventWriter superseded = client.createWriter("tiered", options);
        superseded.appendWithSequence(0, key, key).join();
        try (EventWriter successor = client.createWriter("tiered", options)) {
            successor.appendWithSequence(1, key, key).join();
        }
        assertThatThrownBy(() -> {
                    superseded.appendWithSequence(2, key, key);
                    superseded.close();
                })
                .isInstanceOfSatisfying(
                        TierstreamException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.SESSION_SUPERSEDED));
        http.fetchText("POST /v1/streams/tiered/flush", "");
        assertThat(http.fetchText("GET /v1/streams/tiered/events", "").lines()).hasSize(2);
        var text = new StringBuilder();
        for (HttpCaller node : NODES) {
            assertThat(Polling.waitUntil(
                            () -> node.withToken(null)
                                            .sendRequest("GET /readyz", "")
                                            .statusCode()
                                    == 200,
                            TIMEOUT))
                    .isTrue();
            text.append(node.fetchText("GET /metrics", ""));
        }
        assertThat(text)
                .containsPattern("tierstream_group_lag_events\\{group=\"[^\"]*/g\",stream=\"measured\"} 3.0")
                .containsPattern("tierstream_kafka_group_lag_events\\{group=\"[^\"]*/k\",stream=\"topic\"} 2.0")
                .containsPattern("tierstream_appended_events_total\\S+ [1-9]");
        Set<String> names = findMetricNames(text.toString().replaceAll("_(bucket|count|sum)\\{", "{"));
        assertThat(findMetricNames(Files.readString(ROOT_DIRECTORY.resolve("docs/monitoring.md"))))
                .isEqualTo(names);
        assertThat(findMetricNames(text.toString()))
                .containsAll(findMetricNames(Files.readString(ROOT_DIRECTORY.resolve("docs/alerts.yml"))));
    }

    /** Runs last, since it leaves a node down. */
    @Test
    @Order(Integer.MAX_VALUE)
    void storesAndDeliversEachEventOnceWhileItsNodeIsKilled() throws Exception {
        int writerCount = 4;
        int requestCount = 40;
        int lineCount = 250;
        http.fetchText("PUT /v1/streams/fault", "{\"split_at\":[\"1\",\"2\",\"3\"]}");
        Map<String, Integer> nextIndexByKey = new HashMap<>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor();
                BufferedReader follower = http.openLines("/v1/streams/fault/events?follow&cuts")) {
            List<Future<?>> writers = new ArrayList<>();
            for (int writerIndex = 0; writerIndex < writerCount; writerIndex++) {
                String target =
                        "POST /v1/streams/fault/events?key=%1$d&writer_id=%1$d&sequence_field=n".formatted(writerIndex);
                writers.add(threads.submit(() -> {
                    for (int start = 0; start < requestCount * lineCount; start += lineCount) {
                        appendUntilAcknowledged(
                                target,
                                IntStream.range(start, start + lineCount)
                                        .mapToObj("{\"n\":%d}\n"::formatted)
                                        .collect(Collectors.joining()));
                    }
                    return null;
                }));
            }
            // A consumer that processes the events before a cut only when that cut arrives.
            List<JsonNode> events = new ArrayList<>();
            String cut = "start";
            int receivedCount = 0;
            try {
                for (String line = follower.readLine(); ; line = follower.readLine()) {
                    JsonNode object = CommandRunner.parseJson(line);
                    if (object.has("cut")) {
                        cut = object.get("cut").asText();
                        events.forEach(event -> checkNextEvent(nextIndexByKey, event));
                        events.clear();
                    } else {
                        events.add(object);
                        if (++receivedCount == writerCount * requestCount * lineCount / 2) {
                            cluster.getNode(1).kill();
                        }
                    }
                }
            } catch (IOException expected) {
                assertThat(cluster.getNode(1).isRunning()).isFalse();
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
            NODES.get(2)
                    .fetchText("GET /v1/streams/fault/events?from=" + cut, "")
                    .lines()
                    .forEach(line -> checkNextEvent(nextIndexByKey, CommandRunner.parseJson(line)));
        }
        assertThat(nextIndexByKey.values()).hasSize(writerCount).containsOnly(requestCount * lineCount);
        assertThat(Polling.waitUntil(
                        () -> NODES.get(1)
                                .fetchText("GET /metrics", "")
                                .contains("tierstream_nodes{state=\"down\"} 1.0"),
                        TIMEOUT))
                .isTrue();
    }

    private static void checkNextEvent(Map<String, Integer> nextIndexByKey, JsonNode event) {
        int expectedIndex = nextIndexByKey.merge(event.get("key").asText(), 1, Integer::sum) - 1;
        assertThat(event.get("value").asText()).isEqualTo("{\"n\":%d}".formatted(expectedIndex));
    }

    /** Uses the first node that answers. */
    private static void appendUntilAcknowledged(String target, String body) throws IOException {
        try {
            http.fetchText(target, body);
        } catch (IOException nodeFailure) {
            NODES.get(1).fetchText(target, body);
        }
    }

    private static Token createToken(Right right, String prefix) throws IOException {
        Token token = client.getAdmin().createToken("user", List.of(new Permission(right, prefix)));
        for (HttpCaller node : NODES) {
            assertThat(Polling.waitUntil(
                            () -> node.withToken(token.formatWithSecret())
                                            .sendRequest("GET /v1/streams", "")
                                            .statusCode()
                                    == 200,
                            TIMEOUT))
                    .isTrue();
        }
        return token;
    }

    /** Returns {@code routes} and those that every valid token may use. */
    private static Set<Route> withListings(Route... routes) {
        Set<Route> result = EnumSet.of(
                Route.LIST_STREAMS,
                Route.GET_ICEBERG_CONFIG,
                Route.LIST_ICEBERG_NAMESPACES,
                Route.GET_ICEBERG_NAMESPACE,
                Route.CHECK_ICEBERG_NAMESPACE,
                Route.LIST_ICEBERG_TABLES);
        result.addAll(List.of(routes));
        return result;
    }

    private static void assertOnlyAllowed(String token, int refusalStatus, Set<Route> allowedRoutes)
            throws IOException {
        for (Route route : Route.values()) {
            String path = route.getPathTemplate()
                    .replace("{stream}", "private")
                    .replace("{group}", "g")
                    .replace("{namespace}", "streams")
                    .replace("{file}", "main.js");
            String body = switch (route) {
                case SCALE_STREAM -> "{\"split_at\":[\"m\"]}";
                case TRUNCATE_STREAM -> "{\"before\":\"now\"}";
                case READ_FROM_CUT ->
                    http.fetchText("GET /v1/streams/private/events?cuts", "")
                            .lines()
                            .toList()
                            .getLast();
                case RESET_GROUP -> "{\"from\":\"start\"}";
                default -> Set.of("GET", "HEAD").contains(route.getMethod()) ? "" : "{}";
            };
            var response = http.withToken(token)
                    .sendRequest(route.getMethod() + " " + path + (route == Route.APPEND_EVENTS ? "?key=k" : ""), body);
            Set<Integer> expected = !route.isPublic() && !allowedRoutes.contains(route)
                    ? Set.of(refusalStatus)
                    : route == Route.DESCRIBE_GROUP
                            ? Set.of(404)
                            : route == Route.GET_READINESS
                                    ? Set.of(200, 503)
                                    : Set.of(route.getMethod().equals("HEAD") ? 204 : 200);
            assertThat(response.statusCode())
                    .as("%s: %s", route, response.body())
                    .isIn(expected);
        }
    }

    private static Set<String> findMetricNames(String text) {
        return METRIC_NAME
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
