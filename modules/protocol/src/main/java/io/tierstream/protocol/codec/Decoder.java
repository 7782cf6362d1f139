package io.tierstream.protocol.codec;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Reads the primitives of one untrusted {@link RecordCodec} value, with memory and depth bounded by the input. */
final class Decoder {
    private static final int MAX_DEPTH = 32;

    private final ByteBuf input;
    private @Nullable ByteBuf payload;
    private final int maxListElements;
    private int listElementCount;
    private int depth;
    private int version = 1;

    Decoder(ByteBuf input, int maxListElements) {
        this.maxListElements = maxListElements;
        this.input = input;
    }

    /** Returns the value's format version as far as it is known, and consumes its marker if that is next. */
    int readVersion() {
        if (version == 1 && input.isReadable(3) && input.getShort(input.readerIndex()) == RecordCodec.VERSION_MARKER) {
            version = input.skipBytes(Short.BYTES).readUnsignedByte();
            if (version > RecordCodec.FORMAT_VERSION) {
                throw new UnknownValueException("formatVersion=%d is newer than this release's %d"
                        .formatted(version, RecordCodec.FORMAT_VERSION));
            }
        }
        return version;
    }

    long readLong() {
        return Varints.readSigned(input);
    }

    int readInt() {
        long value = readLong();
        if (value != (int) value) {
            throw new IllegalArgumentException("value=%d does not fit in 32 bits".formatted(value));
        }
        return (int) value;
    }

    boolean readBoolean() {
        return input.readBoolean();
    }

    /** Reads a number of bytes or list elements. Each element occupies at least one byte. */
    int readLength() {
        int length = readInt();
        if (length < 0 || length > input.readableBytes()) {
            throw new IllegalArgumentException(
                    "length=%d is outside the remaining %d bytes".formatted(length, input.readableBytes()));
        }
        return length;
    }

    /** Reads the size of a list. An element of one byte can decode to an object, so all lists share a limit. */
    int readListSize() {
        int size = readLength();
        if (size > maxListElements - listElementCount) {
            throw new IllegalArgumentException(
                    "list size=%d exceeds the limit of %d elements in one value".formatted(size, maxListElements));
        }
        listElementCount += size;
        return size;
    }

    byte[] readArray() {
        byte[] array = new byte[readLength()];
        input.readBytes(array);
        return array;
    }

    ByteBuf readPayload() {
        if (payload != null) {
            throw new IllegalArgumentException("a value may contain only one payload");
        }
        int length = readLength();
        payload = input.slice(input.writerIndex() - length, length);
        return payload;
    }

    void enterRecord() {
        if (++depth > MAX_DEPTH) {
            throw new IllegalArgumentException("records are nested deeper than the limit of " + MAX_DEPTH);
        }
    }

    void exitRecord() {
        depth--;
    }

    /** Checks that only the payload remains, and retains it. */
    void finish() {
        int payloadLength = payload == null ? 0 : payload.readableBytes();
        if (input.readableBytes() != payloadLength) {
            throw new IllegalArgumentException(
                    "%d bytes follow the value, expected %d".formatted(input.readableBytes(), payloadLength));
        }
        input.skipBytes(payloadLength);
        if (payload != null) {
            payload.retain();
        }
    }
}
