package io.tierstream.cli;

import io.tierstream.cli.cluster.ClusterProbe;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.client.Admin;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierstream cluster}, and those of its subcommands that need no class of their own. */
@Command(
        name = "cluster",
        description = "Start, inspect, change and stop a cluster.",
        synopsisSubcommandLabel = "COMMAND",
        addMethodSubcommands = false,
        subcommands = {ClusterStartCommand.class, ClusterStatusCommand.class, ClusterDrainCommand.class})
final class ClusterCommand {
    @Command(
            name = "stop",
            description = "Stop the processes of a local cluster, and keep its data.",
            footer = {"%nExample:", "  tierstream cluster stop --dir .tierstream"})
    void stopCluster(@Mixin DirectoryOption directory) throws IOException {
        LocalCluster cluster = directory.openCluster();
        cluster.stop();
        System.out.printf("Stopped the cluster. Its data remains in %s.%n", cluster.getDirectory());
    }

    @Command(
            name = "declare-lost",
            description = "Declare that the data of a node that is down will never return.",
            footer = {
                "%nRecovery then stops waiting for the node, and it is no voter until it returns. The command is",
                "refused if a majority of the voters would be lost or empty; see `tierstream tier-journals`.",
                "%nExample:",
                "  tierstream cluster declare-lost 3"
            })
    void declareNodeLost(
            @Parameters(paramLabel = "NODE_ID", description = "The id that `cluster status` shows.") int nodeId,
            @Mixin DirectoryOption directory,
            @Mixin ConnectionOptions connection)
            throws IOException {
        // The client waits for its connect timeout while no node has a view, which is when voters wait for this
        // command.
        try (var probe = new ClusterProbe(
                ClusterTarget.resolveOptions(directory, connection).endpoints(), connection.findCredentials())) {
            probe.declareNodeLost(
                    nodeId,
                    Objects.requireNonNullElse(connection.requestTimeout, ConnectionOptions.DEFAULT_REQUEST_TIMEOUT));
        }
        System.out.printf("Declared node %d lost.%n", nodeId);
    }

    @Command(
            name = "remove",
            description = "Forget a node that is drained and stopped, or declared lost.",
            footer = {
                "%nA removed node that is started again joins as a new one.",
                "%nExample:",
                "  tierstream cluster remove 4"
            })
    void removeNode(
            @Parameters(paramLabel = "NODE_ID", description = "The id that `cluster status` shows.") int nodeId,
            @Mixin DirectoryOption directory,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (TierstreamClient client = ClusterTarget.connectClient(directory, connection)) {
            // The controller cannot tell an unknown node from a repeated request.
            if (client.getAdmin().getClusterStatus().view().findMember(nodeId) == null) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "nodeId=%d is not a member of the cluster: it is already removed, or the id is wrong"
                                .formatted(nodeId));
            }
            client.getAdmin().removeNode(nodeId);
        }
        System.out.printf("Removed node %d.%n", nodeId);
    }

    @Command(
            name = "confirm-clocks",
            description = "Confirm that the nodes' clocks are right after a jump, or if they disagree at a start.",
            footer = {
                "%nAppend times then follow the clocks of most nodes. Nothing expires earlier. Use this when",
                "`cluster status` asks for it. It is refused if this machine's clock disagrees with them.",
                "%nExample:",
                "  tierstream cluster confirm-clocks"
            })
    void confirmClocks(@Mixin DirectoryOption directory, @Mixin ConnectionOptions connection) throws IOException {
        try (TierstreamClient client = ClusterTarget.connectClient(directory, connection)) {
            client.getAdmin().confirmClocks();
        }
        System.out.println("The cluster time follows the nodes' clocks.");
    }

    @Command(
            name = "finalize-upgrade",
            description = "Enable the features of the release to which all nodes have been upgraded.",
            footer = {
                "%nUntil then, any node can go back to the previous release. Afterwards, none can.",
                "%nExample:",
                "  tierstream cluster finalize-upgrade"
            })
    void finalizeUpgrade(@Mixin DirectoryOption directory, @Mixin ConnectionOptions connection) throws IOException {
        try (TierstreamClient client = ClusterTarget.connectClient(directory, connection)) {
            client.getAdmin().finalizeUpgrade();
            System.out.printf(
                    "The feature level is %d.%n",
                    client.getAdmin().getClusterStatus().view().featureLevel());
        }
    }

    @Command(
            name = "change-voters",
            description = "Add, remove or replace controller voters.",
            footer = {
                "%nAn added node must be up, with its own entry in its controller.voters setting.",
                "%nExamples:",
                "  tierstream cluster change-voters --add 4,5",
                "  tierstream cluster change-voters --remove 3 --add 4"
            })
    void changeVoters(
            @Option(names = "--add", split = ",", paramLabel = "NODE_ID", description = "Nodes that become voters.")
                    @Nullable
                    List<Integer> addedIds,
            @Option(
                            names = "--remove",
                            split = ",",
                            paramLabel = "NODE_ID",
                            description = "Voters that become plain nodes.")
                    @Nullable
                    List<Integer> removedIds,
            @Mixin DirectoryOption directory,
            @Mixin ConnectionOptions connection)
            throws IOException {
        if (addedIds == null && removedIds == null) {
            throw Converters.createUsageError("--add or --remove is required");
        }
        try (TierstreamClient client = ClusterTarget.connectClient(directory, connection)) {
            Admin admin = client.getAdmin();
            admin.changeVoters(
                    Objects.requireNonNullElse(addedIds, List.of()), Objects.requireNonNullElse(removedIds, List.of()));
            System.out.printf(
                    "The controller voters are %s.%n",
                    admin.getClusterStatus().view().voterIds());
        }
    }
}
