package io.tierstream.cli;

import io.tierstream.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of every command that acts on a local cluster's directory. */
final class DirectoryOption {
    private static final String DEFAULT_DIRECTORY = ".tierstream";

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "The directory of the local cluster. Default: " + DEFAULT_DIRECTORY + ".")
    @Nullable
    Path directory;

    boolean isSpecified() {
        return directory != null;
    }

    Path getDirectory() {
        return Objects.requireNonNullElse(directory, Path.of(DEFAULT_DIRECTORY));
    }

    LocalCluster openCluster() throws IOException {
        return LocalCluster.openDirectory(getDirectory());
    }
}
