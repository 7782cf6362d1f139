package io.tierstream.checker.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flips bits in the files of a stopped node. */
final class DiskCorruption {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskCorruption.class);

    private DiskCorruption() {}

    /** Changes about half of the files below {@code directory}, or an eighth, since one kind of damage can hide another. */
    static void corruptFiles(Path directory, Random random) {
        double probability = random.nextBoolean() ? 0.5 : 0.125;
        try (Stream<Path> files = Files.walk(directory)) {
            List<String> changes = new ArrayList<>();
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                if (random.nextDouble() < probability) {
                    changes.add(flipBits(file, random));
                }
            }
            LOGGER.info("Flipped bits at {}", changes);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Flips one bit for each MiB before the trailing zeros, which are unused space. Returns the name and offsets. */
    private static String flipBits(Path file, Random random) throws IOException {
        byte[] content = Files.readAllBytes(file);
        int usedLength = content.length;
        while (usedLength > 0 && content[usedLength - 1] == 0) {
            usedLength--;
        }
        int[] offsets = new int[Math.ceilDiv(usedLength, 1 << 20)];
        try (var output = new RandomAccessFile(file.toFile(), "rw")) {
            for (int index = 0; index < offsets.length; index++) {
                offsets[index] = random.nextInt(usedLength);
                output.seek(offsets[index]);
                output.write(content[offsets[index]] ^ (1 << random.nextInt(Byte.SIZE)));
            }
        }
        return file.getFileName() + Arrays.toString(offsets);
    }
}
