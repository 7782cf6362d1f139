package io.tierstream.iceberg;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.ChunkMetadata;
import java.util.function.Function;

/** Reads the footers of chunks within the {@link TableMemory}. */
final class FooterReader {
    /** Covers the footer of about 80 slices. */
    private static final int TAIL_BYTES = 64 << 10;

    private FooterReader() {}

    /** Returns the result of {@code reader}, which must not retain the footer. */
    static <T> T readFooter(
            BlockingBucket bucket,
            TableMemory.Reservation memory,
            String key,
            long sizeBytes,
            Function<ChunkMetadata, T> reader) {
        int tailBytes = (int) Math.min(sizeBytes, TAIL_BYTES);
        ByteBuf tail = bucket.readRange(key, sizeBytes - tailBytes, tailBytes);
        int footerBytes = ChunkMetadata.getFooterLength(key, tail);
        return footerBytes <= tailBytes
                ? reader.apply(ChunkMetadata.decodeFooter(key, tail))
                : memory.runWithFooter(
                        footerBytes,
                        () -> reader.apply(ChunkMetadata.decodeFooter(
                                key, bucket.readRange(key, sizeBytes - footerBytes, footerBytes))));
    }
}
