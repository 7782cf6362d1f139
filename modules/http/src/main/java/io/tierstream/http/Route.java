package io.tierstream.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every operation of the listener. {@code OpenApiTest} compares this table with {@code openapi.yaml}. */
public enum Route {
    APPEND_EVENTS(
            "POST",
            "/v1/streams/{stream}/events",
            "key",
            "key_field",
            "writer_id",
            "sequence_field",
            "event_time_field",
            "event_time_unit"),
    READ_EVENTS(
            "GET",
            "/v1/streams/{stream}/events",
            "from",
            "to",
            "event_from",
            "event_to",
            "key",
            "key_prefix",
            "follow",
            "speed",
            "limit",
            "format",
            "cuts",
            "latest"),
    READ_FROM_CUT(
            "POST",
            "/v1/streams/{stream}/read",
            READ_EVENTS.queryNames.stream()
                    .filter(name -> !name.equals("from") && !name.equals("latest"))
                    .toArray(String[]::new)),
    LIST_STREAMS("GET", "/v1/streams", "after"),
    CREATE_STREAM("PUT", "/v1/streams/{stream}"),
    DESCRIBE_STREAM("GET", "/v1/streams/{stream}"),
    UPDATE_STREAM("PATCH", "/v1/streams/{stream}"),
    DELETE_STREAM("DELETE", "/v1/streams/{stream}"),
    SCALE_STREAM("POST", "/v1/streams/{stream}/scale"),
    FLUSH_STREAM("POST", "/v1/streams/{stream}/flush"),
    TRUNCATE_STREAM("POST", "/v1/streams/{stream}/truncate"),
    LIST_FILES("GET", "/v1/streams/{stream}/files", "from", "to", "key_prefix"),
    LIST_SEGMENTS("GET", "/v1/streams/{stream}/segments", "from"),
    LIST_GROUPS("GET", "/v1/streams/{stream}/groups", "lag"),
    DESCRIBE_GROUP("GET", "/v1/streams/{stream}/groups/{group}"),
    RESET_GROUP("PUT", "/v1/streams/{stream}/groups/{group}"),
    DELETE_GROUP("DELETE", "/v1/streams/{stream}/groups/{group}"),
    DESCRIBE_CLUSTER("GET", "/v1/cluster"),
    GET_CLUSTER_LOAD("GET", "/v1/cluster/load"),
    GET_ICEBERG_CONFIG("GET", "/iceberg/v1/config", "warehouse"),
    LIST_ICEBERG_NAMESPACES("GET", "/iceberg/v1/namespaces", "parent", "pageToken", "pageSize"),
    GET_ICEBERG_NAMESPACE("GET", "/iceberg/v1/namespaces/{namespace}"),
    CHECK_ICEBERG_NAMESPACE("HEAD", "/iceberg/v1/namespaces/{namespace}"),
    LIST_ICEBERG_TABLES("GET", "/iceberg/v1/namespaces/{namespace}/tables", "pageToken", "pageSize"),
    GET_ICEBERG_TABLE("GET", "/iceberg/v1/namespaces/{namespace}/tables/{stream}", "snapshots", "referenced-by"),
    CHECK_ICEBERG_TABLE("HEAD", "/iceberg/v1/namespaces/{namespace}/tables/{stream}"),
    GET_METRICS("GET", "/metrics"),
    GET_HEALTH("GET", "/healthz"),
    GET_READINESS("GET", "/readyz"),
    GET_OPENAPI("GET", "/openapi.yaml"),
    GET_CONSOLE("GET", "/"),
    GET_CONSOLE_FILE("GET", "/console/{file}");

    private final String method;
    private final String pathTemplate;

    @SuppressWarnings("ImmutableEnumChecker") // From List.of.
    private final List<String> templateSegments;

    @SuppressWarnings("ImmutableEnumChecker") // From List.of.
    private final List<String> queryNames;

    Route(String method, String pathTemplate, String... queryNames) {
        this.method = method;
        this.pathTemplate = pathTemplate;
        this.templateSegments = List.of(pathTemplate.split("/", -1));
        this.queryNames = List.of(queryNames);
    }

    public String getMethod() {
        return method;
    }

    public String getPathTemplate() {
        return pathTemplate;
    }

    List<String> getQueryNames() {
        return queryNames;
    }

    /** Returns whether the route needs no token. Such a route reveals nothing about streams. */
    public boolean isPublic() {
        return switch (this) {
            case GET_HEALTH, GET_READINESS, GET_OPENAPI, GET_CONSOLE, GET_CONSOLE_FILE -> true;
            default -> false;
        };
    }

    /** Returns the decoded path variables, or null if the path does not match. */
    @Nullable
    Map<String, String> matchPath(String[] rawSegments) {
        if (rawSegments.length != templateSegments.size()) {
            return null;
        }
        Map<String, String> variables = new HashMap<>();
        for (int index = 0; index < rawSegments.length; index++) {
            String template = templateSegments.get(index);
            if (template.startsWith("{") && !rawSegments[index].isEmpty()) {
                variables.put(
                        template.substring(1, template.length() - 1),
                        QueryStringDecoder.decodeComponent(rawSegments[index]));
            } else if (!template.equals(rawSegments[index])) {
                return null;
            }
        }
        return variables;
    }
}
