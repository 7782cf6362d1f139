package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Joins whole chunks under a new footer, from their footers alone. The new chunk is the added ranges in order, followed by
 * {@link #encodeFooter}. Each slice keeps its bytes and its checksum. Not thread-safe.
 */
public final class ChunkConcatenation {
    private static final int MAGIC_CHECKSUM = Checksums.computeChecksum(Unpooled.copyInt(ChunkFormat.PARQUET_MAGIC));

    private final String objectKey;
    private final List<Slice> slices = new ArrayList<>();
    private ChunkFooter footer = new ChunkFooter(List.of());
    private long fileOffset = Integer.BYTES;

    /** The bytes of a source that the new chunk has, and their CRC32C. */
    public record SourceRange(long offset, int length, int checksum) {}

    public ChunkConcatenation(String objectKey) {
        this.objectKey = objectKey;
    }

    /**
     * Adds the chunk that has exactly {@code sourceSlices}, in stored order. {@code tail} ends with its footer.
     *
     * @return null, without adding the chunk, if its columns differ from those of the first
     * @throws TierstreamException with {@code DATA_CORRUPT} if the footer is damaged or lists other slices
     */
    public @Nullable SourceRange addChunk(List<Slice> sourceSlices, ByteBuf tail) {
        String sourceKey = sourceSlices.get(0).objectKey();
        ChunkMetadata source = ChunkMetadata.decodeFooter(sourceKey, tail);
        if (slices.isEmpty()) {
            footer = new ChunkFooter(source.getSchema());
        } else if (!footer.getSchema().equals(source.getSchema())) {
            return null;
        }
        List<RowGroup> groups = source.getRowGroups();
        if (groups.size() != sourceSlices.size()) {
            throw ChunkMetadata.createCorruptionError(
                    sourceKey, "rowGroupCount=%d, expected %d".formatted(groups.size(), sourceSlices.size()), null);
        }
        // The first chunk also supplies the magic number.
        int startOffset = slices.isEmpty() ? 0 : Integer.BYTES;
        int checksum = slices.isEmpty() ? MAGIC_CHECKSUM : 0;
        long shiftBytes = fileOffset - Integer.BYTES;
        for (int index = 0; index < groups.size(); index++) {
            Slice slice = sourceSlices.get(index);
            if (slice.byteOffset() + shiftBytes != fileOffset
                    || groups.get(index).getNum_rows() != slice.eventCount()) {
                throw ChunkMetadata.createCorruptionError(
                        sourceKey, "the row group with index=%d does not match %s".formatted(index, slice), null);
            }
            footer.addMovedRowGroup(groups.get(index), shiftBytes);
            slices.add(slice.withLocation(objectKey, fileOffset));
            checksum = Checksums.combineChecksums(checksum, slice.checksum(), slice.byteLength());
            fileOffset += slice.byteLength();
        }
        return new SourceRange(startOffset, Math.toIntExact(fileOffset - shiftBytes - startOffset), checksum);
    }

    /** Returns the slices of the added chunks, in order, with their locations in the new one. */
    public List<Slice> getSlices() {
        return List.copyOf(slices);
    }

    public byte[] encodeFooter() {
        return ByteBufUtil.getBytes(footer.encodeFooter());
    }
}
