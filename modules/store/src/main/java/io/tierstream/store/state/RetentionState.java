package io.tierstream.store.state;

import io.tierstream.protocol.message.RetentionMessage.StoredInterval;
import io.tierstream.protocol.message.SegmentMessage.StreamTotals;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.schema.Since;
import io.tierstream.store.state.RetentionRecord.SuccessorsReplaced;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where each stream of a container starts, how large it is, and what restores have changed. A part of its state. */
public final class RetentionState {
    private final Map<Long, RetainedStream> streams = new LinkedHashMap<>();

    private long createdBelowSegmentId;
    private RestorePoint restorePoint = new RestorePoint(0, null, 0, 0);

    /**
     * The last manifest that the container was restored from.
     *
     * @param completeBeforeMicros that of the manifest, or null if the container had none
     * @param createdBelowSegmentId a segment with a smaller id that the manifest lacks had been removed
     * @param manifestGeneration that of the cluster which wrote the manifest
     */
    public record RestorePoint(
            long generation,
            @Nullable Long completeBeforeMicros,
            long createdBelowSegmentId,
            @Since(4) long manifestGeneration) {}

    /** This state's part of a checkpoint. */
    public record Snapshot(
            long createdBelowSegmentId,
            RestorePoint restorePoint,
            List<RetainedStream> streams,
            @Since(3) List<Long> tombstoneStreamIds) {} // Only format version 3 uses the tombstones.

    /**
     * Immutable, so that a checkpoint copies only references.
     *
     * @param lineageRoot see {@link #findLineageRoot}. Null while it is {@code start}. It has no segments while they are those of
     *     {@code start}, or if its time is {@link Long#MIN_VALUE}.
     */
    public record RetainedStream(
            long streamId,
            LineageMark start,
            SizeHistogram sizes,
            List<SuccessorsReplaced> replacements,
            List<Long> discardedSegmentIds,
            @Since(3) long discardedEventCount,
            @Since(3) long discardedBytes,
            @Since(4) @Nullable LineageMark lineageRoot) {}

    /**
     * Returns whether a segment that the container cannot find has been removed, and will never be created. A restore
     * recreates a segment of an earlier generation only before it adds its stream.
     */
    public boolean isRemoved(long segmentId) {
        return segmentId < Math.max(createdBelowSegmentId, Generations.getFirstId(restorePoint.generation));
    }

    /** Returns the failure of a read of a segment that {@link #isRemoved}. */
    public static TierstreamException createRemovedException(long segmentId) {
        return new TierstreamException(
                ErrorCode.DATA_EXPIRED,
                "segmentId=%d was lost in a restore or has expired before format 4, or its stream has been deleted; a reader or group must start again"
                        .formatted(segmentId));
    }

    public long getCreatedBelowSegmentId() {
        return createdBelowSegmentId;
    }

    public RestorePoint getRestorePoint() {
        return restorePoint;
    }

    /** Must be followed by a checkpoint. */
    public void setRestorePoint(long generation, @Nullable Long completeBeforeMicros) {
        restorePoint =
                new RestorePoint(generation, completeBeforeMicros, createdBelowSegmentId, restorePoint.generation);
    }

    public LineageMark getStart(long streamId) {
        return getStream(streamId).start;
    }

    /**
     * Returns the start of a stream as of its last truncation before format 4, which has removed the ancestors of that start, or
     * null if there was none.
     */
    public @Nullable LineageMark findLineageRoot(long streamId) {
        RetainedStream stream = getStream(streamId);
        LineageMark root = Objects.requireNonNullElse(stream.lineageRoot, stream.start);
        if (root.timeMicros() == Long.MIN_VALUE) {
            return null;
        }
        return root.segments().isEmpty() ? new LineageMark(root.timeMicros(), stream.start.segments()) : root;
    }

    public List<Long> getDiscardedSegmentIds(long streamId) {
        return getStream(streamId).discardedSegmentIds;
    }

    /** Returns the totals of a stream's segments without the events of those that restores have discarded. */
    public StreamTotals subtractDiscardedEvents(long streamId, StreamTotals totals) {
        RetainedStream stream = getStream(streamId);
        return new StreamTotals(
                totals.eventCount() - stream.discardedEventCount,
                totals.appendedBytes() - stream.discardedBytes,
                totals.untieredBytes(),
                totals.storedBytes());
    }

    /** Returns the successors that a restore has given to a segment, if any. */
    public Optional<List<SegmentInfo>> findReplacedSuccessors(long streamId, long segmentId) {
        return getStream(streamId).replacements.reversed().stream()
                .filter(replaced -> replaced.segmentId() == segmentId)
                .map(SuccessorsReplaced::successors)
                .findFirst();
    }

    public void applyRecord(RetentionRecord record) {
        switch (record) {
            case RetentionRecord.SegmentsCreatedBelow(long segmentId) -> createdBelowSegmentId = segmentId;
            case RetentionRecord.TombstoneAdded _ -> {}
            case RetentionRecord.StartChanged(long streamId, LineageMark start) ->
                putStart(getStream(streamId), start, getStream(streamId).lineageRoot);
            case RetentionRecord.RestoreTimeLowered(long timeMicros) ->
                restorePoint = new RestorePoint(
                        restorePoint.generation,
                        timeMicros,
                        restorePoint.createdBelowSegmentId,
                        restorePoint.manifestGeneration);
            case SuccessorsReplaced replaced -> {
                RetainedStream stream = getStream(replaced.streamId());
                putStream(new RetainedStream(
                        stream.streamId,
                        stream.start,
                        stream.sizes,
                        Stream.concat(stream.replacements.stream(), Stream.of(replaced))
                                .toList(),
                        stream.discardedSegmentIds,
                        stream.discardedEventCount,
                        stream.discardedBytes,
                        stream.lineageRoot));
            }
            case RetentionRecord.SegmentsDiscarded(
                    long streamId,
                    List<Long> segmentIds,
                    long eventCount,
                    long appendedBytes) -> {
                RetainedStream stream = getStream(streamId);
                putStream(new RetainedStream(
                        streamId,
                        stream.start,
                        stream.sizes,
                        stream.replacements,
                        Stream.concat(stream.discardedSegmentIds.stream(), segmentIds.stream())
                                .distinct()
                                .toList(),
                        stream.discardedEventCount + eventCount,
                        stream.discardedBytes + appendedBytes,
                        stream.lineageRoot));
            }
        }
    }

    /** Sets the start of a stream, whose ancestors stay. */
    void advanceStart(long streamId, LineageMark start) {
        LineageMark root = findLineageRoot(streamId);
        if (root == null) {
            root = new LineageMark(Long.MIN_VALUE, List.of());
        } else if (root.segments().equals(start.segments())) {
            root = new LineageMark(root.timeMicros(), List.of()); // A checkpoint then has the layout only once.
        }
        putStart(getStream(streamId), start, root);
    }

    private void putStart(RetainedStream stream, LineageMark start, @Nullable LineageMark lineageRoot) {
        putStream(new RetainedStream(
                stream.streamId,
                start,
                stream.sizes.removeBefore(start.timeMicros()),
                stream.replacements,
                stream.discardedSegmentIds,
                stream.discardedEventCount,
                stream.discardedBytes,
                lineageRoot));
    }

    public void removeStream(long streamId) {
        streams.remove(streamId);
    }

    /** Counts the slices that one window has added to a stream, unless that has been removed. */
    public void addSlices(long streamId, List<Slice> slices) {
        RetainedStream stream = streams.get(streamId);
        if (stream == null) {
            return;
        }
        StoredInterval total = null;
        for (Slice slice : slices) {
            if (slice.lastAppendTimeMicros() >= stream.start.timeMicros()) {
                var interval = new StoredInterval(
                        slice.firstAppendTimeMicros(), slice.lastAppendTimeMicros(), slice.byteLength());
                total = total == null ? interval : total.mergeWith(interval);
            }
        }
        if (total != null) {
            putStream(new RetainedStream(
                    streamId,
                    stream.start,
                    stream.sizes.addInterval(total),
                    stream.replacements,
                    stream.discardedSegmentIds,
                    stream.discardedEventCount,
                    stream.discardedBytes,
                    stream.lineageRoot));
        }
    }

    public Snapshot createSnapshot() {
        return new Snapshot(createdBelowSegmentId, restorePoint, List.copyOf(streams.values()), List.of());
    }

    /** Restores a checkpoint into an empty state. */
    public void restoreSnapshot(Snapshot snapshot) {
        createdBelowSegmentId = snapshot.createdBelowSegmentId;
        restorePoint = snapshot.restorePoint;
        snapshot.streams.forEach(this::putStream);
    }

    public List<StoredInterval> getIntervals(long streamId) {
        return getStream(streamId).sizes.intervals();
    }

    private void putStream(RetainedStream stream) {
        streams.put(stream.streamId, stream);
    }

    private RetainedStream getStream(long streamId) {
        RetainedStream stream = streams.get(streamId);
        return stream != null
                ? stream
                : new RetainedStream(
                        streamId,
                        new LineageMark(Long.MIN_VALUE, List.of()),
                        new SizeHistogram(List.of()),
                        List.of(),
                        List.of(),
                        0,
                        0,
                        null);
    }
}
