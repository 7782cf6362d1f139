package io.tierstream.store.retention;

import io.tierstream.protocol.message.RetentionMessage.StoredInterval;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Where each stream of a container starts and how large it is, as a part of the container's state. */
public final class RetentionState {
    private final Map<Long, RetainedStream> streams = new TreeMap<>();
    private long createdBelowSegmentId;

    private record RetainedStream(LineageMark start, SizeHistogram sizes) {}

    /** This state's part of a checkpoint. */
    public record Snapshot(long createdBelowSegmentId, List<StreamSnapshot> streams) {}

    public record StreamSnapshot(long streamId, LineageMark start, List<StoredInterval> intervals) {}

    /** Returns whether a segment that the container cannot find has been removed, and will never be created. */
    public boolean isRemoved(long segmentId) {
        return segmentId < createdBelowSegmentId;
    }

    /** Returns the failure of a read of a segment that {@link #isRemoved}. */
    public static TierstreamException createRemovedException(long segmentId) {
        return new TierstreamException(
                ErrorCode.DATA_EXPIRED,
                "segmentId=%d has expired, or its stream has been deleted; a reader or group must start again"
                        .formatted(segmentId));
    }

    public void applyRecord(RetentionRecord record) {
        switch (record) {
            case RetentionRecord.SegmentsCreatedBelow(long segmentId) -> createdBelowSegmentId = segmentId;
            case RetentionRecord.StartChanged(long streamId, LineageMark start) -> {
                if (start == null) {
                    streams.remove(streamId);
                } else {
                    SizeHistogram sizes = getStream(streamId).sizes;
                    sizes.removeBefore(start.timeMicros());
                    streams.put(streamId, new RetainedStream(start, sizes));
                }
            }
        }
    }

    /** Counts the slices that one window has added to a stream. */
    public void addSlices(long streamId, List<Slice> slices) {
        RetainedStream stream = getStream(streamId);
        slices.stream()
                .filter(slice -> slice.lastAppendTimeMicros() >= stream.start.timeMicros())
                .map(slice -> new StoredInterval(
                        slice.firstAppendTimeMicros(), slice.lastAppendTimeMicros(), slice.byteLength()))
                .reduce(StoredInterval::mergeWith)
                .ifPresent(stream.sizes::addInterval);
    }

    public Snapshot createSnapshot() {
        List<StreamSnapshot> snapshots = new ArrayList<>(streams.size());
        streams.forEach((streamId, stream) ->
                snapshots.add(new StreamSnapshot(streamId, stream.start, stream.sizes.getIntervals())));
        return new Snapshot(createdBelowSegmentId, snapshots);
    }

    /** Restores a checkpoint into an empty state. */
    public void restoreSnapshot(Snapshot snapshot) {
        createdBelowSegmentId = snapshot.createdBelowSegmentId;
        snapshot.streams.forEach(stream ->
                streams.put(stream.streamId, new RetainedStream(stream.start, new SizeHistogram(stream.intervals))));
    }

    /** The caller has checked that the container holds the stream, as for {@link #getIntervals}. */
    LineageMark getStart(long streamId) {
        return getStream(streamId).start;
    }

    List<StoredInterval> getIntervals(long streamId) {
        return getStream(streamId).sizes.getIntervals();
    }

    private RetainedStream getStream(long streamId) {
        return streams.computeIfAbsent(
                streamId,
                _ -> new RetainedStream(new LineageMark(Long.MIN_VALUE, List.of()), new SizeHistogram(List.of())));
    }
}
