package io.tierstream.client.cluster;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;

/** Converts other forms of failure to {@link TierstreamException}. */
public final class Failures {
    private Failures() {}

    /** Returns the cause of a failed future. Anything unexpected becomes {@code INTERNAL}. */
    public static TierstreamException unwrapError(Throwable error) {
        Throwable cause = Completions.unwrapFailure(error);
        return cause instanceof TierstreamException exception
                ? exception
                : new TierstreamException(ErrorCode.INTERNAL, cause.toString(), cause);
    }

    /** Releases a message that is not of {@code expectedType}, and returns the failure that it stands for. */
    public static TierstreamException convertResult(Message result, Class<?> expectedType) {
        result.release();
        if (result instanceof Failure failure) {
            return failure.toException();
        }
        return new TierstreamException(
                ErrorCode.INTERNAL,
                "the server sent messageType=%s, expected %s"
                        .formatted(result.getClass().getSimpleName(), expectedType.getSimpleName()));
    }

    /** Returns a copy of {@code error} that has the calling thread's stack trace. */
    public static TierstreamException copyError(TierstreamException error) {
        return new TierstreamException(error.getCode(), String.valueOf(error.getMessage()), error);
    }
}
