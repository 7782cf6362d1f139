package io.tierstream.kafka.context;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the Kafka error for a failure. None of its results makes a consumer skip records. */
public final class KafkaErrors {
    private static final Logger LOGGER = LoggerFactory.getLogger(KafkaErrors.class);

    private KafkaErrors() {}

    /** Converts the failure of a topic or partition. A temporary one makes the client refresh its metadata and retry. */
    public static ApiError convertTopicError(Throwable error) {
        return convertError(error, code -> switch (code) {
            case STREAM_NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case STREAM_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
            case INVALID_ARGUMENT -> Errors.INVALID_REQUEST;
            case DATA_CORRUPT, OBJECT_NOT_FOUND -> Errors.CORRUPT_MESSAGE;
            case EVENT_TOO_LARGE -> Errors.MESSAGE_TOO_LARGE;
            case PERMISSION_DENIED, UNAUTHENTICATED -> Errors.TOPIC_AUTHORIZATION_FAILED;
            default -> Errors.NOT_LEADER_OR_FOLLOWER;
        });
    }

    /**
     * Converts the failure of a batch that has reached a writer. Clients take every code but {@code REQUEST_TIMED_OUT} as a promise
     * that this attempt stored nothing, and may then reuse its sequences. So only a final refusal gets another code.
     */
    public static ApiError convertAppendError(Throwable error) {
        ApiError result = convertError(error, code -> switch (code) {
            case STREAM_NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case PERMISSION_DENIED -> Errors.TOPIC_AUTHORIZATION_FAILED;
            case SEQUENCE_REUSED -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
            default -> Errors.REQUEST_TIMED_OUT;
        });
        return result.is(Errors.UNKNOWN_SERVER_ERROR) ? new ApiError(Errors.REQUEST_TIMED_OUT) : result;
    }

    /**
     * Converts the failure of a group. A temporary one makes the client find the coordinator again. So does
     * {@code UNAUTHENTICATED}, which can concern another token, since those of a principal share the coordinator's reads. If
     * the client's own token is revoked, its connection refuses the next request.
     */
    public static ApiError convertGroupError(Throwable error) {
        return convertError(error, code -> switch (code) {
            case EVENT_TOO_LARGE -> Errors.GROUP_MAX_SIZE_REACHED;
            case PERMISSION_DENIED -> Errors.GROUP_AUTHORIZATION_FAILED;
            default -> Errors.NOT_COORDINATOR;
        });
    }

    private static ApiError convertError(Throwable error, Function<ErrorCode, Errors> conversion) {
        Throwable cause = Errors.maybeUnwrapException(error);
        if (cause instanceof TierstreamException exception) {
            return new ApiError(conversion.apply(exception.getCode()), exception.getMessage());
        }
        if (!(cause instanceof ApiException)) {
            LOGGER.error("A Kafka request failed unexpectedly", cause);
        }
        return ApiError.fromThrowable(cause);
    }
}
