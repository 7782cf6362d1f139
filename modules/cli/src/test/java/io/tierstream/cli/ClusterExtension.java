package io.tierstream.cli;

import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.TierstreamClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * One cluster of node processes for all tests of a class, on reserved ports and in a new directory.
 *
 * <pre>{@code
 * @RegisterExtension
 * static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of());
 * }</pre>
 */
final class ClusterExtension implements BeforeAllCallback, AfterAllCallback {
    private final int nodeCount;
    /** The warm-up would double the CPU time of each start. The tests of the benchmarks, the demo and the release run it. */
    private final Map<String, String> settings =
            new HashMap<>(Map.of("journal.capacity", "256MiB", "store.warm-up", "false"));

    private TemporaryCluster temporaryCluster;
    private TierstreamClient client;
    private CommandRunner commands;

    ClusterExtension(int nodeCount, Map<String, String> overrides) {
        this.nodeCount = nodeCount;
        settings.putAll(overrides);
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        temporaryCluster = TemporaryCluster.start(nodeCount, settings);
        String endpoints = getCluster().getEndpoints();
        client = TierstreamClient.connect(endpoints);
        commands = new CommandRunner(
                Files.createDirectory(getCluster().getDirectory().resolve("work")), endpoints);
    }

    @Override
    public void afterAll(ExtensionContext context) {
        if (client != null) {
            client.close();
        }
        if (temporaryCluster != null) {
            temporaryCluster.close();
        }
    }

    LocalCluster getCluster() {
        return temporaryCluster.getCluster();
    }

    TierstreamClient getClient() {
        return client;
    }

    /** Returns a runner whose commands connect to this cluster. */
    CommandRunner getCommands() {
        return commands;
    }

    /** Returns the working directory of {@link #getCommands}, which is deleted with the cluster. */
    Path getWorkingDirectory() {
        return commands.workingDirectory();
    }
}
