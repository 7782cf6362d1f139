package io.tierstream.chunk;

import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.chunk.shredding.ValueRebuilder;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Verifies and decodes a slice from its own byte range, without the chunk's footer. The {@code bytes} arguments hold that
 * range as their readable bytes; their indexes and reference counts are left unchanged. Thread-safe.
 */
public final class SliceReader {
    private SliceReader() {}

    /**
     * Checks that {@code bytes} has the length and the checksum that {@code slice} states.
     *
     * @throws TierstreamException with {@link ErrorCode#DATA_CORRUPT} otherwise
     */
    public static void verifyChecksum(Slice slice, ByteBuf bytes) {
        if (bytes.readableBytes() != slice.byteLength()) {
            throw createCorruptionError(
                    slice, "length=%d, expected %d".formatted(bytes.readableBytes(), slice.byteLength()), null);
        }
        int checksum = Checksums.computeChecksum(bytes);
        if (checksum != slice.checksum()) {
            throw createCorruptionError(
                    slice, "checksum=%08x, expected %08x".formatted(checksum, slice.checksum()), null);
        }
    }

    /**
     * Verifies and decodes a slice.
     *
     * @throws TierstreamException with {@link ErrorCode#DATA_CORRUPT} when the bytes fail their checksum, are malformed,
     *     have an unknown format version or do not hold the events that {@code slice} states
     */
    public static DecodedSlice decodeSlice(Slice slice, ByteBuf bytes) {
        return decodeSlice(slice, bytes, KeyRange.ALL);
    }

    /** The same, but the result may lack events outside {@code keys}, in which a null key counts as empty. */
    public static DecodedSlice decodeSlice(Slice slice, ByteBuf bytes, KeyRange keys) {
        verifyChecksum(slice, bytes);
        ByteBuf input = bytes.slice();
        return decodeRows(slice, input, input, 0, slice.eventCount(), slice.pageIndexLength(), keys);
    }

    /** Verifies and decodes the bytes of {@code range}, which is the result of {@link PageIndex#locateIndex}. */
    public static PageIndex decodePageIndex(Slice range, ByteBuf bytes) {
        verifyChecksum(range, bytes);
        try {
            return RecordCodec.decode(PageIndex.class, ByteBufUtil.getBytes(bytes));
        } catch (TierstreamException exception) {
            throw createCorruptionError(range, String.valueOf(exception.getMessage()), exception);
        }
    }

    /** Does what {@link #decodeSlice} does, for the rows and the two byte ranges of {@code selection}. */
    public static DecodedSlice decodeSelection(
            PageIndex.Selection selection, ByteBuf leadingColumnBytes, ByteBuf valuePageBytes) {
        verifyChecksum(selection.leadingColumns(), leadingColumnBytes);
        verifyChecksum(selection.valuePages(), valuePageBytes);
        return decodeRows(
                selection.leadingColumns(),
                leadingColumnBytes.slice(),
                valuePageBytes.slice(),
                selection.startRowIndex(),
                selection.endRowIndex(),
                0,
                KeyRange.ALL);
    }

    /** {@code valueInput} is {@code input} itself when the value pages follow the other columns there. */
    private static DecodedSlice decodeRows(
            Slice slice,
            ByteBuf input,
            ByteBuf valueInput,
            int startRowIndex,
            int endRowIndex,
            int trailerLength,
            KeyRange keys) {
        try (var pages = new PageReader(input);
                var valuePages = new PageReader(valueInput)) {
            int version = readVersion(slice, input);
            DecodedSlice decoded = readColumns(
                    slice,
                    new ColumnReader(pages, slice.eventCount()),
                    new ColumnReader(valuePages, endRowIndex - startRowIndex),
                    startRowIndex,
                    version == ChunkFormat.SHREDDED_VERSION ? valueInput : null,
                    keys);
            while (valueInput.readableBytes() > trailerLength) {
                valuePages.skipPage(); // Of a declared column.
            }
            SliceChecks.checkEqual("unread slice bytes", valueInput.readableBytes(), trailerLength);
            return decoded;
        } catch (IOException
                | IllegalArgumentException
                | IndexOutOfBoundsException
                | ArithmeticException
                | ZstdException
                | TierstreamException exception) {
            throw createCorruptionError(slice, String.valueOf(exception.getMessage()), exception);
        }
    }

    /** Reads and checks the start of a slice. */
    static int readVersion(Slice slice, ByteBuf input) {
        SliceChecks.checkEqual("slice magic", input.readMedium(), ChunkFormat.SLICE_MAGIC);
        int version = SliceChecks.checkRange(
                "format version", input.readUnsignedByte(), ChunkFormat.VERSION, ChunkFormat.SHREDDED_VERSION);
        SliceChecks.checkRange("eventCount", slice.eventCount(), 1, PageReader.MAX_ENTRY_COUNT);
        return version;
    }

    /** {@code sectionInput} is the input of {@code valueColumn} if a shredded section follows that. */
    private static DecodedSlice readColumns(
            Slice slice,
            ColumnReader columns,
            ColumnReader valueColumn,
            int firstRowIndex,
            @Nullable ByteBuf sectionInput,
            KeyRange selectedKeys)
            throws IOException {
        columns.skipConstant();
        columns.skipConstant();
        long[] offsets = columns.readLongs(BuiltInColumns.EVENT_OFFSET);
        int[] rowIndexes = invertOffsets(offsets, slice.firstOffset());
        @Nullable Bytes[] keys = columns.readKeys();
        long[] appendTimes = columns.readLongs(BuiltInColumns.APPEND_TIME);
        SliceChecks.checkEqual("first append time", appendTimes[rowIndexes[0]], slice.firstAppendTimeMicros());
        SliceChecks.checkEqual(
                "last append time", appendTimes[rowIndexes[rowIndexes.length - 1]], slice.lastAppendTimeMicros());
        long[] eventTimes = columns.readLongs(BuiltInColumns.EVENT_TIME);
        var headers = new HeaderColumns(
                columns.readBinaries(BuiltInColumns.HEADER_NAME), columns.readBinaries(BuiltInColumns.HEADER_VALUE));
        SliceChecks.checkEqual(
                "header value count",
                headers.values().getEntryCount(),
                headers.names().getEntryCount());
        byte[] @Nullable [] values = valueColumn.readValues();
        int startRowIndex = sectionInput == null ? firstRowIndex : findRow(keys, selectedKeys.start());
        if (sectionInput != null) {
            values = Arrays.copyOfRange(values, startRowIndex, findRow(keys, selectedKeys.end()));
            rebuildValues(new ValueRebuilder(sectionInput), keys, values, startRowIndex, slice.recordBytes());
        }
        int endRowIndex = startRowIndex + values.length;
        if (values.length < rowIndexes.length) {
            rowIndexes = Arrays.stream(rowIndexes)
                    .filter(row -> row >= startRowIndex && row < endRowIndex)
                    .toArray();
        }
        return new DecodedSlice(rowIndexes, offsets, keys, appendTimes, eventTimes, headers, values, startRowIndex);
    }

    /** Returns the first of the sorted rows whose key is at least {@code bound}, or the row count. */
    private static int findRow(@Nullable Bytes[] keys, @Nullable Bytes bound) {
        int rowIndex = 0;
        while (rowIndex < keys.length
                && (bound == null
                        || Objects.requireNonNullElse(keys[rowIndex], Bytes.EMPTY)
                                        .compareTo(bound)
                                < 0)) {
            rowIndex++;
        }
        return rowIndex;
    }

    /** {@code values} starts at the row {@code startRowIndex}. */
    private static void rebuildValues(
            ValueRebuilder rebuilder,
            @Nullable Bytes[] keys,
            byte[] @Nullable [] values,
            int startRowIndex,
            int maxBytes) {
        int keyNumber = 0;
        int remainingBytes = maxBytes;
        for (int rowIndex = 0; rowIndex < startRowIndex + values.length; rowIndex++) {
            keyNumber += rowIndex > 0 && !Objects.equals(keys[rowIndex], keys[rowIndex - 1]) ? 1 : 0;
            if (rowIndex < startRowIndex) {
                rebuilder.skipRow(keyNumber);
                continue;
            }
            int length = rebuilder.rebuildRow(keyNumber);
            if (length != ValueRebuilder.NOT_REBUILT) {
                remainingBytes -= SliceChecks.checkRange("rebuilt length", length, 0, remainingBytes);
                values[rowIndex - startRowIndex] = Arrays.copyOf(rebuilder.getValue(), length);
            }
        }
    }

    /** Returns the row index of each event, after checking that every offset of the slice occurs exactly once. */
    private static int[] invertOffsets(long[] offsets, long firstOffset) {
        int[] rowIndexes = new int[offsets.length];
        Arrays.fill(rowIndexes, -1);
        for (int rowIndex = 0; rowIndex < offsets.length; rowIndex++) {
            int eventIndex = SliceChecks.checkRange(
                    "event_offset - firstOffset", offsets[rowIndex] - firstOffset, 0, offsets.length - 1);
            if (rowIndexes[eventIndex] >= 0) {
                throw new IllegalArgumentException("event_offset=%d occurs twice".formatted(offsets[rowIndex]));
            }
            rowIndexes[eventIndex] = rowIndex;
        }
        return rowIndexes;
    }

    static TierstreamException createCorruptionError(Slice slice, String detail, @Nullable Throwable cause) {
        return new TierstreamException(
                ErrorCode.DATA_CORRUPT,
                "slice at byteOffset=%d of objectKey=%s is corrupt: %s"
                        .formatted(slice.byteOffset(), slice.objectKey(), detail),
                cause);
    }
}
