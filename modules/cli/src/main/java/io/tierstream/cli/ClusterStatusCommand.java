package io.tierstream.cli;

import io.tierstream.cli.cluster.ClusterProbe;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierstream cluster status}: collects whatever the processes and the controller can still report. */
@Command(
        name = "status",
        description = "Show the nodes of a cluster, also when some or all are down.",
        footer = {
            "%nExamples:",
            "  tierstream cluster status",
            "  tierstream cluster status --endpoints node1.example.com:7400 --json"
        })
final class ClusterStatusCommand implements Callable<Integer> {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(3);

    @Mixin
    DirectoryOption directory;

    @Mixin
    ConnectionOptions connection;

    @Option(names = "--json", description = "Print one JSON object.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        ClusterReport report = createReport(ClusterTarget.resolveOptions(directory, connection));
        if (json) {
            report.printJson();
        } else {
            report.printText();
        }
        return ExitCode.OK;
    }

    private ClusterReport createReport(ClusterTarget target) throws IOException {
        Duration timeout = Objects.requireNonNullElse(connection.requestTimeout, DEFAULT_TIMEOUT);
        LocalCluster cluster = target.localCluster();
        if (cluster != null && !isAnyNodeRunning(cluster)) {
            // Another cluster may have these ports now.
            return new ClusterReport(target, null, null, List.of());
        }
        try (var probe = new ClusterProbe(target.endpoints(), connection.findCredentials())) {
            // The status comes first: voters that restarted without a quorum have no view, but say what they await.
            ClusterStatus status = probe.fetchStatus(timeout).orElse(null);
            ClusterView view =
                    status != null ? status.view() : probe.fetchView(timeout).orElse(null);
            // A secured node refuses clients while it reaches no other node.
            List<String> failures = view == null && connection.findCredentials() != null
                    ? probe.listEndpointFailures(timeout)
                    : List.of();
            if (view == null && cluster == null) {
                throw failures.isEmpty()
                        ? ConnectionOptions.createUnreachableError(target.endpoints(), timeout)
                        : new TierstreamException(
                                ErrorCode.UNAVAILABLE,
                                "no node at endpoints=%s returned the status: %s"
                                        .formatted(target.endpoints(), String.join("; ", failures)));
            }
            return new ClusterReport(target, view, status, failures);
        }
    }

    private static boolean isAnyNodeRunning(LocalCluster cluster) throws IOException {
        for (int nodeId : cluster.getSpec().getNodeIds()) {
            if (cluster.getNode(nodeId).isRunning()) {
                return true;
            }
        }
        return false;
    }
}
