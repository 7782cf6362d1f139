package io.tierstream.store.state;

import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.SegmentMessage.StreamTotals;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.state.StoreRecord.EncodedStream;
import io.tierstream.store.state.StoreRecord.SegmentRemoval;
import io.tierstream.store.state.StoreRecord.SegmentSnapshot;
import io.tierstream.store.state.StoreRecord.StreamChange;
import io.tierstream.store.state.StoreRecord.StreamSnapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The part of a stream that one container holds in memory: its unfinished segments, and totals of what is in the index. A
 * checkpoint encodes it again only if it has changed.
 */
public final class StoredStream {
    private final Set<Segment> unfinishedSegments = new LinkedHashSet<>(2);
    private final List<SegmentRemoval> pendingRemovals = new ArrayList<>(0);
    private final WriterRegistry writers;
    private StreamInfo info;
    private long finishedEventCount;
    private long finishedAppendedBytes;
    private SliceTotals sliceTotals = SliceTotals.EMPTY;
    private long startMicros = Long.MIN_VALUE;
    private boolean dropped;
    private long minAddedTimeMicros = Long.MAX_VALUE;
    private SharedSliceBounds sharedBounds = SharedSliceBounds.UNKNOWN;
    private @Nullable Bytes encoding;

    StoredStream(StreamInfo info, WriterRegistry writers) {
        this.writers = writers;
        this.info = info;
    }

    static StoredStream decodeSnapshot(EncodedStream encoded, WriterRegistry writers, long nowNanos) {
        var snapshot =
                RecordCodec.decode(StreamSnapshot.class, encoded.snapshot().getArray());
        var stream = new StoredStream(snapshot.stream(), writers);
        long encodingNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(encoded.ageMillis());
        for (SegmentSnapshot segment : snapshot.segments()) {
            stream.addSegment(new Segment(stream, segment, snapshot.sessions(), encodingNanos));
        }
        stream.finishedEventCount = snapshot.finishedEventCount();
        stream.finishedAppendedBytes = snapshot.finishedAppendedBytes();
        stream.sliceTotals = snapshot.sliceTotals();
        stream.startMicros = snapshot.startMicros();
        stream.pendingRemovals.addAll(snapshot.pendingRemovals());
        stream.dropped = snapshot.dropped();
        stream.encoding = snapshot.sessions().isEmpty() ? encoded.snapshot() : null;
        return stream;
    }

    public StreamInfo getInfo() {
        return info;
    }

    /** Returns the segments that can still change, in creation order. The caller must not modify them. */
    public Collection<Segment> getUnfinishedSegments() {
        return unfinishedSegments;
    }

    public SliceTotals getSliceTotals() {
        return sliceTotals;
    }

    /** Returns the time before which events have expired. */
    public long getStartMicros() {
        return startMicros;
    }

    /** Returns a lower bound on the append times of the untiered events, or {@link Long#MAX_VALUE} if there are none. */
    public long findMinUntieredMicros() {
        return getUnfinishedSegments().stream()
                .flatMap(segment -> segment.getRuns().stream().limit(1))
                .mapToLong(run -> run.getWindow().getMinAppendTimeMicros())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public boolean isDropped() {
        return dropped;
    }

    /** Returns the removals that may still have entries in the index, oldest first. The caller must not modify them. */
    public List<SegmentRemoval> getPendingRemovals() {
        return pendingRemovals;
    }

    /** Returns the least end time of the slices that were tiered since the previous call. It is not persistent. */
    public long takeMinAddedTimeMicros() {
        long timeMicros = minAddedTimeMicros;
        minAddedTimeMicros = Long.MAX_VALUE;
        return timeMicros;
    }

    /**
     * Returns the bounds for a search, and resets them to collect the slices that are tiered during it. Before the next call,
     * the caller must add those of the slices that it has found, or the result if the search failed. They are not persistent.
     */
    public SharedSliceBounds takeSharedBounds() {
        SharedSliceBounds bounds = sharedBounds;
        sharedBounds = SharedSliceBounds.EMPTY;
        return bounds;
    }

    /** Can be wrong during a search for the shared slices, and true after they are gone. */
    public boolean mayHaveSharedSlices() {
        return !sharedBounds.equals(SharedSliceBounds.EMPTY);
    }

    public void addSharedBounds(SharedSliceBounds bounds) {
        sharedBounds = sharedBounds.combineWith(bounds);
    }

    /** Returns the totals. Only the stored bytes fall when slices are dropped. */
    public StreamTotals getTotals() {
        long eventCount = finishedEventCount;
        long appendedBytes = finishedAppendedBytes;
        long untieredBytes = 0;
        for (Segment segment : unfinishedSegments) {
            eventCount += segment.getEndOffset();
            appendedBytes += segment.getAppendedBytes();
            untieredBytes += segment.getUntieredBytes();
        }
        return new StreamTotals(eventCount, appendedBytes, untieredBytes, sliceTotals.storedBytes());
    }

    WriterRegistry getWriters() {
        return writers;
    }

    /** Must be called whenever a segment of this stream changes. */
    void invalidateEncoding() {
        encoding = null;
    }

    void setInfo(StreamInfo newInfo) {
        info = newInfo;
        invalidateEncoding();
    }

    void addSegment(Segment segment) {
        unfinishedSegments.add(segment);
        invalidateEncoding();
    }

    /** Moves a segment into the totals. Returns false if that has been done before. */
    boolean finishSegment(Segment segment) {
        if (!unfinishedSegments.remove(segment)) {
            return false;
        }
        finishedEventCount += segment.getEndOffset();
        finishedAppendedBytes += segment.getAppendedBytes();
        invalidateEncoding();
        return true;
    }

    void addSlice(SliceEntry entry) {
        sliceTotals = sliceTotals.addSlice(entry);
        if (ChunkMetadata.isShared(entry.slice().objectKey())) {
            addSharedBounds(SharedSliceBounds.ofSlice(entry));
        }
        minAddedTimeMicros = Math.min(minAddedTimeMicros, entry.slice().lastAppendTimeMicros());
        invalidateEncoding();
    }

    void raiseStartTime(long newStartMicros) {
        startMicros = Math.max(startMicros, newStartMicros);
        invalidateEncoding();
    }

    void markDropped() {
        dropped = true;
        raiseStartTime(Long.MAX_VALUE);
    }

    void addRemoval(SegmentRemoval removal) {
        pendingRemovals.add(removal);
        invalidateEncoding();
    }

    void applyChange(StreamChange change) {
        sliceTotals = sliceTotals.applyChange(change);
        if (change.removalCompleted()) {
            pendingRemovals.removeFirst();
        }
        invalidateEncoding();
    }

    /** Returns the encoded state without the writer entries, which is cached until the stream changes. */
    public Bytes getEncoding() {
        if (encoding == null) {
            encoding = Bytes.wrap(RecordCodec.encodeToArray(StreamSnapshot.class, createSnapshot()));
        }
        return encoding;
    }

    private StreamSnapshot createSnapshot() {
        return new StreamSnapshot(
                info,
                List.of(),
                unfinishedSegments.stream().map(Segment::createSnapshot).toList(),
                finishedEventCount,
                finishedAppendedBytes,
                sliceTotals,
                startMicros,
                List.copyOf(pendingRemovals),
                dropped);
    }
}
