package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.client.Credentials;
import io.tierstream.protocol.codec.RecordCodec;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Runs {@link HistoryScans} in a JVM of their own, as another application would. In the generator's JVM, their buffers
 * would lengthen its garbage collections, which count as stalls of the cluster.
 *
 * <p>The child reads a plan from its standard input, writes one byte once its readers run, and writes the outcome when its
 * input ends. It therefore also stops when its parent is killed.
 */
final class HistoryProcess implements AutoCloseable {
    /** Exceeds any difference between the append clock of a local node and the wall clock. */
    private static final Duration CLOCK_MARGIN = Duration.ofMillis(200);

    /** The load that is tiered beyond the end of the history, so that a scan finds its end in object storage too. */
    private static final Duration TIERED_MARGIN = Duration.ofSeconds(1);

    private final BenchOptions options;
    private final LoadRun run;
    private final BenchCluster cluster;
    private final Process process;

    HistoryProcess(BenchOptions options, BenchCluster cluster, LoadRun run) throws IOException {
        this.options = options;
        this.run = run;
        this.cluster = cluster;
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), HistoryProcess.class.getName()));
        this.process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** The entry point of the child. */
    static void main() throws IOException, InterruptedException {
        try (var scans = new HistoryScans(readRecord(System.in, HistoryScans.Plan.class))) {
            scans.start();
            System.out.write(0);
            System.out.flush();
            System.in.transferTo(OutputStream.nullOutputStream());
            writeRecord(System.out, HistoryScans.Outcome.class, scans.finish());
        }
    }

    /** Tiers what has been appended so far, and starts the readers, which together read {@code eventsPerSecond}. */
    void start(int readerCount, long eventsPerSecond) throws IOException, InterruptedException {
        List<Integer> requiredCounts = captureCounts(run.getGenerator()::getAcknowledgedCount);
        Thread.sleep(CLOCK_MARGIN);
        long endTimeMillis = System.currentTimeMillis();
        Thread.sleep(TIERED_MARGIN);
        Credentials credentials = cluster.getClientOptions().credentials();
        var plan = new HistoryScans.Plan(
                cluster.getEndpoints(),
                credentials == null
                        ? null
                        : new HistoryScans.EncodedCredentials(
                                credentials.caFile().toString(), credentials.token()),
                run.getStreamName(),
                options.payloadFormat(),
                options.seed(),
                Double.toString(options.skew()),
                readerCount,
                eventsPerSecond,
                endTimeMillis,
                requiredCounts,
                captureCounts(run.getGenerator()::getSentCount));
        run.getAdmin().flushStream(run.getStreamName());

        writeRecord(process.getOutputStream(), HistoryScans.Plan.class, plan);
        if (process.getInputStream().read() < 0) {
            throw new IOException("the history readers' process exited with status=" + process.waitFor());
        }
    }

    /** Stops the readers, and adds their figures and violations to the run's report. */
    void finish() throws IOException {
        process.getOutputStream().close();
        HistoryScans.Outcome outcome = readRecord(process.getInputStream(), HistoryScans.Outcome.class);
        Report report = run.getReport();
        report.put("history_reader_count", outcome.readerCount());
        report.put("history_events_per_s", outcome.eventsPerSecond());
        report.put("history_complete_pass_count", outcome.completePassCount());
        report.putDecimal("history_max_wait_ms", outcome.maxWaitNanos() / 1e6);
        report.addViolations(outcome.violationCount(), outcome.violations());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private List<Integer> captureCounts(IntUnaryOperator liveCounts) {
        return IntStream.range(0, options.keyCount()).map(liveCounts).boxed().toList();
    }

    private static <T> void writeRecord(OutputStream stream, Class<T> type, T value) throws IOException {
        byte[] bytes = RecordCodec.encodeToArray(type, value);
        var output = new DataOutputStream(stream);
        output.writeInt(bytes.length);
        output.write(bytes);
        output.flush();
    }

    private static <T> T readRecord(InputStream stream, Class<T> type) throws IOException {
        var input = new DataInputStream(stream);
        return RecordCodec.decode(type, input.readNBytes(input.readInt()));
    }
}
