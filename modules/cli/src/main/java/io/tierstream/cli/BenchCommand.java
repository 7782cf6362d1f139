package io.tierstream.cli;

import picocli.CommandLine.Command;

/** The benchmark scenarios. */
@Command(
        name = "bench",
        description = "Run a load scenario, and verify every event. Exits 1 on any violation.",
        subcommands = {
            BenchIngestCommand.class,
            BenchFleetCommand.class,
            BenchDirectWritersCommand.class,
            BenchCombineCommand.class,
            BenchInterferenceCommand.class,
            BenchKafkaBrokerCommand.class,
            BenchLatestCommand.class,
            BenchRushCommand.class,
            BenchScaleOutCommand.class,
            BenchEpochsCommand.class,
            BenchFailoverCommand.class,
            BenchSlowObjectStoreCommand.class,
            BenchWriterChurnCommand.class,
            BenchManyStreamsCommand.class,
            BenchReplayCommand.class,
            BenchGroupReplayCommand.class,
            BenchLongHistoryCommand.class,
            BenchChaosCommand.class,
            BenchSoakCommand.class,
        },
        footer = {
            "%nExamples:",
            "  tierstream bench ingest --rate 100000 --duration 60s",
            "  tierstream bench chaos --duration 30m --nodes 5",
            "  tierstream bench ingest --payload telemetry --dir /mnt/nvme --object-store-dir /dev/shm --json"
        })
final class BenchCommand {}
