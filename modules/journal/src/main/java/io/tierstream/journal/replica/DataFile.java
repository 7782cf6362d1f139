package io.tierstream.journal.replica;

import io.tierstream.journal.replica.Manifest.FileState;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * One use of a data file, from its allocation until it is recycled. Its states, in order: allocated; registered in the
 * manifest, which must precede the first write; full; closed, when no write is in progress and none will follow.
 */
final class DataFile {
    private static final String NAME_PREFIX = "data-";

    final int fileIndex;
    final String name;
    final long generation;

    /** The fragments that were assigned to the file, until its footer is written. */
    List<Fragment> fragments = new ArrayList<>();

    /** The end of the batches that were assigned to the file, without the one that is still being filled. */
    int assignedBytes;

    int syncedBytes;
    int footerBytes;

    /** The part of the capacity that the file takes. */
    int chargedBytes;

    boolean registered;
    boolean full;
    boolean closed;
    long closedNanos;

    /** The number of files that this process had closed before this one. */
    long closedFileNumber;

    /** The greatest live index by container id and writer epoch. The file is recyclable when there is none. */
    private final NavigableMap<Integer, NavigableMap<Long, Long>> pins = new TreeMap<>();

    DataFile(int fileIndex, long generation) {
        this.fileIndex = fileIndex;
        this.name = String.format(Locale.ROOT, "%s%06d", NAME_PREFIX, fileIndex);
        this.generation = generation;
    }

    /** Returns the index in the name of a data file, or -1 for any other name. */
    static int parseFileIndex(String fileName) {
        return fileName.matches(NAME_PREFIX + "[0-9]{6}")
                ? Integer.parseInt(fileName.substring(NAME_PREFIX.length()))
                : -1;
    }

    /** Returns the length of the synced batches and the footer. */
    int getLength() {
        return syncedBytes + footerBytes;
    }

    FileState getState() {
        return new FileState(fileIndex, generation, syncedBytes, footerBytes);
    }

    void addPin(int containerId, long writerEpoch, long index) {
        pins.computeIfAbsent(containerId, key -> new TreeMap<>()).merge(writerEpoch, index, Math::max);
    }

    void releasePins(int containerId, LogStart start) {
        Map<Long, Long> indexesByEpoch = pins.get(containerId);
        if (indexesByEpoch != null) {
            indexesByEpoch.entrySet().removeIf(pin -> start.discards(pin.getKey(), pin.getValue()));
            if (indexesByEpoch.isEmpty()) {
                pins.remove(containerId);
            }
        }
    }

    boolean isPinned() {
        return !pins.isEmpty();
    }

    boolean isPinnedByAny(Set<Integer> containerIds) {
        return containerIds.stream().anyMatch(pins::containsKey);
    }

    /** Passes each pinning container's id, with a truncation index that releases one of its pins. */
    void forEachPin(BiConsumer<Integer, Long> consumer) {
        pins.forEach((containerId, indexesByEpoch) ->
                indexesByEpoch.values().forEach(index -> consumer.accept(containerId, index + 1)));
    }
}
