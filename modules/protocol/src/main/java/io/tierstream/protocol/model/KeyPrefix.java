package io.tierstream.protocol.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The start of some routing bytes as three words that order as the bytes do. Holders keep the words of their bounds inline,
 * because following a reference to each bound costs a cache miss for each event. Not thread-safe.
 *
 * <p>The words hold the first 23 bytes, padded with zeros, and then the length, limited to 24. Different words therefore
 * decide a comparison. Equal words mean equal keys unless {@link #isTruncated}.
 */
public final class KeyPrefix {
    public static final int WORD_COUNT = 3;

    private static final int BYTE_COUNT = WORD_COUNT * Long.BYTES;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private long firstWord;
    private long secondWord;
    private long thirdWord;

    public static KeyPrefix of(Bytes key) {
        var prefix = new KeyPrefix();
        prefix.loadKey(key.getArray(), key.getLength());
        return prefix;
    }

    /** Makes this the prefix of the first {@code length} bytes of {@code key}. */
    public void loadKey(byte[] key, int length) {
        byte[] padded = key.length < BYTE_COUNT ? Arrays.copyOf(key, BYTE_COUNT) : key;
        firstWord = readWord(padded, 0, length);
        secondWord = readWord(padded, Long.BYTES, length);
        thirdWord = (readWord(padded, 2 * Long.BYTES, length) & ~0xffL) | Math.min(length, BYTE_COUNT);
    }

    public long getFirstWord() {
        return firstWord;
    }

    public long getSecondWord() {
        return secondWord;
    }

    public long getThirdWord() {
        return thirdWord;
    }

    public boolean isTruncated() {
        return (thirdWord & 0xff) == BYTE_COUNT;
    }

    /** Compares this with the words of another prefix. */
    public int compareToWords(long first, long second, long third) {
        if (firstWord != first) {
            return Long.compareUnsigned(firstWord, first);
        }
        return secondWord != second ? Long.compareUnsigned(secondWord, second) : Long.compareUnsigned(thirdWord, third);
    }

    private static long readWord(byte[] key, int index, int length) {
        long word = (long) WORDS.get(key, index);
        int byteCount = Math.max(length - index, 0);
        return byteCount >= Long.BYTES ? word : word & ~(-1L >>> (byteCount * Byte.SIZE));
    }
}
