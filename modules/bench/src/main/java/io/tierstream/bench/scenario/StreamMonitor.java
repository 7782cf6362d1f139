package io.tierstream.bench.scenario;

import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.load.LatencyRecorder.Latencies;
import io.tierstream.bench.load.RunClock;
import io.tierstream.client.Admin;
import io.tierstream.client.StreamDescription;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Samples a stream and its servers once a second, on a thread of its own, and prints the progress of the run. */
final class StreamMonitor {
    private static final int PROGRESS_INTERVAL_SECONDS = 5;

    private final Admin admin;
    private final String streamName;
    private final RunClock clock;
    private final LatencyRecorder appendLatencies;
    private final ServerUsage usage;
    private final Set<Bytes> boundaries = new HashSet<>();
    private final NavigableMap<Long, Sample> samples = new TreeMap<>();
    private final Thread thread;
    private int splitCount;

    /** The state at about {@code atSeconds}. {@code splitCount} counts the boundaries that have appeared so far. */
    record Sample(
            double atSeconds,
            double serverCpuSeconds,
            double generatorCpuSeconds,
            int segmentCount,
            int splitCount,
            long untieredBytes) {}

    StreamMonitor(Admin admin, String streamName, RunClock clock, LatencyRecorder appendLatencies, ServerUsage usage) {
        this.admin = admin;
        this.streamName = streamName;
        this.clock = clock;
        this.appendLatencies = appendLatencies;
        this.usage = usage;
        admin.getLayout(streamName)
                .segments()
                .forEach(segment -> boundaries.add(segment.range().start()));
        this.thread = Thread.ofPlatform().name("monitor").daemon().unstarted(this::takeSamples);
    }

    void start() {
        thread.start();
    }

    /** Stops sampling, and returns the samples by second. A second during which the cluster did not answer has none. */
    NavigableMap<Long, Sample> stop() throws InterruptedException {
        thread.interrupt();
        thread.join();
        return samples;
    }

    private void takeSamples() {
        try {
            for (long second = 0; true; second = clock.getElapsed().toSeconds() + 1) {
                clock.sleepUntil(Duration.ofSeconds(second));
                takeSample(second);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void takeSample(long second) {
        try {
            double atSeconds = clock.getMicros() / 1e6;
            double serverCpuSeconds = usage.sampleCpuSeconds();
            double generatorCpuSeconds = ProcessHandle.current()
                            .info()
                            .totalCpuDuration()
                            .orElse(Duration.ZERO)
                            .toMillis()
                    / 1000.0;
            StreamDescription description = admin.describeStream(streamName);
            List<Bytes> starts = description.activeSegments().stream()
                    .map(segment -> segment.range().start())
                    .toList();
            splitCount += (int) starts.stream().filter(boundaries::add).count();
            samples.put(
                    second,
                    new Sample(
                            atSeconds,
                            serverCpuSeconds,
                            generatorCpuSeconds,
                            starts.size(),
                            splitCount,
                            description.untieredBytes()));
            if (second > 0 && second % PROGRESS_INTERVAL_SECONDS == 0) {
                Latencies latencies = appendLatencies.getLatencies(second - PROGRESS_INTERVAL_SECONDS, second);
                System.err.printf(
                        Locale.ROOT,
                        "%4d s %,11d events/s  p99 %7.1f ms  max %7.1f ms  %5d segments  %,6d MB untiered%n",
                        second,
                        latencies.eventCount() / PROGRESS_INTERVAL_SECONDS,
                        latencies.p99Millis(),
                        latencies.maxMillis(),
                        starts.size(),
                        description.untieredBytes() / 1_000_000);
            }
        } catch (IOException | TierstreamException exception) {
            if (!Thread.currentThread().isInterrupted()) {
                System.err.printf("%4d s no sample: %s%n", second, exception.getMessage());
            }
        }
    }
}
