package io.tierstream.cli;

import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.client.TierstreamClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tierstream cluster}, and those of its subcommands that need no class of their own. */
@Command(
        name = "cluster",
        description = "Start, inspect and stop a cluster.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ClusterStartCommand.class, ClusterStatusCommand.class})
final class ClusterCommand {
    @Command(name = "stop", description = "Stop the processes of a local cluster, and keep its data.")
    void stopCluster(@Mixin DirectoryOption directory) throws IOException {
        LocalCluster cluster = directory.openCluster();
        cluster.stop();
        System.out.printf("Stopped the cluster. Its data remains in %s.%n", cluster.getDirectory());
    }

    @Command(
            name = "declare-lost",
            description = "Declare that the data of a node that is down will never return.",
            footer = {
                "%nRecovery then stops waiting for the node. Use this only when `cluster status` asks for it: events",
                "of which the node held the only remaining copy are lost.",
                "%nExample:",
                "  tierstream cluster declare-lost 3"
            })
    void declareNodeLost(
            @Parameters(paramLabel = "NODE_ID", description = "The id that `cluster status` shows.") int nodeId,
            @Mixin DirectoryOption directory,
            @Mixin ConnectionOptions connection)
            throws IOException {
        connection.endpoints =
                ClusterTarget.resolveOptions(directory, connection).endpoints();
        try (TierstreamClient client = connection.connectClient()) {
            client.getAdmin().declareNodeLost(nodeId);
        }
        System.out.printf("Declared node %d lost.%n", nodeId);
    }
}
