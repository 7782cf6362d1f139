package io.tierstream.checker.workload;

/** An error of the HTTP API, the command line or a query. */
final class RequestException extends RuntimeException {
    private final String code;
    private final boolean isRetryable;

    RequestException(String code, boolean isRetryable, String message) {
        super(message);
        this.code = code;
        this.isRetryable = isRetryable;
    }

    String getCode() {
        return code;
    }

    boolean isRetryable() {
        return isRetryable;
    }
}
