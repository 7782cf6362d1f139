package io.tierstream.bench;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The keys {@code region-R/truck-N}, and their share of the load. Immutable. */
public final class KeySpace {
    public static final int REGION_COUNT = 10;
    public static final int MAX_KEY_COUNT = 1 << 24;

    private static final byte[][] KEY_PREFIXES = IntStream.range(0, REGION_COUNT)
            .mapToObj(region -> getKeyPrefix(region).getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);

    private final List<String> keys;
    private final byte[][] keyBytes;
    private final double[] weights;
    private final int[] sortRanks;

    /** Gives the keys Zipf weights with exponent {@code skew}, in a seeded random order. Each region is a run of indexes. */
    public KeySpace(int keyCount, double skew, long seed) {
        keys = IntStream.range(0, keyCount)
                .mapToObj(index -> getKeyPrefix((int) ((long) index * REGION_COUNT / keyCount)) + index)
                .toList();
        keyBytes =
                keys.stream().map(key -> key.getBytes(StandardCharsets.UTF_8)).toArray(byte[][]::new);
        List<Integer> ranks = IntStream.rangeClosed(1, keyCount).boxed().collect(Collectors.toList());
        Collections.shuffle(ranks, new SplittableRandom(seed));
        double totalWeight =
                ranks.stream().mapToDouble(rank -> Math.pow(rank, -skew)).sum();
        weights = ranks.stream()
                .mapToDouble(rank -> Math.pow(rank, -skew) / totalWeight)
                .toArray();
        List<String> sortedKeys = keys.stream().sorted().toList();
        sortRanks = keys.stream()
                .mapToInt(key -> Collections.binarySearch(sortedKeys, key))
                .toArray();
    }

    public static String getRegionPrefix(int region) {
        return "region-" + region + "/";
    }

    private static String getKeyPrefix(int region) {
        return getRegionPrefix(region) + "truck-";
    }

    /** Returns whether the remaining bytes of a heap buffer are the key at {@code keyIndex}, without the cache misses of loading that. */
    public boolean isKey(int keyIndex, ByteBuffer key) {
        if (keyIndex < 0 || keyIndex >= keyBytes.length) {
            return false;
        }
        byte[] array = key.array();
        int startIndex = key.arrayOffset() + key.position();
        int endIndex = startIndex + key.remaining();
        int number = keyIndex;
        do {
            if (endIndex == startIndex || array[--endIndex] != '0' + number % 10) {
                return false;
            }
            number /= 10;
        } while (number > 0);
        byte[] prefix = KEY_PREFIXES[keyIndex * REGION_COUNT / keyBytes.length];
        return Arrays.equals(array, startIndex, endIndex, prefix, 0, prefix.length);
    }

    public int getKeyCount() {
        return keyBytes.length;
    }

    public List<String> getKeys() {
        return keys;
    }

    /** Returns a key, which the caller must not modify. */
    public byte[] getKeyBytes(int keyIndex) {
        return keyBytes[keyIndex];
    }

    /** Returns the number of keys that sort before a key. */
    public int getSortRank(int keyIndex) {
        return sortRanks[keyIndex];
    }

    /** Returns a key's share of the load. The shares add up to 1. */
    public double getWeight(int keyIndex) {
        return weights[keyIndex];
    }
}
