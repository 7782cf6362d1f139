package io.tierstream.store.catalog;

import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.protocol.message.IcebergMessage.ChunkChange;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexEntry.FingerprintEntry;
import io.tierstream.store.index.IndexEntry.ObjectEntry;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.TreeRewriter.Change;
import io.tierstream.store.state.StoreRecord.StreamChange;
import io.tierstream.store.state.StoreRecord.StreamChunkChanges;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The changes of one index update, from which it derives those of the reference counts and the streams' totals. */
final class IndexChanges {
    private final NavigableMap<IndexKey, Change> entryChanges = new TreeMap<>();
    private final Map<String, ObjectEntry> referenceChanges = new TreeMap<>();
    private final Map<StoredStream, StreamEdit> streamEdits = new LinkedHashMap<>();

    /** For each chunk that gains or loses slices, one of them. */
    private final Map<String, SliceEntry> changedChunks = new LinkedHashMap<>();

    private final Set<String> addedChunkKeys = new HashSet<>();

    /** Written on a worker, while the tree is rewritten. */
    private final List<ObjectEntry> reducedObjects = new ArrayList<>();

    private int removedSliceCount;

    /** The mutable form of a {@link StreamChange}. */
    static final class StreamEdit {
        @Nullable
        Long minLastTimeMicros;

        long compactedUntilMicros = Long.MIN_VALUE;
        boolean removalCompleted;
        boolean sharedSlicesDropped;
        private long storedBytes;
        private long compactableBytes;
    }

    StreamEdit editStream(StoredStream stream) {
        return streamEdits.computeIfAbsent(stream, _ -> new StreamEdit());
    }

    int getRemovedSliceCount() {
        return removedSliceCount;
    }

    Set<String> getAddedChunkKeys() {
        return addedChunkKeys;
    }

    boolean isEmpty() {
        return entryChanges.isEmpty() && streamEdits.isEmpty();
    }

    void putEntry(IndexEntry entry) {
        entryChanges.put(entry.getKey(), _ -> Optional.of(entry));
    }

    void changeEntry(IndexKey key, Change change) {
        entryChanges.put(key, change);
    }

    void removeEntry(IndexKey key) {
        entryChanges.put(key, _ -> Optional.empty());
    }

    void removeSlice(StoredStream stream, SliceEntry entry) {
        removeEntry(entry.getKey());
        countSlice(stream, entry, -1);
        removedSliceCount++;
    }

    void removeFingerprints(FingerprintEntry entry) {
        removeEntry(entry.getKey());
        changeReferences(new ObjectEntry(entry.getReferencedKey(), -1, 0));
    }

    /** Adds a compacted slice, after the slices that it replaces have been removed. */
    void addSlice(StoredStream stream, SliceEntry entry) {
        putEntry(entry);
        countSlice(stream, entry, 1);
        addedChunkKeys.add(entry.slice().objectKey());
    }

    /** Moves a recent entry to the tree, unless this update has removed or replaced it. */
    void flushEntry(IndexEntry entry) {
        entryChanges.putIfAbsent(entry.getKey(), _ -> Optional.of(entry));
        String referencedKey = entry.getReferencedKey();
        if (referencedKey != null) {
            changeReferences(new ObjectEntry(referencedKey, 1, 0));
        }
    }

    /** Makes the update rewrite the pages on the path to {@code key}. */
    void rewritePath(IndexKey key) {
        entryChanges.putIfAbsent(key, entry -> entry);
    }

    void changeReferences(ObjectEntry change) {
        referenceChanges.merge(change.objectKey(), change, ObjectEntry::addChange);
    }

    /** Returns all changes to the tree. Applying them fills {@link #getReducedObjects}. */
    NavigableMap<IndexKey, Change> createTreeChanges() {
        referenceChanges
                .values()
                .forEach(change -> entryChanges.put(change.getKey(), entry -> countReferences(entry, change)));
        return entryChanges;
    }

    /** Returns the new counts of the objects that gained no references. */
    List<ObjectEntry> getReducedObjects() {
        return reducedObjects;
    }

    /** Must be called when the update is added to the log, since slices may have been tiered after they were searched. */
    List<StreamChange> createStreamChanges() {
        List<StreamChange> changes = new ArrayList<>();
        streamEdits.forEach((stream, edit) -> changes.add(new StreamChange(
                stream.getInfo().streamId(),
                edit.storedBytes,
                edit.compactableBytes,
                edit.minLastTimeMicros == null
                        ? null
                        : Math.min(edit.minLastTimeMicros, stream.takeMinAddedTimeMicros()),
                edit.compactedUntilMicros,
                edit.removalCompleted)));
        return changes;
    }

    /** Returns the entries of the streams' change logs, given the objects that lose their last reference. */
    List<StreamChunkChanges> createChunkChanges(Set<String> garbageKeys) {
        Map<Long, List<ChunkChange>> changesByStreamId = new TreeMap<>();
        changedChunks.forEach((objectKey, entry) -> {
            boolean removed = garbageKeys.contains(objectKey);
            if ((removed || addedChunkKeys.contains(objectKey)) && !ChunkMetadata.isShared(objectKey)) {
                changesByStreamId
                        .computeIfAbsent(entry.streamId(), _ -> new ArrayList<>())
                        .add(new ChunkChange(
                                removed ? ChunkChange.Kind.REMOVED : ChunkChange.Kind.ADDED,
                                objectKey,
                                entry.slice().firstAppendTimeMicros()));
            }
        });
        streamEdits.forEach((stream, edit) -> {
            if (edit.sharedSlicesDropped) {
                changesByStreamId
                        .computeIfAbsent(stream.getInfo().streamId(), _ -> new ArrayList<>())
                        .add(ChunkChange.SHARED_SLICES_DROPPED);
            }
        });
        return changesByStreamId.entrySet().stream()
                .map(stream -> new StreamChunkChanges(stream.getKey(), stream.getValue()))
                .toList();
    }

    private void countSlice(StoredStream stream, SliceEntry entry, int sign) {
        changeReferences(new ObjectEntry(entry.slice().objectKey(), sign, 0));
        changedChunks.putIfAbsent(entry.slice().objectKey(), entry);
        StreamEdit edit = editStream(stream);
        edit.storedBytes += (long) sign * entry.slice().byteLength();
        edit.compactableBytes += sign * entry.getCompactableBytes();
    }

    private Optional<IndexEntry> countReferences(Optional<IndexEntry> entry, ObjectEntry change) {
        ObjectEntry counted =
                entry.map(old -> ((ObjectEntry) old).addChange(change)).orElse(change);
        if (counted.referenceCount() < 0) {
            throw new IllegalStateException("%s has more references removed than added".formatted(counted));
        }
        if (change.referenceCount() <= 0) {
            reducedObjects.add(counted);
        }
        return counted.referenceCount() == 0 ? Optional.empty() : Optional.of(counted);
    }
}
