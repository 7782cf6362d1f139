package io.tierstream.bench.load;

import io.tierstream.bench.KeySpace;
import io.tierstream.client.ReaderOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The keys that one reader selects.
 *
 * @param exact whether {@code prefix} is the whole key
 */
public record KeyGroup(String prefix, boolean exact, int keyCount) {
    /** Divides all keys into groups of at most {@code maxKeyCount}, in key order. */
    public static List<KeyGroup> divideKeys(KeySpace keySpace, int maxKeyCount) {
        List<KeyGroup> groups = new ArrayList<>();
        addGroups("", keySpace.getKeys(), Math.max(1, maxKeyCount), groups);
        return groups;
    }

    /** Returns the consecutive groups of one shard. All shards get about the same number of keys. */
    public static List<KeyGroup> selectGroups(List<KeyGroup> groups, Shard shard) {
        long totalKeyCount = groups.stream().mapToLong(KeyGroup::keyCount).sum();
        List<KeyGroup> selected = new ArrayList<>();
        long startRank = 0;
        for (KeyGroup group : groups) {
            if ((startRank + group.keyCount / 2) * shard.count() / totalKeyCount == shard.index()) {
                selected.add(group);
            }
            startRank += group.keyCount;
        }
        return selected;
    }

    public boolean containsKey(String key) {
        return exact ? key.equals(prefix) : key.startsWith(prefix);
    }

    public ReaderOptions restrictReader(ReaderOptions options) {
        return exact ? options.withKey(prefix) : options.withKeyPrefix(prefix);
    }

    private static void addGroups(String prefix, List<String> keys, int maxKeyCount, List<KeyGroup> groups) {
        if (keys.size() <= maxKeyCount) {
            groups.add(new KeyGroup(prefix, false, keys.size()));
            return;
        }
        keys.stream()
                .collect(Collectors.groupingBy(
                        key -> key.substring(0, Math.min(key.length(), prefix.length() + 1)),
                        TreeMap::new,
                        Collectors.toList()))
                .forEach((longerPrefix, members) -> {
                    if (longerPrefix.equals(prefix)) {
                        groups.add(new KeyGroup(prefix, true, 1));
                    } else {
                        addGroups(longerPrefix, members, maxKeyCount, groups);
                    }
                });
    }
}
