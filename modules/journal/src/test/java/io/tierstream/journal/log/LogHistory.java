package io.tierstream.journal.log;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What all owners of one container have been told is committed. It rejects any loss or change. */
final class LogHistory {
    long startIndex;

    private final Map<Long, byte[]> entries = new HashMap<>();
    private final NavigableMap<Long, Long> endIndexesByEpoch = new TreeMap<>();
    private final NavigableMap<Long, Long> recoveredIndexesByEpoch = new TreeMap<>();

    void recordEntry(long index, byte[] content) {
        byte[] known = entries.putIfAbsent(index, content);
        if (known != null && !Arrays.equals(known, content)) {
            throw new AssertionError("the committed entry at index=%d changed".formatted(index));
        }
    }

    void recordRecovery(long epoch, long endIndex) {
        recoveredIndexesByEpoch.put(epoch, endIndex);
        recordCommit(epoch, endIndex);
        endIndexesByEpoch.headMap(epoch).forEach(this::checkRecovered);
    }

    void recordCommit(long epoch, long endIndex) {
        endIndexesByEpoch.put(epoch, endIndex);
        checkRecovered(epoch, endIndex);
    }

    private void checkRecovered(long epoch, long endIndex) {
        recoveredIndexesByEpoch.tailMap(epoch, false).forEach((laterEpoch, recoveredIndex) -> {
            if (recoveredIndex < endIndex) {
                throw new AssertionError("epoch=%d committed %d entries, but epoch=%d recovered %d"
                        .formatted(epoch, endIndex, laterEpoch, recoveredIndex));
            }
        });
    }
}
