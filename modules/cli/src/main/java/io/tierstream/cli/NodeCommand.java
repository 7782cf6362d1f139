package io.tierstream.cli;

import io.tierstream.cli.output.ControlCharacters;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.JvmCheck;
import io.tierstream.server.DataDirectory;
import io.tierstream.server.NodeProcess;
import io.tierstream.server.SnappyLibrary;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierstream node}. */
@Command(
        name = "node",
        description = "Run one node in the foreground, until SIGTERM.",
        footer = {
            "%nTIERSTREAM_SET_JOURNAL_CAPACITY sets journal.capacity. Such a variable overrides the file, and --set both.",
            "%nExamples:",
            "  tierstream node --config node.properties --check",
            "  tierstream node --config /etc/tierstream/node.properties --set journal.capacity=64GiB"
        })
final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", description = "A properties file of settings.")
    @Nullable
    Path configFile;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Give one setting.")
    List<String> overrides = new ArrayList<>();

    @Option(
            names = "--check",
            description = "Validate the settings and the data directory's format, and exit. It changes nothing.")
    boolean checkOnly;

    @Option(names = "--list-settings", description = "Print every setting with its type and default, and exit.")
    boolean listSettings;

    @Mixin
    ParentOption parent;

    @Override
    public Integer call() throws IOException {
        if (listSettings) {
            System.out.print(Settings.formatReference());
            return ExitCode.OK;
        }
        JvmCheck.checkRunningJvm();
        parent.haltOnParentExit();
        NodeConfig config = NodeConfig.load(configFile, System.getenv(), overrides);
        if (checkOnly) {
            int formatVersion = DataDirectory.readFormatVersion(config.getValue(Settings.DATA_DIRECTORY));
            System.out.printf("The settings of node %d are valid.%n", config.getValue(Settings.NODE_ID));
            if (formatVersion > 0 && formatVersion < RecordCodec.MIN_VERSION) {
                System.out.printf(
                        "Its data has format.version=%d, and this release runs only beside nodes of version %d or later. Stop all nodes before you start it.%n",
                        formatVersion, RecordCodec.MIN_VERSION);
            }
            return ExitCode.OK;
        }
        System.setErr(ControlCharacters.escapeLines(System.err));
        SnappyLibrary.loadLibrary();
        CompletableFuture<?> warmUp = config.hasRole(NodeInfo.Role.STORE) && config.getValue(Settings.WARM_UP)
                ? NodeWarmUp.startInBackground(
                        config.getValue(Settings.KAFKA_PORT) > 0, config.getValue(Settings.TABLE_ENABLED))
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
