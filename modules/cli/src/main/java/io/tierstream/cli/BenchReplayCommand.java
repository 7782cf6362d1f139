package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.payload.PayloadFormat;
import io.tierstream.bench.scenario.ReplayScenario;
import io.tierstream.protocol.model.Storage;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "replay",
        description =
                "Replay regions from cold storage beside live ingest. The history is the warm-up, 60s by default.",
        footer = {"%nExample:", "  tierstream bench replay --rate 50000 --get-latency 30ms"})
final class BenchReplayCommand extends ScenarioCommand {
    @Option(
            names = "--get-latency",
            paramLabel = "DURATION",
            description = "The delay of every read of the object store, without --endpoints. Default: 30ms.")
    Duration getLatency = Duration.ofMillis(30);

    @Option(
            names = "--storage",
            paramLabel = "rows|columns",
            description = "How the stream stores its values. Default: rows.")
    Storage storage = Storage.ROWS;

    BenchReplayCommand() {
        payloadFormat = PayloadFormat.TELEMETRY;
        warmup = Duration.ofSeconds(60);
    }

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return ReplayScenario.runScenario(options, getLatency, storage, launcher);
    }
}
