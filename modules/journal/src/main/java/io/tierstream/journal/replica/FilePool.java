package io.tierstream.journal.replica;

import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.Disk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates and recycles data files. The free file with the lowest index is used first, so the directory grows only when
 * every existing file is pinned. One standby file is registered in advance, which keeps the manifest off the append path.
 * Files that were written under another capacity can have another size, and count with it until they are freed. Confined to
 * the replica's event loop.
 */
final class FilePool {
    private static final Logger LOGGER = LoggerFactory.getLogger(FilePool.class);
    private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final JournalConfig config;
    private final Disk disk;
    private final ManifestWriter manifestWriter;
    private final Runnable onRegistered;
    private final int maxFileCount;
    private final List<DataFile> files = new ArrayList<>();
    private final BitSet allocatedIndexes = new BitSet();
    private final BitSet existingIndexes = new BitSet();

    /** The files that are longer than {@code fileBytes}. */
    private final BitSet oversizedIndexes = new BitSet();

    private @Nullable DataFile standby;
    private long chargedBytes;
    private long closedFileCount;
    private long lastLogNanos;
    private volatile long recycledFileCount;

    /** {@code onRegistered} runs whenever a file has become writable. */
    FilePool(EventLoop loop, JournalConfig config, Disk disk, ManifestWriter manifestWriter, Runnable onRegistered) {
        this.disk = disk;
        this.loop = loop;
        this.config = config;
        this.manifestWriter = manifestWriter;
        this.onRegistered = onRegistered;
        this.maxFileCount = Math.toIntExact(config.capacityBytes() / config.fileBytes());
        this.lastLogNanos = loop.getNanos() - LOG_INTERVAL_NANOS;
    }

    /** Returns the files in use, in write order. */
    List<DataFile> getFiles() {
        return files;
    }

    /** Returns how often a file that had been written before was taken again. Thread-safe. */
    long getRecycledFileCount() {
        return recycledFileCount;
    }

    /** Returns the space of the files that have not been taken for writing, which is negative beyond the capacity. */
    long getFreeBytes() {
        return (countAllocatableFiles() + (standby == null ? 0 : 1)) * config.fileBytes();
    }

    /** Returns the size of the files in use that were closed in the last {@code durationNanos}. */
    long countBytesClosedWithin(long durationNanos) {
        long nowNanos = loop.getNanos();
        return files.reversed().stream()
                .filter(file -> file.closed)
                .takeWhile(file -> nowNanos - file.closedNanos < durationNanos)
                .mapToLong(file -> file.chargedBytes)
                .sum();
    }

    void addLoadedFile(DataFile file) {
        boolean isSmall = file.full && file.getLength() <= config.fileBytes() / 2;
        addFile(file, isSmall ? file.getLength() : Math.max(file.getLength(), config.fileBytes()));
    }

    /** Notes a file that start-up found. A free one that exceeds the capacity, which has since changed, is deleted or shortened. */
    void addExistingFile(String fileName, long length) {
        int fileIndex = DataFile.parseFileIndex(fileName);
        if (fileIndex < 0) {
            return;
        }
        oversizedIndexes.set(fileIndex, length > config.fileBytes());
        if (allocatedIndexes.get(fileIndex)) { // A free one may be only preallocated.
            existingIndexes.set(fileIndex);
        } else if (fileIndex >= maxFileCount) {
            allocatedIndexes.set(fileIndex);
            disk.delete(fileName, () -> releaseIndex(fileIndex));
        } else if (oversizedIndexes.get(fileIndex)) {
            allocatedIndexes.set(fileIndex);
            disk.truncate(fileName, config.fileBytes(), () -> releaseIndex(fileIndex));
        }
    }

    /** Returns the next file to fill. It never fails: callers admit entries by {@link #getFreeBytes}. */
    DataFile takeFile() {
        DataFile file = standby != null ? standby : allocateFile();
        standby = null;
        prepareStandby();
        if (existingIndexes.get(file.fileIndex)) {
            countRecycledFile(file);
        }
        existingIndexes.set(file.fileIndex);
        return file;
    }

    void prepareStandby() {
        if (standby == null && countAllocatableFiles() > 0) {
            standby = allocateFile();
        }
    }

    void closeFile(DataFile file) {
        file.closed = true;
        file.closedNanos = loop.getNanos();
        file.closedFileNumber = closedFileCount++;
        file.fragments = List.of();
        freeUnpinnedFiles();
    }

    void releasePins(int containerId, LogStart start) {
        files.forEach(file -> file.releasePins(containerId, start));
        freeUnpinnedFiles();
    }

    /**
     * Returns, by container id, the truncation indexes that would free the oldest files that hold {@code neededBytes}, or, if
     * none are needed, every file beyond the maximum age. While space is short, age would make containers repeat checkpoints.
     * A file that one of {@code silentContainerIds} pins may never be freed, so it does not count, and only they are asked for it.
     */
    Map<Integer, Long> findTruncationIndexes(long neededBytes, Set<Integer> silentContainerIds) {
        Map<Integer, Long> indexes = new TreeMap<>();
        long freedBytes = 0;
        for (DataFile file : files) {
            boolean selected = neededBytes > 0 ? freedBytes < neededBytes : isOld(file);
            if (!file.closed || !selected) {
                break;
            }
            boolean blocked = neededBytes > 0 && file.isPinnedByAny(silentContainerIds);
            file.forEachPin((containerId, index) -> {
                if (!blocked || silentContainerIds.contains(containerId)) {
                    indexes.merge(containerId, index, Math::max);
                }
            });
            freedBytes += blocked ? 0 : file.chargedBytes;
        }
        return indexes;
    }

    /** A file also ages by what is written after it, so that an idle log does not pin it while the others cycle. */
    private boolean isOld(DataFile file) {
        return loop.getNanos() - file.closedNanos >= config.maxFileAgeNanos()
                || closedFileCount - file.closedFileNumber > maxFileCount / 2;
    }

    private long countAllocatableFiles() {
        return Math.floorDiv(config.capacityBytes() - chargedBytes, config.fileBytes());
    }

    private void addFile(DataFile file, int fileChargedBytes) {
        file.chargedBytes = fileChargedBytes;
        chargedBytes += fileChargedBytes;
        files.add(file);
        allocatedIndexes.set(file.fileIndex);
    }

    /** The manifest that registers the next use of a freed file also holds the log starts that freed it. */
    private void freeUnpinnedFiles() {
        List<DataFile> freedFiles =
                files.stream().filter(file -> file.closed && !file.isPinned()).toList();
        if (!freedFiles.isEmpty()) {
            files.removeAll(new HashSet<>(freedFiles));
            freedFiles.forEach(this::freeFile);
        }
    }

    /** A file is shortened only after the manifest has dropped it, and is not deleted because a read may be in progress. */
    private void freeFile(DataFile file) {
        chargedBytes -= file.chargedBytes;
        if (file.fileIndex < maxFileCount && !oversizedIndexes.get(file.fileIndex)) {
            releaseIndex(file.fileIndex);
        } else {
            int length = file.fileIndex < maxFileCount ? config.fileBytes() : 0;
            manifestWriter.writeManifest(() -> disk.truncate(file.name, length, () -> releaseIndex(file.fileIndex)));
        }
    }

    private void releaseIndex(int fileIndex) {
        allocatedIndexes.clear(fileIndex);
        oversizedIndexes.clear(fileIndex);
    }

    private DataFile allocateFile() {
        var file =
                new DataFile(allocatedIndexes.nextClearBit(0), loop.getRandom().nextLong());
        addFile(file, config.fileBytes());
        manifestWriter.writeManifest(() -> {
            file.registered = true;
            onRegistered.run();
        });
        return file;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes the counter.
    private void countRecycledFile(DataFile file) {
        recycledFileCount++;
        if (loop.getNanos() - lastLogNanos >= LOG_INTERVAL_NANOS) {
            lastLogNanos = loop.getNanos();
            LOGGER.info(
                    "recycled journal file={}: recycledFileCount={}, {} of {} files in use",
                    file.name,
                    recycledFileCount,
                    files.size(),
                    maxFileCount);
        }
    }
}
