package io.tierstream.protocol.codec;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** ULEB128 integers, and their zigzag form for signed values. A read of malformed bytes throws an unchecked exception. */
public final class Varints {
    private Varints() {}

    public static void writeUnsigned(long value, ByteBuf output) {
        long remaining = value;
        for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
            output.writeByte((int) remaining | 0x80);
        }
        output.writeByte((int) remaining);
    }

    public static void writeSigned(long value, ByteBuf output) {
        writeUnsigned((value << 1) ^ (value >> 63), output);
    }

    public static long readUnsigned(ByteBuf input) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = input.readByte();
            value |= (long) (next & 0x7f) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("a varint is longer than 10 bytes");
    }

    public static long readUnsigned(ByteBuffer input) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = input.get();
            value |= (long) (next & 0x7f) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("a varint is longer than 10 bytes");
    }

    public static long readSigned(ByteBuf input) {
        return decodeSigned(readUnsigned(input));
    }

    /** Returns the signed value of a zigzag form. */
    public static long decodeSigned(long value) {
        return (value >>> 1) ^ -(value & 1);
    }
}
