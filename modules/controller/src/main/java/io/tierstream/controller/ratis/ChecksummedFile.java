package io.tierstream.controller.ratis;

import io.tierstream.protocol.codec.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A small file that ends with the CRC32C of its content, and is replaced atomically. Its methods block. */
public record ChecksummedFile(Path path) {
    /** Returns null if the file is missing or corrupt. */
    public byte @Nullable [] readContent() throws IOException {
        byte[] stored = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
        byte[] content = Arrays.copyOf(stored, Math.max(0, stored.length - Integer.BYTES));
        return Arrays.equals(stored, appendChecksum(content)) ? content : null;
    }

    public void writeContent(byte[] content) throws IOException {
        RaftDirectory.replaceFile(path, appendChecksum(content));
    }

    private static byte[] appendChecksum(byte[] content) {
        return ByteBuffer.allocate(content.length + Integer.BYTES)
                .put(content)
                .putInt(Checksums.computeChecksum(content))
                .array();
    }
}
