package io.tierstream.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.text.JsonText;
import java.util.LinkedHashMap;
import java.util.Map;

/** The statuses and bodies of errors. */
final class HttpErrors {
    private static final int MAX_MESSAGE_LENGTH = 2000;

    private HttpErrors() {}

    static TierstreamException createInvalid(String message) {
        return new TierstreamException(ErrorCode.INVALID_ARGUMENT, message);
    }

    static HttpResponseStatus getStatus(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT -> HttpResponseStatus.BAD_REQUEST;
            case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
            case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
            case STREAM_NOT_FOUND, GROUP_NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case STREAM_EXISTS, SESSION_SUPERSEDED, SEQUENCE_REUSED -> HttpResponseStatus.CONFLICT;
            case DATA_EXPIRED -> HttpResponseStatus.GONE;
            case EVENT_TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            case THROTTLED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            default ->
                code.isRetryable() ? HttpResponseStatus.SERVICE_UNAVAILABLE : HttpResponseStatus.INTERNAL_SERVER_ERROR;
        };
    }

    /** Returns the fields of an error response, to which the caller may add. */
    static Map<String, Object> describeError(TierstreamException error) {
        String message = String.valueOf(error.getMessage());
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("error", JsonText.formatConstant(error.getCode()));
        fields.put("message", message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
        fields.put("retryable", error.isRetryable());
        return fields;
    }
}
