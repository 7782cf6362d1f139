package io.tierstream.cli;

import io.tierstream.cli.cluster.ClusterProbe;
import io.tierstream.cli.cluster.Polling;
import io.tierstream.client.Admin;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.Drain;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierstream cluster drain}: requests or cancels a drain, and follows its progress. */
@Command(
        name = "drain",
        description = "Move a node's containers and journal data to other nodes, and wait until it can be stopped.",
        footer = {
            "%nThe drain continues if this command is interrupted, and outlasts restarts of the node.",
            "%nExamples:",
            "  tierstream cluster drain 4",
            "  tierstream cluster drain --cancel 4"
        })
final class ClusterDrainCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    @Parameters(paramLabel = "NODE_ID", description = "The id that `cluster status` shows.")
    int nodeId;

    @Option(names = "--cancel", description = "Return the node to service.")
    boolean cancel;

    @Mixin
    DirectoryOption directory;

    @Mixin
    ConnectionOptions connection;

    @Override
    public Integer call() throws IOException {
        try (TierstreamClient client = ClusterTarget.connectClient(directory, connection)) {
            Admin admin = client.getAdmin();
            if (cancel) {
                admin.cancelDrain(nodeId);
                System.out.printf("Node %d is not draining.%n", nodeId);
                return ExitCode.OK;
            }
            admin.drainNode(nodeId);
            if (waitUntilDrained(admin).view().voterIds().contains(nodeId)) {
                System.out.printf(
                        "Node %d is drained, but is still a controller voter. Before stopping it for good, run: tierstream cluster change-voters --remove %d [--add NODE_ID]%n",
                        nodeId, nodeId);
            } else {
                System.out.printf("Node %d is drained and can be stopped.%n", nodeId);
            }
        }
        return ExitCode.OK;
    }

    private ClusterStatus waitUntilDrained(Admin admin) {
        String printedCondition = "";
        while (true) {
            ClusterStatus status = admin.getClusterStatus();
            String awaited =
                    ClusterProbe.hasLeader(status) ? getDrain(status).awaited() : "the controller: " + status.awaited();
            if (awaited.isEmpty()) {
                return status;
            }
            if (!awaited.equals(printedCondition)) {
                printedCondition = awaited;
                System.err.println("Waiting for " + awaited);
            }
            Polling.sleepFor(POLL_INTERVAL);
        }
    }

    private Drain getDrain(ClusterStatus status) {
        return ClusterProbe.findDrain(status, nodeId)
                .orElseThrow(() -> new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "the drain of nodeId=%d was cancelled, or the node was removed".formatted(nodeId)));
    }
}
