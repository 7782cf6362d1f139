package io.tierstream.chunk;

import static io.tierstream.chunk.ColumnStatistics.encodeLong;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.event.EventRecord;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/** Cuts columns into pages, encodes them and computes their statistics. Not thread-safe. */
final class ColumnWriter {
    /** Four pages and their headers fit in one output buffer, and one page fits in the level 2 cache. */
    private static final int PAGE_PAYLOAD_BYTES = ChunkOutput.BUFFER_BYTES / 4 - (8 << 10);

    private static final int PAGE_ENTRY_COUNT = 32 << 10;

    /** Longer strings would enlarge the footer, which every query reads. */
    private static final int MAX_BOUND_BYTES = 64;

    private final PageWriter pages;

    // Scratch space for the page in progress.
    private final ByteBuf levels = Unpooled.buffer(16);
    private final ByteBuf body = Unpooled.buffer(256);
    private long[] integers = {};
    private byte[] rowLevels = {};

    ColumnWriter(PageWriter pages) {
        this.pages = pages;
    }

    ColumnMetaData writeConstantText(Column column, String text, int rowCount) {
        byte[] value = text.getBytes(StandardCharsets.UTF_8);
        pages.writeDictionaryPage(body.clear().writeIntLE(value.length).writeBytes(value));
        return writeDictionaryIndexes(column, value, rowCount);
    }

    ColumnMetaData writeSegmentId(long segmentId, int rowCount) {
        pages.writeDictionaryPage(body.clear().writeLongLE(segmentId));
        return writeDictionaryIndexes(BuiltInColumns.SEGMENT_ID, encodeLong(segmentId), rowCount);
    }

    /** In a nullable column, {@link EventRecord#NO_EVENT_TIME} stands for null. */
    ColumnMetaData writeLongs(Column column, long[] values, int rowCount) {
        byte[] definitionLevels = reserveLevels(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            definitionLevels[rowIndex] =
                    values[rowIndex] == EventRecord.NO_EVENT_TIME ? 0 : column.maxDefinitionLevel();
        }
        return writeIntegers(column, values, definitionLevels, rowCount);
    }

    /** Writes a column of longs, or one of booleans that are 0 or 1. Both arrays have an element for each row. */
    ColumnMetaData writeIntegers(Column column, long[] values, byte[] definitionLevels, int rowCount) {
        boolean booleans = column.type() == Type.BOOLEAN;
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        int nullCount = rowCount;
        for (int startIndex = 0; startIndex < rowCount; startIndex += PAGE_ENTRY_COUNT) {
            int endIndex = Math.min(startIndex + PAGE_ENTRY_COUNT, rowCount);
            integers = LongArrays.grow(integers, endIndex - startIndex, 0);
            int valueCount = 0;
            for (int rowIndex = startIndex; rowIndex < endIndex; rowIndex++) {
                long value = values[rowIndex];
                if (definitionLevels[rowIndex] == column.maxDefinitionLevel()) {
                    integers[valueCount++] = value;
                    min = Math.min(min, value);
                    max = Math.max(max, value);
                }
            }
            DataPageHeaderV2 header = beginPage(column, definitionLevels, startIndex, endIndex, valueCount);
            if (booleans) {
                DictionaryEncoding.packBits(integers, valueCount, 1, body);
            } else {
                encodeIntegers(valueCount);
            }
            pages.writeDataPage(header, levels, body);
            nullCount -= valueCount;
        }
        int length = booleans ? 1 : Long.BYTES;
        Statistics statistics = nullCount == rowCount
                ? new Statistics()
                : createStatistics(Arrays.copyOf(encodeLong(min), length), Arrays.copyOf(encodeLong(max), length));
        return pages.finishColumn(column).setStatistics(statistics.setNull_count(nullCount));
    }

    /** Writes the key of each row. {@code keyIds} is in key order, so the null keys come first. */
    ColumnMetaData writeKeys(KeyDictionary keys, int[] keyIds, int rowCount) {
        int nullCount = 0;
        while (nullCount < rowCount && keyIds[nullCount] == KeyDictionary.NULL_KEY_ID) {
            nullCount++;
        }
        byte[] definitionLevels = reserveLevels(rowCount);
        Arrays.fill(definitionLevels, 0, nullCount, (byte) 0);
        Arrays.fill(definitionLevels, nullCount, rowCount, (byte) 1);
        for (int startIndex = 0; startIndex < rowCount; startIndex += PAGE_ENTRY_COUNT) {
            int endIndex = Math.min(startIndex + PAGE_ENTRY_COUNT, rowCount);
            int valueCount = Math.max(0, endIndex - Math.max(startIndex, nullCount));
            DataPageHeaderV2 header = beginPage(BuiltInColumns.KEY, definitionLevels, startIndex, endIndex, valueCount);
            encodeKeys(keys, keyIds, endIndex - valueCount, valueCount);
            pages.writeDataPage(header, levels, body);
        }
        Statistics statistics = nullCount == rowCount
                ? new Statistics()
                : createStatistics(keys.copyKey(keyIds[nullCount]), keys.copyKey(keyIds[rowCount - 1]));
        return pages.finishColumn(BuiltInColumns.KEY).setStatistics(statistics.setNull_count(nullCount));
    }

    /**
     * Writes a column of byte arrays or doubles, in any order. It has a dictionary if at least half of its values are repeats.
     *
     * @param values those that {@code ids} name, and no others
     */
    ColumnMetaData writeInterned(Column column, KeyDictionary values, int[] ids, int rowCount) {
        byte[] definitionLevels = reserveLevels(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            definitionLevels[rowIndex] = ids[rowIndex] == KeyDictionary.NULL_KEY_ID ? 0 : column.maxDefinitionLevel();
        }
        int nullCount = LevelEncoding.countLevel(definitionLevels, 0, rowCount, 0);
        int[] sortedIds = values.sortKeyIds();
        boolean dictionary = nullCount < rowCount && hasEnoughRepeats(values.getKeyCount(), rowCount - nullCount);
        int[] indexesById = dictionary ? writeDictionary(column, values, sortedIds) : new int[sortedIds.length];
        for (int startIndex = 0; startIndex < rowCount; startIndex += PAGE_ENTRY_COUNT) {
            int endIndex = Math.min(startIndex + PAGE_ENTRY_COUNT, rowCount);
            int valueCount =
                    LevelEncoding.countLevel(definitionLevels, startIndex, endIndex, column.maxDefinitionLevel());
            DataPageHeaderV2 header = beginPage(column, definitionLevels, startIndex, endIndex, valueCount);
            IntStream pageIds = Arrays.stream(ids, startIndex, endIndex).filter(id -> id != KeyDictionary.NULL_KEY_ID);
            if (dictionary) {
                long[] indexes = pageIds.mapToLong(id -> indexesById[id]).toArray();
                DictionaryEncoding.writeIndexes(indexes, valueCount, values.getKeyCount(), body);
            } else {
                pageIds.forEach(id -> appendPlain(column, values, id));
            }
            pages.writeDataPage(
                    header.setEncoding(dictionary ? Encoding.RLE_DICTIONARY : Encoding.PLAIN), levels, body);
        }
        Statistics statistics = nullCount == rowCount ? new Statistics() : computeBounds(column, values, sortedIds);
        return pages.finishColumn(column).setStatistics(statistics.setNull_count(nullCount));
    }

    /** With fewer than two values for each distinct one, a dictionary saves little. */
    static boolean hasEnoughRepeats(int distinctCount, int valueCount) {
        return valueCount >= 2 * distinctCount;
    }

    /** Returns the index of each id. Sorted values compress better: texts share their start, and decimal fractions their low bytes. */
    private int[] writeDictionary(Column column, KeyDictionary values, int[] sortedIds) {
        int[] indexesById = new int[sortedIds.length];
        body.clear();
        for (int index = 0; index < values.getKeyCount(); index++) {
            indexesById[sortedIds[index + 1]] = index;
            appendPlain(column, values, sortedIds[index + 1]);
        }
        pages.writeCompressedDictionaryPage(body, values.getKeyCount());
        return indexesById;
    }

    private void appendPlain(Column column, KeyDictionary values, int id) {
        values.writeSuffix(id, 0, column.type() == Type.BYTE_ARRAY ? body.writeIntLE(values.getKeyLength(id)) : body);
    }

    private static Statistics computeBounds(Column column, KeyDictionary values, int[] sortedIds) {
        if (column.type() == Type.DOUBLE) {
            DoubleSummaryStatistics range = Arrays.stream(sortedIds, 1, sortedIds.length)
                    .mapToDouble(id -> Double.longBitsToDouble(ColumnStatistics.decodeLong(values.copyKey(id))))
                    .summaryStatistics();
            // Parquet requires bounds of zero to include both signs.
            return createStatistics(
                    encodeLong(Double.doubleToLongBits(range.getMin() == 0 ? -0.0 : range.getMin())),
                    encodeLong(Double.doubleToLongBits(range.getMax() == 0 ? 0.0 : range.getMax())));
        }
        byte[] min = values.copyKey(sortedIds[1]);
        byte[] max = values.copyKey(sortedIds[sortedIds.length - 1]);
        return column.equals(BuiltInColumns.KEY) || Math.max(min.length, max.length) <= MAX_BOUND_BYTES
                ? createStatistics(min, max)
                : new Statistics();
    }

    /** Writes the column of values, without statistics. {@code boundaryListener} gets the next row index before and after each page. */
    ColumnMetaData writeValues(EventValues values, IntConsumer boundaryListener) {
        int rowCount = values.getRowCount();
        byte[] definitionLevels = reserveLevels(rowCount);
        integers = LongArrays.grow(integers, Math.min(rowCount, PAGE_ENTRY_COUNT), 0);
        boundaryListener.accept(0);
        for (int startIndex = 0; startIndex < rowCount; ) {
            PagePayload payload = PagePayload.selectRows(values, startIndex);
            int valueCount = 0;
            for (int rowIndex = startIndex; rowIndex < payload.endIndex(); rowIndex++) {
                boolean present = !values.isNull(rowIndex);
                definitionLevels[rowIndex] = present ? BuiltInColumns.VALUE.maxDefinitionLevel() : 0;
                integers[valueCount] = values.getLength(rowIndex);
                valueCount += present ? 1 : 0;
            }
            DataPageHeaderV2 header =
                    beginPage(BuiltInColumns.VALUE, definitionLevels, startIndex, payload.endIndex(), valueCount);
            encodeIntegers(valueCount);
            pages.writeDataPage(header, levels, body, payload);
            startIndex = payload.endIndex();
            boundaryListener.accept(startIndex);
        }
        return pages.finishColumn(BuiltInColumns.VALUE);
    }

    /** Writes a repeated column, without statistics. A page has at least one row, and only whole rows. */
    ColumnMetaData writeRepeated(BinaryColumn entries) {
        for (int startIndex = 0, endIndex = 0; startIndex < entries.getEntryCount(); startIndex = endIndex) {
            int length = 0;
            do {
                length += entries.getLength(endIndex++);
            } while (endIndex < entries.getEntryCount()
                    && (entries.getRepetitionLevels()[endIndex] > 0
                            || !isPageFull(endIndex - startIndex, length + entries.getLength(endIndex))));
            writeRepeatedPage(entries, startIndex, endIndex);
        }
        return pages.finishColumn(entries.getColumn());
    }

    /** Writes a nullable column in which every row is null, without statistics. */
    ColumnMetaData writeNulls(Column column, int rowCount) {
        levels.clear();
        if (column.maxRepetitionLevel() > 0) {
            LevelEncoding.writeRun(0, rowCount, levels);
        }
        int repetitionBytes = levels.writerIndex();
        LevelEncoding.writeRun(0, rowCount, levels);
        DataPageHeaderV2 header = createHeader(column, rowCount, 0, levels.writerIndex() - repetitionBytes);
        pages.writeDataPage(header.setRepetition_levels_byte_length(repetitionBytes), levels, body.clear());
        return pages.finishColumn(column);
    }

    /** {@code extendedLength} includes the entry that would follow. */
    static boolean isPageFull(int entryCount, int extendedLength) {
        return extendedLength > PAGE_PAYLOAD_BYTES || entryCount >= PAGE_ENTRY_COUNT;
    }

    private void writeRepeatedPage(BinaryColumn entries, int startIndex, int endIndex) {
        Column column = entries.getColumn();
        integers = LongArrays.grow(integers, endIndex - startIndex, 0);
        int valueCount = 0;
        for (int entryIndex = startIndex; entryIndex < endIndex; entryIndex++) {
            if (!entries.isNull(entryIndex)) {
                integers[valueCount++] = entries.getLength(entryIndex);
            }
        }
        byte[] repetitionLevels = entries.getRepetitionLevels();
        int repetitionBytes = LevelEncoding.writeLevels(
                repetitionLevels, startIndex, endIndex, column.maxRepetitionLevel(), levels.clear());
        int definitionBytes = LevelEncoding.writeLevels(
                entries.getDefinitionLevels(), startIndex, endIndex, column.maxDefinitionLevel(), levels);
        DataPageHeaderV2 header = createHeader(column, endIndex - startIndex, valueCount, definitionBytes)
                .setNum_rows(LevelEncoding.countLevel(repetitionLevels, startIndex, endIndex, 0))
                .setRepetition_levels_byte_length(repetitionBytes);
        body.clear();
        encodeIntegers(valueCount);
        for (int entryIndex = startIndex; entryIndex < endIndex; entryIndex++) {
            entries.writeEntry(entryIndex, body);
        }
        pages.writeDataPage(header, levels, body);
    }

    private byte[] reserveLevels(int rowCount) {
        rowLevels = ByteArrays.grow(rowLevels, rowCount, 0);
        return rowLevels;
    }

    /** Writes the data page of a column in which every row has the only value of the dictionary. */
    private ColumnMetaData writeDictionaryIndexes(Column column, byte[] value, int rowCount) {
        int bitWidth = 1;
        LevelEncoding.writeRun(0, rowCount, body.clear().writeByte(bitWidth));
        pages.writeDataPage(
                createHeader(column, rowCount, rowCount, 0).setEncoding(Encoding.RLE_DICTIONARY), levels.clear(), body);
        return pages.finishColumn(column)
                .setStatistics(createStatistics(value, value).setNull_count(0));
    }

    /** Appends the DELTA_BYTE_ARRAY encoding: prefix lengths, suffix lengths, then suffixes. */
    private void encodeKeys(KeyDictionary keys, int[] keyIds, int startIndex, int count) {
        integers = LongArrays.grow(integers, count, 0);
        int previousId = KeyDictionary.NULL_KEY_ID;
        for (int index = 0; index < count; index++) {
            int keyId = keyIds[startIndex + index];
            integers[index] =
                    keyId == previousId ? keys.getKeyLength(keyId) : keys.getCommonPrefixLength(previousId, keyId);
            previousId = keyId;
        }
        encodeIntegers(count);
        for (int index = 0; index < count; index++) {
            integers[index] = keys.getKeyLength(keyIds[startIndex + index]) - integers[index];
        }
        encodeIntegers(count);
        for (int index = 0; index < count; index++) {
            if (integers[index] > 0) {
                int keyId = keyIds[startIndex + index];
                keys.writeSuffix(keyId, keys.getKeyLength(keyId) - (int) integers[index], body);
            }
        }
    }

    private void encodeIntegers(int count) {
        if (count > 0) {
            DeltaEncoding.writeValues(integers, count, body);
        }
    }

    /** Empties the scratch buffers and encodes the levels of a page of a column that is not repeated. */
    private DataPageHeaderV2 beginPage(
            Column column, byte[] definitionLevels, int startIndex, int endIndex, int valueCount) {
        body.clear();
        int definitionBytes = LevelEncoding.writeLevels(
                definitionLevels, startIndex, endIndex, column.maxDefinitionLevel(), levels.clear());
        return createHeader(column, endIndex - startIndex, valueCount, definitionBytes);
    }

    /** A page of only nulls is PLAIN, the encoding in which zero values are zero bytes. */
    private static DataPageHeaderV2 createHeader(Column column, int entryCount, int valueCount, int definitionBytes) {
        Encoding encoding = valueCount == 0 ? Encoding.PLAIN : column.encoding();
        return new DataPageHeaderV2(entryCount, entryCount - valueCount, entryCount, encoding, definitionBytes, 0);
    }

    private static Statistics createStatistics(byte[] min, byte[] max) {
        return new Statistics()
                .setMin_value(min)
                .setMax_value(max)
                .setIs_min_value_exact(true)
                .setIs_max_value_exact(true);
    }
}
