package io.tierstream.protocol.event;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Fields;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of one event, identical in append requests, journal entries and tail reads. Accessors take the absolute
 * index of the record, allocate nothing and leave the buffer's indexes unchanged. Integers are big-endian.
 *
 * <pre>
 * u8  flags        1 null key, 2 null value, 4 has event time, 8 has headers, 16 the value is a {@link PackedValue}
 * u16 keyLength
 * i32 bodyLength   the bytes after this field
 * key, [i64 eventTimeMicros], [i32 headersLength, headers], value
 *
 * header: u16 nameLength, UTF-8 name, i32 valueLength (-1 for null), value
 * </pre>
 */
public final class EventRecord {
    public static final int HEADER_BYTES = 7;

    /** The event time of an event that has none. */
    public static final long NO_EVENT_TIME = Long.MIN_VALUE;

    private static final int NULL_KEY = 1;
    private static final int NULL_VALUE = 2;
    private static final int HAS_EVENT_TIME = 4;
    private static final int HAS_HEADERS = 8;
    private static final int PACKED_VALUE = 16;
    private static final int PLAIN_FLAGS = 15;
    private static final int MAX_HEADER_NAME_BYTES = 0xffff;
    private static final byte[] EMPTY = {};
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private EventRecord() {}

    /** Encodes an event, or throws a {@link TierstreamException} when it exceeds a limit. */
    public static byte[] encode(
            byte @Nullable [] key, byte @Nullable [] value, long eventTimeMicros, List<Header> headers) {
        byte[] headerBytes = headers.isEmpty() ? EMPTY : encodeHeaders(headers);
        byte[] record = new byte[computeLength(key, value, eventTimeMicros, headerBytes)];
        int valueIndex = writePrefix(record, key, value, eventTimeMicros, headerBytes);
        if (value != null) {
            System.arraycopy(value, 0, record, valueIndex, value.length);
        }
        return record;
    }

    /** Returns the length of a record, or throws as {@link #encode} does. {@code headerBytes} is from {@link #encodeHeaders}. */
    public static int computeLength(
            byte @Nullable [] key, byte @Nullable [] value, long eventTimeMicros, byte[] headerBytes) {
        int keyLength = key == null ? 0 : key.length;
        long eventLength = (long) (value == null ? 0 : value.length) + headerBytes.length;
        checkSizes(keyLength, eventLength);
        return HEADER_BYTES
                + keyLength
                + (eventTimeMicros == NO_EVENT_TIME ? 0 : Long.BYTES)
                + (headerBytes.length == 0 ? 0 : Integer.BYTES)
                + (int) eventLength;
    }

    /** Writes all of a record but its value at the start of {@code output}, and returns the index of the value. */
    public static int writePrefix(
            byte[] output, byte @Nullable [] key, byte @Nullable [] value, long eventTimeMicros, byte[] headerBytes) {
        boolean hasEventTime = eventTimeMicros != NO_EVENT_TIME;
        int keyLength = key == null ? 0 : key.length;
        output[0] = (byte) computeFlags(key == null, value == null, hasEventTime, headerBytes.length > 0);
        output[1] = (byte) (keyLength >>> 8);
        output[2] = (byte) keyLength;
        System.arraycopy(key == null ? EMPTY : key, 0, output, HEADER_BYTES, keyLength);
        int index = HEADER_BYTES + keyLength;
        if (hasEventTime) {
            LONGS.set(output, index, eventTimeMicros);
            index += Long.BYTES;
        }
        if (headerBytes.length > 0) {
            INTS.set(output, index, headerBytes.length);
            System.arraycopy(headerBytes, 0, output, index + Integer.BYTES, headerBytes.length);
            index += Integer.BYTES + headerBytes.length;
        }
        INTS.set(output, 3, index + (value == null ? 0 : value.length) - HEADER_BYTES);
        return index;
    }

    /** Like {@link #encode}, but appends to {@code output}, and consumes the remaining bytes of the two buffers. */
    public static void write(
            ByteBuf output,
            @Nullable ByteBuffer key,
            @Nullable ByteBuffer value,
            long eventTimeMicros,
            List<Header> headers) {
        int keyLength = key == null ? 0 : key.remaining();
        byte[] headerBytes = headers.isEmpty() ? EMPTY : encodeHeaders(headers);
        checkSizes(keyLength, (long) (value == null ? 0 : value.remaining()) + headerBytes.length);
        boolean hasEventTime = eventTimeMicros != NO_EVENT_TIME;
        int index = output.writerIndex();
        output.writeByte(computeFlags(key == null, value == null, hasEventTime, !headers.isEmpty()))
                .writeShort(keyLength)
                .writeInt(0);
        if (key != null) {
            output.writeBytes(key);
        }
        if (hasEventTime) {
            output.writeLong(eventTimeMicros);
        }
        if (!headers.isEmpty()) {
            output.writeInt(headerBytes.length).writeBytes(headerBytes);
        }
        if (value != null) {
            output.writeBytes(value);
        }
        output.setInt(index + 3, output.writerIndex() - getKeyIndex(index));
    }

    private static int computeFlags(boolean nullKey, boolean nullValue, boolean hasEventTime, boolean hasHeaders) {
        return (nullKey ? NULL_KEY : 0)
                | (nullValue ? NULL_VALUE : 0)
                | (hasEventTime ? HAS_EVENT_TIME : 0)
                | (hasHeaders ? HAS_HEADERS : 0);
    }

    /**
     * Checks an untrusted record that must end at or before {@code endIndex}, and returns its length. The accessors are
     * safe on a record that passed.
     *
     * @throws TierstreamException when the record is malformed or exceeds a limit
     */
    public static int validate(ByteBuf buffer, int index, int endIndex) {
        return validate(buffer, index, endIndex, PLAIN_FLAGS);
    }

    /** Like {@link #validate(ByteBuf, int, int)}, but leaves a packed value to {@link #validatePackedValue}. */
    static int validatePackable(ByteBuf buffer, int index, int endIndex) {
        return validate(buffer, index, endIndex, PLAIN_FLAGS | PACKED_VALUE);
    }

    /** Checks all but the frame of a record's value if that is packed, and returns the bytes by which unpacking lengthens it. */
    static int validatePackedValue(ByteBuf buffer, int index, int length) {
        if (!isValuePacked(buffer, index)) {
            return 0;
        }
        checkLimit("packed record length", length, PackedValue.MAX_PLAIN_BYTES);
        int valueIndex = getValueIndex(buffer, index);
        int valueLength = index + length - valueIndex;
        return PackedValue.validate(buffer, valueIndex, valueLength) - valueLength;
    }

    private static int validate(ByteBuf buffer, int index, int endIndex, int allowedFlags) {
        checkStructure(endIndex - index >= HEADER_BYTES, "header", index);
        int firstWord = Fields.getInt(buffer, index);
        int flags = firstWord >>> 24;
        int keyLength = (firstWord >>> 8) & 0xffff;
        int bodyLength = Fields.getInt(buffer, index + 3);
        checkStructure((flags & ~allowedFlags) == 0 && ((flags & NULL_KEY) == 0 || keyLength == 0), "flags", index);
        int fixedLength = getHeadersIndex(firstWord, index) - getKeyIndex(index);
        checkStructure(bodyLength >= fixedLength && bodyLength <= endIndex - getKeyIndex(index), "bodyLength", index);
        checkSizes(keyLength, bodyLength - fixedLength);
        int headersLength = (flags & HAS_HEADERS) == 0 ? 0 : getHeadersLength(buffer, index);
        checkStructure(headersLength >= 0 && headersLength <= bodyLength - fixedLength, "headersLength", index);
        if (headersLength > 0) {
            validateHeaders(buffer, getHeadersIndex(buffer, index), headersLength);
        }
        checkStructure((flags & NULL_VALUE) == 0 || bodyLength == fixedLength + headersLength, "null value", index);
        return HEADER_BYTES + bodyLength;
    }

    /** Returns the length of the whole record. */
    public static int getLength(ByteBuf buffer, int index) {
        return HEADER_BYTES + Fields.getInt(buffer, index + 3);
    }

    public static boolean isKeyNull(ByteBuf buffer, int index) {
        return hasFlag(buffer, index, NULL_KEY);
    }

    public static boolean isValueNull(ByteBuf buffer, int index) {
        return hasFlag(buffer, index, NULL_VALUE);
    }

    public static boolean isValuePacked(ByteBuf buffer, int index) {
        return hasFlag(buffer, index, PACKED_VALUE);
    }

    /** Marks a record from {@link #encode}, which was given a packed value. */
    public static void markValuePacked(byte[] record) {
        markValuePacked(record, record.length);
    }

    /** Completes a record from {@link #writePrefix} whose packed value ends at {@code endIndex}. */
    public static void markValuePacked(byte[] record, int endIndex) {
        record[0] |= PACKED_VALUE;
        INTS.set(record, 3, endIndex - HEADER_BYTES);
    }

    /** Completes the header of a record whose packed value has been replaced by a plain one that ends at {@code endIndex}. */
    static void markValuePlain(ByteBuf buffer, int index, int endIndex) {
        buffer.setByte(index, Fields.getByte(buffer, index) & PLAIN_FLAGS)
                .setInt(index + 3, endIndex - getKeyIndex(index));
    }

    public static int getKeyIndex(int index) {
        return index + HEADER_BYTES;
    }

    public static int getKeyLength(ByteBuf buffer, int index) {
        return Fields.getUnsignedShort(buffer, index + 1);
    }

    /** Returns the key length of a record in an array. */
    public static int getKeyLength(byte[] array, int index) {
        return (array[index + 1] & 0xff) << 8 | (array[index + 2] & 0xff);
    }

    /** Returns the event time, or {@link #NO_EVENT_TIME}. */
    public static long getEventTimeMicros(ByteBuf buffer, int index) {
        return hasFlag(buffer, index, HAS_EVENT_TIME)
                ? Fields.getLong(buffer, getKeyIndex(index) + getKeyLength(buffer, index))
                : NO_EVENT_TIME;
    }

    public static int getHeadersIndex(ByteBuf buffer, int index) {
        return getHeadersIndex(Fields.getInt(buffer, index), index);
    }

    /** {@code firstWord} is the first four bytes of the record, which saves a call of the buffer for each field. */
    private static int getHeadersIndex(int firstWord, int index) {
        int flags = firstWord >>> 24;
        return getKeyIndex(index)
                + ((firstWord >>> 8) & 0xffff)
                + ((flags & HAS_EVENT_TIME) != 0 ? Long.BYTES : 0)
                + ((flags & HAS_HEADERS) != 0 ? Integer.BYTES : 0);
    }

    /** Returns the length of the encoded headers, which is 0 when there are none. */
    public static int getHeadersLength(ByteBuf buffer, int index) {
        return hasFlag(buffer, index, HAS_HEADERS)
                ? Fields.getInt(buffer, getHeadersIndex(buffer, index) - Integer.BYTES)
                : 0;
    }

    public static int getValueIndex(ByteBuf buffer, int index) {
        int firstWord = Fields.getInt(buffer, index);
        int headersIndex = getHeadersIndex(firstWord, index);
        return ((firstWord >>> 24) & HAS_HEADERS) == 0
                ? headersIndex
                : headersIndex + Fields.getInt(buffer, headersIndex - Integer.BYTES);
    }

    public static int getValueLength(ByteBuf buffer, int index) {
        return index + getLength(buffer, index) - getValueIndex(buffer, index);
    }

    /** Decodes the {@code length} bytes of encoded headers at {@code headersIndex}. */
    public static List<Header> decodeHeaders(ByteBuf buffer, int headersIndex, int length) {
        if (length == 0) {
            return List.of();
        }
        List<Header> headers = new ArrayList<>();
        ByteBuf input = buffer.slice(headersIndex, length);
        while (input.isReadable()) {
            String name = input.readString(input.readUnsignedShort(), StandardCharsets.UTF_8);
            int valueLength = input.readInt();
            headers.add(new Header(name, valueLength < 0 ? null : ByteBufUtil.getBytes(input.readSlice(valueLength))));
        }
        return headers;
    }

    /** Returns the index that follows the encoded header at {@code index}. */
    public static int getHeaderEndIndex(ByteBuf buffer, int index) {
        int valueIndex = index + Short.BYTES + buffer.getUnsignedShort(index) + Integer.BYTES;
        return valueIndex + Math.max(buffer.getInt(valueIndex - Integer.BYTES), 0);
    }

    /** Returns the encoding that {@link #decodeHeaders} reads. */
    public static byte[] encodeHeaders(List<Header> headers) {
        ByteBuf output = Unpooled.buffer();
        for (Header header : headers) {
            byte[] name = header.name().getBytes(StandardCharsets.UTF_8);
            checkLimit("header name length", name.length, MAX_HEADER_NAME_BYTES);
            byte[] value = header.value();
            output.writeShort(name.length).writeBytes(name).writeInt(value == null ? -1 : value.length);
            output.writeBytes(value == null ? EMPTY : value);
        }
        return ByteBufUtil.getBytes(output);
    }

    private static void validateHeaders(ByteBuf buffer, int headersIndex, int length) {
        int endIndex = headersIndex + length;
        int index = headersIndex;
        while (index < endIndex) {
            checkStructure(endIndex - index >= Short.BYTES, "header name", index);
            int nameIndex = index + Short.BYTES;
            int nameLength = Fields.getUnsignedShort(buffer, index);
            index = nameIndex + nameLength + Integer.BYTES;
            checkStructure(index <= endIndex, "header name", index);
            checkStructure(isUtf8(buffer, nameIndex, nameLength), "UTF-8 header name", nameIndex);
            int valueLength = Fields.getInt(buffer, index - Integer.BYTES);
            checkStructure(valueLength >= -1 && valueLength <= endIndex - index, "header value", index);
            index += Math.max(valueLength, 0);
        }
    }

    /** ASCII, the usual case, is recognized without allocating. */
    private static boolean isUtf8(ByteBuf buffer, int index, int length) {
        return buffer.forEachByte(index, length, value -> value >= 0) < 0
                || ByteBufUtil.isText(buffer, index, length, StandardCharsets.UTF_8);
    }

    private static boolean hasFlag(ByteBuf buffer, int index, int flag) {
        return (Fields.getByte(buffer, index) & flag) != 0;
    }

    private static void checkSizes(int keyLength, long eventLength) {
        checkLimit("key length", keyLength, Limits.MAX_KEY_BYTES);
        checkLimit("event length", eventLength, Limits.MAX_EVENT_BYTES);
    }

    private static void checkLimit(String name, long length, int limit) {
        if (length > limit) {
            throw new TierstreamException(
                    ErrorCode.EVENT_TOO_LARGE, "%s=%d exceeds the limit of %d bytes".formatted(name, length, limit));
        }
    }

    private static void checkStructure(boolean valid, String field, int index) {
        if (!valid) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT, "event record has an invalid %s at index=%d".formatted(field, index));
        }
    }

    /** Reads all fields of a validated record at once, for scans of many records. Indexes are absolute. Not thread-safe. */
    public static final class Cursor {
        private int flags;
        private int keyLength;
        private long eventTimeMicros;
        private int headersLength;
        private int valueIndex;
        private int endIndex;

        /** Returns the length of the whole record. */
        public static int getLength(ByteBuffer buffer, int index) {
            return HEADER_BYTES + buffer.getInt(index + 3);
        }

        public void readRecord(ByteBuffer buffer, int index) {
            flags = buffer.get(index);
            keyLength = buffer.getChar(index + 1);
            endIndex = index + getLength(buffer, index);
            valueIndex = getKeyIndex(index) + keyLength;
            eventTimeMicros = NO_EVENT_TIME;
            headersLength = 0;
            if ((flags & HAS_EVENT_TIME) != 0) {
                eventTimeMicros = buffer.getLong(valueIndex);
                valueIndex += Long.BYTES;
            }
            if ((flags & HAS_HEADERS) != 0) {
                headersLength = buffer.getInt(valueIndex);
                valueIndex += Integer.BYTES + headersLength;
            }
        }

        public boolean isKeyNull() {
            return (flags & NULL_KEY) != 0;
        }

        public boolean isValueNull() {
            return (flags & NULL_VALUE) != 0;
        }

        public boolean isValuePacked() {
            return (flags & PACKED_VALUE) != 0;
        }

        public int getKeyLength() {
            return keyLength;
        }

        public long getEventTimeMicros() {
            return eventTimeMicros;
        }

        /** Returns the length of the encoded headers, which end where the value starts. */
        public int getHeadersLength() {
            return headersLength;
        }

        public int getValueIndex() {
            return valueIndex;
        }

        public int getEndIndex() {
            return endIndex;
        }
    }
}
