package io.tierstream.compression;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.lwjgl.system.Configuration;
import org.lwjgl.util.zstd.Zstd;

/** Loads LWJGL's build of zstd, which exports the functions that take sequences. That of zstd-jni does not. Thread-safe. */
final class SequenceLibrary {
    private static boolean loaded;

    private SequenceLibrary() {}

    /** LWJGL's default directory has a predictable name, and processes that start together would replace each other's files in it. */
    static synchronized void loadLibrary() {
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
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot extract zstd to java.io.tmpdir=" + System.getProperty("java.io.tmpdir"), exception);
        }
    }
}
