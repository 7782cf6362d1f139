package io.tierstream.store.state;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.message.IcebergMessage.AcknowledgeChanges;
import io.tierstream.protocol.message.IcebergMessage.ChunkChange;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.PartitionState;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TopicCounts;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexEntry.FingerprintEntry;
import io.tierstream.store.index.IndexEntry.SegmentEntry;
import io.tierstream.store.index.IndexEntry.SegmentLink;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.state.StoreRecord.AppendTimeAdvanced;
import io.tierstream.store.state.StoreRecord.Checkpoint;
import io.tierstream.store.state.StoreRecord.EncodedStream;
import io.tierstream.store.state.StoreRecord.GroupChanged;
import io.tierstream.store.state.StoreRecord.HandoffReleased;
import io.tierstream.store.state.StoreRecord.IndexUpdated;
import io.tierstream.store.state.StoreRecord.ObjectsDeleted;
import io.tierstream.store.state.StoreRecord.SegmentActivated;
import io.tierstream.store.state.StoreRecord.SegmentCreated;
import io.tierstream.store.state.StoreRecord.SegmentRemoval;
import io.tierstream.store.state.StoreRecord.SegmentSealed;
import io.tierstream.store.state.StoreRecord.SegmentSlice;
import io.tierstream.store.state.StoreRecord.SegmentSnapshot;
import io.tierstream.store.state.StoreRecord.SegmentsRemoved;
import io.tierstream.store.state.StoreRecord.StreamChange;
import io.tierstream.store.state.StoreRecord.StreamConfigured;
import io.tierstream.store.state.StoreRecord.StreamDropped;
import io.tierstream.store.state.StoreRecord.StreamTruncated;
import io.tierstream.store.state.StoreRecord.WindowClosed;
import io.tierstream.store.state.StoreRecord.WindowSnapshot;
import io.tierstream.store.state.StoreRecord.WindowTiered;
import io.tierstream.store.state.StoreRecord.WriterEntriesInherited;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The streams, segments and untiered windows of a container: the result of applying its log.
 *
 * <p>An owner applies each change when it adds it to the log, before it commits. Nothing is ever rolled back; an owner
 * whose log is fenced discards the whole state.
 */
public final class ContainerState {
    /** The uncompressed size below which a chunk is compacted. Every owner must use the same value to replay the log. */
    private static final long SMALL_CHUNK_BYTES = 4 << 20;

    /** The heap of the newest closed windows, which keep their sparse indexes for lagging readers. Older ones are packed. */
    private static final long MAX_UNPACKED_HEAP_BYTES = 2 << 20;

    private final Long2ObjectMap<StoredStream> streams = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<Segment> segments = new Long2ObjectOpenHashMap<>();
    private final Deque<Window> windows = new ArrayDeque<>();

    /** The closed windows that are not packed, in log order. They follow the packed ones. */
    private final Deque<Window> unpackedWindows = new ArrayDeque<>();

    private final GroupCatalog groups = new GroupCatalog();
    private final RetentionState retention = new RetentionState();
    private final TableCatalog tables = new TableCatalog();
    private final CatalogState catalog = new CatalogState();
    private final WriterRegistry writers = new WriterRegistry();
    private final ChunkChangeLog changeLog = new ChunkChangeLog(this::getRecordCount);
    private long unpackedHeapBytes;
    private int activeSegmentCount;
    private int maxColumnCount;
    private long minAppendTimeMicros;
    private long recordCount;
    private long appliedBytes;
    private long streamRemovalCount;

    /** Returns a stream that is here and has not been dropped, or null. */
    public @Nullable StoredStream findLiveStream(long streamId) {
        StoredStream stream = streams.get(streamId);
        return stream == null || stream.isDropped() ? null : stream;
    }

    public RetentionState getRetention() {
        return retention;
    }

    public WriterRegistry getWriters() {
        return writers;
    }

    public GroupCatalog getGroups() {
        return groups;
    }

    public TableCatalog getTables() {
        return tables;
    }

    public @Nullable StoredStream findStream(long streamId) {
        return streams.get(streamId);
    }

    /** Returns the streams in creation order. The caller must not modify them. */
    public Collection<StoredStream> getStreams() {
        return streams.values();
    }

    public ChunkChangeLog getChangeLog() {
        return changeLog;
    }

    public CatalogState getCatalog() {
        return catalog;
    }

    /** Returns whether a segment that is not in memory may be a finished one in the index, rather than a future one. */
    public boolean mayBeArchived(long segmentId) {
        return segmentId <= catalog.getMaxArchivedSegmentId() && !segments.containsKey(segmentId);
    }

    /** Returns whether records may still change {@code segment}. */
    public boolean isUnfinished(Segment segment) {
        return segment.getStoredStream().getUnfinishedSegments().contains(segment);
    }

    /** Returns the segment of an index entry, or null if its stream has been dropped. */
    public @Nullable Segment decodeSegment(SegmentEntry entry) {
        StoredStream stream = streams.get(entry.streamId());
        if (stream == null) {
            return null;
        }
        var segment = new Segment(
                stream,
                RecordCodec.decode(SegmentSnapshot.class, entry.snapshot().getArray()),
                List.of(),
                0);
        retention
                .findReplacedSuccessors(entry.streamId(), entry.segmentId())
                .ifPresent(successors -> segment.seal(successors, -1));
        return segment;
    }

    /**
     * Returns whether a segment's events can no longer be read.
     *
     * @param segment the result of a search in memory and in the index
     */
    public boolean isRemoved(long segmentId, @Nullable Segment segment) {
        return segment == null
                ? retention.isRemoved(segmentId)
                : segment.getStatus() == Segment.Status.SEALED
                        && segment.getSuccessors().isEmpty();
    }

    /** Runs {@code task}, during which {@link #findSegment} finds {@code loadedSegments} even if they have left memory. */
    public void runWithSegments(List<Segment> loadedSegments, Runnable task) {
        List<Segment> addedSegments = new ArrayList<>();
        for (Segment segment : loadedSegments) {
            if (segments.putIfAbsent(segment.getId(), segment) == null) {
                addedSegments.add(segment);
            }
        }
        try {
            task.run();
        } finally {
            addedSegments.forEach(segment -> segments.remove(segment.getId()));
        }
    }

    /** Returns null for a segment that has not been created, or that {@linkplain #mayBeArchived has left memory}. */
    public @Nullable Segment findSegment(long segmentId) {
        return segments.get(segmentId);
    }

    /** Returns a segment that the log has created. */
    public Segment getSegment(long segmentId) {
        Segment segment = segments.get(segmentId);
        if (segment == null) {
            throw new IllegalStateException("segmentId=%d is not in this container".formatted(segmentId));
        }
        return segment;
    }

    /** Returns the lower bound on later append times, on which readers with an end time rely. */
    public long getMinAppendTimeMicros() {
        return minAppendTimeMicros;
    }

    /** Returns the number of records applied to this object. What a restore finds changes only when it does. */
    public long getRecordCount() {
        return recordCount;
    }

    /** Returns the total length of the blocks applied to this object. */
    public long getAppliedBytes() {
        return appliedBytes;
    }

    /** Returns the number of segments in memory, which every checkpoint repeats. */
    public int getSegmentCount() {
        return segments.size();
    }

    /** Returns about the bytes of the groups and tables in a checkpoint. */
    public long getGroupAndTableBytes() {
        return groups.getTotalSize().checkpointBytes() + tables.getByteCount();
    }

    /** Returns a number that grows when a stream is dropped, and again when its segments have left memory. */
    public long getStreamRemovalCount() {
        return streamRemovalCount;
    }

    public int getActiveSegmentCount() {
        return activeSegmentCount;
    }

    /** Returns the untiered windows in log order; only the last can be open. The caller must not modify them. */
    public Deque<Window> getWindows() {
        return windows;
    }

    public long getUntieredBytes() {
        return windows.stream().mapToLong(Window::getByteCount).sum();
    }

    /** Returns the approximate heap of the closed windows, all of which tiering can release. */
    public long getBacklogHeapBytes() {
        return windows.stream().mapToLong(Window::getHeapBytes).sum();
    }

    public @Nullable Window findOpenWindow() {
        Window window = windows.peekLast();
        return window == null || window.isClosed() ? null : window;
    }

    /** Returns the index of the first entry with an untiered event, or {@link Long#MAX_VALUE}. */
    public long getFirstUntieredIndex() {
        return windows.isEmpty() ? Long.MAX_VALUE : windows.getFirst().getFirstIndex();
    }

    /**
     * Applies an event block of the entry {@code entryIndex}.
     *
     * @param addedRange encloses the keys of the block that are outside the writer's own range
     * @param recordBytes the length of its records with plain values
     */
    public void applyBlock(
            Segment segment,
            SegmentWriter writer,
            @Nullable KeyRange addedRange,
            ByteBuf buffer,
            int blockIndex,
            int recordBytes,
            long entryIndex,
            long nowNanos) {
        Window window = findOpenWindow();
        if (window == null) {
            window = new Window(entryIndex, entryIndex, Long.MAX_VALUE, false);
            windows.addLast(window);
        }
        appliedBytes += EventBlock.HEADER_BYTES + recordBytes;
        segment.addBlock(window, entryIndex, buffer, blockIndex, recordBytes);
        segment.recordPartitionBlock(writer, buffer, blockIndex);
        writer.recordAppend(addedRange, EventBlock.getLastSequence(buffer, blockIndex), nowNanos);
    }

    /** Applies a record that ends in the entry {@code entryIndex}. A checkpoint applies only to an empty state. */
    public void applyRecord(StoreRecord record, long entryIndex, long nowNanos) {
        long previousGrowthBytes = writers.getEncodedGrowthBytes();
        dispatchRecord(record, entryIndex, nowNanos);
        // The size of the record already covers its writer entries.
        writers.addEncodedGrowth(previousGrowthBytes - writers.getEncodedGrowthBytes());
    }

    /** Like {@link #applyRecord}, and returns about what the record, of {@code encodedBytes}, adds to the next checkpoint. */
    public long applyAndMeasureRecord(StoreRecord record, int encodedBytes, long entryIndex, long nowNanos) {
        long previousBytes = getGroupAndTableBytes();
        applyRecord(record, entryIndex, nowNanos);
        // Group and table records repeat for as long as members run, and mostly replace state instead of adding to it.
        if (record instanceof StoreRecord.GroupChanged || record instanceof StoreRecord.TableChanged) {
            return Math.max(0, getGroupAndTableBytes() - previousBytes);
        }
        return record instanceof StoreRecord.WriterEntriesSaved
                        || record instanceof AppendTimeAdvanced
                        || record instanceof StoreRecord.ManifestConfirmed
                        || record instanceof StoreRecord.FenceExtended
                ? 0
                : encodedBytes;
    }

    private void dispatchRecord(StoreRecord record, long entryIndex, long nowNanos) {
        if (!(record instanceof StoreRecord.ManifestConfirmed)) {
            recordCount++; // Otherwise each manifest would outdate itself.
        }
        switch (record) {
            case StreamConfigured(StreamInfo info) -> putStream(info);
            case SegmentCreated(long streamId, SegmentInfo info) -> {
                StoredStream stream = Objects.requireNonNull(streams.get(streamId));
                addSegment(stream, new Segment(stream, info));
            }
            case SegmentActivated(
                    long segmentId,
                    long lastAppendTimeMicros,
                    List<WriterEntry> writerEntries,
                    PartitionState partition,
                    int expiryHorizon,
                    TopicCounts topicCounts) -> {
                getSegmentForUpdate(segmentId)
                        .activate(lastAppendTimeMicros, writerEntries, partition, expiryHorizon, topicCounts, nowNanos);
                activeSegmentCount++;
            }
            case SegmentSealed(long segmentId, List<SegmentInfo> successors, long timeMicros) -> {
                Segment segment = getSegmentForUpdate(segmentId);
                segment.seal(successors, entryIndex);
                segment.setSealTime(timeMicros);
                activeSegmentCount--;
            }
            case HandoffReleased(long segmentId) -> {
                getSegmentForUpdate(segmentId).releaseWriters();
                indexIfFinished(getSegment(segmentId));
            }
            case WindowClosed _ -> closeLastWindow();
            case WindowTiered tiered -> removeTieredWindow(tiered, entryIndex);
            case AppendTimeAdvanced advanced -> minAppendTimeMicros = advanced.minAppendTimeMicros();
            case WriterEntriesInherited(long segmentId, List<WriterEntry> writerEntries) ->
                getSegmentForUpdate(segmentId).addWriterEntries(writerEntries, nowNanos);
            case StoreRecord.WriterEntriesSaved saved ->
                saved.parts()
                        .forEach(part -> getSegmentForUpdate(part.segmentId())
                                .restoreWriterEntries(part, saved.sessions(), nowNanos));
            case StreamTruncated(long streamId, LineageMark start) -> truncateStream(streamId, start, entryIndex);
            case StoreRecord.EventsExpired(long streamId, LineageMark start) ->
                expireEvents(getStream(streamId), start, entryIndex);
            case SegmentsRemoved(long streamId, SegmentRemoval removal) ->
                removeSegments(getStream(streamId), removal, entryIndex);
            case StreamDropped(long streamId) -> {
                getStream(streamId).markDropped();
                streamRemovalCount++;
                retention.removeStream(streamId);
                removeSegments(
                        getStream(streamId), new SegmentRemoval(Long.MIN_VALUE, Long.MAX_VALUE, List.of()), entryIndex);
            }
            case IndexUpdated update -> applyIndexUpdate(update);
            case ObjectsDeleted(List<String> objectKeys) -> catalog.removeGarbageKeys(objectKeys);
            case StoreRecord.IncarnationStarted started ->
                catalog.getIncarnations().addIncarnation(started.incarnation());
            case StoreRecord.IncarnationsCollected(int count, String manifestKey) ->
                catalog.getIncarnations().removeOldest(count, manifestKey);
            case StoreRecord.BucketClaimChanged(boolean pending) -> catalog.setBucketClaimPending(pending);
            case StoreRecord.ManifestConfirmed(String key) -> catalog.setConfirmedManifestKey(key);
            case StoreRecord.FenceExtended(FenceRecord.Head head) -> catalog.setFenceHead(head);
            case StoreRecord.ExtraObjectConfirmed(int bucketIndex, String key) ->
                catalog.setLastExtraKey(bucketIndex, key);
            case StoreRecord.ChangesAcknowledged(AcknowledgeChanges acknowledgement) -> {
                StoredStream stream = streams.get(acknowledgement.streamId());
                changeLog.applyAcknowledgement(acknowledgement, stream == null ? null : stream.getInfo());
            }
            case GroupChanged changed -> groups.applyRecord(changed.group(), changed.change());
            case StoreRecord.ProducerEpochEnded ended -> {
                Segment segment = getSegmentForUpdate(ended.segmentId());
                segment.getPartition().endEpoch(ended.session(), segment.getLastAppendTimeMicros());
            }
            case StoreRecord.ProducerBatchesOvertaken overtaken ->
                getSegmentForUpdate(overtaken.segmentId()).getPartition().keepOvertakenRuns(overtaken.session());
            case StoreRecord.TableChanged changed -> tables.applyUpdate(changed.update(), nowNanos);
            case StoreRecord.RetentionChanged changed -> {
                retention.applyRecord(changed.change());
                if (changed.change() instanceof RetentionRecord.SuccessorsReplaced replaced
                        && segments.containsKey(replaced.segmentId())) {
                    getSegment(replaced.segmentId()).seal(replaced.successors(), entryIndex);
                }
            }
            case Checkpoint checkpoint -> restoreCheckpoint(checkpoint, nowNanos);
        }
    }

    /** Takes the present state, apart from the {@linkplain WriterPages writer entries}. */
    public Checkpoint createCheckpoint(long nowNanos) {
        return new Checkpoint(
                streams.values().stream()
                        .map(stream -> new EncodedStream(stream.getEncoding(), 0))
                        .toList(),
                catalog.createSnapshot(changeLog.createSnapshot()),
                windows.stream().map(Window::createSnapshot).toList(),
                groups.createSnapshot(),
                retention.createSnapshot(),
                tables.createSnapshot(nowNanos),
                minAppendTimeMicros);
    }

    /** Reduces a state that no container uses to its tiered events, as a restore from the bucket finds them. */
    public void discardUntieredState() {
        catalog.discardFirstBucketRequirements();
        windows.clear();
        unpackedWindows.clear();
        unpackedHeapBytes = 0;
        for (StoredStream stream : streams.values()) {
            stream.invalidateEncoding();
            changeLog.markSelectionChanged(stream.getInfo());
            List<SegmentRemoval> endedSegments = new ArrayList<>(stream.getPendingRemovals());
            LineageMark start = retention.getStart(stream.getInfo().streamId());
            if (start.timeMicros() != Long.MIN_VALUE) {
                endedSegments.add(selectAncestors(start));
            }
            for (Segment segment : List.copyOf(stream.getUnfinishedSegments())) {
                segment.discardUntieredState();
                if (segment.getStatus() == Segment.Status.ACTIVE
                        && endedSegments.stream().anyMatch(range -> range.containsSegment(segment.getId()))) {
                    segment.seal(List.of(), -1); // Its seal was undone, but no restore continues it.
                }
                indexIfFinished(segment);
            }
        }
    }

    private StoredStream getStream(long streamId) {
        return Objects.requireNonNull(streams.get(streamId));
    }

    private Segment getSegmentForUpdate(long segmentId) {
        Segment segment = getSegment(segmentId);
        segment.getStoredStream().invalidateEncoding();
        return segment;
    }

    private void restoreCheckpoint(Checkpoint checkpoint, long nowNanos) {
        if (!streams.isEmpty()) {
            throw new IllegalStateException("a checkpoint follows the one that recovery started from");
        }
        groups.restoreSnapshot(checkpoint.groups());
        retention.restoreSnapshot(checkpoint.retention());
        tables.restoreSnapshot(checkpoint.tables(), nowNanos);
        minAppendTimeMicros = checkpoint.minAppendTimeMicros();
        for (EncodedStream encoded : checkpoint.streams()) {
            var stream = StoredStream.decodeSnapshot(encoded, writers, nowNanos);
            streams.put(stream.getInfo().streamId(), stream);
            maxColumnCount =
                    Math.max(maxColumnCount, stream.getInfo().config().columns().size());
            stream.getUnfinishedSegments().forEach(this::registerSegment);
        }
        catalog.restoreSnapshot(checkpoint.catalog());
        restoreChangeLogs(checkpoint.catalog().changeLogs());
        for (IndexEntry entry : checkpoint.catalog().recentEntries()) {
            if (entry instanceof SegmentEntry finished) {
                registerSegment(Objects.requireNonNull(decodeSegment(finished)));
            }
        }
        for (WindowSnapshot snapshot : checkpoint.windows()) {
            windows.addLast(Window.restoreSnapshot(snapshot, this::getSegment));
        }
    }

    /** A checkpoint without logs is from before there were tables, so each stream with chunks needs its first. */
    private void restoreChangeLogs(@Nullable List<ChunkChangeLog.StreamLog> logs) {
        if (logs != null) {
            logs.forEach(changeLog::putLog);
            return;
        }
        streams.values().stream()
                .filter(stream -> stream.getSliceTotals().storedBytes() > 0)
                .forEach(stream -> changeLog.addChanges(stream.getInfo(), List.of(ChunkChange.SELECTION_CHANGED)));
    }

    /** Returns an upper bound on the number of declared columns of a stream. */
    public int getMaxColumnCount() {
        return maxColumnCount;
    }

    private StoredStream putStream(StreamInfo info) {
        StoredStream stream = streams.computeIfAbsent(info.streamId(), (long _) -> new StoredStream(info, writers));
        stream.setInfo(info);
        maxColumnCount = Math.max(maxColumnCount, info.config().columns().size());
        return stream;
    }

    private void addSegment(StoredStream stream, Segment segment) {
        stream.addSegment(segment);
        registerSegment(segment);
    }

    private void registerSegment(Segment segment) {
        segments.put(segment.getId(), segment);
        if (segment.getStatus() == Segment.Status.ACTIVE) {
            activeSegmentCount++;
        }
    }

    private void closeLastWindow() {
        Window window = windows.getLast();
        if (window.isClosed()) {
            return;
        }
        window.close();
        unpackedWindows.addLast(window);
        unpackedHeapBytes += window.getHeapBytes();
        while (unpackedHeapBytes > MAX_UNPACKED_HEAP_BYTES) {
            removeFirstUnpackedWindow().releaseRuns(this::getSegment);
        }
    }

    private Window removeFirstUnpackedWindow() {
        Window window = unpackedWindows.removeFirst();
        unpackedHeapBytes -= window.getHeapBytes();
        return window;
    }

    private void removeTieredWindow(WindowTiered tiered, long entryIndex) {
        Window window = windows.removeFirst();
        if (window.getFirstIndex() != tiered.firstIndex() || !window.isClosed()) {
            throw new IllegalStateException(
                    "firstIndex=%d is not that of the oldest closed window".formatted(tiered.firstIndex()));
        }
        if (window.equals(unpackedWindows.peekFirst())) {
            removeFirstUnpackedWindow();
        }
        addSlices(tiered.slices());
        tiered.fingerprints()
                .forEach(
                        fingerprints -> catalog.addEntry(new FingerprintEntry(catalog.getWindowCount(), fingerprints)));
        for (Run run : window.getRuns()) {
            run.getSegment().removeTieredRun(entryIndex);
            indexIfFinished(run.getSegment());
        }
    }

    /** A stream's slices in one chunk await compaction, unless the chunk is the stream's own and is large enough. */
    private void addSlices(List<SegmentSlice> slices) {
        record StreamChunk(StoredStream stream, String objectKey) {}
        Map<StreamChunk, List<SegmentSlice>> slicesByChunk = LinkedHashMap.newLinkedHashMap(slices.size());
        Map<String, Integer> streamCountByChunk = new HashMap<>();
        for (SegmentSlice tiered : slices) {
            slicesByChunk
                    .computeIfAbsent(
                            new StreamChunk(
                                    getSegment(tiered.segmentId()).getStoredStream(),
                                    tiered.slice().objectKey()),
                            chunk -> {
                                streamCountByChunk.merge(chunk.objectKey, 1, Integer::sum);
                                return new ArrayList<>(1);
                            })
                    .add(tiered);
        }
        catalog.countWindow();
        // The last part of a shared chunk can have a single stream.
        slicesByChunk.forEach((chunk, streamSlices) -> addStreamSlices(
                chunk.stream,
                streamSlices,
                streamCountByChunk.getOrDefault(chunk.objectKey, 0) > 1
                        || chunk.objectKey.startsWith(ChunkMetadata.SHARED_PREFIX)));
    }

    private void addStreamSlices(StoredStream stream, List<SegmentSlice> streamSlices, boolean sharedChunk) {
        long streamId = stream.getInfo().streamId();
        List<Slice> slices = new ArrayList<>(streamSlices.size());
        long recordBytes = 0;
        for (SegmentSlice tiered : streamSlices) {
            slices.add(tiered.slice());
            recordBytes += tiered.slice().recordBytes();
        }
        if (!stream.isDropped()) {
            retention.addSlices(streamId, slices);
        }
        long windowNumber =
                sharedChunk || recordBytes < SMALL_CHUNK_BYTES ? catalog.getWindowCount() : SliceEntry.FINAL;
        List<SliceEntry> entries = new ArrayList<>(streamSlices.size());
        for (SegmentSlice tiered : streamSlices) {
            Segment segment = getSegment(tiered.segmentId());
            Slice slice = tiered.slice()
                    .withPreviousAppendTime(segment.getTieredPrefix().lastAppendTimeMicros());
            var entry = new SliceEntry(streamId, tiered.segmentId(), slice, windowNumber);
            segment.addSlice(slice);
            stream.addSlice(entry);
            catalog.addEntry(entry);
            entries.add(entry);
        }
        if (!sharedChunk) {
            var added =
                    new ChunkChange(ChunkChange.Kind.ADDED, slices.getFirst().objectKey(), 0);
            changeLog.addChanges(stream.getInfo(), List.of(added));
        }
        if (windowNumber == SliceEntry.FINAL) {
            catalog.addFinalChunk(entries);
        }
    }

    /** Makes a segment that has just finished an index entry. It leaves memory with the next index update. */
    private void indexIfFinished(Segment segment) {
        if (segment.isFinished() && segment.getStoredStream().finishSegment(segment)) {
            long streamId = segment.getStream().streamId();
            byte[] snapshot = RecordCodec.encodeToArray(SegmentSnapshot.class, segment.createSnapshot());
            catalog.addEntry(new SegmentEntry(streamId, segment.getId(), Bytes.wrap(snapshot)));
            catalog.addEntry(new SegmentLink(streamId, segment.getId()));
        }
    }

    private void truncateStream(long streamId, LineageMark start, long entryIndex) {
        StoredStream stream = getStream(streamId);
        stream.raiseStartTime(start.timeMicros());
        changeLog.markSelectionChanged(stream.getInfo());
        if (start.getSegmentIdLimit() > retention.getStart(streamId).getSegmentIdLimit()) {
            removeSegments(stream, selectAncestors(start), entryIndex);
        }
        retention.applyRecord(new RetentionRecord.StartChanged(streamId, start));
    }

    /** An ancestor of {@code start} is unsealed only if a restore has lost its seal. It gets no successors, so its positions fail. */
    private void expireEvents(StoredStream stream, LineageMark start, long entryIndex) {
        stream.raiseStartTime(start.timeMicros());
        changeLog.markSelectionChanged(stream.getInfo());
        retention.advanceStart(stream.getInfo().streamId(), start);
        SegmentRemoval ancestors = selectAncestors(start);
        finishSegments(
                stream,
                segment -> segment.getStatus() != Segment.Status.SEALED && ancestors.containsSegment(segment.getId()),
                entryIndex);
    }

    private static SegmentRemoval selectAncestors(LineageMark start) {
        return new SegmentRemoval(
                0,
                start.getSegmentIdLimit(),
                start.segments().stream().map(SegmentInfo::segmentId).toList());
    }

    private void removeSegments(StoredStream stream, SegmentRemoval removal, long entryIndex) {
        stream.addRemoval(removal);
        changeLog.markSelectionChanged(stream.getInfo());
        finishSegments(stream, segment -> removal.containsSegment(segment.getId()), entryIndex);
    }

    private void finishSegments(StoredStream stream, Predicate<Segment> isSelected, long entryIndex) {
        for (Segment segment : List.copyOf(stream.getUnfinishedSegments())) {
            if (isSelected.test(segment)) {
                if (segment.getStatus() == Segment.Status.ACTIVE) {
                    activeSegmentCount--;
                }
                segment.seal(segment.getSuccessors(), entryIndex);
                segment.releaseWriters();
                indexIfFinished(segment);
            }
        }
    }

    private void applyIndexUpdate(IndexUpdated update) {
        catalog.applyUpdate(update).forEach(segmentId -> segments.remove((long) segmentId));
        update.chunkChanges()
                .forEach(chunks ->
                        changeLog.addChanges(getStream(chunks.streamId()).getInfo(), chunks.changes()));
        for (StreamChange change : update.streamChanges()) {
            StoredStream stream = getStream(change.streamId());
            stream.applyChange(change);
            if (stream.isDropped()
                    && stream.getPendingRemovals().isEmpty()
                    && stream.getUnfinishedSegments().isEmpty()) {
                streams.remove(change.streamId());
                streamRemovalCount++;
                changeLog.removeIfEmpty(change.streamId());
            }
        }
    }
}
