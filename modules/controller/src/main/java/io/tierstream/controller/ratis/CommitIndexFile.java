package io.tierstream.controller.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;

/**
 * The index of the last entry that a single voter may have applied, which tells corruption of its log from a torn write.
 * The file holds the index and its complement, within one sector, so that a write is atomic. Its methods block.
 */
final class CommitIndexFile {
    static final String NAME = "commit-index";

    private static final int FILE_BYTES = 2 * Long.BYTES;

    private final Path file;
    private long savedIndex = Long.MIN_VALUE;

    CommitIndexFile(Path raftDirectory) {
        this.file = raftDirectory.resolve(NAME);
    }

    /** Returns no index if the file is missing or corrupt. */
    OptionalLong readIndex() throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        return content.remaining() >= FILE_BYTES && content.getLong(0) == ~content.getLong(Long.BYTES)
                ? OptionalLong.of(content.getLong(0))
                : OptionalLong.empty();
    }

    /** Makes {@code index} durable, unless this instance has saved a later one. */
    synchronized void saveIndex(long index) throws IOException {
        if (index > savedIndex) {
            byte[] content = ByteBuffer.allocate(FILE_BYTES)
                    .putLong(index)
                    .putLong(~index)
                    .array();
            Files.write(file, content, StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
            savedIndex = index;
        }
    }
}
