package io.tierstream.s3emulator;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The faults that the emulator injects.
 *
 * @param putLatency delay of each PUT, POST and DELETE, between the end of the request and its execution
 * @param getLatency delay of each GET and HEAD
 * @param writeBytesPerSecond limit on the request bodies of all connections together; 0 for no limit
 * @param errorRate fraction of the requests that fail with status 503 or 500 and have no effect
 */
public record FaultSettings(Duration putLatency, Duration getLatency, long writeBytesPerSecond, double errorRate) {
    static final String PUT_LATENCY = "put_latency_ms";
    static final String GET_LATENCY = "get_latency_ms";
    static final String WRITE_BANDWIDTH = "write_bytes_per_s";
    static final String ERROR_RATE = "error_rate";

    private static final Duration MAX_LATENCY = Duration.ofDays(1);

    public static final FaultSettings NONE = new FaultSettings(Duration.ZERO, Duration.ZERO, 0, 0);

    public FaultSettings {
        checkLatency(PUT_LATENCY, putLatency);
        checkLatency(GET_LATENCY, getLatency);
        if (writeBytesPerSecond < 0) {
            throw new IllegalArgumentException(
                    "%s=%d must be at least 0".formatted(WRITE_BANDWIDTH, writeBytesPerSecond));
        }
        if (!(errorRate >= 0 && errorRate <= 1)) {
            throw new IllegalArgumentException("%s=%s is outside the range [0, 1]".formatted(ERROR_RATE, errorRate));
        }
    }

    private static void checkLatency(String name, Duration latency) {
        if (latency.isNegative() || latency.compareTo(MAX_LATENCY) > 0) {
            throw new IllegalArgumentException(
                    "%s=%d is outside the range [0, %d]".formatted(name, latency.toMillis(), MAX_LATENCY.toMillis()));
        }
    }

    /** Returns these settings with the values in {@code fields} replaced. */
    FaultSettings withFields(Map<String, String> fields) {
        FaultSettings result = this;
        for (var field : fields.entrySet()) {
            result = result.withField(field.getKey(), field.getValue());
        }
        return result;
    }

    private FaultSettings withField(String name, String value) {
        try {
            return switch (name) {
                case PUT_LATENCY -> new FaultSettings(parseMillis(value), getLatency, writeBytesPerSecond, errorRate);
                case GET_LATENCY -> new FaultSettings(putLatency, parseMillis(value), writeBytesPerSecond, errorRate);
                case WRITE_BANDWIDTH -> new FaultSettings(putLatency, getLatency, Long.parseLong(value), errorRate);
                case ERROR_RATE ->
                    new FaultSettings(putLatency, getLatency, writeBytesPerSecond, Double.parseDouble(value));
                default ->
                    throw new IllegalArgumentException("parameter=%s is not one of %s"
                            .formatted(name, toFields().keySet()));
            };
        } catch (NumberFormatException e) {
            String expectedType = name.equals(ERROR_RATE) ? "a number" : "an integer";
            throw new IllegalArgumentException("%s=%s is not %s".formatted(name, value, expectedType), e);
        }
    }

    private static Duration parseMillis(String value) {
        return Duration.ofMillis(Long.parseLong(value));
    }

    Map<String, Object> toFields() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put(PUT_LATENCY, putLatency.toMillis());
        fields.put(GET_LATENCY, getLatency.toMillis());
        fields.put(WRITE_BANDWIDTH, writeBytesPerSecond);
        fields.put(ERROR_RATE, errorRate);
        return fields;
    }
}
