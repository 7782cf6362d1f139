package io.tierstream.store.state;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.PartitionState;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.store.group.GroupCatalog;
import io.tierstream.store.retention.RetentionState;
import io.tierstream.store.state.StoreRecord.AppendTimeAdvanced;
import io.tierstream.store.state.StoreRecord.Checkpoint;
import io.tierstream.store.state.StoreRecord.GroupChanged;
import io.tierstream.store.state.StoreRecord.HandoffReleased;
import io.tierstream.store.state.StoreRecord.RunSnapshot;
import io.tierstream.store.state.StoreRecord.SegmentActivated;
import io.tierstream.store.state.StoreRecord.SegmentCreated;
import io.tierstream.store.state.StoreRecord.SegmentSealed;
import io.tierstream.store.state.StoreRecord.SegmentSlice;
import io.tierstream.store.state.StoreRecord.SegmentSnapshot;
import io.tierstream.store.state.StoreRecord.StreamConfigured;
import io.tierstream.store.state.StoreRecord.StreamSnapshot;
import io.tierstream.store.state.StoreRecord.WindowClosed;
import io.tierstream.store.state.StoreRecord.WindowSnapshot;
import io.tierstream.store.state.StoreRecord.WindowTiered;
import io.tierstream.store.state.StoreRecord.WriterEntriesInherited;
import io.tierstream.store.table.TableCatalog;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The streams, segments and untiered windows of a container: the result of applying its log.
 *
 * <p>An owner applies each change when it adds it to the log, before it commits. Nothing is ever rolled back; an owner
 * whose log is fenced discards the whole state.
 */
public final class ContainerState {
    private final Long2ObjectMap<StoredStream> streams = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<Segment> segments = new Long2ObjectOpenHashMap<>();
    private final Deque<Window> windows = new ArrayDeque<>();
    private final GroupCatalog groups = new GroupCatalog();
    private final RetentionState retention = new RetentionState();
    private final TableCatalog tables = new TableCatalog();
    private int activeSegmentCount;
    private long minAppendTimeMicros;

    public RetentionState getRetention() {
        return retention;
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
     * @param extendedRange the writer's own range, extended by the keys of the block
     */
    public void applyBlock(
            Segment segment,
            SegmentWriter writer,
            KeyRange extendedRange,
            ByteBuf buffer,
            int blockIndex,
            long entryIndex,
            long nowNanos) {
        Window window = findOpenWindow();
        if (window == null) {
            window = new Window(entryIndex, entryIndex, false);
            windows.addLast(window);
        }
        segment.addBlock(window, entryIndex, buffer, blockIndex);
        segment.recordPartitionBlock(writer, buffer, blockIndex);
        writer.recordAppend(extendedRange, EventBlock.getLastSequence(buffer, blockIndex), nowNanos);
    }

    /** Applies a record that ends in the entry {@code entryIndex}. A checkpoint applies only to an empty state. */
    public void applyRecord(StoreRecord record, long entryIndex, long nowNanos) {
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
                    PartitionState partition) -> {
                getSegment(segmentId).activate(lastAppendTimeMicros, writerEntries, partition, nowNanos);
                activeSegmentCount++;
            }
            case SegmentSealed(long segmentId, List<SegmentInfo> successors) -> {
                getSegment(segmentId).seal(successors, entryIndex);
                activeSegmentCount--;
            }
            case HandoffReleased(long segmentId) -> getSegment(segmentId).releaseWriters();
            case WindowClosed _ -> windows.getLast().close();
            case WindowTiered tiered -> removeTieredWindow(tiered, entryIndex);
            case AppendTimeAdvanced advanced -> minAppendTimeMicros = advanced.minAppendTimeMicros();
            case WriterEntriesInherited(long segmentId, List<WriterEntry> writerEntries) ->
                getSegment(segmentId).addWriterEntries(writerEntries, nowNanos);
            case GroupChanged changed -> groups.applyRecord(changed.group(), changed.change());
            case StoreRecord.TableChanged changed -> tables.applyUpdate(changed.update(), nowNanos);
            case StoreRecord.RetentionChanged changed -> retention.applyRecord(changed.change());
            case Checkpoint checkpoint -> restoreCheckpoint(checkpoint, nowNanos);
        }
    }

    public Checkpoint createCheckpoint(long nowNanos) {
        List<StreamSnapshot> streamSnapshots = new ArrayList<>(streams.size());
        var packer = new WriterEntryPacker();
        streams.values().forEach(stream -> streamSnapshots.add(stream.createSnapshot(packer, nowNanos)));
        return new Checkpoint(
                packer.getSessions(),
                streamSnapshots,
                windows.stream().map(Window::createSnapshot).toList(),
                groups.createSnapshot(),
                retention.createSnapshot(),
                tables.createSnapshot(nowNanos),
                minAppendTimeMicros);
    }

    private void restoreCheckpoint(Checkpoint checkpoint, long nowNanos) {
        if (!streams.isEmpty()) {
            throw new IllegalStateException("a checkpoint follows the one that recovery started from");
        }
        groups.restoreSnapshot(checkpoint.groups());
        retention.restoreSnapshot(checkpoint.retention());
        tables.restoreSnapshot(checkpoint.tables(), nowNanos);
        minAppendTimeMicros = checkpoint.minAppendTimeMicros();
        for (StreamSnapshot streamSnapshot : checkpoint.streams()) {
            StoredStream stream = putStream(streamSnapshot.stream());
            for (SegmentSnapshot snapshot : streamSnapshot.segments()) {
                addSegment(stream, new Segment(stream, snapshot, checkpoint.sessions(), nowNanos));
            }
            for (Bytes encoded : streamSnapshot.finishedSegments()) {
                SegmentSnapshot snapshot = RecordCodec.decode(SegmentSnapshot.class, encoded.getArray());
                var segment = new Segment(stream, snapshot, List.of(), nowNanos);
                stream.addFinishedSegment(segment, encoded);
                segments.put(segment.getId(), segment);
            }
        }
        for (WindowSnapshot snapshot : checkpoint.windows()) {
            var window = new Window(snapshot.firstIndex(), snapshot.endIndex(), snapshot.closed());
            windows.addLast(window);
            for (RunSnapshot runSnapshot : snapshot.runs()) {
                Segment segment = getSegment(runSnapshot.segmentId());
                segment.addRun(new Run(segment, window, runSnapshot));
            }
        }
    }

    private StoredStream putStream(StreamInfo info) {
        StoredStream stream = streams.computeIfAbsent(info.streamId(), (long _) -> new StoredStream(info));
        stream.setInfo(info);
        return stream;
    }

    private void addSegment(StoredStream stream, Segment segment) {
        stream.addSegment(segment);
        segments.put(segment.getId(), segment);
        if (segment.getStatus() == Segment.Status.ACTIVE) {
            activeSegmentCount++;
        }
    }

    private void removeTieredWindow(WindowTiered tiered, long entryIndex) {
        Window window = windows.removeFirst();
        if (window.getFirstIndex() != tiered.firstIndex() || !window.isClosed()) {
            throw new IllegalStateException(
                    "firstIndex=%d is not that of the oldest closed window".formatted(tiered.firstIndex()));
        }
        tiered.slices().stream()
                .collect(Collectors.groupingBy(
                        slice -> getSegment(slice.segmentId()).getStream().streamId(),
                        Collectors.mapping(SegmentSlice::slice, Collectors.toList())))
                .forEach(retention::addSlices);
        for (SegmentSlice slice : tiered.slices()) {
            getSegment(slice.segmentId()).getSliceIndex().addSlice(slice.slice());
        }
        window.getRuns().forEach(run -> run.getSegment().removeTieredRun(entryIndex));
    }
}
