package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.payload.PayloadFile;
import io.tierstream.bench.payload.PayloadFormat;
import io.tierstream.cli.bench.LocalBenchCluster;
import io.tierstream.cli.bench.RemoteBenchCluster;
import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.protocol.runtime.OutlierLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the output of every load scenario. A subclass changes a default in its constructor. */
abstract class ScenarioCommand implements Callable<Integer> {
    @Option(names = "--rate", paramLabel = "EVENTS_PER_S", description = "The offered load. Default: ${DEFAULT-VALUE}.")
    long rate = 100_000;

    @Option(names = "--duration", paramLabel = "DURATION", description = "The measured time. Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    @Option(
            names = "--warmup",
            paramLabel = "DURATION",
            description = "Verified but unmeasured load before it, which reaches the rate halfway. Default: 15s.")
    Duration warmup = Duration.ofSeconds(15);

    @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
    long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--payload",
            paramLabel = "random|telemetry|logs|alternating",
            description = "Random values are incompressible, and the others are JSON. Default: ${DEFAULT-VALUE}.")
    PayloadFormat payloadFormat = PayloadFormat.RANDOM;

    @Option(
            names = "--payload-file",
            paramLabel = "FILE",
            description =
                    "Send these events instead, repeatedly: a JSON object on each line, or {\"base64\":\"...\"} for binary.")
    @Nullable
    Path payloadFile;

    @Option(names = "--event-size", paramLabel = "BYTES", description = "The size of a random value. Default: 1024.")
    int eventBytes = 1024;

    @Option(names = "--keys", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int keyCount = 40_000;

    @Option(
            names = "--skew",
            paramLabel = "EXPONENT",
            description = "The Zipf exponent of the keys. Default: ${DEFAULT-VALUE}.")
    double skew = 0.8;

    @Option(
            names = "--writers",
            paramLabel = "N",
            description = "Each has its own connections. Default: ${DEFAULT-VALUE}.")
    int writerCount = 64;

    @Option(
            names = "--endpoints",
            paramLabel = "HOST:PORT,...",
            description = "Use this cluster instead of starting one.")
    @Nullable
    String endpoints;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where the nodes keep their data. Default: .tierstream-bench.")
    Path directory = Path.of(".tierstream-bench");

    @Option(
            names = "--object-store-dir",
            paramLabel = "DIR",
            description = "Where the emulator keeps its. Default: --dir.")
    @Nullable
    Path objectStoreDirectory;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: 3.")
    int nodeCount = ClusterSpec.DEFAULT_NODE_COUNT;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
    List<String> overrides = new ArrayList<>();

    @Option(names = "--secure", description = "Start the cluster with TLS and tokens, for clients and between nodes.")
    boolean secure;

    @Mixin
    CredentialOptions credentialOptions = new CredentialOptions();

    @Mixin
    ReportOptions output = new ReportOptions();

    abstract Report runScenario(BenchOptions options, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        // A client logs its slow appends at the debug level.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log." + OutlierLog.class.getName(), "debug");
        var options =
                new BenchOptions(rate, duration, warmup, seed, payloadFormat, eventBytes, keyCount, skew, writerCount);
        if (payloadFile != null) {
            options = options.withPayloadFile(PayloadFile.readFile(payloadFile));
        }
        String addresses = endpoints;
        BenchCluster.Launcher launcher = addresses != null
                ? (_, _) -> new RemoteBenchCluster(addresses, credentialOptions.findCredentials(null))
                : new LocalBenchCluster.Launcher(
                        directory, objectStoreDirectory, nodeCount, ClusterSpec.parseOverrides(overrides, secure));
        return output.printReport(runScenario(options, launcher));
    }
}
