package io.tierstream.chunk;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Limits;
import java.io.IOException;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * Reads the consecutive pages of one slice. It skips page CRCs, because the slice checksum covers the same bytes. It owns
 * native memory until it is closed. Not thread-safe.
 */
final class PageReader implements AutoCloseable {
    /** Every row and every header occupies at least this much of a {@link SliceInput}. */
    private static final int MIN_ENTRY_BYTES = Short.BYTES + Integer.BYTES;

    static final int MAX_ENTRY_COUNT = SliceInput.MAX_RECORD_BYTES / MIN_ENTRY_BYTES;

    /**
     * A data page.
     *
     * @param valueCount the number of entries that are not null
     * @param body the encoded values: a view of the input, or a heap buffer if the page was compressed
     */
    record Page(byte[] repetitionLevels, byte[] definitionLevels, int rowCount, int valueCount, ByteBuf body) {
        /** Reads one delta-encoded integer for each value. */
        long[] readIntegers() {
            return valueCount == 0 ? new long[0] : DeltaEncoding.readValues(body, valueCount);
        }
    }

    private final ByteBuf input;
    private @Nullable TCompactProtocol protocol;
    private @Nullable ZstdDecompressCtx context;
    private byte[] compressedBody = {};
    private byte[] body = {};

    // What the rest of the slice may expand to.
    private int remainingBodyBytes = Limits.MAX_FRAME_BYTES;
    private int remainingEntryCount =
            MAX_ENTRY_COUNT * ParquetSchema.BUILT_IN.columns().size();

    /** Advances the reader index of {@code input}. */
    PageReader(ByteBuf input) {
        this.input = input;
    }

    /** Skips a page and returns its header. */
    PageHeader skipPage() throws IOException {
        PageHeader header = readHeader();
        input.skipBytes(header.getCompressed_page_size());
        return header;
    }

    /** Reads the next page if it is a dictionary, which must be compressed. The result is valid until the next call. */
    @Nullable
    ByteBuf tryReadDictionaryPage() throws IOException {
        int startIndex = input.readerIndex();
        PageHeader header = readHeader();
        if (!header.isSetDictionary_page_header()) {
            input.readerIndex(startIndex);
            return null;
        }
        return decompressBody(
                input.readSlice(header.getCompressed_page_size()),
                reserveBodyBytes(header.getUncompressed_page_size()));
    }

    /** Reads the next page of {@code column}, which has {@code remainingRowCount} rows left. Its body is valid until the next call. */
    Page readDataPage(Column column, int remainingRowCount) throws IOException {
        return readDataPage(column, column.encoding(), remainingRowCount);
    }

    Page readDataPage(Column column, Encoding encoding, int remainingRowCount) throws IOException {
        PageHeader header = readHeader();
        DataPageHeaderV2 dataHeader = header.getData_page_header_v2();
        if (dataHeader == null) {
            throw new IllegalArgumentException(
                    "page of column=%s has type=%s and no data page header".formatted(column, header.getType()));
        }
        ByteBuf stored = input.readSlice(header.getCompressed_page_size());
        int entryCount = SliceChecks.checkRange("num_values", dataHeader.getNum_values(), 1, remainingEntryCount);
        remainingEntryCount -= entryCount;
        byte[] repetitionLevels = LevelEncoding.readLevels(stored, entryCount, column.maxRepetitionLevel());
        byte[] definitionLevels = LevelEncoding.readLevels(stored, entryCount, column.maxDefinitionLevel());
        SliceChecks.checkEqual("first repetition level", repetitionLevels[0], 0);
        int rowCount = LevelEncoding.countLevel(repetitionLevels, 0, entryCount, 0);
        SliceChecks.checkRange("page row count", rowCount, 1, remainingRowCount);
        int valueCount = LevelEncoding.countLevel(definitionLevels, 0, entryCount, column.maxDefinitionLevel());
        SliceChecks.checkEqual("num_nulls", dataHeader.getNum_nulls(), (long) entryCount - valueCount);
        Encoding expectedEncoding = valueCount == 0 ? Encoding.PLAIN : encoding;
        if (dataHeader.getEncoding() != expectedEncoding) {
            throw new IllegalArgumentException("page of column=%s has encoding=%s, expected %s"
                    .formatted(column, dataHeader.getEncoding(), expectedEncoding));
        }
        int bodyLength = reserveBodyBytes((long) header.getUncompressed_page_size() - stored.readerIndex());
        ByteBuf pageBody = dataHeader.isIs_compressed() ? decompressBody(stored, bodyLength) : stored;
        SliceChecks.checkEqual("page body length", pageBody.readableBytes(), bodyLength);
        return new Page(repetitionLevels, definitionLevels, rowCount, valueCount, pageBody);
    }

    @Override
    public void close() {
        if (context != null) {
            context.close();
        }
    }

    private int reserveBodyBytes(long length) {
        int bodyLength = SliceChecks.checkRange("page body length", length, 0, remainingBodyBytes);
        remainingBodyBytes -= bodyLength;
        return bodyLength;
    }

    /** Parquet's own method builds a protocol and formats an unused message for each header, which dominates a small slice. */
    private PageHeader readHeader() throws IOException {
        try {
            if (protocol == null) {
                protocol = new TCompactProtocol(new TIOStreamTransport(new ByteBufInputStream(input)));
            }
            var header = new PageHeader();
            header.read(protocol);
            SliceChecks.checkRange("compressed_page_size", header.getCompressed_page_size(), 0, input.readableBytes());
            return header;
        } catch (TException | RuntimeException exception) {
            // The library reports some malformed headers with unchecked exceptions.
            throw new IOException("malformed page header: " + exception.getMessage(), exception);
        }
    }

    private ByteBuf decompressBody(ByteBuf stored, int bodyLength) {
        if (context == null) {
            context = new ZstdDecompressCtx();
        }
        int storedLength = stored.readableBytes();
        compressedBody = ensureLength(compressedBody, storedLength);
        body = ensureLength(body, bodyLength);
        stored.readBytes(compressedBody, 0, storedLength);
        return Unpooled.wrappedBuffer(
                body, 0, context.decompressByteArray(body, 0, bodyLength, compressedBody, 0, storedLength));
    }

    /** Discards the content. The same method of fastutil would add 0.4 MB to the published client. */
    private static byte[] ensureLength(byte[] array, int minLength) {
        return array.length >= minLength ? array : new byte[Math.max(minLength, array.length + array.length / 2)];
    }
}
