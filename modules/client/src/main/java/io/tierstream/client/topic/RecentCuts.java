package io.tierstream.client.topic;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Positions that readers have passed or searches have found, so that a consumer resumes near them without a search. */
final class RecentCuts {
    private static final int MAX_POSITION_COUNT = 16 << 10;

    /** Skipping more events takes longer than a search. */
    static final long MAX_DISTANCE = 16 << 10;

    private final NavigableMap<Key, RankCut> cuts = new TreeMap<>(Comparator.comparingLong(Key::streamId)
            .thenComparingInt(Key::partition)
            .thenComparingLong(Key::offset));
    private final Deque<Key> keysByAge = new ArrayDeque<>();
    private int positionCount;

    private record Key(long streamId, int partition, long offset) {}

    void addCut(long streamId, int partition, RankCut cut) {
        var key = new Key(streamId, partition, cut.offset());
        if (cut.positions().size() > 1 && cuts.putIfAbsent(key, cut) == null) {
            keysByAge.add(key);
            positionCount += cut.positions().size();
        }
        while (positionCount > MAX_POSITION_COUNT) {
            positionCount -=
                    requireNonNull(cuts.remove(keysByAge.remove())).positions().size();
        }
    }

    /** Returns a position at or shortly before {@code offset}, or null. */
    @Nullable
    RankCut findCut(long streamId, int partition, long offset) {
        Map.Entry<Key, RankCut> entry = cuts.subMap(
                        new Key(streamId, partition, offset - MAX_DISTANCE),
                        true,
                        new Key(streamId, partition, offset),
                        true)
                .lastEntry();
        // Beyond the last position, the offset may be out of range.
        Key next = cuts.ceilingKey(new Key(streamId, partition, offset));
        return entry != null && next != null && next.streamId == streamId && next.partition == partition
                ? entry.getValue()
                : null;
    }
}
