package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.FailoverFault;
import io.tierstream.bench.scenario.FailoverScenario;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "failover",
        description = "Kill and pause nodes under ingest and history scans.",
        footer = {"%nExample:", "  tierstream bench failover --faults kill,pause"})
final class BenchFailoverCommand extends ScenarioCommand {
    @Option(
            names = "--faults",
            paramLabel = "FAULT",
            split = ",",
            description = "Some of graceful_stop (a rolling restart), kill, pause and leader_kill. Default: all.")
    Set<FailoverFault> faults = EnumSet.allOf(FailoverFault.class);

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return FailoverScenario.runScenario(options, faults, launcher);
    }
}
