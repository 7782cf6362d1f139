package io.tierstream.s3emulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Adjusts the faults and reads the counters of a running {@link S3Emulator}. {@link FaultSettings} defines the faults.
 *
 * <p>Each method makes one blocking HTTP request, and throws {@link IllegalArgumentException} if the emulator refuses
 * a value. Thread-safe; holds no resources.
 */
public final class S3EmulatorClient {
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final String FAULTS_PATH = "/" + AdminOperations.PATH_SEGMENT + "/faults";
    private static final String COUNTERS_PATH = "/" + AdminOperations.PATH_SEGMENT + "/counters";

    private final URI endpoint;

    /** Creates a client of the emulator at {@code endpoint}, such as {@code http://127.0.0.1:7499}. */
    public S3EmulatorClient(URI endpoint) {
        this.endpoint = endpoint;
    }

    /** Creates {@code bucket} if it is absent. This is an S3 request, so faults apply to it. */
    public void createBucket(String bucket) throws IOException {
        sendRequest("PUT", "/" + URLEncoder.encode(bucket, UTF_8));
    }

    public void setPutLatency(Duration latency) throws IOException {
        updateFaults(Map.of(FaultSettings.PUT_LATENCY, latency.toMillis()));
    }

    public void setGetLatency(Duration latency) throws IOException {
        updateFaults(Map.of(FaultSettings.GET_LATENCY, latency.toMillis()));
    }

    /** Limits uploads to {@code bytesPerSecond}; 0 removes the limit. */
    public void setWriteBandwidth(long bytesPerSecond) throws IOException {
        updateFaults(Map.of(FaultSettings.WRITE_BANDWIDTH, bytesPerSecond));
    }

    public void setErrorRate(double errorRate) throws IOException {
        updateFaults(Map.of(FaultSettings.ERROR_RATE, errorRate));
    }

    /** Replaces all faults atomically. */
    public void setFaults(FaultSettings settings) throws IOException {
        updateFaults(settings.toFields());
    }

    /** Removes all faults. Counters keep their values. */
    public void resetFaults() throws IOException {
        sendRequest("DELETE", FAULTS_PATH);
    }

    public FaultSettings getFaults() throws IOException {
        return FaultSettings.NONE.withFields(readFields(FAULTS_PATH));
    }

    /** Takes time proportional to the number of stored objects. */
    public EmulatorCounters getCounters() throws IOException {
        return EmulatorCounters.fromFields(readFields(COUNTERS_PATH));
    }

    private void updateFaults(Map<String, Object> fields) throws IOException {
        sendRequest(
                "PUT",
                fields.entrySet().stream()
                        .map(field -> field.getKey() + "=" + field.getValue())
                        .collect(Collectors.joining("&", FAULTS_PATH + "?", "")));
    }

    private Map<String, String> readFields(String path) throws IOException {
        return sendRequest("GET", path)
                .lines()
                .map(line -> line.split("=", 2))
                .collect(Collectors.toMap(field -> field[0], field -> field[1]));
    }

    /** Uses {@code HttpURLConnection}, which starts no threads and loads few classes in a short-lived command. */
    private String sendRequest(String method, String path) throws IOException {
        URI uri = endpoint.resolve(path);
        var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        try {
            connection.setRequestMethod(method);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            int status = connection.getResponseCode();
            InputStream body = status < 400 ? connection.getInputStream() : connection.getErrorStream();
            String text = body == null ? "" : new String(body.readAllBytes(), UTF_8).strip();
            return switch (status) {
                case HttpURLConnection.HTTP_OK -> text;
                case HttpURLConnection.HTTP_BAD_REQUEST -> throw new IllegalArgumentException(text);
                default -> throw new IOException("%s %s returned status=%d: %s".formatted(method, uri, status, text));
            };
        } finally {
            connection.disconnect();
        }
    }
}
