package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.IngestScenario;
import io.tierstream.bench.scenario.KafkaBenchmark;
import io.tierstream.bench.scenario.KafkaBenchmark.Target;
import io.tierstream.bench.scenario.RunSettings;
import io.tierstream.cli.bench.KafkaPeerLoader;
import io.tierstream.protocol.model.Routing;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "ingest",
        description = "Steady keyed ingest with one tail consumer.",
        footer = {"%nExample:", "  tierstream bench ingest --rate 100000 --duration 60s"})
final class BenchIngestCommand extends ThroughputCommand {
    private static final int PARTITION_COUNT = 12;

    /** Each partition is synced separately, so fewer are faster. */
    private static final int SYNCED_PARTITION_COUNT = 3;

    @Option(
            names = "--target",
            paramLabel = "SYSTEM",
            description = "One of: ${COMPLETION-CANDIDATES}. Default: tierstream.")
    Target target = Target.TIERSTREAM;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "Of the Kafka topic. Default: 12; for kafka-fsync, 3.")
    @Nullable
    Integer partitionCount;

    @Option(
            names = "--routing",
            paramLabel = "partitioned|ordered|hashed",
            description = "Of the stream, for tierstream-kafka. Default: partitioned.")
    @Nullable
    Routing routing;

    @Option(
            names = "--kafka-set",
            paramLabel = "KEY=VALUE",
            description = "A Kafka property, after broker., topic., producer. or consumer.")
    Map<String, String> kafkaProperties = new TreeMap<>();

    private @Nullable KafkaBenchmark kafkaBenchmark;

    @Override
    Report runTrial(BenchOptions options, RunSettings settings, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        if (target == Target.TIERSTREAM && (partitionCount != null || routing != null || !kafkaProperties.isEmpty())) {
            throw Converters.createUsageError(
                    "--partitions, --routing and --kafka-set need a --target with Kafka's clients");
        }
        Report report = target == Target.TIERSTREAM
                ? IngestScenario.runScenario(options, settings, resultFile, launcher)
                : runKafkaClients(options, settings, launcher);
        report.put("target", target.toString());
        return report;
    }

    private Report runKafkaClients(BenchOptions options, RunSettings settings, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        var kafka = new KafkaBenchmark.KafkaOptions(
                target,
                KafkaPeerLoader.findLibraryDirectory(),
                directory,
                Objects.requireNonNullElse(
                        partitionCount, target == Target.KAFKA_FSYNC ? SYNCED_PARTITION_COUNT : PARTITION_COUNT),
                Objects.requireNonNullElse(routing, Routing.PARTITIONED),
                !spec.commandLine().getParseResult().hasMatchedOption("--writers"),
                kafkaProperties);
        if (kafkaBenchmark == null) {
            kafkaBenchmark = KafkaPeerLoader.loadBenchmark(kafka.libraryDirectory());
        }
        boolean startsBrokers = endpoints == null && target != Target.TIERSTREAM_KAFKA;
        return kafkaBenchmark.runIngest(options, settings, kafka, resultFile, startsBrokers ? null : launcher);
    }
}
