package io.tierstream.checker.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;

/** The addresses of a cluster for each protocol. */
public record Endpoints(String nativeEndpoints, String kafkaEndpoints, List<String> httpUrls) {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** Asks {@code cluster status} for the other addresses. */
    public static Endpoints discoverEndpoints(String nativeEndpoints) throws IOException {
        Launcher.Result result = Launcher.runCommand(
                nativeEndpoints, List.of("cluster", "status", "--json", "--timeout", "30s"), new byte[0]);
        JsonNode status = MAPPER.readTree(result.output());
        String kafkaEndpoints = status.path("kafka_endpoints").asText("");
        List<String> httpUrls = status.findValues("http_url").stream()
                .filter(JsonNode::isTextual)
                .map(JsonNode::asText)
                .toList();
        if (kafkaEndpoints.isEmpty() || httpUrls.isEmpty()) {
            throw new IOException("endpoints=%s must name a running cluster with kafka.port and http.port: %s"
                    .formatted(nativeEndpoints, result));
        }
        return new Endpoints(nativeEndpoints, kafkaEndpoints, httpUrls);
    }

    public static HttpURLConnection createConnection(String url, int timeoutMillis) {
        try {
            var connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
            connection.setConnectTimeout(timeoutMillis);
            connection.setReadTimeout(timeoutMillis);
            return connection;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns a node's answer to {@code GET /v1/cluster}, or the text of the failure. */
    static JsonNode fetchStatus(String httpUrl) {
        try (InputStream body = createConnection(httpUrl + "/v1/cluster", 5_000).getInputStream()) {
            return MAPPER.readTree(body);
        } catch (IOException exception) {
            return MAPPER.getNodeFactory().textNode(exception.toString());
        }
    }
}
