package io.tierstream.iceberg;

import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.protocolserver.runtime.ObjectTail;
import java.util.function.BiFunction;

/** Reads the footers of chunks within the {@link TableMemory}. */
final class FooterReader {
    /** Covers the footer of about 80 slices. */
    private static final int TAIL_BYTES = 64 << 10;

    private FooterReader() {}

    /** Returns the result of {@code reader}, which gets the size of the chunk too, and must not retain the footer. */
    static <T> T readFooter(
            BlockingBucket bucket,
            TableMemory.Reservation memory,
            String key,
            BiFunction<Long, ChunkMetadata, T> reader) {
        ObjectTail tail = bucket.readTail(key, TAIL_BYTES);
        long sizeBytes = tail.sizeBytes();
        int footerBytes = ChunkMetadata.getFooterLength(key, tail.content());
        return footerBytes <= tail.content().readableBytes()
                ? reader.apply(sizeBytes, ChunkMetadata.decodeFooter(key, tail.content()))
                : memory.runWithFooter(
                        footerBytes,
                        () -> reader.apply(
                                sizeBytes,
                                ChunkMetadata.decodeFooter(
                                        key, bucket.readRange(key, sizeBytes - footerBytes, footerBytes))));
    }
}
