package io.tierstream.protocol.codec;

import io.netty.buffer.ByteBuf;

/** Reads fields as {@link ByteBuf} does. Each method has a separate call for a {@link FlatBuffer}, which the compiler inlines. */
public final class Fields {
    private Fields() {}

    public static byte getByte(ByteBuf buffer, int index) {
        return buffer instanceof FlatBuffer flat ? flat.getByte(index) : buffer.getByte(index);
    }

    public static short getUnsignedByte(ByteBuf buffer, int index) {
        return buffer instanceof FlatBuffer flat ? flat.getUnsignedByte(index) : buffer.getUnsignedByte(index);
    }

    public static int getUnsignedShort(ByteBuf buffer, int index) {
        return buffer instanceof FlatBuffer flat ? flat.getUnsignedShort(index) : buffer.getUnsignedShort(index);
    }

    public static int getInt(ByteBuf buffer, int index) {
        return buffer instanceof FlatBuffer flat ? flat.getInt(index) : buffer.getInt(index);
    }

    public static long getLong(ByteBuf buffer, int index) {
        return buffer instanceof FlatBuffer flat ? flat.getLong(index) : buffer.getLong(index);
    }
}
