package io.tierstream.compression;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.lwjgl.system.Configuration;
import org.lwjgl.util.zstd.Zstd;

/** Loads LWJGL's build of zstd, which exports the functions that take sequences. That of zstd-jni does not. Thread-safe. */
public final class SequenceLibrary {
    private static boolean loaded;

    private SequenceLibrary() {}

    /**
     * Does nothing after its first success. It extracts the library to a private directory, since LWJGL's own has a predictable name, and
     * processes that start together would replace each other's files there.
     */
    public static synchronized void loadLibrary() {
        if (loaded) {
            return;
        }
        try {
            Path directory = Files.createTempDirectory("tierstream-zstd");
            try {
                Configuration.SHARED_LIBRARY_EXTRACT_PATH.set(directory.toString());
                Configuration.MEMORY_ALLOCATOR.set("system");
                loaded = Zstd.ZSTD_versionNumber() > 0;
            } finally {
                try (Stream<Path> paths = Files.walk(directory)) {
                    for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                        Files.delete(path);
                    }
                }
            }
        } catch (IOException | LinkageError failure) {
            throw new IllegalStateException(
                    "cannot load LWJGL's zstd library through java.io.tmpdir=%s: %s"
                            .formatted(System.getProperty("java.io.tmpdir"), failure),
                    failure);
        }
    }
}
