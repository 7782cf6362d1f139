package io.tierstream.bench;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The keys {@code region-R/truck-N}, and their share of the load. Immutable. */
public final class KeySpace {
    public static final int REGION_COUNT = 10;
    public static final int MAX_KEY_COUNT = 1 << 24;

    private final List<String> keys;
    private final byte[][] keyBytes;
    private final double[] weights;
    private final int[] sortRanks;

    /** Gives the keys Zipf weights with exponent {@code skew}, in a seeded random order. Each region is a run of indexes. */
    public KeySpace(int keyCount, double skew, long seed) {
        keys = IntStream.range(0, keyCount)
                .mapToObj(index -> getRegionPrefix((int) ((long) index * REGION_COUNT / keyCount)) + "truck-" + index)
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
