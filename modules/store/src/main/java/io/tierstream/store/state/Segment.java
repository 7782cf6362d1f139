package io.tierstream.store.state;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentUsage;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.FutureEventTimes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.KeyRouter;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.PartitionState;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TopicCounts;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.schema.TypeId;
import io.tierstream.store.state.StoreRecord.SavedWriterEntries;
import io.tierstream.store.state.StoreRecord.SegmentSnapshot;
import io.tierstream.store.state.StoreRecord.TieredPrefix;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of one segment, including changes that have not committed yet. Its events are the tiered slices followed by
 * the untiered runs.
 *
 * <p>Transitions: pending to active on the handoff from all parents; active to sealed. A sealed segment never changes its
 * end offset.
 */
public final class Segment {
    private final StoredStream stream;
    private final SegmentInfo info;
    private final KeyRouter router;
    private final WriterTable writers;

    /** The runs in windows that are not packed. They follow {@link #packedRuns}. */
    private final List<Run> runs = new ArrayList<>(0);

    /** Null instead of empty. */
    private @Nullable PackedRuns packedRuns;

    private Status status = Status.PENDING;
    private List<SegmentInfo> successors = List.of();
    private @Nullable PartitionOffsets partition;
    private @Nullable TopicCounts topicCounts;
    private TieredPrefix tiered = new TieredPrefix(0, Long.MIN_VALUE);
    private long endOffset;
    private long appendedBytes;
    private long lastAppendTimeMicros;
    private long lastRecordIndex = -1;
    private long firstAppendTimeMicros;
    private long sealTimeMicros;

    /** Follows from the log alone, unlike the expiry of the entries, so that all owners finish the segment together. */
    private boolean handoffRetained;

    public enum Status {
        @TypeId(0)
        PENDING,
        @TypeId(1)
        ACTIVE,
        @TypeId(2)
        SEALED
    }

    Segment(StoredStream stream, SegmentInfo info) {
        this.stream = stream;
        this.info = info;
        this.writers = new WriterTable(stream.getWriters(), this);
        this.router = KeyRouter.ofSegment(stream.getInfo().config(), info);
    }

    Segment(StoredStream stream, SegmentSnapshot snapshot, List<WriterSession> sessions, long nowNanos) {
        this(stream, snapshot.segment());
        activate(
                snapshot.lastAppendTimeMicros(),
                WriterEntryPacker.unpackEntries(getRange().start(), snapshot.writerEntries(), sessions),
                snapshot.partition(),
                snapshot.expiryHorizon(),
                snapshot.topicCounts(),
                nowNanos);
        handoffRetained |= snapshot.handoffRetained();
        status = snapshot.status();
        successors = snapshot.successors();
        endOffset = snapshot.endOffset();
        appendedBytes = snapshot.appendedBytes();
        tiered = snapshot.tiered();
        firstAppendTimeMicros = snapshot.firstAppendTimeMicros();
        sealTimeMicros = snapshot.sealTimeMicros();
    }

    public long getId() {
        return info.segmentId();
    }

    public SegmentInfo getInfo() {
        return info;
    }

    public KeyRange getRange() {
        return info.range();
    }

    public StreamInfo getStream() {
        return stream.getInfo();
    }

    public KeyRouter getRouting() {
        return router;
    }

    /** Returns the partition offset of this segment's offset 0, or 0 if the stream is not partitioned. */
    public long getBaseOffset() {
        return partition == null ? 0 : partition.getBaseOffset();
    }

    /** Requires an activated segment of a partitioned stream. */
    public PartitionOffsets getPartition() {
        return Objects.requireNonNull(partition);
    }

    /** Returns what the successor in a partition inherits, or null if the stream is not partitioned. */
    public @Nullable PartitionState createSuccessorState() {
        return partition == null ? null : partition.createState(endOffset, lastAppendTimeMicros, this::hasWriter);
    }

    /** Returns what the successors count, or null if the stream is partitioned. */
    public TopicCounts.@Nullable Parent createParentCounts() {
        return partition == null ? new TopicCounts.Parent(getRange(), endOffset, topicCounts) : null;
    }

    public Status getStatus() {
        return status;
    }

    /** Returns the segments of the operation that sealed this one, or an empty list. */
    public List<SegmentInfo> getSuccessors() {
        return successors;
    }

    public SegmentTail getTail() {
        return new SegmentTail(
                getId(),
                endOffset,
                lastAppendTimeMicros,
                successors,
                getBaseOffset(),
                partition == null ? FutureEventTimes.NONE : partition.getFutureTimes(),
                new SegmentUsage(
                        getAppendedBytes(),
                        getTieredPrefix().endOffset(),
                        getTieredPrefix().lastAppendTimeMicros(),
                        firstAppendTimeMicros,
                        sealTimeMicros),
                topicCounts);
    }

    public long getEndOffset() {
        return endOffset;
    }

    public long getAppendedBytes() {
        return appendedBytes;
    }

    public long getLastAppendTimeMicros() {
        return lastAppendTimeMicros;
    }

    /** Returns the index of the last entry that sealed or tiered this segment. Readers must not see it uncommitted. */
    public long getLastRecordIndex() {
        return lastRecordIndex;
    }

    public TieredPrefix getTieredPrefix() {
        return tiered;
    }

    /** Returns the time before which the stream's events have expired. */
    public long getStartMicros() {
        return stream.getStartMicros();
    }

    /** Returns the untiered runs in offset order. The caller must not modify them. */
    public List<Run> getRuns() {
        PackedRuns packed = packedRuns;
        if (packed == null) {
            return runs;
        }
        return new AbstractList<>() {
            @Override
            public Run get(int index) {
                return index < packed.getRunCount()
                        ? packed.decodeRun(Segment.this, index)
                        : runs.get(index - packed.getRunCount());
            }

            @Override
            public int size() {
                return packed.getRunCount() + runs.size();
            }
        };
    }

    /** Returns the first untiered run that ends after {@code offset}, or null. */
    public @Nullable Run findRun(long offset) {
        List<Run> allRuns = getRuns();
        int runIndex = countLeadingRuns(allRuns, run -> run.getEndOffset() <= offset);
        return runIndex < allRuns.size() ? allRuns.get(runIndex) : null;
    }

    /** Returns the last untiered run whose events were all appended before {@code timeMicros}, or null. */
    public @Nullable Run findLastRunBefore(long timeMicros) {
        List<Run> allRuns = getRuns();
        int runCount = countLeadingRuns(allRuns, run -> run.getLastAppendTimeMicros() < timeMicros);
        return runCount > 0 ? allRuns.get(runCount - 1) : null;
    }

    /** A binary search, since each access can decode a run. {@code predicate} must hold for a prefix of {@code allRuns}. */
    private static int countLeadingRuns(List<Run> allRuns, Predicate<Run> predicate) {
        int lowIndex = 0;
        int highIndex = allRuns.size();
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (predicate.test(allRuns.get(middleIndex))) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        return lowIndex;
    }

    /** Returns the total length of the event records in the untiered runs. */
    long getUntieredBytes() {
        return (packedRuns == null ? 0 : packedRuns.getByteCount())
                + runs.stream().mapToLong(Run::getByteCount).sum();
    }

    /** Returns the container's cursor at the state for the key's writer id, or null if there is none. */
    public @Nullable SegmentWriter findWriter(WriterKey key) {
        return writers.findWriter(key);
    }

    /** Like {@link #findWriter}, but creates missing state. */
    public SegmentWriter getWriter(WriterKey key) {
        return writers.getWriter(key);
    }

    public boolean hasSpaceForWriter() {
        return getWriterCount() < Limits.MAX_WRITERS_PER_SEGMENT;
    }

    WriterTable getWriters() {
        return writers;
    }

    int getWriterCount() {
        return writers.getSize();
    }

    /** See {@link WriterTable#collectPage}. */
    public WriterTable.Page collectWriterEntries(long firstHash, int maxBytes, long nowNanos) {
        return writers.collectPage(firstHash, maxBytes, nowNanos);
    }

    /** See {@link io.tierstream.protocol.model.Handoff#expiryHorizon}. Read it after {@link #collectWriterEntries}. */
    public int getExpiryHorizon() {
        return writers.getExpiryHorizon();
    }

    void activate(
            long inheritedAppendTimeMicros,
            List<WriterEntry> writerEntries,
            @Nullable PartitionState partitionState,
            int expiryHorizon,
            @Nullable TopicCounts inheritedCounts,
            long nowNanos) {
        topicCounts = inheritedCounts;
        if (getStream().config().isPartitioned()) {
            partition = new PartitionOffsets(
                    Objects.requireNonNullElse(partitionState, PartitionState.INITIAL), stream.getWriters());
        }
        status = Status.ACTIVE;
        lastAppendTimeMicros = inheritedAppendTimeMicros;
        writers.raiseExpiryHorizon(expiryHorizon);
        addWriterEntries(writerEntries, nowNanos);
    }

    void addWriterEntries(List<WriterEntry> writerEntries, long nowNanos) {
        writers.addEntries(writerEntries, nowNanos);
        handoffRetained |= !writerEntries.isEmpty();
    }

    void restoreWriterEntries(SavedWriterEntries saved, List<WriterSession> sessions, long nowNanos) {
        writers.raiseExpiryHorizon(saved.expiryHorizon());
        writers.replaceEntries(
                WriterEntryPacker.unpackEntries(getRange().start(), saved.entries(), sessions), nowNanos);
    }

    void addBlock(Window window, long entryIndex, ByteBuf buffer, int blockIndex, int recordBytes) {
        long firstOffset = EventBlock.getFirstOffset(buffer, blockIndex);
        if (status != Status.ACTIVE || firstOffset != endOffset) {
            throw new IllegalStateException("a block with firstOffset=%d cannot extend segmentId=%d, %s at endOffset=%d"
                    .formatted(firstOffset, getId(), status, endOffset));
        }
        int eventCount = EventBlock.getEventCount(buffer, blockIndex);
        endOffset += eventCount;
        handoffRetained = true;
        appendedBytes += recordBytes;
        lastAppendTimeMicros = EventBlock.getAppendTimeMicros(buffer, blockIndex);
        if (firstOffset == 0) {
            firstAppendTimeMicros = lastAppendTimeMicros;
        }
        if (runs.isEmpty() || runs.getLast().getWindow() != window) {
            addRun(new Run(this, window));
        }
        runs.getLast().addBlock(entryIndex, firstOffset, eventCount, recordBytes, lastAppendTimeMicros);
        window.addBlock(entryIndex, EventBlock.getLength(buffer, blockIndex), recordBytes, lastAppendTimeMicros);
        stream.invalidateEncoding();
    }

    void recordPartitionBlock(SegmentWriter writer, ByteBuf buffer, int blockIndex) {
        if (partition != null) {
            partition.addBlock(writer.getSession(), buffer, blockIndex);
        }
    }

    void addRun(Run run) {
        runs.addLast(run);
        run.getWindow().addRun(run);
    }

    /** Removes the oldest run that is not packed, which {@link #addPackedRun} then adds again. */
    void removeUnpackedRun() {
        runs.removeFirst();
    }

    void addPackedRun(Run run, int position) {
        if (packedRuns == null) {
            packedRuns = new PackedRuns();
        }
        packedRuns.addRun(run, position);
    }

    private Run removeFirstRun() {
        if (packedRuns == null) {
            return runs.removeFirst();
        }
        Run run = packedRuns.removeFirstRun(this);
        if (packedRuns.getRunCount() == 0) {
            packedRuns = null;
        }
        return run;
    }

    StoredStream getStoredStream() {
        return stream;
    }

    void addSlice(Slice slice) {
        if (slice.firstOffset() != tiered.endOffset()) {
            throw new IllegalStateException(
                    "slice=%s does not start at offset=%d".formatted(slice, tiered.endOffset()));
        }
        tiered = new TieredPrefix(slice.getEndOffset(), slice.lastAppendTimeMicros());
    }

    /** Reduces the segment to its tiered events. A seal that followed untiered events is undone. */
    void discardUntieredState() {
        releaseWriters(tiered.endOffset());
        if (!getRuns().isEmpty()) {
            appendedBytes -= getUntieredBytes();
            packedRuns = null;
            runs.clear();
            endOffset = tiered.endOffset();
            if (endOffset > 0) { // Otherwise it must stay an upper bound on the append times of the ancestors.
                lastAppendTimeMicros = tiered.lastAppendTimeMicros();
            }
            status = successors.isEmpty() ? status : Status.ACTIVE;
            successors = List.of();
        }
    }

    /** Replaces the oldest run by the slices that were just added to the index. */
    void removeTieredRun(long entryIndex) {
        long runEndOffset = removeFirstRun().getEndOffset();
        if (runEndOffset != tiered.endOffset()) {
            throw new IllegalStateException("the slices of segmentId=%d end at offset=%d, expected %d"
                    .formatted(getId(), tiered.endOffset(), runEndOffset));
        }
        lastRecordIndex = entryIndex;
    }

    void seal(List<SegmentInfo> newSuccessors, long entryIndex) {
        status = Status.SEALED;
        successors = newSuccessors;
        lastRecordIndex = entryIndex;
    }

    void setSealTime(long timeMicros) {
        sealTimeMicros = timeMicros;
    }

    void releaseWriters() {
        releaseWriters(endOffset);
    }

    /** A partition keeps its latest batches below {@code keptEndOffset}, since a restore may continue it without its successor. */
    private void releaseWriters(long keptEndOffset) {
        writers.clear();
        handoffRetained = false;
        if (partition != null) {
            partition.keepRestoredBatches(keptEndOffset);
        }
    }

    /** Returns whether the segment is sealed, tiered and without a handoff, after which nothing changes it. */
    boolean isFinished() {
        return status == Status.SEALED && getRuns().isEmpty() && !handoffRetained;
    }

    public boolean hasWriter(String writerId) {
        return findWriter(new WriterKey(new WriterSession(writerId, 0, false))) != null;
    }

    /** Returns the state without the writer entries. */
    SegmentSnapshot createSnapshot() {
        return new SegmentSnapshot(
                info,
                status,
                endOffset,
                appendedBytes,
                lastAppendTimeMicros,
                successors,
                Bytes.EMPTY,
                partition == null ? null : partition.createState(0, lastAppendTimeMicros, this::hasWriter),
                tiered,
                getExpiryHorizon(),
                handoffRetained,
                firstAppendTimeMicros,
                sealTimeMicros,
                topicCounts);
    }
}
