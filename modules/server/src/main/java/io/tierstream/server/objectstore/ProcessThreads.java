package io.tierstream.server.objectstore;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds threads of this process in {@code /proc}, which also has those of the JVM that have no {@link Thread}. */
final class ProcessThreads {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessThreads.class);

    private ProcessThreads() {}

    /** Returns the kernel's ids of the threads whose names start with one of {@code namePrefixes}, or none without {@code /proc}. */
    static List<Integer> findThreadIds(String... namePrefixes) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.filter(thread -> Stream.of(namePrefixes).anyMatch(readName(thread)::startsWith))
                    .map(thread -> Integer.valueOf(thread.getFileName().toString()))
                    .toList();
        } catch (IOException | UncheckedIOException exception) {
            LOGGER.debug("Cannot list the threads of this process", exception);
            return List.of();
        }
    }

    private static String readName(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException exception) {
            return ""; // The thread has ended.
        }
    }
}
