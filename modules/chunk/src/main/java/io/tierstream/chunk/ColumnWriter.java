package io.tierstream.chunk;

import static io.tierstream.chunk.ColumnStatistics.encodeLong;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.event.EventRecord;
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
    ColumnMetaData writeLongs(Column column, long[] values) {
        byte[] definitionLevels = new byte[values.length];
        if (column.maxDefinitionLevel() > 0) {
            for (int rowIndex = 0; rowIndex < values.length; rowIndex++) {
                definitionLevels[rowIndex] =
                        values[rowIndex] == EventRecord.NO_EVENT_TIME ? 0 : column.maxDefinitionLevel();
            }
        }
        return writeIntegers(column, values, definitionLevels);
    }

    /** Writes a column of longs, or one of booleans that are 0 or 1. Both arrays have an element for each row. */
    ColumnMetaData writeIntegers(Column column, long[] values, byte[] definitionLevels) {
        boolean booleans = column.type() == Type.BOOLEAN;
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        int nullCount = values.length;
        for (int startIndex = 0; startIndex < values.length; startIndex += PAGE_ENTRY_COUNT) {
            int endIndex = Math.min(startIndex + PAGE_ENTRY_COUNT, values.length);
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
        Statistics statistics = nullCount == values.length
                ? new Statistics()
                : createStatistics(Arrays.copyOf(encodeLong(min), length), Arrays.copyOf(encodeLong(max), length));
        return pages.finishColumn(column).setStatistics(statistics.setNull_count(nullCount));
    }

    /** Writes the key of each row. {@code keyIds} is in key order, so the null keys come first. */
    ColumnMetaData writeKeys(KeyDictionary keys, int[] keyIds) {
        int nullCount = 0;
        while (nullCount < keyIds.length && keyIds[nullCount] == KeyDictionary.NULL_KEY_ID) {
            nullCount++;
        }
        byte[] definitionLevels = new byte[keyIds.length];
        Arrays.fill(definitionLevels, nullCount, keyIds.length, (byte) 1);
        for (int startIndex = 0; startIndex < keyIds.length; startIndex += PAGE_ENTRY_COUNT) {
            int endIndex = Math.min(startIndex + PAGE_ENTRY_COUNT, keyIds.length);
            int valueCount = Math.max(0, endIndex - Math.max(startIndex, nullCount));
            DataPageHeaderV2 header = beginPage(BuiltInColumns.KEY, definitionLevels, startIndex, endIndex, valueCount);
            encodeKeys(keys, keyIds, endIndex - valueCount, valueCount);
            pages.writeDataPage(header, levels, body);
        }
        Statistics statistics = nullCount == keyIds.length
                ? new Statistics()
                : createStatistics(keys.copyKey(keyIds[nullCount]), keys.copyKey(keyIds[keyIds.length - 1]));
        return pages.finishColumn(BuiltInColumns.KEY).setStatistics(statistics.setNull_count(nullCount));
    }

    /**
     * Writes a column of byte arrays or doubles, in any order. It has a dictionary if at least half of its values are repeats.
     *
     * @param values those that {@code ids} name, and no others
     */
    ColumnMetaData writeInterned(Column column, KeyDictionary values, int[] ids) {
        byte[] definitionLevels = new byte[ids.length];
        for (int rowIndex = 0; rowIndex < ids.length; rowIndex++) {
            definitionLevels[rowIndex] = ids[rowIndex] == KeyDictionary.NULL_KEY_ID ? 0 : column.maxDefinitionLevel();
        }
        int nullCount = LevelEncoding.countLevel(definitionLevels, 0, ids.length, 0);
        int[] sortedIds = values.sortKeyIds();
        boolean dictionary = nullCount < ids.length && hasEnoughRepeats(values.getKeyCount(), ids.length - nullCount);
        int[] indexesById = dictionary ? writeDictionary(column, values, sortedIds) : new int[sortedIds.length];
        for (int startIndex = 0; startIndex < ids.length; startIndex += PAGE_ENTRY_COUNT) {
            int endIndex = Math.min(startIndex + PAGE_ENTRY_COUNT, ids.length);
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
        Statistics statistics = nullCount == ids.length ? new Statistics() : computeBounds(column, values, sortedIds);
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

    /** Writes a column without statistics. {@code boundaryListener} gets the next entry index before and after each page. */
    ColumnMetaData writeBinaries(BinaryColumn entries, IntConsumer boundaryListener) {
        boundaryListener.accept(0);
        for (int startIndex = 0; startIndex < entries.getEntryCount(); ) {
            PagePayload payload = selectPayload(entries, startIndex);
            writeBinaryPage(payload);
            startIndex = payload.endIndex();
            boundaryListener.accept(startIndex);
        }
        return pages.finishColumn(entries.getColumn());
    }

    /** Selects the entries of the next page: at least one row, and only whole rows. */
    private static PagePayload selectPayload(BinaryColumn entries, int startIndex) {
        byte[] repetitionLevels = entries.getRepetitionLevels();
        int length = entries.getLength(startIndex);
        int endIndex = startIndex + 1;
        for (; endIndex < entries.getEntryCount(); endIndex++) {
            int extendedLength = length + entries.getLength(endIndex);
            boolean full = extendedLength > PAGE_PAYLOAD_BYTES || endIndex - startIndex >= PAGE_ENTRY_COUNT;
            if (full && repetitionLevels[endIndex] == 0) {
                break;
            }
            length = extendedLength;
        }
        return new PagePayload(entries, startIndex, endIndex, length);
    }

    private void writeBinaryPage(PagePayload payload) {
        BinaryColumn entries = payload.entries();
        Column column = entries.getColumn();
        int startIndex = payload.startIndex();
        int endIndex = payload.endIndex();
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
        pages.writeDataPage(header, levels, body, payload);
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
