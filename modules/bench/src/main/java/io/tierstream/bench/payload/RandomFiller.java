package io.tierstream.bench.payload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.SplittableRandom;

/**
 * Refills one array with bytes that no compressor shrinks, at the cost of a copy: each word is a fixed random word plus a
 * random number that is drawn for the value. Not thread-safe.
 */
final class RandomFiller {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final byte[] value;
    private final long[] baseWords;
    private final SplittableRandom random;

    /** {@code value} has at least 8 bytes. */
    RandomFiller(long seed, byte[] value) {
        this.value = value;
        this.random = new SplittableRandom(seed).split();
        this.baseWords = random.longs(value.length / Long.BYTES).toArray();
    }

    /** {@code valueId} is unique in the run, so that fillers with the same seed do not repeat each other. */
    void fillValue(long valueId) {
        long addend = random.nextLong() ^ (valueId * 0x9e3779b97f4a7c15L);
        WORDS.set(value, value.length - Long.BYTES, addend); // Covers a final partial word.
        for (int index = 0; index < baseWords.length; index++) {
            WORDS.set(value, index * Long.BYTES, baseWords[index] + addend);
        }
    }
}
