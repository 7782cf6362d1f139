package io.tierstream.cli;

import static java.util.Objects.requireNonNullElse;

import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.output.Output;
import io.tierstream.s3emulator.FaultSettings;
import io.tierstream.s3emulator.S3EmulatorClient;
import io.tierstream.text.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierstream object-store set}: changes all the given faults or none. */
@Command(
        name = "set",
        description = "Change the faults of a local cluster's S3 emulator until it restarts, and print them.",
        footer = {
            "%nExamples:",
            "  tierstream object-store set --put-latency 300ms --write-bandwidth 20MB/s",
            "  tierstream object-store set --error-rate 1",
            "  tierstream object-store set --reset"
        })
final class ObjectStoreSetCommand implements Callable<Integer> {
    @Mixin
    DirectoryOption directory;

    @Option(names = "--put-latency", paramLabel = "DURATION", description = "The delay of each write.")
    @Nullable
    Duration putLatency;

    @Option(names = "--get-latency", paramLabel = "DURATION", description = "The delay of each read.")
    @Nullable
    Duration getLatency;

    @Option(
            names = "--write-bandwidth",
            paramLabel = "RATE",
            converter = Converters.BytesPerSecond.class,
            description = "The limit on all uploads together; 0 removes it.")
    @Nullable
    Long writeBytesPerSecond;

    @Option(
            names = "--error-rate",
            paramLabel = "FRACTION",
            description = "The fraction of requests that fail, from 0 to 1.")
    @Nullable
    Double errorRate;

    @Option(names = "--reset", description = "Remove the faults that this command does not set.")
    boolean reset;

    @Override
    public Integer call() throws IOException {
        LocalCluster cluster = directory.openCluster();
        if (!cluster.getObjectStore().isRunning()) {
            throw new IOException("the object store of %s is not running; run `tierstream cluster start`"
                    .formatted(cluster.getDirectory()));
        }
        S3EmulatorClient emulator = cluster.createObjectStoreClient();
        FaultSettings faults = applyOptions(reset ? FaultSettings.NONE : emulator.getFaults());
        emulator.setFaults(faults);
        long bandwidth = faults.writeBytesPerSecond();
        Output.printTable(List.of(
                List.of("Put latency:", Units.formatDuration(faults.putLatency())),
                List.of("Get latency:", Units.formatDuration(faults.getLatency())),
                List.of("Write bandwidth:", bandwidth == 0 ? "unlimited" : Units.formatBytes(bandwidth) + "/s"),
                List.of("Error rate:", faults.errorRate())));
        return ExitCode.OK;
    }

    private FaultSettings applyOptions(FaultSettings faults) {
        try {
            return new FaultSettings(
                    requireNonNullElse(putLatency, faults.putLatency()),
                    requireNonNullElse(getLatency, faults.getLatency()),
                    requireNonNullElse(writeBytesPerSecond, faults.writeBytesPerSecond()),
                    requireNonNullElse(errorRate, faults.errorRate()));
        } catch (IllegalArgumentException exception) {
            throw Converters.createUsageError(String.valueOf(exception.getMessage()));
        }
    }
}
