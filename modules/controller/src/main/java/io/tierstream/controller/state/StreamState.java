package io.tierstream.controller.state;

import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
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
    private final List<SegmentInfo> initialSegments;
    private final NavigableMap<Bytes, Segment> segmentsByStart = new TreeMap<>();
    private final Set<Integer> containerIds;
    private final List<ScaleRecord> scaleRecords;
    private StreamInfo info;
    private long epoch;

    /** A recent user request, and the operations in [{@code firstOperationId}, {@code endOperationId}) that it started. */
    public record ScaleRecord(long requestToken, long firstOperationId, long endOperationId) {}

    /** An immutable copy. */
    record Snapshot(
            StreamInfo info,
            long creationToken,
            long epoch,
            List<SegmentInfo> initialSegments,
            List<Segment> segments,
            List<Integer> containerIds,
            List<ScaleRecord> scaleRecords) {}

    StreamState(Snapshot snapshot) {
        info = snapshot.info;
        creationToken = snapshot.creationToken;
        epoch = snapshot.epoch;
        initialSegments = snapshot.initialSegments;
        containerIds = new TreeSet<>(snapshot.containerIds);
        scaleRecords = new ArrayList<>(snapshot.scaleRecords);
        snapshot.segments.forEach(this::putSegment);
    }

    public StreamInfo getInfo() {
        return info;
    }

    public long getCreationToken() {
        return creationToken;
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
                ? initialSegments
                : getSegments().stream().map(Segment::info).toList();
        return new Layout(info, initial ? 0 : epoch, segments, getContainerIds());
    }

    public @Nullable ScaleRecord findScaleRecord(long requestToken) {
        return scaleRecords.stream()
                .filter(record -> record.requestToken == requestToken)
                .findFirst()
                .orElse(null);
    }

    long getFirstSegmentId() {
        return initialSegments.getFirst().segmentId();
    }

    void setInfo(StreamInfo newInfo) {
        info = newInfo;
    }

    void incrementEpoch() {
        epoch++;
    }

    void putSegment(Segment segment) {
        segmentsByStart.put(segment.getStart(), segment);
        containerIds.add(segment.info().containerId());
    }

    void removeSegment(Segment segment) {
        segmentsByStart.remove(segment.getStart());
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
                initialSegments,
                List.copyOf(getSegments()),
                getContainerIds(),
                List.copyOf(scaleRecords));
    }
}
