package io.tierstream.controller.ratis;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds space for a voter's log, because Ratis creates new files for each term and segment. It is released only
 * as far as the log needs it, since another program may take what is free. Thread-safe.
 */
public final class SpaceReserve {
    private static final Logger LOG = LoggerFactory.getLogger(SpaceReserve.class);
    private static final long TARGET_BYTES = 32 << 20;
    private static final int STEP_BYTES = 4 << 20;

    /** The reserve grows only while this much is free, so it never fills the file system itself. */
    private static final long MIN_FREE_BYTES_FOR_GROWTH = 64 << 20;

    private final Path directory;
    private final Path file;

    public SpaceReserve(Path directory) {
        this.directory = directory;
        this.file = directory.resolve("space-reserve");
    }

    public long getReservedBytes() {
        return file.toFile().length();
    }

    /** Grows the file to its target size, as far as there is space. */
    synchronized void refillSpace() {
        try {
            while (getReservedBytes() < TARGET_BYTES
                    && directory.toFile().getUsableSpace() >= MIN_FREE_BYTES_FOR_GROWTH) {
                Files.write(file, new byte[STEP_BYTES], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            }
        } catch (IOException exception) {
            LOG.debug("Cannot extend file={}", file, exception);
        }
    }

    /** Shrinks the file by one step, unless it is empty. */
    synchronized void releaseSpace() throws IOException {
        if (getReservedBytes() > 0) {
            try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(Math.max(0, channel.size() - STEP_BYTES));
            }
        }
    }
}
