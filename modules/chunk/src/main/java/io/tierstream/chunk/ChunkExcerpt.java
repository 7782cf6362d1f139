package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;

/** A Parquet file for SQL engines with copies of some row groups of a chunk. It has no slices that a stream reader could decode. */
public final class ChunkExcerpt {
    /** An excerpt is in memory while it is copied. */
    private static final int FULL_BYTES = 8 << 20;

    private final List<Range> ranges;
    private final byte[] footer;

    private record Range(long startOffset, long endOffset) {
        int getLength() {
            return Math.toIntExact(endOffset - startOffset);
        }
    }

    private ChunkExcerpt(List<Range> ranges, byte[] footer) {
        this.ranges = ranges;
        this.footer = footer;
    }

    /** Returns files that together have the slices with {@code sliceIndexes}. It modifies {@code chunk}, which must then be discarded. */
    public static List<ChunkExcerpt> planExcerpts(ChunkMetadata chunk, BitSet sliceIndexes) {
        List<ChunkExcerpt> excerpts = new ArrayList<>();
        for (int index = sliceIndexes.nextSetBit(0); index >= 0; ) {
            var footer = new ChunkFooter(chunk.getSchema());
            List<Range> ranges = new ArrayList<>();
            long fileOffset = Integer.BYTES;
            for (; index >= 0 && fileOffset < FULL_BYTES; index = sliceIndexes.nextSetBit(index + 1)) {
                RowGroup group = chunk.getRowGroups().get(index);
                long endOffset = computeEndOffset(group);
                var range = new Range(group.getFile_offset(), endOffset);
                // Adjacent slices share a request, which includes the few bytes between them.
                if (!ranges.isEmpty() && sliceIndexes.get(index - 1)) {
                    Range previous = ranges.remove(ranges.size() - 1);
                    fileOffset -= previous.getLength();
                    range = new Range(previous.startOffset, endOffset);
                }
                ranges.add(range);
                footer.addMovedRowGroup(group, fileOffset - range.startOffset);
                fileOffset += range.getLength();
            }
            excerpts.add(new ChunkExcerpt(ranges, ByteBufUtil.getBytes(footer.encodeFooter())));
        }
        return excerpts;
    }

    public int getLength() {
        return Integer.BYTES + ranges.stream().mapToInt(Range::getLength).sum() + footer.length;
    }

    /** Returns the whole file. {@code reader} reads the chunk. */
    public byte[] copyContent(ChunkMetadata.RangeReader reader) {
        byte[] content = new byte[getLength()];
        ByteBuf output = Unpooled.wrappedBuffer(content).clear().writeInt(ChunkFormat.PARQUET_MAGIC);
        ranges.forEach(range -> output.writeBytes(reader.readRange(range.startOffset, range.getLength())));
        output.writeBytes(footer);
        return content;
    }

    private static long computeEndOffset(RowGroup group) {
        List<ColumnChunk> columns = group.getColumns();
        ColumnMetaData last = columns.get(columns.size() - 1).getMeta_data();
        long startOffset =
                last.isSetDictionary_page_offset() ? last.getDictionary_page_offset() : last.getData_page_offset();
        return startOffset + last.getTotal_compressed_size();
    }
}
