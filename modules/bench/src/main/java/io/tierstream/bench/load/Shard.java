package io.tierstream.bench.load;

import io.tierstream.bench.BenchOptions;

/** One of the {@code count} generator processes of a run. {@code index} starts at 0. */
public record Shard(int index, int count) {
    public static final Shard WHOLE = new Shard(0, 1);

    public Shard {
        BenchOptions.checkRange("shard count", count, 1, 10_000);
        BenchOptions.checkRange("shard index", index, 0, count - 1);
    }

    /** Returns how many of {@code itemCount} items this shard gets round-robin. */
    public int countOwnItems(int itemCount) {
        return Math.ceilDiv(itemCount - index, count);
    }
}
