package io.tierstream.cli.cluster;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;

/** File operations on a local cluster's directory. */
public final class Directories {
    private Directories() {}

    /** Deletes {@code directory} and its contents, if it exists. Does not follow symbolic links. */
    public static void deleteRecursively(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        }
    }

    /** Copies {@code source} and its contents to {@code target}, which must not exist. */
    public static void copyRecursively(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    /** Replaces {@code file} atomically with a UTF-8 properties file, and creates its directory. */
    static void writeProperties(Path file, Map<String, String> values, String comment) throws IOException {
        var properties = new Properties();
        properties.putAll(values);
        Files.createDirectories(file.getParent());
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try (Writer writer = Files.newBufferedWriter(temporaryFile)) {
            properties.store(writer, comment);
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
