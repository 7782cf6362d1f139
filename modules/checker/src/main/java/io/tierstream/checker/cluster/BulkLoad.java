package io.tierstream.checker.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.RunClock;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.TierstreamClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Runs {@code bench ingest} beside the recorded clients, at a rate at which the history could not hold each event. The benchmark
 * verifies the bytes, order and count of its events, at the tail and again from the bucket.
 */
public final class BulkLoad {
    /** The rate is reached halfway through it. */
    private static final Duration WARM_UP = Duration.ofSeconds(20);

    private static final List<String> PRINTED_FIELDS = List.of(
            "offered_events_per_s",
            "acknowledged_events_per_s",
            "duration_s",
            "verified_event_count",
            "replayed_event_count",
            "append_p50_ms",
            "append_max_ms");

    private final LocalCluster cluster;
    private final History history;
    private final long seed;
    private final Path resultFile;
    private final Path logFile;
    private final Process process;

    /** Starts the benchmark, and waits for the end of its warm-up, after which it sends for {@code duration}. */
    public BulkLoad(
            LocalCluster cluster, History history, Path directory, long seed, int eventsPerSecond, Duration duration)
            throws IOException {
        this.cluster = cluster;
        this.history = history;
        this.seed = seed;
        resultFile = directory.resolve("bulk-load.json");
        logFile = directory.resolve("bulk-load.log");
        List<String> arguments = List.of(
                "bench",
                "ingest",
                "--json",
                "--endpoints=" + cluster.getNativeEndpoints(),
                "--payload=telemetry",
                "--seed=" + seed,
                "--rate=" + eventsPerSecond,
                "--warmup=%ds".formatted(WARM_UP.toSeconds()),
                "--duration=%ds".formatted(duration.toSeconds()),
                "--retention=365d"); // By default, the events of a large run expire before its replay.
        process = Launcher.createClientBuilder(cluster.getNativeEndpoints(), cluster.findCredentials(), arguments)
                .redirectOutput(resultFile.toFile())
                .redirectError(logFile.toFile())
                .start();
        String progressPrefix = "%4d s ".formatted(WARM_UP.toSeconds());
        RunClock.waitUntil(
                () -> !process.isAlive() || readFile(logFile).contains(progressPrefix), WARM_UP.multipliedBy(3));
    }

    /** Records the benchmark's result and deletes its stream. Returns false if it has none within {@code timeout}. */
    public boolean finishLoad(Duration timeout) {
        boolean hasResult = RunClock.waitUntil(() -> !process.isAlive(), timeout)
                && !readFile(resultFile).isBlank();
        history.recordObservation(
                Promise.PROGRESS,
                "the bulk load after timeout=" + timeout,
                "finished",
                hasResult ? "finished" : readFile(logFile));
        if (!hasResult) {
            process.destroyForcibly();
            return false;
        }
        recordResult();
        try (var client = TierstreamClient.connect(
                cluster.getNativeEndpoints(), ClientOptions.DEFAULT.withCredentials(cluster.findCredentials()))) {
            client.getAdmin().deleteStream("bench-ingest-" + Long.toUnsignedString(seed));
        }
        return true;
    }

    private void recordResult() {
        JsonNode result;
        try {
            result = new ObjectMapper().readTree(resultFile.toFile());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        System.out.println("bulk load: "
                + PRINTED_FIELDS.stream()
                        .map(name -> name + "=" + result.required(name))
                        .toList());
        history.recordObservation(
                Promise.DURABILITY,
                "violations of the bulk load",
                List.of(),
                result.required("violations").valueStream().toList());
        history.recordObservation(Promise.DURABILITY, "exit status of the bulk load", 0, process.exitValue());
        // With a retention, the benchmark lets the replay of a key start at any sequence.
        history.recordObservation(
                Promise.DURABILITY,
                "replayed_event_count of the bulk load",
                result.required("verified_event_count").asLong(),
                result.required("replayed_event_count").asLong());
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
