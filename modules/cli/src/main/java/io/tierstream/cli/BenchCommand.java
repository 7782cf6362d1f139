package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.TimelinePlot;
import io.tierstream.bench.chaos.ChaosScenario;
import io.tierstream.bench.payload.PayloadFormat;
import io.tierstream.bench.scenario.EpochsScenario;
import io.tierstream.bench.scenario.FailoverScenario;
import io.tierstream.bench.scenario.IngestScenario;
import io.tierstream.bench.scenario.RushScenario;
import io.tierstream.bench.scenario.ScaleOutScenario;
import io.tierstream.cli.bench.LocalBenchCluster;
import io.tierstream.cli.bench.RemoteBenchCluster;
import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a benchmark scenario, and prints its results. */
@Command(
        name = "bench",
        description = "Run a load scenario, and verify every event. Exits 1 on any violation.",
        footer = {
            "%nExamples:",
            "  tierstream bench ingest --rate 100000 --duration 60s",
            "  tierstream bench chaos --duration 30m --nodes 5",
            "  tierstream bench ingest --payload telemetry --dir /mnt/nvme --object-store-dir /dev/shm --json"
        })
final class BenchCommand implements Callable<Integer> {
    enum Scenario {
        INGEST,
        RUSH,
        SCALE_OUT,
        EPOCHS,
        FAILOVER,
        CHAOS;

        /** Returns the spelling on the command line. */
        @Override
        public String toString() {
            return Output.formatConstant(this).replace('_', '-');
        }
    }

    enum Target {
        TIERSTREAM
    }

    @Parameters(paramLabel = "SCENARIO", description = "One of: ${COMPLETION-CANDIDATES}.")
    Scenario scenario = Scenario.INGEST;

    @Option(
            names = "--rate",
            paramLabel = "EVENTS_PER_S",
            description = "The offered load. Default: 100000; for chaos, 5000.")
    @Nullable
    Long rate;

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
            paramLabel = "random|telemetry",
            description = "Default: random, which is incompressible; for chaos, telemetry.")
    @Nullable
    PayloadFormat payloadFormat;

    @Option(names = "--event-size", paramLabel = "BYTES", description = "The size of a random value. Default: 1024.")
    int eventBytes = 1024;

    @Option(names = "--keys", paramLabel = "N", description = "Default: 40000.")
    int keyCount = 40_000;

    @Option(names = "--skew", paramLabel = "EXPONENT", description = "The Zipf exponent of the keys. Default: 0.8.")
    double skew = 0.8;

    @Option(names = "--writers", paramLabel = "N", description = "Each has its own connections. Default: 64.")
    int writerCount = 64;

    @Option(names = "--target", paramLabel = "tierstream", description = "The system under test.")
    Target target = Target.TIERSTREAM;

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

    @Option(names = "--plot", paramLabel = "FILE", description = "Write the timeline as an SVG image.")
    @Nullable
    Path plotFile;

    @Mixin
    ScalingBenchOptions scaling = new ScalingBenchOptions();

    @Option(names = "--json", description = "Print one JSON object, with a timeline.")
    boolean json;

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean chaos = scenario == Scenario.CHAOS;
        var options = new BenchOptions(
                Objects.requireNonNullElse(rate, chaos ? ChaosScenario.DEFAULT_RATE : 100_000),
                duration,
                warmup,
                seed,
                Objects.requireNonNullElse(payloadFormat, chaos ? PayloadFormat.TELEMETRY : PayloadFormat.RANDOM),
                eventBytes,
                keyCount,
                skew,
                writerCount);
        String addresses = endpoints;
        BenchCluster.Launcher launcher = addresses != null
                ? (_, _) -> new RemoteBenchCluster(addresses)
                : new LocalBenchCluster.Launcher(
                        directory, objectStoreDirectory, nodeCount, NodeConfig.parseOverrides(overrides));
        Report report = switch (scenario) {
            case FAILOVER -> FailoverScenario.runScenario(options, launcher);
            case INGEST -> IngestScenario.runScenario(options, launcher);
            case RUSH -> RushScenario.runScenario(options, scaling.getRushOptions(), launcher);
            case SCALE_OUT -> ScaleOutScenario.runScenario(options, launcher);
            case EPOCHS -> EpochsScenario.runScenario(options, scaling.epochCount, launcher);
            case CHAOS -> ChaosScenario.runScenario(options, launcher);
        };
        report.put("target", Output.formatConstant(target));
        Map<String, @Nullable Object> fields = report.getFields();
        if (json) {
            Output.printJson(fields);
        } else {
            fields.remove("timeline");
            Output.printTable(fields.entrySet().stream()
                    .map(field -> Arrays.<@Nullable Object>asList(field.getKey(), field.getValue()))
                    .toList());
        }
        if (plotFile != null) {
            if (!(report.getFields().get("timeline") instanceof List<?> timeline)) {
                throw Converters.createUsageError("--plot needs a scenario with a timeline");
            }
            Files.writeString(plotFile, TimelinePlot.createSvg(timeline));
        }
        return report.getViolationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
