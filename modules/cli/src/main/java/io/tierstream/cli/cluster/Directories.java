package io.tierstream.cli.cluster;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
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
    public static void writeProperties(Path file, Map<String, String> values, String comment) throws IOException {
        var properties = new Properties();
        properties.putAll(values);
        Files.createDirectories(file.getParent());
        var text = new StringWriter();
        properties.store(text, comment);
        writeAtomically(file, text.toString());
    }

    /** Replaces {@code file}, or the file that it links to, with {@code text} in UTF-8. This is atomic also in a power loss. */
    public static void writeAtomically(Path file, String text) throws IOException {
        Path target = file;
        if (Files.exists(file)) {
            if (!Files.isRegularFile(file)) {
                throw new FileSystemException(file.toString(), null, "not a regular file");
            }
            target = file.toRealPath();
        }
        Path temporaryFile = target.resolveSibling(target.getFileName() + ".tmp");
        Files.writeString(
                temporaryFile,
                text,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
    }
}
