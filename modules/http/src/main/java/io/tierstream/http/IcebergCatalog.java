package io.tierstream.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.protocol.message.IcebergMessage.TableVersion;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.text.JsonText;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Serves the read-only operations of the Iceberg REST catalog, in which each stream is a table of one namespace. */
final class IcebergCatalog {
    static final String PATH_PREFIX = "/iceberg/";

    private static final String NAMESPACE = "streams";
    private static final String NO_SUCH_TABLE = "NoSuchTableException";

    /** An estimate for the settings of 10,000 streams. */
    private static final long TABLE_LIST_BYTES = 4 << 20;

    private static final List<String> ENDPOINTS = List.of(
            "GET /v1/{prefix}/namespaces",
            "GET /v1/{prefix}/namespaces/{namespace}",
            "HEAD /v1/{prefix}/namespaces/{namespace}",
            "GET /v1/{prefix}/namespaces/{namespace}/tables",
            "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
            "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}");

    private final HttpConfig config;
    private final Exchange exchange;
    private final Parameters parameters;
    private final AdminOperations admin;

    IcebergCatalog(HttpConfig config, Exchange exchange, Parameters parameters) {
        this.config = config;
        this.exchange = exchange;
        this.parameters = parameters;
        this.admin = new AdminOperations(exchange.getClients().getCluster());
    }

    /** Returns the body of an error, in the form that the catalog's clients parse. */
    static Map<String, Object> describeError(HttpResponseStatus status, TierstreamException error) {
        String type = error.getCode() == ErrorCode.STREAM_NOT_FOUND
                ? NO_SUCH_TABLE
                : JsonText.formatConstant(error.getCode());
        return describeError(
                status, type, String.valueOf(HttpErrors.describeError(error).get("message")));
    }

    void serveRequest(Route route) {
        String namespace = parameters.findText(route == Route.LIST_ICEBERG_NAMESPACES ? "parent" : "namespace");
        if (namespace != null && !namespace.isEmpty() && !namespace.equals(NAMESPACE)) {
            String message = "namespace='%s' does not exist; the only one is '%s'".formatted(namespace, NAMESPACE);
            // A client tries a metadata table, such as streams.fleet.files, only after a NoSuchTableException.
            String type = parameters.findText("stream") == null ? "NoSuchNamespaceException" : NO_SUCH_TABLE;
            exchange.sendJson(HttpResponseStatus.NOT_FOUND, describeError(HttpResponseStatus.NOT_FOUND, type, message));
            return;
        }
        switch (route) {
            case GET_ICEBERG_CONFIG ->
                sendFields(Map.of("defaults", Map.of(), "overrides", Map.of(), "endpoints", ENDPOINTS));
            case LIST_ICEBERG_NAMESPACES ->
                sendFields(Map.of("namespaces", NAMESPACE.equals(namespace) ? List.of() : List.of(List.of(NAMESPACE))));
            case GET_ICEBERG_NAMESPACE -> sendFields(Map.of("namespace", List.of(NAMESPACE), "properties", Map.of()));
            case CHECK_ICEBERG_NAMESPACE -> sendNoContent();
            case LIST_ICEBERG_TABLES ->
                exchange.getLoop()
                        .getLargeReports()
                        .submitReport(
                                exchange,
                                TABLE_LIST_BYTES,
                                admin::listStreams,
                                streams -> sendFields(Map.of(
                                        "identifiers",
                                        streams.stream()
                                                .map(stream ->
                                                        Map.of("namespace", List.of(NAMESPACE), "name", stream.name()))
                                                .toList())));
            case GET_ICEBERG_TABLE ->
                exchange.awaitResult(admin.getTableVersion(parameters.getStreamName()), this::sendTable);
            case CHECK_ICEBERG_TABLE ->
                exchange.awaitResult(admin.getLayout(parameters.getStreamName()), _ -> sendNoContent());
            default -> throw new IllegalStateException("route=%s has no handler".formatted(route));
        }
    }

    /**
     * A file's location has no endpoint, so that of an extra bucket is given as a storage credential, which overrides the client's properties
     * for a prefix. No bucket name, URL or key of a table has a character that JSON escapes.
     */
    private void sendTable(TableVersion version) {
        String credentials = config.endpointsByBucket().entrySet().stream()
                .map(bucket -> "{\"prefix\":\"s3://%s/\",\"config\":{\"s3.endpoint\":\"%s\"}}"
                        .formatted(bucket.getKey(), bucket.getValue()))
                .collect(Collectors.joining(","));
        String body = "{\"metadata-location\":\"%s\",\"metadata\":%s%s}\n"
                .formatted(
                        version.metadataUrl(),
                        new String(version.metadataJson().getArray(), UTF_8),
                        credentials.isEmpty() ? "" : ",\"storage-credentials\":[" + credentials + "]");
        exchange.sendBytes(HttpResponseStatus.OK, "application/json", body.getBytes(UTF_8));
    }

    private void sendFields(Map<String, Object> fields) {
        exchange.sendJson(HttpResponseStatus.OK, fields);
    }

    private void sendNoContent() {
        exchange.sendBytes(HttpResponseStatus.NO_CONTENT, "application/json", new byte[0]);
    }

    private static Map<String, Object> describeError(HttpResponseStatus status, String type, String message) {
        return Map.of("error", Map.of("message", message, "type", type, "code", status.code()));
    }
}
