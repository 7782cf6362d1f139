package io.tierstream.controller.state;

import static io.tierstream.protocolserver.runtime.Invariants.checkInvariant;

import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.schema.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The settings and the first and latest segments of one stream. Changed only by {@link StreamCatalog}. */
public final class StreamState {
    private static final int MAX_SCALE_RECORDS = 256;

    private final long creationToken;
    private final int homeContainerId;
    private final NavigableMap<Bytes, Segment> segmentsByStart = new TreeMap<>();
    private final Set<Integer> containerIds;
    private final List<ScaleRecord> scaleRecords;
    private StreamInfo info;
    private long epoch;
    private LineageMark start;
    private @Nullable Long raisedStartMicros;
    private boolean deleted;
    private long layoutBytes;
    private long startBytes;
    private long checkpointBytes;

    /** A recent user request, and the operations in [{@code firstOperationId}, {@code endOperationId}) that it started. */
    public record ScaleRecord(long requestToken, long firstOperationId, long endOperationId) {}

    /** An immutable copy. {@code raisedStartMicros} is the greatest time of a {@link Command.RaiseStartTime}, if there was one. */
    record Snapshot(
            StreamInfo info,
            long creationToken,
            long epoch,
            int homeContainerId,
            LineageMark start,
            boolean deleted,
            List<Segment> segments,
            List<Integer> containerIds,
            List<ScaleRecord> scaleRecords,
            @Since(4) @Nullable Long raisedStartMicros) {
        Snapshot(
                StreamInfo info,
                long creationToken,
                long epoch,
                int homeContainerId,
                LineageMark start,
                boolean deleted,
                List<Segment> segments,
                List<Integer> containerIds,
                List<ScaleRecord> scaleRecords) {
            this(
                    info,
                    creationToken,
                    epoch,
                    homeContainerId,
                    start,
                    deleted,
                    segments,
                    containerIds,
                    scaleRecords,
                    null);
        }
    }

    StreamState(Snapshot snapshot) {
        // A stream that precedes format version 3 gets its nonce from a random number that all voters have.
        info = snapshot.info.nonce() == 0 && snapshot.creationToken != 0
                ? snapshot.info.withNonce(snapshot.creationToken | Long.MIN_VALUE)
                : snapshot.info;
        creationToken = snapshot.creationToken;
        epoch = snapshot.epoch;
        homeContainerId = snapshot.homeContainerId;
        start = snapshot.start;
        raisedStartMicros = snapshot.raisedStartMicros;
        startBytes = SegmentInfo.estimateBytes(start.segments());
        deleted = snapshot.deleted;
        containerIds = new TreeSet<>(snapshot.containerIds);
        scaleRecords = new ArrayList<>(snapshot.scaleRecords);
        snapshot.segments.forEach(this::putSegment);
        MetadataInvariants.checkCoverage(this, snapshot.segments);
    }

    public StreamInfo getInfo() {
        return info;
    }

    public long getCreationToken() {
        return creationToken;
    }

    public long getEpoch() {
        return epoch;
    }

    public int getHomeContainerId() {
        return homeContainerId;
    }

    /** Returns the time before which events have expired, and the segments from which the others are reached. */
    public LineageMark getStart() {
        return start;
    }

    /** Returns the time at which new readers begin. It is ahead of that of {@link #getStart} during a grace period. */
    public long getStartMicros() {
        return raisedStartMicros == null ? start.timeMicros() : Math.max(raisedStartMicros, start.timeMicros());
    }

    /** Returns whether the bucket may hold marks of this stream's lineage. */
    public boolean hasLineageMarks() {
        return epoch >= LineageMark.INTERVAL_EPOCHS;
    }

    public int getSegmentCount() {
        return segmentsByStart.size();
    }

    /** Returns the latest segments in key order, as a view that the caller must not modify. */
    public Collection<Segment> getSegments() {
        return segmentsByStart.values();
    }

    /** Returns the latest segment that contains {@code key}. */
    public Segment getSegmentAt(Bytes key) {
        return segmentsByStart.floorEntry(key).getValue();
    }

    public @Nullable Segment findPreviousSegment(Segment segment) {
        Map.Entry<Bytes, Segment> entry = segmentsByStart.lowerEntry(segment.getStart());
        return entry == null ? null : entry.getValue();
    }

    public @Nullable Segment findNextSegment(Segment segment) {
        Bytes end = segment.info().range().end();
        return end == null ? null : segmentsByStart.get(end);
    }

    public List<Integer> getContainerIds() {
        return List.copyOf(containerIds);
    }

    public Layout getLayout(boolean initial) {
        List<SegmentInfo> segments = initial
                ? start.segments()
                : getSegments().stream().map(Segment::info).toList();
        return createLayout(segments);
    }

    public Layout createLayout(List<SegmentInfo> segments) {
        return new Layout(
                info, epoch, segments, getContainerIds(), homeContainerId, getStartMicros(), start.timeMicros());
    }

    public @Nullable ScaleRecord findScaleRecord(long requestToken) {
        return scaleRecords.stream()
                .filter(record -> record.requestToken == requestToken)
                .findFirst()
                .orElse(null);
    }

    public StreamSize getSize() {
        return new StreamSize(getSegmentCount(), layoutBytes, startBytes, containerIds.size());
    }

    /** Returns the estimate as of the last {@link #updateCheckpointBytes}. */
    long getCheckpointBytes() {
        return checkpointBytes;
    }

    /** Returns the change of the estimate. */
    long updateCheckpointBytes() {
        long previousBytes = checkpointBytes;
        checkpointBytes = getSize().estimateCheckpointBytes(info.name());
        return checkpointBytes - previousBytes;
    }

    long getFirstSegmentId() {
        return start.segments().getFirst().segmentId();
    }

    void setStart(LineageMark newStart) {
        checkInvariant(
                newStart.timeMicros() >= start.timeMicros(),
                "the start time of a stream never moves back",
                start,
                newStart);
        start = newStart;
        startBytes = SegmentInfo.estimateBytes(start.segments());
    }

    void raiseStartTime(long timeMicros) {
        raisedStartMicros = Math.max(timeMicros, getStartMicros());
    }

    boolean isDeleted() {
        return deleted;
    }

    void markDeleted() {
        deleted = true;
        segmentsByStart.clear();
    }

    void setInfo(StreamInfo newInfo) {
        info = newInfo;
    }

    void incrementEpoch() {
        epoch++;
    }

    void addContainerIds(List<Integer> addedIds) {
        containerIds.addAll(addedIds);
    }

    void putSegment(Segment segment) {
        if (segmentsByStart.put(segment.getStart(), segment) == null) {
            layoutBytes += SegmentInfo.estimateBytes(segment.getStart());
        }
        containerIds.add(segment.info().containerId());
    }

    void removeSegment(Segment segment) {
        segmentsByStart.remove(segment.getStart());
        layoutBytes -= SegmentInfo.estimateBytes(segment.getStart());
    }

    void addScaleRecord(ScaleRecord record) {
        if (scaleRecords.size() == MAX_SCALE_RECORDS) {
            scaleRecords.removeFirst();
        }
        scaleRecords.add(record);
    }

    Snapshot captureSnapshot() {
        return new Snapshot(
                info,
                creationToken,
                epoch,
                homeContainerId,
                start,
                deleted,
                List.copyOf(getSegments()),
                getContainerIds(),
                List.copyOf(scaleRecords),
                raisedStartMicros);
    }
}
