package io.tierstream.protocol.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** An immutable byte string in unsigned lexicographic order. */
public final class Bytes implements Comparable<Bytes> {
    public static final Bytes EMPTY = new Bytes(new byte[0]);

    private final byte[] array;

    private Bytes(byte[] array) {
        this.array = array;
    }

    /** Wraps {@code array} without copying. The caller must not modify it afterwards. */
    public static Bytes wrap(byte[] array) {
        return new Bytes(array);
    }

    public static Bytes copyOf(byte[] array, int length) {
        return new Bytes(Arrays.copyOf(array, length));
    }

    public static Bytes ofUtf8(String text) {
        return new Bytes(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the backing array, which the caller must not modify. */
    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return array.length;
    }

    /** Returns the smallest byte string that is greater than this one. */
    public Bytes getSuccessor() {
        return copyOf(array, array.length + 1);
    }

    /** Compares this with the first {@code length} bytes of {@code other}. */
    public int compareTo(byte[] other, int length) {
        return Arrays.compareUnsigned(array, 0, array.length, other, 0, length);
    }

    @Override
    public int compareTo(Bytes other) {
        return Arrays.compareUnsigned(array, other.array);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Bytes bytes && Arrays.equals(array, bytes.array);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(array);
    }

    /** Returns printable ASCII unchanged, and a backslash or any other byte as a hexadecimal escape. */
    @Override
    public String toString() {
        var text = new StringBuilder();
        for (byte value : array) {
            if (value >= ' ' && value <= '~' && value != '\\') {
                text.append((char) value);
            } else {
                text.append("\\x%02x".formatted(value & 0xff));
            }
        }
        return text.toString();
    }
}
