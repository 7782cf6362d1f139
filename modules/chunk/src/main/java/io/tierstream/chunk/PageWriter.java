package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * Writes the pages of one column chunk after another, and sums up their metadata. Data pages are of version 2, whose
 * header says whether the page is compressed; so the choice is made for each page, and decoding needs no footer. The
 * {@code levels} and {@code body} arguments are heap buffers that start at index 0. Not thread-safe.
 */
final class PageWriter {
    /** The CRC with the longest encoding in a page header. */
    private static final int PLACEHOLDER_CRC = Integer.MIN_VALUE;

    private final ChunkOutput output;
    private final PageCompressor compressor;
    private final ByteBuf encodedHeader = Unpooled.buffer(64);
    private @Nullable TCompactProtocol protocol;
    private final CRC32 crc = new CRC32();

    // The column chunk in progress.
    private ColumnMetaData metadata = new ColumnMetaData();
    private final Set<Encoding> encodings = EnumSet.noneOf(Encoding.class);
    private boolean previousPageCompressed;

    PageWriter(ChunkOutput output, PageCompressor compressor) {
        this.output = output;
        this.compressor = compressor;
    }

    /** Writes an uncompressed dictionary of one value. The column's data pages must be too short to compress. */
    void writeDictionaryPage(ByteBuf body) {
        writeStoredDictionaryPage(1, body.writerIndex(), body);
    }

    /** A dictionary page has no flag of its own, so it must be compressed if any data page of its column may be. */
    void writeCompressedDictionaryPage(ByteBuf body, int valueCount) {
        metadata.setCodec(CompressionCodec.ZSTD);
        writeStoredDictionaryPage(valueCount, body.writerIndex(), compressor.compressWithZstd(body));
    }

    private void writeStoredDictionaryPage(int valueCount, int uncompressedLength, ByteBuf storedBody) {
        metadata.setDictionary_page_offset(output.getFileOffset());
        encodings.add(Encoding.PLAIN);
        PageHeader header = new PageHeader(PageType.DICTIONARY_PAGE, uncompressedLength, storedBody.writerIndex())
                .setDictionary_page_header(new DictionaryPageHeader(valueCount, Encoding.PLAIN));
        writeBufferedPage(header, Unpooled.EMPTY_BUFFER, storedBody);
    }

    void writeDataPage(DataPageHeaderV2 dataHeader, ByteBuf levels, ByteBuf body) {
        writeEncodedPage(dataHeader, levels, body, body.writerIndex(), compressor.tryCompress(body));
    }

    private void writeEncodedPage(
            DataPageHeaderV2 dataHeader,
            ByteBuf levels,
            ByteBuf body,
            int bodyLength,
            @Nullable ByteBuf compressedBody) {
        ByteBuf storedBody = compressedBody == null ? body : compressedBody;
        PageHeader header = beginDataPage(
                dataHeader.setIs_compressed(compressedBody != null),
                levels.writerIndex() + bodyLength,
                levels.writerIndex() + storedBody.writerIndex());
        writeBufferedPage(header, levels, storedBody);
    }

    /** Writes a page whose values are {@code body} followed by {@code payload}. It may append to {@code body}. */
    void writeDataPage(DataPageHeaderV2 dataHeader, ByteBuf levels, ByteBuf body, PagePayload payload) {
        int bodyLength = body.writerIndex() + payload.length();
        if (previousPageCompressed || !compressor.isIncompressible(payload)) {
            writeEncodedPage(dataHeader, levels, body, bodyLength, compressor.tryCompressRows(body, payload));
        } else {
            int length = levels.writerIndex() + bodyLength;
            writeUnbufferedPage(
                    beginDataPage(dataHeader.setIs_compressed(false), length, length), levels, body, payload);
        }
    }

    /** Returns the metadata of the pages written since the previous call. */
    ColumnMetaData finishColumn(Column column) {
        ColumnMetaData finished = metadata.setType(column.type())
                .setPath_in_schema(column.path())
                .setEncodings(new ArrayList<>(encodings));
        if (!finished.isSetCodec()) {
            finished.setCodec(CompressionCodec.UNCOMPRESSED);
        }
        metadata = new ColumnMetaData();
        encodings.clear();
        previousPageCompressed = false;
        return finished;
    }

    private PageHeader beginDataPage(DataPageHeaderV2 dataHeader, int uncompressedLength, int storedLength) {
        if (!metadata.isSetData_page_offset()) {
            metadata.setData_page_offset(output.getFileOffset());
        }
        metadata.setNum_values(metadata.getNum_values() + dataHeader.getNum_values());
        encodings.add(Encoding.RLE);
        encodings.add(dataHeader.getEncoding());
        previousPageCompressed = dataHeader.isIs_compressed();
        if (previousPageCompressed) {
            metadata.setCodec(CompressionCodec.ZSTD);
        }
        return new PageHeader(PageType.DATA_PAGE_V2, uncompressedLength, storedLength)
                .setData_page_header_v2(dataHeader);
    }

    private void writeBufferedPage(PageHeader header, ByteBuf levels, ByteBuf body) {
        crc.reset();
        crc.update(levels.array(), 0, levels.writerIndex());
        crc.update(body.array(), 0, body.writerIndex());
        int headerLength = encodeHeader(header.setCrc((int) crc.getValue()));
        output.reserveBytes(headerLength + header.getCompressed_page_size())
                .writeBytes(encodedHeader)
                .writeBytes(levels, 0, levels.writerIndex())
                .writeBytes(body, 0, body.writerIndex());
        addPageSizes(header, headerLength);
    }

    /** Copies {@code payload} from the input buffers to the output, and then fills in the header with the CRC. */
    private void writeUnbufferedPage(PageHeader header, ByteBuf levels, ByteBuf body, PagePayload payload) {
        int length = header.getCompressed_page_size();
        int reservedHeaderLength = encodeHeader(header.setCrc(PLACEHOLDER_CRC));
        ByteBuf buffer = output.reserveBytes(reservedHeaderLength + length);
        int pageIndex = buffer.writerIndex();
        buffer.writerIndex(pageIndex + reservedHeaderLength).writeBytes(levels).writeBytes(body);
        payload.writeTo(buffer);
        crc.reset();
        crc.update(buffer.nioBuffer(pageIndex + reservedHeaderLength, length));
        int headerLength = encodeHeader(header.setCrc((int) crc.getValue()));
        if (headerLength < reservedHeaderLength) {
            // One CRC in 16 has a shorter varint. The page moves within the CPU cache.
            ByteBuffer page =
                    buffer.nioBuffer(pageIndex, reservedHeaderLength + length).slice();
            page.put(headerLength, page, reservedHeaderLength, length);
        }
        buffer.setBytes(pageIndex, encodedHeader, 0, headerLength).writerIndex(pageIndex + headerLength + length);
        addPageSizes(header, headerLength);
    }

    /** Parquet's own method builds a protocol for each header. */
    private int encodeHeader(PageHeader header) {
        try {
            if (protocol == null) {
                protocol = new TCompactProtocol(new TIOStreamTransport(new ByteBufOutputStream(encodedHeader)));
            }
            encodedHeader.clear();
            header.write(protocol);
        } catch (TException exception) {
            throw new IllegalStateException("cannot encode " + header, exception);
        }
        return encodedHeader.writerIndex();
    }

    private void addPageSizes(PageHeader header, int headerLength) {
        metadata.setTotal_uncompressed_size(
                metadata.getTotal_uncompressed_size() + headerLength + header.getUncompressed_page_size());
        metadata.setTotal_compressed_size(
                metadata.getTotal_compressed_size() + headerLength + header.getCompressed_page_size());
    }
}
