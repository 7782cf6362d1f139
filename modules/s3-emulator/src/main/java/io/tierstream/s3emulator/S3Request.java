package io.tierstream.s3emulator;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The decoded head of a path-style request.
 *
 * @param key empty for a request that addresses the bucket
 */
record S3Request(String method, String bucket, String key, Map<String, String> parameters, HttpHeaders headers) {
    static S3Request parse(HttpRequest request) {
        try {
            QueryStringDecoder uri =
                    QueryStringDecoder.builder().semicolonIsNormalChar(true).build(request.uri());
            String[] pathParts = uri.path().split("/", 3);
            if (pathParts.length < 2 || !pathParts[0].isEmpty()) {
                throw new IllegalArgumentException("the path must start with /");
            }
            Map<String, String> parameters = new LinkedHashMap<>();
            uri.parameters().forEach((name, values) -> parameters.put(name, values.getFirst()));
            String key = pathParts.length == 3 ? pathParts[2] : "";
            return new S3Request(request.method().name(), pathParts[1], key, parameters, request.headers());
        } catch (IllegalArgumentException e) {
            throw new S3Exception(
                    S3Error.INVALID_REQUEST, "uri=%s is malformed: %s".formatted(request.uri(), e.getMessage()));
        }
    }

    /** Returns the query parameter {@code name}, or the empty string if it is absent. */
    String getParameter(String name) {
        return parameters.getOrDefault(name, "");
    }

    boolean isRead() {
        return method.equals("GET") || method.equals("HEAD");
    }

    /** Parses the value of the parameter or header {@code name} as a non-negative integer. */
    static long parseCount(String name, String value) {
        if (!value.matches("[0-9]{1,18}")) {
            throw new S3Exception(
                    S3Error.INVALID_ARGUMENT,
                    "%s=%s must be a non-negative integer of at most 18 digits".formatted(name, value));
        }
        return Long.parseLong(value);
    }
}
