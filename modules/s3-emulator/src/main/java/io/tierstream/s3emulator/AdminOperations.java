package io.tierstream.s3emulator;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.stream.Collectors;

/** The endpoints under {@code /_admin}. They answer with {@code name=value} lines and are exempt from faults. */
final class AdminOperations {
    /** Not a valid bucket name, so it cannot collide with one. */
    static final String PATH_SEGMENT = "_admin";

    private static final String CONTENT_TYPE = "text/plain; charset=utf-8";

    private final FaultInjector faults;
    private final S3Operations operations;

    AdminOperations(FaultInjector faults, S3Operations operations) {
        this.faults = faults;
        this.operations = operations;
    }

    Operation createOperation(S3Request request) {
        return () -> switch (request.method() + " " + request.key()) {
            case "GET counters" ->
                formatFields(
                        operations.getCounters(faults.getInjectedErrorCount()).toFields());
            case "GET faults" -> formatFields(faults.getSettings().toFields());
            case "PUT faults" -> updateFaults(request.parameters());
            case "DELETE faults" ->
                formatFields(faults.updateSettings(_ -> FaultSettings.NONE).toFields());
            default ->
                Response.createText(
                        HttpResponseStatus.NOT_FOUND,
                        CONTENT_TYPE,
                        "%s %s is not one of GET counters, GET faults, PUT faults, DELETE faults\n"
                                .formatted(request.method(), request.key()));
        };
    }

    private Response updateFaults(Map<String, String> fields) {
        try {
            return formatFields(faults.updateSettings(settings -> settings.withFields(fields))
                    .toFields());
        } catch (IllegalArgumentException e) {
            return Response.createText(HttpResponseStatus.BAD_REQUEST, CONTENT_TYPE, e.getMessage() + "\n");
        }
    }

    private static Response formatFields(Map<String, Object> fields) {
        String text = fields.entrySet().stream()
                .map(field -> field.getKey() + "=" + field.getValue() + "\n")
                .collect(Collectors.joining());
        return Response.createText(HttpResponseStatus.OK, CONTENT_TYPE, text);
    }
}
