package io.tierstream.store.state;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.SegmentMessage.StreamTotals;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.store.state.StoreRecord.SegmentSnapshot;
import io.tierstream.store.state.StoreRecord.StreamSnapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The part of a stream that one container holds. A {@linkplain Segment#isFinished finished} segment is encoded and counted
 * once, so that totals and flushes skip it, and a checkpoint only copies its bytes.
 */
public final class StoredStream {
    private final Set<Segment> unfinishedSegments = new LinkedHashSet<>(2);
    private final List<Segment> finishedSegments = new ArrayList<>(0);
    private final List<Bytes> finishedSnapshots = new ArrayList<>(0);
    private StreamTotals finishedTotals = new StreamTotals(0, 0, 0, 0);
    private StreamInfo info;

    StoredStream(StreamInfo info) {
        this.info = info;
    }

    public StreamInfo getInfo() {
        return info;
    }

    /** Returns the segments that can still change, in creation order. The caller must not modify them. */
    public Collection<Segment> getUnfinishedSegments() {
        return unfinishedSegments;
    }

    public Stream<Segment> streamAllSegments() {
        return Stream.concat(finishedSegments.stream(), unfinishedSegments.stream());
    }

    public StreamTotals getTotals() {
        StreamTotals totals = finishedTotals;
        for (Segment segment : unfinishedSegments) {
            totals = addTotals(totals, segment);
        }
        return totals;
    }

    void setInfo(StreamInfo newInfo) {
        info = newInfo;
    }

    void addSegment(Segment segment) {
        unfinishedSegments.add(segment);
    }

    /** Adds a finished segment, whose encoded {@link SegmentSnapshot} is {@code snapshot}. */
    void addFinishedSegment(Segment segment, Bytes snapshot) {
        finishedSegments.add(segment);
        finishedSnapshots.add(snapshot);
        finishedTotals = addTotals(finishedTotals, segment);
        segment.getSliceIndex().discardEncodedSlices();
    }

    /** Moves {@code segment} to the finished ones, if it has just become one. */
    void archiveIfFinished(Segment segment) {
        if (segment.isFinished() && unfinishedSegments.remove(segment)) {
            SegmentSnapshot snapshot = segment.createSnapshot(Bytes.EMPTY);
            addFinishedSegment(segment, Bytes.wrap(RecordCodec.encodeToArray(SegmentSnapshot.class, snapshot)));
        }
    }

    StreamSnapshot createSnapshot(WriterEntryPacker packer, long nowNanos) {
        List<SegmentSnapshot> snapshots = new ArrayList<>(unfinishedSegments.size());
        for (Segment segment : unfinishedSegments) {
            Bytes entries = packer.packEntries(segment.getRange().start(), segment.collectWriterEntries(nowNanos));
            snapshots.add(segment.createSnapshot(entries));
        }
        return new StreamSnapshot(info, snapshots, List.copyOf(finishedSnapshots));
    }

    private static StreamTotals addTotals(StreamTotals totals, Segment segment) {
        return new StreamTotals(
                totals.eventCount() + segment.getEndOffset(),
                totals.appendedBytes() + segment.getAppendedBytes(),
                totals.untieredBytes()
                        + segment.getRuns().stream()
                                .mapToLong(Run::getByteCount)
                                .sum(),
                totals.storedBytes() + segment.getSliceIndex().getStoredBytes());
    }
}
