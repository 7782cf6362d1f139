package io.tierstream.protocol.model;

import org.jspecify.annotations.Nullable;

/** An expected failure, with a code that says whether the operation may be retried. */
public final class TierstreamException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public TierstreamException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public TierstreamException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }

    public boolean isRetryable() {
        return code.isRetryable();
    }
}
