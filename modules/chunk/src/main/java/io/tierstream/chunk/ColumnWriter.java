package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.event.EventRecord;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/** Cuts columns into pages, encodes them and computes their statistics. Not thread-safe. */
final class ColumnWriter {
    /** Four pages and their headers fit in one output buffer, and one page fits in the level 2 cache. */
    private static final int PAGE_PAYLOAD_BYTES = ChunkOutput.BUFFER_BYTES / 4 - (8 << 10);

    private static final int PAGE_ENTRY_COUNT = 32 << 10;

    private final PageWriter pages;

    // Scratch space for the page in progress.
    private final ByteBuf levels = Unpooled.buffer(16);
    private final ByteBuf body = Unpooled.buffer(256);
    private long[] integers = {};

    ColumnWriter(PageWriter pages) {
        this.pages = pages;
    }

    ColumnMetaData writeStreamName(String streamName, int rowCount) {
        byte[] name = streamName.getBytes(StandardCharsets.UTF_8);
        pages.writeDictionaryPage(body.clear().writeIntLE(name.length).writeBytes(name));
        return writeDictionaryIndexes(Column.STREAM, name, rowCount);
    }

    ColumnMetaData writeSegmentId(long segmentId, int rowCount) {
        pages.writeDictionaryPage(body.clear().writeLongLE(segmentId));
        return writeDictionaryIndexes(Column.SEGMENT_ID, encodePlain(segmentId), rowCount);
    }

    /** In a nullable column, {@link EventRecord#NO_EVENT_TIME} stands for null. */
    ColumnMetaData writeLongs(Column column, long[] values) {
        boolean nullable = column.getMaxDefinitionLevel() > 0;
        byte[] definitionLevels = new byte[values.length];
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        int nullCount = values.length;
        for (int startIndex = 0; startIndex < values.length; startIndex += PAGE_ENTRY_COUNT) {
            int endIndex = Math.min(startIndex + PAGE_ENTRY_COUNT, values.length);
            integers = LongArrays.grow(integers, endIndex - startIndex, 0);
            int valueCount = 0;
            for (int rowIndex = startIndex; rowIndex < endIndex; rowIndex++) {
                long value = values[rowIndex];
                if (!nullable || value != EventRecord.NO_EVENT_TIME) {
                    definitionLevels[rowIndex] = 1;
                    integers[valueCount++] = value;
                    min = Math.min(min, value);
                    max = Math.max(max, value);
                }
            }
            DataPageHeaderV2 header = beginPage(column, definitionLevels, startIndex, endIndex, valueCount);
            encodeIntegers(valueCount);
            pages.writeDataPage(header, levels, body);
            nullCount -= valueCount;
        }
        Statistics statistics =
                nullCount == values.length ? new Statistics() : createStatistics(encodePlain(min), encodePlain(max));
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
            DataPageHeaderV2 header = beginPage(Column.KEY, definitionLevels, startIndex, endIndex, valueCount);
            encodeKeys(keys, keyIds, endIndex - valueCount, valueCount);
            pages.writeDataPage(header, levels, body);
        }
        Statistics statistics = nullCount == keyIds.length
                ? new Statistics()
                : createStatistics(keys.copyKey(keyIds[nullCount]), keys.copyKey(keyIds[keyIds.length - 1]));
        return pages.finishColumn(Column.KEY).setStatistics(statistics.setNull_count(nullCount));
    }

    /** Writes the key of each row, in any order. No key is null. */
    ColumnMetaData writeKeysWithDictionary(KeyDictionary keys, int[] keyIds) {
        int keyCount = keys.getKeyCount();
        int[] sortedIds = keys.sortKeyIds();
        int[] indexesById = new int[sortedIds.length];
        body.clear();
        for (int index = 0; index < keyCount; index++) {
            int keyId = sortedIds[index + 1];
            indexesById[keyId] = index;
            keys.writeSuffix(keyId, 0, body.writeIntLE(keys.getKeyLength(keyId)));
        }
        pages.writeCompressedDictionaryPage(body, keyCount);
        byte[] definitionLevels = new byte[PAGE_ENTRY_COUNT];
        Arrays.fill(definitionLevels, (byte) 1);
        for (int startIndex = 0; startIndex < keyIds.length; startIndex += PAGE_ENTRY_COUNT) {
            int count = Math.min(PAGE_ENTRY_COUNT, keyIds.length - startIndex);
            integers = LongArrays.grow(integers, count, 0);
            for (int index = 0; index < count; index++) {
                integers[index] = indexesById[keyIds[startIndex + index]];
            }
            DataPageHeaderV2 header = beginPage(Column.KEY, definitionLevels, 0, count, count);
            DictionaryEncoding.writeIndexes(integers, count, keyCount, body);
            pages.writeDataPage(header.setEncoding(Encoding.RLE_DICTIONARY), levels, body);
        }
        Statistics statistics = createStatistics(keys.copyKey(sortedIds[1]), keys.copyKey(sortedIds[keyCount]));
        return pages.finishColumn(Column.KEY).setStatistics(statistics.setNull_count(0));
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
                repetitionLevels, startIndex, endIndex, column.getMaxRepetitionLevel(), levels.clear());
        int definitionBytes = LevelEncoding.writeLevels(
                entries.getDefinitionLevels(), startIndex, endIndex, column.getMaxDefinitionLevel(), levels);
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
        pages.writeDataPage(createHeader(column, rowCount, rowCount, 0), levels.clear(), body);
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
                definitionLevels, startIndex, endIndex, column.getMaxDefinitionLevel(), levels.clear());
        return createHeader(column, endIndex - startIndex, valueCount, definitionBytes);
    }

    /** A page of only nulls is PLAIN, the encoding in which zero values are zero bytes. */
    private static DataPageHeaderV2 createHeader(Column column, int entryCount, int valueCount, int definitionBytes) {
        Encoding encoding = valueCount == 0 ? Encoding.PLAIN : column.getEncoding();
        return new DataPageHeaderV2(entryCount, entryCount - valueCount, entryCount, encoding, definitionBytes, 0);
    }

    private static Statistics createStatistics(byte[] min, byte[] max) {
        return new Statistics()
                .setMin_value(min)
                .setMax_value(max)
                .setIs_min_value_exact(true)
                .setIs_max_value_exact(true);
    }

    private static byte[] encodePlain(long value) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(value)
                .array();
    }
}
