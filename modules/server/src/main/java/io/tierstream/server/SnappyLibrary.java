package io.tierstream.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/**
 * The native library of Snappy, which Kafka batches and Avro use. It extracts itself to a file with a new name, and deletes that
 * only at a normal exit, so every killed node would leave one behind.
 */
public final class SnappyLibrary {
    private static final String DIRECTORY_PROPERTY = "org.xerial.snappy.tempdir";

    private SnappyLibrary() {}

    /** Loads the library and deletes its file. A failure is ignored, since any use of Snappy reports it. */
    public static void loadLibrary() {
        String parent = System.getProperty(DIRECTORY_PROPERTY, System.getProperty("java.io.tmpdir"));
        try {
            Path directory = Files.createTempDirectory(Path.of(parent), "snappy");
            try {
                System.setProperty(DIRECTORY_PROPERTY, directory.toString());
                Snappy.maxCompressedLength(0);
            } finally {
                System.setProperty(DIRECTORY_PROPERTY, parent);
                deleteDirectory(directory);
            }
        } catch (IOException | SnappyError | LinkageError _) {
            // A node without Snappy serves everything else.
        }
    }

    private static void deleteDirectory(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        Files.delete(directory);
    }
}
