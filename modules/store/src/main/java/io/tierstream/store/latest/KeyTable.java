package io.tierstream.store.latest;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.message.LatestMessage;
import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the latest of the added events for each key of a range. At its size limit it gives up the end of that range, so it
 * stays exact for the rest. Not thread-safe.
 */
final class KeyTable {
    /** The heap of a row, its two map entries and the headers of its arrays. */
    private static final int ROW_BYTES = 192;

    private final Map<Row, Row> rows = new HashMap<>();
    private final NavigableSet<Row> sortedRows = new TreeSet<>();
    private final Map<Bytes, Bytes> dictionaries = new HashMap<>();
    private final Row probe = new Row(new byte[Limits.MAX_KEY_BYTES], 0);
    private KeyRange range;
    private long byteCount;

    /** Events in key order. {@code nextKey} is null if they are all those of the requested range. */
    record Page(List<LatestEvent> events, @Nullable Bytes nextKey) {}

    /** Equality and order are those of the key. */
    private static final class Row implements Comparable<Row> {
        final byte[] key;
        int keyLength;
        long appendTimeMicros = Long.MIN_VALUE;
        long segmentId;
        long offset;
        byte[] record = Bytes.EMPTY.getArray();
        int recordLength;

        /** Null unless the value is packed. */
        @Nullable
        Bytes dictionary;

        Row(byte[] key, int keyLength) {
            this.key = key;
            this.keyLength = keyLength;
        }

        static Row ofKey(Bytes key) {
            return new Row(key.getArray(), key.getLength());
        }

        /** The order of {@link LatestEvent#selectLater}. */
        boolean precedes(long otherMicros, long otherSegmentId, long otherOffset) {
            if (appendTimeMicros != otherMicros) {
                return appendTimeMicros < otherMicros;
            }
            return segmentId != otherSegmentId ? segmentId < otherSegmentId : offset < otherOffset;
        }

        long getHeapBytes() {
            return (long) ROW_BYTES + key.length + record.length;
        }

        LatestEvent createEvent() {
            byte[] copy = Arrays.copyOf(record, recordLength);
            byte[] plain = dictionary == null ? copy : PackedRecords.unpackRecord(dictionary, copy);
            return new LatestEvent(Bytes.wrap(key), appendTimeMicros, segmentId, offset, Bytes.wrap(plain));
        }

        @Override
        public int compareTo(Row other) {
            return Arrays.compareUnsigned(key, 0, keyLength, other.key, 0, other.keyLength);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Row row && Arrays.equals(key, 0, keyLength, row.key, 0, row.keyLength);
        }

        @Override
        public int hashCode() {
            int hash = 0;
            for (int index = 0; index < keyLength; index++) {
                hash = 31 * hash + key[index];
            }
            return hash;
        }
    }

    KeyTable(KeyRange range) {
        this.range = range;
    }

    KeyRange getRange() {
        return range;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns the table's own instance of {@code dictionary}, which every log entry repeats. */
    Bytes internDictionary(Bytes dictionary) {
        Bytes known = dictionaries.putIfAbsent(dictionary, dictionary);
        byteCount += known == null ? dictionary.getLength() : 0;
        return known == null ? dictionary : known;
    }

    /** Adds the events of a block, which may have been added before. */
    void addBlock(ByteBuf entry, int blockIndex, IntFunction<Bytes> dictionariesBySlot) {
        long segmentId = EventBlock.getSegmentId(entry, blockIndex);
        long appendTimeMicros = EventBlock.getAppendTimeMicros(entry, blockIndex);
        long offset = EventBlock.getFirstOffset(entry, blockIndex);
        int endIndex = blockIndex + EventBlock.getLength(entry, blockIndex);
        for (int index = EventBlock.getRecordsIndex(blockIndex); index < endIndex; offset++) {
            int length = EventRecord.getLength(entry, index);
            Row row = findOrAddRow(entry, index);
            if (row != null && row.precedes(appendTimeMicros, segmentId, offset)) {
                row.appendTimeMicros = appendTimeMicros;
                row.segmentId = segmentId;
                row.offset = offset;
                copyRecord(entry, index, length, row);
                Bytes dictionary = EventRecord.isValuePacked(entry, index)
                        ? dictionariesBySlot.apply(PackedValue.getSlot(entry, EventRecord.getValueIndex(entry, index)))
                        : null;
                row.dictionary = dictionary;
            }
            index += length;
        }
    }

    /** Beyond {@code maxBytes}, keeps only the first keys, in about half of that. It keeps at least one. */
    void limitSize(long maxBytes) {
        if (byteCount <= maxBytes) {
            return;
        }
        dictionaries.clear();
        byteCount = 0;
        for (Row row : sortedRows) {
            if (byteCount > maxBytes / 2) {
                range = new KeyRange(range.start(), Bytes.wrap(row.key));
                SortedSet<Row> removedRows = sortedRows.tailSet(row);
                removedRows.forEach(rows::remove);
                removedRows.clear();
                return;
            }
            byteCount += row.getHeapBytes();
            row.dictionary = row.dictionary == null ? null : internDictionary(row.dictionary);
        }
    }

    /** Returns the first events of {@code keys}, or null if the table does not cover its start. */
    @Nullable
    Page findEvents(KeyRange keys, int maxBytes) {
        if (!range.contains(keys.start())) {
            return null;
        }
        List<LatestEvent> events = new ArrayList<>();
        long pageBytes = 0;
        for (Row row : sortedRows.tailSet(Row.ofKey(keys.start()))) {
            if (!keys.contains(row.key, row.keyLength)) {
                break;
            } else if (pageBytes >= maxBytes || events.size() == LatestMessage.MAX_PAGE_EVENTS) {
                return new Page(events, Bytes.wrap(row.key));
            }
            events.add(row.createEvent());
            pageBytes += events.getLast().getByteCount();
        }
        return new Page(events, range.encloses(keys) ? null : range.end());
    }

    /** Returns null for a key outside the range. */
    private @Nullable Row findOrAddRow(ByteBuf entry, int recordIndex) {
        probe.keyLength = EventRecord.getKeyLength(entry, recordIndex);
        entry.getBytes(EventRecord.getKeyIndex(recordIndex), probe.key, 0, probe.keyLength);
        Row row = rows.get(probe);
        if (row == null && range.contains(probe.key, probe.keyLength)) {
            row = Row.ofKey(Bytes.copyOf(probe.key, probe.keyLength));
            rows.put(row, row);
            sortedRows.add(row);
            byteCount += row.getHeapBytes();
        }
        return row;
    }

    /** A row reuses its array, since a new one for each event would lengthen the node's collections. */
    private void copyRecord(ByteBuf entry, int index, int length, Row row) {
        if (length > row.record.length || length < row.record.length / 4) {
            int capacity = length + length / 4;
            byteCount += capacity - row.record.length;
            row.record = new byte[capacity];
        }
        entry.getBytes(index, row.record, 0, length);
        row.recordLength = length;
    }
}
