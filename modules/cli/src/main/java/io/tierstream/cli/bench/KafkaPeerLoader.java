package io.tierstream.cli.bench;

import io.tierstream.bench.scenario.KafkaBenchmark;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;

/** Runs the optional module {@code kafka-peer}, so that Kafka's jars are on the class path of no other command. */
public final class KafkaPeerLoader {
    private KafkaPeerLoader() {}

    /** Returns the directory of the module's jars, or throws if it has not been built. */
    public static Path findLibraryDirectory() throws IOException {
        Path directory = Path.of(System.getProperty("tierstream.launcher", "bin/tierstream"))
                .resolveSibling("../modules/kafka-peer/target/lib")
                .normalize();
        if (!Files.isDirectory(directory)) {
            throw new IOException(
                    "directory=%s does not exist; run bin/build-kafka-peer in a source checkout".formatted(directory));
        }
        return directory;
    }

    /** Loads the module. Kafka's clients find their classes through the calling thread's loader, which this replaces. */
    public static KafkaBenchmark loadBenchmark(Path libraryDirectory) throws IOException {
        List<URL> jars = new ArrayList<>();
        try (Stream<Path> files = Files.list(libraryDirectory)) {
            for (Path file : files.sorted().toList()) {
                jars.add(file.toUri().toURL());
            }
        }
        var loader = new URLClassLoader(jars.toArray(URL[]::new), KafkaBenchmark.class.getClassLoader());
        Thread.currentThread().setContextClassLoader(loader);
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        return ServiceLoader.load(KafkaBenchmark.class, loader)
                .findFirst()
                .orElseThrow(() -> new IOException(
                        "directory=%s is incomplete; run bin/build-kafka-peer".formatted(libraryDirectory)));
    }
}
