package io.tierstream.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LocalCluster} on free ports and in new directories, for one demo, benchmark or test.
 *
 * <p>{@link #close} or the shutdown of this JVM, as on Ctrl-C, kills its processes and deletes its data. If this JVM is
 * killed, the processes exit by themselves within seconds. Thread-safe.
 */
public final class TemporaryCluster implements AutoCloseable {
    private static final String DIRECTORY_PREFIX = "tierstream-";

    private final LocalCluster cluster;
    private boolean closed;

    private TemporaryCluster(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Starts a cluster in the system's temporary directory. */
    public static TemporaryCluster start(int nodeCount, Map<String, String> overrides) throws IOException {
        return start(Path.of(System.getProperty("java.io.tmpdir")), null, nodeCount, overrides);
    }

    /**
     * Starts a cluster in a new subdirectory of {@code parentDirectory}, and returns when appends work.
     *
     * @param objectStoreParentDirectory if not null, the emulator's data is in a new subdirectory of it
     * @param overrides settings for every node
     */
    public static TemporaryCluster start(
            Path parentDirectory,
            @Nullable Path objectStoreParentDirectory,
            int nodeCount,
            Map<String, String> overrides)
            throws IOException {
        Path objectStoreDirectory =
                objectStoreParentDirectory == null ? null : createSubdirectory(objectStoreParentDirectory);
        ClusterSpec spec = ClusterSpec.createOnFreePorts(nodeCount, objectStoreDirectory, overrides);
        var temporary = new TemporaryCluster(new LocalCluster(createSubdirectory(parentDirectory), spec, true));
        Runtime.getRuntime().addShutdownHook(new Thread(temporary::close, "cluster-cleanup"));
        try {
            temporary.cluster.start();
        } catch (IOException | RuntimeException exception) {
            temporary.close();
            throw exception;
        }
        return temporary;
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    /** Kills the processes and deletes the data. Idempotent. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        try {
            cluster.destroy();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Path createSubdirectory(Path parentDirectory) throws IOException {
        return Files.createTempDirectory(Files.createDirectories(parentDirectory), DIRECTORY_PREFIX);
    }
}
