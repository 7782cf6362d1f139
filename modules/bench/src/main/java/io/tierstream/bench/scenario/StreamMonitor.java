package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.load.LatencyRecorder.Latencies;
import io.tierstream.bench.load.LoadGenerator;
import io.tierstream.bench.load.RunClock;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Samples a stream and its servers once a second, on a thread of its own, and prints the progress of the run. */
final class StreamMonitor {
    private static final int PROGRESS_INTERVAL_SECONDS = 5;

    private final String label;
    private final RunClock clock;
    private final LoadGenerator generator;
    private final BenchCluster cluster;
    private final ServerUsage usage;
    private final StreamProbe probe;
    private final NavigableMap<Long, Sample> samples = new TreeMap<>();
    private final Thread thread;

    /** The state at about {@code atSeconds}. */
    record Sample(double atSeconds, long acknowledgedCount, ResourceSample resources, StreamProbe.StreamState stream) {}

    StreamMonitor(String label, RunClock clock, LoadGenerator generator, BenchCluster cluster, StreamProbe probe) {
        this.label = label;
        this.clock = clock;
        this.generator = generator;
        this.cluster = cluster;
        this.usage = new ServerUsage(cluster);
        this.probe = probe;
        this.thread = Thread.ofPlatform().name("monitor").daemon().unstarted(this::takeSamples);
    }

    ServerUsage getUsage() {
        return usage;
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
            var sample = new Sample(
                    clock.getMicros() / 1e6,
                    generator.getTotalAcknowledgedCount(),
                    ResourceSample.takeSample(cluster, usage),
                    probe.fetchState());
            samples.put(second, sample);
            if (second > 0 && second % PROGRESS_INTERVAL_SECONDS == 0) {
                Latencies latencies =
                        generator.getAppendLatencies().getLatencies(second - PROGRESS_INTERVAL_SECONDS, second);
                System.err.printf(
                        Locale.ROOT,
                        "%4d s %,11d events/s  p99 %7.1f ms  max %7.1f ms  %5d segments  %,6d MB untiered  %s%n",
                        second,
                        latencies.eventCount() / PROGRESS_INTERVAL_SECONDS,
                        latencies.p99Millis(),
                        latencies.maxMillis(),
                        sample.stream.segmentCount(),
                        sample.stream.untieredBytes() / 1_000_000,
                        label);
            }
        } catch (IOException | TierstreamException exception) {
            if (!Thread.currentThread().isInterrupted()) {
                System.err.printf("%4d s no sample: %s%n", second, exception.getMessage());
            }
        }
    }
}
