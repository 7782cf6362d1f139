package io.tierstream.cli;

import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.ManagedProcess;
import io.tierstream.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierstream cluster start}: combines the options with the saved ones, and starts what is not running. */
@Command(
        name = "start",
        description = {
            "Start a local cluster in the background, and return when appends work.",
            "On an existing directory, start the processes that are not running, with the saved options."
        },
        footer = {
            "%nExamples:",
            "  tierstream cluster start",
            "  tierstream cluster start --dir /tmp/five --nodes 5 --base-port 9000 --set journal.capacity=256MiB"
        })
final class ClusterStartCommand implements Callable<Integer> {
    @Mixin
    DirectoryOption directory;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "The number of nodes. A greater one than before adds nodes. Default: "
                    + ClusterSpec.DEFAULT_NODE_COUNT + ".")
    @Nullable
    Integer nodeCount;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description =
                    "The cluster binds ports from PORT to PORT + 499. Default: " + ClusterSpec.DEFAULT_BASE_PORT + ".")
    @Nullable
    Integer basePort;

    @Option(
            names = "--object-store-dir",
            paramLabel = "DIR",
            description = "The S3 emulator's data directory. Default: objects, in the cluster's directory.")
    @Nullable
    Path objectStoreDirectory;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node. It is saved.")
    List<String> overrides = new ArrayList<>();

    @Option(names = "--secure", description = "Use TLS and tokens, with a generated CA and admin token. It is saved.")
    boolean secure;

    @Override
    public Integer call() throws IOException {
        ClusterSpec savedSpec = LocalCluster.hasCluster(directory.getDirectory())
                ? directory.openCluster().getSpec()
                : null;
        ClusterSpec spec = savedSpec == null ? createSpec() : updateSpec(savedSpec);
        var cluster = new LocalCluster(directory.getDirectory(), spec);
        List<ManagedProcess> startedProcesses = cluster.start();

        System.out.println(
                startedProcesses.isEmpty()
                        ? "All processes were already running in %s.".formatted(cluster.getDirectory())
                        : "Started %s in %s.".formatted(joinNames(startedProcesses), cluster.getDirectory()));
        if (savedSpec != null && !savedSpec.overrides().equals(spec.overrides())) {
            List<ManagedProcess> unchangedNodes = spec.getNodeIds().stream()
                    .map(cluster::getNode)
                    .filter(node -> !startedProcesses.contains(node))
                    .toList();
            if (!unchangedNodes.isEmpty()) {
                System.out.printf("The new settings apply to %s after a restart.%n", joinNames(unchangedNodes));
            }
        }
        if (cluster.getNodeConfig(1).getValue(Settings.REPLICATION_FACTOR) == 1) {
            System.out.println("The replication factor is 1: losing a node's disk loses its untiered events.");
        }
        System.out.println("Endpoints: " + cluster.getEndpoints());
        System.out.println("Console and HTTP API: " + cluster.getNodeConfig(1).findHttpUrl());
        System.out.println("Kafka endpoints: " + cluster.getSpec().getKafkaEndpoints());
        if (spec.basePort() != ClusterSpec.DEFAULT_BASE_PORT) {
            System.out.printf(
                    "To use it: export %s=%s%n", ConnectionOptions.ENDPOINTS_VARIABLE, cluster.getEndpoints());
        }
        if (spec.isSecure()) {
            System.out.println(SecurityCommand.formatExport(cluster.getAuthority()));
        }
        return ExitCode.OK;
    }

    private ClusterSpec createSpec() {
        return new ClusterSpec(
                Objects.requireNonNullElse(nodeCount, ClusterSpec.DEFAULT_NODE_COUNT),
                Objects.requireNonNullElse(basePort, ClusterSpec.DEFAULT_BASE_PORT),
                objectStoreDirectory,
                ClusterSpec.parseOverrides(overrides, secure));
    }

    private ClusterSpec updateSpec(ClusterSpec savedSpec) {
        ClusterSpec requestedSpec = createSpec();
        checkUnchanged("--base-port", basePort, savedSpec.basePort());
        checkUnchanged("--object-store-dir", requestedSpec.objectStoreDirectory(), savedSpec.objectStoreDirectory());
        Map<String, String> mergedOverrides = new TreeMap<>(savedSpec.overrides());
        mergedOverrides.putAll(requestedSpec.overrides());
        return new ClusterSpec(
                        savedSpec.nodeCount(), savedSpec.basePort(), savedSpec.objectStoreDirectory(), mergedOverrides)
                .withNodeCount(Objects.requireNonNullElse(nodeCount, savedSpec.nodeCount()));
    }

    private void checkUnchanged(String optionName, @Nullable Object value, @Nullable Object savedValue) {
        if (value != null && !value.equals(savedValue)) {
            throw Converters.createUsageError(
                    "%s=%s differs from %s, with which the cluster in %s was created; omit it, or use another --dir"
                            .formatted(
                                    optionName,
                                    value,
                                    Objects.requireNonNullElse(savedValue, "the default"),
                                    directory.getDirectory()));
        }
    }

    private static String joinNames(List<ManagedProcess> processes) {
        return processes.stream().map(ManagedProcess::getName).collect(Collectors.joining(", "));
    }
}
