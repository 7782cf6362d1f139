package io.tierstream.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The load of {@link IngestScenario}, beside open-loop lookups of the latest events of its keys, and of keys that are only in the
 * object store. Each result must include every event that was acknowledged before its lookup.
 */
public final class LatestScenario {
    private static final int LOOKUPS_PER_SECOND = 200;
    private static final int SILENT_KEY_COUNT = 100;
    private static final int TARGET_P99_MILLIS = 10;

    private final BenchOptions options;
    private final KeySpace keySpace;
    private final LoadRun run;
    private final TierstreamClient client;
    private final String silentStreamName;

    /** Whether the stream has a retention, so that a rare key can have no event. */
    private final boolean expires;

    /** Returns the latest value of a key, or null. */
    private interface Lookup {
        byte @Nullable [] findValue(String streamName, String key) throws IOException, InterruptedException;
    }

    /** Makes one lookup, and checks its result. */
    private interface Probe {
        void checkKey(RandomGenerator random) throws IOException, InterruptedException;
    }

    private LatestScenario(
            BenchOptions options, KeySpace keySpace, LoadRun run, TierstreamClient client, boolean expires) {
        this.expires = expires;
        this.options = options;
        this.keySpace = keySpace;
        this.run = run;
        this.client = client;
        this.silentStreamName = run.getStreamName() + "-silent";
    }

    public static Report runScenario(BenchOptions options, RunSettings requested, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        RunSettings settings = requested.boundStorage(options, IngestScenario.DEFAULT_RETENTION);
        var workload = LoadRun.Workload.createSteady("latest", options, StreamConfig.DEFAULT);
        try (BenchCluster cluster = settings.launchCluster(launcher, options);
                var run = new LoadRun(options, settings, cluster, workload);
                TierstreamClient client = TierstreamClient.connect(cluster.getEndpoints(), cluster.getClientOptions());
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            var scenario = new LatestScenario(options, workload.keySpace(), run, client, settings.retention() != null);
            Map<String, Probe> probes = new LinkedHashMap<>();
            probes.put("latest", random -> scenario.checkActiveKey(scenario::findWithJava, random));
            probes.put("latest_silent", scenario::checkSilentKey);
            String url = client.getAdmin()
                    .getClusterStatus()
                    .view()
                    .members()
                    .getFirst()
                    .node()
                    .httpUrl();
            if (url != null && url.startsWith("http:")) {
                Lookup lookup = (streamName, key) -> findWithHttp(http, url, streamName, key);
                probes.put("latest_http", random -> scenario.checkActiveKey(lookup, random));
            }
            scenario.runProbes(probes);
            return run.finish();
        }
    }

    private void runProbes(Map<String, Probe> probes) throws InterruptedException {
        writeSilentKeys();
        Map<String, LatencyRecorder> recorders = new LinkedHashMap<>();
        run.start();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            probes.keySet().forEach(name -> recorders.put(name, new LatencyRecorder()));
            var random = new Random(options.seed());
            Duration end = options.warmup().plus(options.duration());
            Duration interval = Duration.ofSeconds(1).dividedBy(LOOKUPS_PER_SECOND);
            for (Duration due = options.warmup().dividedBy(2); due.compareTo(end) < 0; due = due.plus(interval)) {
                run.getClock().sleepUntil(due);
                long dueMicros = TimeUnit.MICROSECONDS.convert(due);
                probes.forEach((name, probe) -> threads.execute(() -> {
                    runProbe(probe, random);
                    Objects.requireNonNull(recorders.get(name))
                            .recordLatency(dueMicros, run.getClock().getMicros());
                }));
            }
        }
        recorders.forEach((name, recorder) -> {
            LatencyRecorder.Latencies latencies =
                    recorder.getLatencies(options.warmup().toSeconds(), Long.MAX_VALUE);
            run.getReport().putDecimal(name + "_p50_ms", latencies.p50Millis());
            run.getReport().putDecimal(name + "_p99_ms", latencies.p99Millis(), TARGET_P99_MILLIS);
            run.getReport().putDecimal(name + "_max_ms", latencies.maxMillis());
        });
        readAllKeys();
    }

    private void runProbe(Probe probe, RandomGenerator random) {
        try {
            probe.checkKey(random);
        } catch (IOException | InterruptedException | TierstreamException exception) {
            run.getReport().addViolations(1, List.of("a lookup failed: " + exception));
        }
    }

    private void writeSilentKeys() {
        client.getAdmin().createStream(silentStreamName);
        try (EventWriter writer = client.createWriter(silentStreamName)) {
            for (int index = 0; index < SILENT_KEY_COUNT; index++) {
                var _ = writer.append("truck-" + index, ("truck-" + index).getBytes(UTF_8));
            }
        }
        client.getAdmin().flushStream(silentStreamName);
    }

    private void checkSilentKey(RandomGenerator random) {
        String key = "truck-" + random.nextInt(SILENT_KEY_COUNT);
        if (!Arrays.equals(findWithJava(silentStreamName, key), key.getBytes(UTF_8))) {
            run.getReport()
                    .addViolations(1, List.of("the latest event of the silent key='%s' is wrong".formatted(key)));
        }
    }

    private void checkActiveKey(Lookup lookup, RandomGenerator random) throws IOException, InterruptedException {
        int keyIndex = random.nextInt(keySpace.getKeyCount());
        String key = keySpace.getKeys().get(keyIndex);
        int acknowledgedCount = run.getGenerator().getAcknowledgedCount(keyIndex);
        byte[] value = lookup.findValue(run.getStreamName(), key);
        EventStamp stamp =
                value == null ? null : options.payloadFormat().verifyValue(options.seed(), ByteBuffer.wrap(value));
        boolean correct = value == null
                ? acknowledgedCount == 0 || expires
                : stamp != null && stamp.keyIndex() == keyIndex && stamp.sequence() + 1 >= acknowledgedCount;
        if (!correct) {
            run.getReport()
                    .addViolations(
                            1,
                            List.of("the latest event of key='%s' is %s after acknowledgedCount=%d"
                                    .formatted(key, stamp, acknowledgedCount)));
        }
    }

    private void readAllKeys() {
        long startMicros = run.getClock().getMicros();
        long keyCount = 0;
        try (EventReader reader = client.createLatestReader(run.getStreamName(), ReaderOptions.DEFAULT)) {
            while (!reader.isEndOfStream()) {
                keyCount += reader.poll(Duration.ofSeconds(1)).size();
            }
        }
        run.getReport().put("latest_key_count", keyCount);
        run.getReport().putDecimal("latest_all_keys_ms", (run.getClock().getMicros() - startMicros) / 1000.0);
    }

    private byte @Nullable [] findWithJava(String streamName, String key) {
        return client.findLatestEvent(streamName, key).map(Event::value).orElse(null);
    }

    private static byte @Nullable [] findWithHttp(HttpClient http, String url, String streamName, String key)
            throws IOException, InterruptedException {
        var uri = URI.create("%s/v1/streams/%s/events?latest=true&format=value&key=%s".formatted(url, streamName, key));
        HttpResponse<byte[]> response =
                http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofByteArray());
        if (response.statusCode() != 200) {
            throw new IOException("status=%d: %s".formatted(response.statusCode(), new String(response.body(), UTF_8)));
        }
        byte[] line = response.body();
        return line.length == 0 ? null : Arrays.copyOf(line, line.length - 1);
    }
}
