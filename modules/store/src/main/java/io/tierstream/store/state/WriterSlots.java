package io.tierstream.store.state;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of a slot of a {@link WriterShard}: all that an append reads and writes of one writer in one segment.
 * Accessors take the absolute index of the field, or of the slot where they say so.
 *
 * <pre>
 *  0 i32 writerNumber        from {@link WriterRegistry}; 0 in a free slot
 *  4 i32 lastAppendSeconds   monotonic time, rounded up
 *  8 i64 epoch               or, of an anonymous session, i32 stamp and i32 windowSeconds
 * 16 i64 lastSequence        -1 without an entry
 * 24 i32 attempt
 * 28 i32 nextCounter         0 before the first batch
 * 32 u8  flags
 * 33 u8  sharedLength, u8 startSuffixLength, u8 endSuffixLength
 * 36     the common prefix of the range's bounds, the rest of its start, and the rest of its end
 * </pre>
 */
final class WriterSlots {
    static final byte[] NO_SLOTS = new byte[0];
    static final int SLOT_BYTES = 64;
    static final int WRITER_NUMBER = 0;
    static final int LAST_APPEND_SECONDS = 4;
    static final int EPOCH = 8;
    static final int STAMP = 8;
    static final int WINDOW_SECONDS = 12;
    static final int LAST_SEQUENCE = 16;
    static final int ATTEMPT = 24;
    static final int NEXT_COUNTER = 28;
    static final int FLAGS = 32;

    private static final int SHARED_LENGTH = 33;
    private static final int START_SUFFIX_LENGTH = 34;
    private static final int END_SUFFIX_LENGTH = 35;
    private static final int BOUNDS = 36;
    static final int MAX_BOUNDS_BYTES = SLOT_BYTES - BOUNDS;

    /** Shorter suffixes would widen a range so much that successors inherit entries of other keys. */
    private static final int MIN_SUFFIX_BYTES = 4;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private WriterSlots() {}

    static int getInt(byte[] slots, int index) {
        return (int) INTS.get(slots, index);
    }

    static void setInt(byte[] slots, int index, int value) {
        INTS.set(slots, index, value);
    }

    static long getLong(byte[] slots, int index) {
        return (long) LONGS.get(slots, index);
    }

    static void setLong(byte[] slots, int index, long value) {
        LONGS.set(slots, index, value);
    }

    /** Writes {@code range} to the slot at {@code slotIndex}, or returns false if it does not fit. */
    static boolean tryWriteRange(byte[] slots, int slotIndex, KeyRange range) {
        if (range.end() == null) {
            return false;
        }
        byte[] start = range.start().getArray();
        byte[] end = range.end().getArray();
        int sharedLength = Arrays.mismatch(start, end);
        int endSuffixLength = end.length - sharedLength;
        if (start.length + endSuffixLength > MAX_BOUNDS_BYTES) {
            return false;
        }
        slots[slotIndex + SHARED_LENGTH] = (byte) sharedLength;
        slots[slotIndex + START_SUFFIX_LENGTH] = (byte) (start.length - sharedLength);
        slots[slotIndex + END_SUFFIX_LENGTH] = (byte) endSuffixLength;
        System.arraycopy(start, 0, slots, slotIndex + BOUNDS, start.length);
        System.arraycopy(end, sharedLength, slots, slotIndex + BOUNDS + start.length, endSuffixLength);
        return true;
    }

    static KeyRange readRange(byte[] slots, int slotIndex) {
        byte[] bound = new byte[MAX_BOUNDS_BYTES];
        Bytes start = Bytes.copyOf(bound, copyStart(slots, slotIndex, bound));
        return new KeyRange(start, Bytes.copyOf(bound, copyEnd(slots, slotIndex, bound)));
    }

    /** Copies the start of the range of the slot at {@code slotIndex} to {@code destination}, and returns its length. */
    static int copyStart(byte[] slots, int slotIndex, byte[] destination) {
        int length = slots[slotIndex + SHARED_LENGTH] + slots[slotIndex + START_SUFFIX_LENGTH];
        System.arraycopy(slots, slotIndex + BOUNDS, destination, 0, length);
        return length;
    }

    /** Like {@link #copyStart}, for the end. */
    static int copyEnd(byte[] slots, int slotIndex, byte[] destination) {
        int sharedLength = slots[slotIndex + SHARED_LENGTH];
        int suffixLength = slots[slotIndex + END_SUFFIX_LENGTH];
        int suffixIndex = slotIndex + BOUNDS + sharedLength + slots[slotIndex + START_SUFFIX_LENGTH];
        System.arraycopy(slots, slotIndex + BOUNDS, destination, 0, sharedLength);
        System.arraycopy(slots, suffixIndex, destination, sharedLength, suffixLength);
        return sharedLength + suffixLength;
    }

    /** Tests the first {@code length} bytes of {@code key} against the range of the slot at {@code slotIndex}. */
    static boolean containsKey(byte[] slots, int slotIndex, byte[] key, int length) {
        int sharedLength = slots[slotIndex + SHARED_LENGTH];
        int startIndex = slotIndex + BOUNDS;
        int startSuffixIndex = startIndex + sharedLength;
        int endSuffixIndex = startSuffixIndex + slots[slotIndex + START_SUFFIX_LENGTH];
        int endIndex = endSuffixIndex + slots[slotIndex + END_SUFFIX_LENGTH];
        return length >= sharedLength
                && Arrays.equals(key, 0, sharedLength, slots, startIndex, startSuffixIndex)
                && Arrays.compareUnsigned(key, sharedLength, length, slots, startSuffixIndex, endSuffixIndex) >= 0
                && Arrays.compareUnsigned(key, sharedLength, length, slots, endSuffixIndex, endIndex) < 0;
    }

    /** Returns a range that encloses {@code range}, with shorter bounds if those differ early enough to fit a slot. */
    static KeyRange shortenBounds(KeyRange range) {
        if (range.end() == null) {
            return range;
        }
        byte[] start = range.start().getArray();
        byte[] end = range.end().getArray();
        int sharedLength = Arrays.mismatch(start, end);
        int suffixLength = (MAX_BOUNDS_BYTES - sharedLength) / 2;
        if (suffixLength < MIN_SUFFIX_BYTES || start.length + end.length - sharedLength <= MAX_BOUNDS_BYTES) {
            return range;
        }
        int length = sharedLength + suffixLength;
        return new KeyRange(
                Bytes.copyOf(start, Math.min(length, start.length)),
                end.length <= length
                        ? range.end()
                        : KeyRange.ofPrefix(Bytes.copyOf(end, length)).end());
    }
}
