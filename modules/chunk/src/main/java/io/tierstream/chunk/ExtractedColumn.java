package io.tierstream.chunk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tierstream.protocol.model.DeclaredColumn;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetEncoder;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.Locale;
import org.apache.parquet.format.ColumnMetaData;

/** The values of one declared column in one slice, and the status of each. Not thread-safe. */
final class ExtractedColumn {
    /** Stored as its name in lower case. */
    enum Status {
        OK,
        ABSENT,
        NULL,
        WRONG_TYPE,
        INVALID_JSON
    }

    private static final Status[] STATUSES = Status.values();

    private final DeclaredColumn.Type type;
    private final byte[] statuses;

    /** Strings and doubles in their plain encoding. */
    private final KeyDictionary dictionary = new KeyDictionary();

    /** For each row: the integer, 0 or 1, or an id of {@link #dictionary}. */
    private final long[] values;

    private final CharsetEncoder utf8Encoder = UTF_8.newEncoder();
    private int rowCount;

    // The row in progress.
    private Status status = Status.ABSENT;
    private long integer;
    private ByteBuffer plainValue = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);

    ExtractedColumn(DeclaredColumn.Type type, int maxRowCount) {
        this.type = type;
        statuses = new byte[maxRowCount];
        values = new long[maxRowCount];
    }

    void setStatus(Status newStatus) {
        status = newStatus;
    }

    /** Takes the value of the row in progress from the current token. */
    void convertToken(JsonParser parser) throws IOException {
        try {
            status = parser.hasToken(JsonToken.VALUE_NULL)
                    ? Status.NULL
                    : tryConvert(parser) ? Status.OK : Status.WRONG_TYPE;
        } catch (ArithmeticException | NumberFormatException | DateTimeException | CharacterCodingException exception) {
            status = Status.WRONG_TYPE;
        }
    }

    void finishRow() {
        if (status == Status.OK) {
            values[rowCount] = hasDictionary() ? dictionary.internKey(plainValue, 0, plainValue.limit()) : integer;
        }
        statuses[rowCount++] = (byte) status.ordinal();
    }

    ColumnMetaData writeValues(Column column, ColumnWriter writer) {
        if (hasDictionary()) {
            return writer.writeInterned(
                    column,
                    dictionary,
                    Arrays.stream(values).mapToInt(id -> (int) id).toArray(),
                    rowCount);
        }
        byte[] definitionLevels = new byte[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            definitionLevels[rowIndex] = statuses[rowIndex] == Status.OK.ordinal() ? column.maxDefinitionLevel() : 0;
        }
        return writer.writeIntegers(column, values, definitionLevels, rowCount);
    }

    ColumnMetaData writeStatuses(Column column, ColumnWriter writer) {
        var texts = new KeyDictionary();
        int[] idsByStatus = new int[STATUSES.length];
        int[] ids = new int[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int ordinal = statuses[rowIndex];
            if (idsByStatus[ordinal] == KeyDictionary.NULL_KEY_ID) {
                ByteBuffer text = UTF_8.encode(STATUSES[ordinal].name().toLowerCase(Locale.ROOT));
                idsByStatus[ordinal] = texts.internKey(text, 0, text.limit());
            }
            ids[rowIndex] = idsByStatus[ordinal];
        }
        return writer.writeInterned(column, texts, ids, rowCount);
    }

    private boolean hasDictionary() {
        return type == DeclaredColumn.Type.STRING || type == DeclaredColumn.Type.DOUBLE;
    }

    private boolean tryConvert(JsonParser parser) throws IOException {
        JsonToken token = parser.currentToken();
        if (type == DeclaredColumn.Type.BOOLEAN && token.isBoolean()) {
            integer = token == JsonToken.VALUE_TRUE ? 1 : 0;
        } else if (type == DeclaredColumn.Type.LONG && token.isNumeric()) {
            integer = readNumber(parser).longValueExact();
        } else if (type == DeclaredColumn.Type.DOUBLE && token.isNumeric()) {
            return Double.isFinite(
                    plainValue.putDouble(0, parser.getDoubleValue()).getDouble(0));
        } else if (type == DeclaredColumn.Type.STRING && token == JsonToken.VALUE_STRING) {
            // Refuses an escaped surrogate without its pair, which has no UTF-8 encoding.
            plainValue = utf8Encoder.encode(
                    CharBuffer.wrap(parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength()));
        } else if (type == DeclaredColumn.Type.TIMESTAMP && token.isNumeric()) {
            integer = Timestamps.convertNumber(readNumber(parser));
        } else if (type == DeclaredColumn.Type.TIMESTAMP && token == JsonToken.VALUE_STRING) {
            integer = Timestamps.parseText(parser.getText());
        } else {
            return false;
        }
        return true;
    }

    /** Jackson reports an exponent beyond the range of a {@link BigDecimal} as invalid JSON, which would affect other columns. */
    private static BigDecimal readNumber(JsonParser parser) throws IOException {
        return new BigDecimal(parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
    }
}
