package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.chunk.PageReader.Page;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link ColumnWriter} wrote. Columns are read in stored order, and returned in row order. */
final class ColumnReader {
    private final PageReader pages;
    private final int rowCount;

    ColumnReader(PageReader pages, int rowCount) {
        this.pages = pages;
        this.rowCount = rowCount;
    }

    /** Skips a column that has the same value in every row: a dictionary page and a data page. */
    void skipConstant() throws IOException {
        pages.skipPage();
        DataPageHeaderV2 header = pages.skipPage().getData_page_header_v2();
        SliceChecks.checkEqual("row count", header == null ? 0 : header.getNum_rows(), rowCount);
    }

    /** Returns null entries as {@link EventRecord#NO_EVENT_TIME}. */
    long[] readLongs(Column column) throws IOException {
        long[] values = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; ) {
            Page page = pages.readDataPage(column, rowCount - rowIndex);
            long[] pageValues = page.readIntegers();
            int valueIndex = 0;
            for (byte level : page.definitionLevels()) {
                values[rowIndex++] =
                        level == column.maxDefinitionLevel() ? pageValues[valueIndex++] : EventRecord.NO_EVENT_TIME;
            }
            checkConsumed(page);
        }
        return values;
    }

    /** Consecutive rows with equal keys share one object. */
    @Nullable
    Bytes[] readKeys() throws IOException {
        ByteBuf dictionaryPage = pages.tryReadDictionaryPage();
        return dictionaryPage == null ? readSortedKeys() : readKeysWithDictionary(dictionaryPage);
    }

    private @Nullable Bytes[] readKeysWithDictionary(ByteBuf dictionaryPage) throws IOException {
        List<Bytes> dictionary = new ArrayList<>();
        while (dictionaryPage.isReadable()) {
            SliceChecks.checkRange("dictionary size", dictionary.size() + 1L, 1, rowCount);
            dictionary.add(readKey(Bytes.EMPTY, 0, dictionaryPage.readIntLE(), dictionaryPage));
        }
        @Nullable Bytes[] keys = new Bytes[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; ) {
            Page page = pages.readDataPage(BuiltInColumns.KEY, Encoding.RLE_DICTIONARY, rowCount - rowIndex);
            SliceChecks.checkEqual("key count", page.valueCount(), page.rowCount());
            for (int index : DictionaryEncoding.readIndexes(page.body(), page.rowCount(), dictionary.size())) {
                keys[rowIndex++] = dictionary.get(index);
            }
            checkConsumed(page);
        }
        return keys;
    }

    private @Nullable Bytes[] readSortedKeys() throws IOException {
        @Nullable Bytes[] keys = new Bytes[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; ) {
            Page page = pages.readDataPage(BuiltInColumns.KEY, rowCount - rowIndex);
            long[] prefixLengths = page.readIntegers();
            long[] suffixLengths = page.readIntegers();
            Bytes key = Bytes.EMPTY;
            int valueIndex = 0;
            for (byte level : page.definitionLevels()) {
                if (level == BuiltInColumns.KEY.maxDefinitionLevel()) {
                    key = readKey(key, prefixLengths[valueIndex], suffixLengths[valueIndex], page.body());
                    keys[rowIndex] = key;
                    valueIndex++;
                }
                rowIndex++;
            }
            checkConsumed(page);
        }
        return keys;
    }

    /** Copies each value to an array of its own while its page is in the CPU cache. */
    byte[] @Nullable [] readValues() throws IOException {
        byte[] @Nullable [] values = new byte[rowCount][];
        for (int rowIndex = 0; rowIndex < rowCount; ) {
            Page page = pages.readDataPage(BuiltInColumns.VALUE, rowCount - rowIndex);
            long[] lengths = page.readIntegers();
            ByteBuf body = page.body();
            int valueIndex = 0;
            for (byte level : page.definitionLevels()) {
                if (level == BuiltInColumns.VALUE.maxDefinitionLevel()) {
                    byte[] value =
                            new byte[SliceChecks.checkRange("length", lengths[valueIndex++], 0, body.readableBytes())];
                    body.readBytes(value);
                    values[rowIndex] = value;
                }
                rowIndex++;
            }
            checkConsumed(page);
        }
        return values;
    }

    /** The result refers to copies of the pages. */
    BinaryColumn readBinaries(Column column) throws IOException {
        var entries = new BinaryColumn(column, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; ) {
            Page page = pages.readDataPage(column, rowCount - rowIndex);
            long[] lengths = page.readIntegers();
            ByteBuffer body = ByteBuffer.wrap(ByteBufUtil.getBytes(page.body()));
            int byteIndex = 0;
            int valueIndex = 0;
            for (int entryIndex = 0; entryIndex < page.definitionLevels().length; entryIndex++) {
                byte repetitionLevel = page.repetitionLevels()[entryIndex];
                byte definitionLevel = page.definitionLevels()[entryIndex];
                if (definitionLevel == column.maxDefinitionLevel()) {
                    int length = SliceChecks.checkRange("length", lengths[valueIndex++], 0, body.limit() - byteIndex);
                    entries.addValue(repetitionLevel, body, byteIndex, length);
                    byteIndex += length;
                } else {
                    entries.addNull(repetitionLevel, definitionLevel);
                }
            }
            page.body().skipBytes(byteIndex);
            checkConsumed(page);
            rowIndex += page.rowCount();
        }
        return entries;
    }

    private static Bytes readKey(Bytes previousKey, long prefixLength, long suffixLength, ByteBuf suffixes) {
        if (suffixLength == 0 && prefixLength == previousKey.getLength()) {
            return previousKey;
        }
        int prefixBytes = SliceChecks.checkRange("key prefix length", prefixLength, 0, previousKey.getLength());
        int suffixBytes =
                SliceChecks.checkRange("key suffix length", suffixLength, 0, Limits.MAX_KEY_BYTES - prefixBytes);
        byte[] key = Arrays.copyOf(previousKey.getArray(), prefixBytes + suffixBytes);
        suffixes.readBytes(key, prefixBytes, suffixBytes);
        return Bytes.wrap(key);
    }

    private static void checkConsumed(Page page) {
        SliceChecks.checkEqual("unread page bytes", page.body().readableBytes(), 0);
    }
}
