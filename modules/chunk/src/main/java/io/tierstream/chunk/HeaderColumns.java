package io.tierstream.chunk;

import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The two leaf columns of the {@code headers} list. They have one entry for each header, and one null entry for each row
 * without headers.
 */
record HeaderColumns(BinaryColumn names, BinaryColumn values) {
    static HeaderColumns create(int rowCount) {
        return new HeaderColumns(
                new BinaryColumn(BuiltInColumns.HEADER_NAME, rowCount),
                new BinaryColumn(BuiltInColumns.HEADER_VALUE, rowCount));
    }

    /** Adds a row from the {@code length} bytes of headers at {@code headersIndex}, encoded as in {@link EventRecord}. */
    void addRow(ByteBuffer buffer, int headersIndex, int length) {
        if (length == 0) {
            names.addNull(0, 0);
            values.addNull(0, 0);
        }
        for (int index = headersIndex; index < headersIndex + length; ) {
            int repetitionLevel = index == headersIndex ? 0 : 1;
            int nameLength = buffer.getChar(index);
            names.addValue(repetitionLevel, buffer, index + Short.BYTES, nameLength);
            index += Short.BYTES + nameLength + Integer.BYTES;
            int valueLength = buffer.getInt(index - Integer.BYTES);
            if (valueLength < 0) {
                values.addNull(repetitionLevel, BuiltInColumns.HEADER_VALUE.maxDefinitionLevel() - 1);
            } else {
                values.addValue(repetitionLevel, buffer, index, valueLength);
                index += valueLength;
            }
        }
    }

    /** Returns the index of each row's first entry, followed by the entry count. */
    int[] computeRowStartIndexes(int rowCount) {
        int[] startIndexes = new int[rowCount + 1];
        int rowIndex = 0;
        for (int entryIndex = 0; entryIndex < names.getEntryCount(); entryIndex++) {
            if (names.getRepetitionLevels()[entryIndex] == 0) {
                startIndexes[rowIndex++] = entryIndex;
            }
        }
        startIndexes[rowCount] = names.getEntryCount();
        return startIndexes;
    }

    /** Copies the headers of the row whose entries are in {@code [startIndex, endIndex)}. */
    List<Header> copyRow(int startIndex, int endIndex) {
        if (names.isNull(startIndex)) {
            return List.of();
        }
        List<Header> headers = new ArrayList<>(endIndex - startIndex);
        for (int entryIndex = startIndex; entryIndex < endIndex; entryIndex++) {
            byte[] name = names.copyEntry(entryIndex);
            if (name != null) {
                headers.add(new Header(new String(name, StandardCharsets.UTF_8), values.copyEntry(entryIndex)));
            }
        }
        return headers;
    }
}
