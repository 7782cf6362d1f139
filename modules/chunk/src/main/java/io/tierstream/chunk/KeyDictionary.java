package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The distinct keys of one slice, with dense ids in order of first occurrence. It is a hash table with linear probing
 * over one byte array, so that a lookup allocates nothing. Not thread-safe.
 */
final class KeyDictionary {
    /** The id of the null key, which is always present and has no bytes. */
    static final int NULL_KEY_ID = 0;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

    /** Prevents a writer from choosing keys that collide. Neither ids nor their order depend on it. */
    private final long hashSeed = ThreadLocalRandom.current().nextLong();

    private byte[] keyBytes = new byte[64];

    /** Key {@code id} is the bytes from {@code startIndexes[id]} to {@code startIndexes[id + 1]}. */
    private int[] startIndexes = new int[8];

    /** The hash in the high half and the id in the low half, or 0 when the slot is empty. */
    private long[] slots = new long[8];

    private int keyCount = 1;

    /** Returns the id of the key at {@code keyIndex}, and adds the key if it is new. */
    int internKey(ByteBuffer buffer, int keyIndex, int keyLength) {
        int hash = computeHash(buffer, keyIndex, keyLength);
        int mask = slots.length - 1;
        int slotIndex = hash & mask;
        for (; slots[slotIndex] != 0; slotIndex = (slotIndex + 1) & mask) {
            int keyId = (int) slots[slotIndex];
            if ((int) (slots[slotIndex] >>> 32) == hash && matchesKey(keyId, buffer, keyIndex, keyLength)) {
                return keyId;
            }
        }
        int startIndex = startIndexes[keyCount];
        int endIndex = startIndex + keyLength;
        keyBytes = ByteArrays.grow(keyBytes, endIndex);
        buffer.get(keyIndex, keyBytes, startIndex, keyLength);
        int keyId = keyCount++;
        slots[slotIndex] = (long) hash << 32 | keyId;
        startIndexes = IntArrays.grow(startIndexes, keyCount + 1);
        startIndexes[keyCount] = endIndex;
        if (keyCount * 2 > slots.length) {
            growSlots();
        }
        return keyId;
    }

    /** Returns all ids in unsigned lexicographic key order, with the null key first. */
    int[] sortKeyIds() {
        int[] keyIds = new int[keyCount];
        Arrays.setAll(keyIds, keyId -> keyId);
        IntArrays.mergeSort(keyIds, NULL_KEY_ID + 1, keyCount, this::compareKeys);
        return keyIds;
    }

    /** Returns the number of keys without the null key. */
    int getKeyCount() {
        return keyCount - 1;
    }

    int getKeyLength(int keyId) {
        return getEndIndex(keyId) - getStartIndex(keyId);
    }

    int getCommonPrefixLength(int firstId, int secondId) {
        int mismatchIndex = Arrays.mismatch(
                keyBytes,
                getStartIndex(firstId),
                getEndIndex(firstId),
                keyBytes,
                getStartIndex(secondId),
                getEndIndex(secondId));
        return mismatchIndex < 0 ? getKeyLength(firstId) : mismatchIndex;
    }

    /** Appends the bytes of a key that follow its first {@code prefixLength}. */
    void writeSuffix(int keyId, int prefixLength, ByteBuf output) {
        output.writeBytes(keyBytes, getStartIndex(keyId) + prefixLength, getKeyLength(keyId) - prefixLength);
    }

    byte[] copyKey(int keyId) {
        return Arrays.copyOfRange(keyBytes, getStartIndex(keyId), getEndIndex(keyId));
    }

    private int compareKeys(int firstId, int secondId) {
        return Arrays.compareUnsigned(
                keyBytes,
                getStartIndex(firstId),
                getEndIndex(firstId),
                keyBytes,
                getStartIndex(secondId),
                getEndIndex(secondId));
    }

    private int getStartIndex(int keyId) {
        return startIndexes[keyId];
    }

    private int getEndIndex(int keyId) {
        return startIndexes[keyId + 1];
    }

    /** Reads words from the buffer, since reading them from a fresh copy would wait for its stores. The last word may overlap another. */
    private int computeHash(ByteBuffer buffer, int keyIndex, int keyLength) {
        long hash = (hashSeed + keyLength) * MULTIPLIER;
        for (int offset = 0; offset < keyLength - Long.BYTES; offset += Long.BYTES) {
            hash = mixWord(hash ^ readWord(buffer, keyIndex + offset));
        }
        long lastWord = keyLength < Long.BYTES ? 0 : readWord(buffer, keyIndex + keyLength - Long.BYTES);
        for (int offset = 0; keyLength < Long.BYTES && offset < keyLength; offset++) {
            lastWord = lastWord << Byte.SIZE | Byte.toUnsignedLong(buffer.get(keyIndex + offset));
        }
        return (int) ((mixWord(hash ^ lastWord) * MULTIPLIER) >>> 32);
    }

    @SuppressWarnings("ReferenceEquality")
    private static long readWord(ByteBuffer buffer, int index) {
        long word = buffer.getLong(index);
        return buffer.order() == ByteOrder.BIG_ENDIAN ? word : Long.reverseBytes(word);
    }

    private static long mixWord(long word) {
        return word * MULTIPLIER ^ Math.multiplyHigh(word, MULTIPLIER);
    }

    private boolean matchesKey(int keyId, ByteBuffer buffer, int keyIndex, int keyLength) {
        if (getKeyLength(keyId) != keyLength) {
            return false;
        }
        int startIndex = getStartIndex(keyId);
        long difference = 0;
        for (int offset = 0; keyLength < Long.BYTES && offset < keyLength; offset++) {
            difference |= keyBytes[startIndex + offset] ^ buffer.get(keyIndex + offset);
        }
        for (int offset = 0; keyLength >= Long.BYTES && offset < keyLength; offset += Long.BYTES) {
            int wordOffset = Math.min(offset, keyLength - Long.BYTES);
            difference |= (long) LONGS.get(keyBytes, startIndex + wordOffset) ^ readWord(buffer, keyIndex + wordOffset);
        }
        return difference == 0;
    }

    private void growSlots() {
        long[] grownSlots = new long[slots.length * 4];
        int mask = grownSlots.length - 1;
        for (long slot : slots) {
            if (slot != 0) {
                int slotIndex = (int) (slot >>> 32) & mask;
                while (grownSlots[slotIndex] != 0) {
                    slotIndex = (slotIndex + 1) & mask;
                }
                grownSlots[slotIndex] = slot;
            }
        }
        slots = grownSlots;
    }
}
