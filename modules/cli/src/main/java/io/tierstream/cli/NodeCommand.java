package io.tierstream.cli;

import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.server.NodeProcess;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierstream node}. */
@Command(
        name = "node",
        description = "Run one node in the foreground, until SIGTERM.",
        footer = {
            "%nThe settings are listed in docs/configuration.md.",
            "%nExample:",
            "  tierstream node --config /etc/tierstream/node.properties --set journal.capacity=64GiB"
        })
final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "A properties file of settings.")
    Path configFile;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Override a setting of the file.")
    List<String> overrides = new ArrayList<>();

    @Mixin
    ParentOption parent;

    @Override
    public Integer call() throws IOException {
        parent.haltOnParentExit();
        NodeConfig config = NodeConfig.load(configFile, overrides);
        CompletableFuture<?> warmUp = config.hasRole(NodeInfo.Role.STORE) && config.getValue(Settings.WARM_UP)
                ? NodeWarmUp.startInBackground()
                : CompletableFuture.completedFuture(null);
        try {
            NodeProcess.runUntilTerminated(config, warmUp);
        } catch (TierstreamException exception) {
            // The settings are valid, so a port or directory that cannot be opened is not a usage error.
            throw new IOException(exception.getMessage(), exception);
        }
        return ExitCode.OK;
    }
}
