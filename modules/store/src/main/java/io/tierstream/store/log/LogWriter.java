package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.store.log.LogEntry.Fragment;
import io.tierstream.store.log.LogEntry.SessionDefinition;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoreRecord;
import io.tierstream.store.state.StoreRecord.WriterEntriesSaved;
import io.tierstream.store.state.WriterPages;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The only way in which an owner changes its container: each change is added to the open log entry and applied to the
 * state at once, and whatever reveals it waits in {@link #runAfterCommit}.
 *
 * <p>The open entry is cut when it is full, and otherwise at the end of the loop's input once the {@linkplain #setMinCutInterval
 * least interval} has passed. It does not wait for the commit of earlier entries, and an idle container adds no delay.
 */
public final class LogWriter {
    /** With this many uncommitted entries, only a full one is cut, so that a stalled journal gets large entries. */
    private static final int MAX_UNCOMMITTED_PARTIAL_ENTRIES = 8;

    /** The least interval while an entry is uncommitted, which bounds the rate of entries before the policy's interval does. */
    private static final long PIPELINED_CUT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Limits an entry with plain values, which a reader decodes from one push, to this multiple of a full one. */
    private static final int MAX_PLAIN_ENTRY_FACTOR = 4;

    /** Makes a page of writer entries about a tenth of a full entry. */
    private static final int ENTRY_BYTES_PER_PAGE_ITEM = 512;

    private static final int MIN_PAGE_ITEM_COUNT = 8;

    private final EventLoop loop;
    private final ContainerLog log;
    private final ContainerState state;
    private final EntryCache cache;
    private final int entryBytes;
    private final EntryBuilder builder;
    private final Deque<CommitTask> commitTasks = new ArrayDeque<>();
    private final IntArrayFIFOQueue uncommittedEntrySizes = new IntArrayFIFOQueue();
    private final CommitMeter commitMeter;
    private final EntryCompressor compressor = new EntryCompressor();
    private final Runnable flushTask = this::runScheduledFlush;
    private long openIndex;
    private long committedIndex;
    private long uncommittedEntryBytes;
    private long checkpointIndex;
    private long lastSnapshotIndex;
    private long checkpointBytes;

    /** The size of the writer pages since the last snapshot. */
    private long pageBytes;

    private long bytesSinceCheckpoint;
    private long recordBytesSinceCheckpoint;

    /** The lowest encoded growth of the writer state from the last checkpoint's snapshot on. */
    private long writerGrowthBaselineBytes;

    private long lastCheckpointNanos;
    private long lastCutNanos;
    private int nextSessionNumber;
    private long minCutIntervalNanos;
    private @Nullable Timer flushTimer;
    private boolean flushScheduled;

    private record CommitTask(long endIndex, Runnable task) {}

    /** The state before the entry {@code firstIndex}, and the byte counters of the writer at that point. */
    record Snapshot(
            long firstIndex,
            StoreRecord.Checkpoint checkpoint,
            WriterPages pages,
            long logBytes,
            long recordBytes,
            long writerGrowthBytes) {
        /** Runs on any thread. */
        byte[] encodeCheckpoint() {
            return RecordCodec.encodeToArray(StoreRecord.class, checkpoint);
        }
    }

    public LogWriter(
            EventLoop loop,
            ContainerLog log,
            ContainerState state,
            EntryCache cache,
            int entryBytes,
            LogRecovery.Result recovery) {
        this.loop = loop;
        this.log = log;
        this.commitMeter = new CommitMeter(loop);
        this.state = state;
        this.cache = cache;
        this.entryBytes = entryBytes;
        this.builder = new EntryBuilder(loop.getAllocator(), 2 * entryBytes);
        this.lastCheckpointNanos = loop.getNanos();
        this.openIndex = recovery.endIndex();
        this.committedIndex = recovery.endIndex();
        this.checkpointIndex = recovery.checkpointIndex();
        this.lastSnapshotIndex = checkpointIndex;
        this.checkpointBytes = recovery.checkpointBytes();
        this.bytesSinceCheckpoint = recovery.replayedBytes() - checkpointBytes;
        this.recordBytesSinceCheckpoint = recovery.recordGrowthBytes();
    }

    /** Delays the cut of an entry that is not full, since each entry costs a send and a sync on every replica. */
    public void setMinCutInterval(long intervalNanos) {
        minCutIntervalNanos = intervalNanos;
    }

    /** Returns the index below which every entry is committed. */
    public long getCommittedIndex() {
        return committedIndex;
    }

    /** Returns the index that {@link #getCommittedIndex} must reach for every change so far to be committed. */
    public long getEndIndex() {
        return builder.isStarted() ? openIndex + 1 : openIndex;
    }

    public CommitMeter getCommitMeter() {
        return commitMeter;
    }

    public EntryCompressor getCompressor() {
        return compressor;
    }

    public long getUncommittedBytes() {
        return uncommittedEntryBytes + builder.getByteCount();
    }

    /** Returns the entry before which the last checkpoint, which may be uncommitted, took the state, or -1. */
    public long getCheckpointIndex() {
        return checkpointIndex;
    }

    public long getCheckpointBytes() {
        return checkpointBytes;
    }

    long getNanosSinceCheckpoint() {
        return loop.getNanos() - lastCheckpointNanos;
    }

    public long getBytesSinceCheckpoint() {
        return bytesSinceCheckpoint;
    }

    /** Returns the size of the last checkpoint and of the records and writer entries that were added since then. */
    public long estimateNextCheckpointBytes() {
        return checkpointBytes + recordBytesSinceCheckpoint + estimateWriterGrowthBytes();
    }

    /** Returns about the most that appends have added to the writer entries since the last checkpoint. */
    long estimateWriterGrowthBytes() {
        return Math.max(0, state.getWriters().getEncodedGrowthBytes() - writerGrowthBaselineBytes);
    }

    /** Copies {@code events} into the log, and appends them to their active segment. */
    public void appendEvents(LoggedSession session, AcceptedEvents events, long appendTimeMicros, long nowNanos) {
        int blockBytes = EventBlock.HEADER_BYTES + events.getPackedBytes();
        if (!builder.canAddBlock(blockBytes, events.getDictionary())
                || builder.getByteCount() + blockBytes > entryBytes
                || builder.getPlainLength() + events.getRecordBytes() > MAX_PLAIN_ENTRY_FACTOR * entryBytes) {
            cutEntry();
        }
        if (!session.isDefinedSince(lastSnapshotIndex)) {
            session.define(nextSessionNumber++, openIndex);
            builder.addSession(new SessionDefinition(session.getNumber(), session.getSession(), session.getStamp()));
        }
        if (session.getSession().fingerprinted()) {
            builder.addSequences(session.getSession().writerId(), events);
        }
        compressor.addBlock(events);
        Segment segment = events.getSegment();
        ByteBuf output = builder.reserveBytes(blockBytes);
        int blockIndex = output.writerIndex();
        EventBlock.writeHeader(
                output,
                blockBytes - EventBlock.HEADER_BYTES,
                events.getEventCount(),
                segment.getId(),
                segment.getEndOffset(),
                Math.max(appendTimeMicros, segment.getLastAppendTimeMicros()),
                events.getLastSequence(),
                session.getNumber());
        builder.addRecords(events);
        commitMeter.recordBlock(openIndex, events.getEventCount(), events.getRecordBytes(), nowNanos);
        state.applyBlock(
                segment,
                events.getWriter(),
                events.getAddedRange(),
                output,
                blockIndex,
                events.getRecordBytes(),
                openIndex,
                nowNanos);
        scheduleFlush();
    }

    public void appendRecord(StoreRecord record) {
        int byteCount = addFragments(RecordCodec.encodeToArray(StoreRecord.class, record));
        recordBytesSinceCheckpoint += state.applyAndMeasureRecord(record, byteCount, openIndex, loop.getNanos());
    }

    /** Appends a checkpoint of the present state in one step, however large it is. */
    public void appendCheckpoint() {
        Snapshot snapshot = takeSnapshot();
        while (snapshot.pages.hasNextPage()) {
            appendWriterPage(snapshot);
        }
        appendCheckpoint(snapshot, snapshot.encodeCheckpoint());
    }

    /** Takes the present state for a checkpoint, which can be appended later or never. */
    Snapshot takeSnapshot() {
        cutEntry();
        lastSnapshotIndex = openIndex;
        nextSessionNumber = 0;
        pageBytes = 0;
        return new Snapshot(
                openIndex,
                state.createCheckpoint(loop.getNanos()),
                new WriterPages(state),
                bytesSinceCheckpoint,
                recordBytesSinceCheckpoint,
                state.getWriters().getEncodedGrowthBytes());
    }

    /** Returns about how many writer entries a page has. */
    int getPageItemCount() {
        return Math.max(MIN_PAGE_ITEM_COUNT, entryBytes / ENTRY_BYTES_PER_PAGE_ITEM);
    }

    /** Appends the next writer entries of {@code snapshot}, unless it is superseded. Returns whether more are to follow. */
    boolean appendWriterPage(Snapshot snapshot) {
        if (checkpointIndex >= snapshot.firstIndex) {
            return false;
        }
        WriterEntriesSaved page = snapshot.pages.collectNextPage(getPageItemCount(), loop.getNanos());
        if (!page.parts().isEmpty()) {
            pageBytes += addFragments(RecordCodec.encodeToArray(StoreRecord.class, page));
        }
        return snapshot.pages.hasNextPage();
    }

    /** Appends the checkpoint of {@code snapshot} in entries of its own, after all its pages, unless one has been appended since it was taken. */
    void appendCheckpoint(Snapshot snapshot, byte[] encoded) {
        if (checkpointIndex >= snapshot.firstIndex) {
            return;
        }
        cutEntry();
        long bytesSinceSnapshot = bytesSinceCheckpoint - snapshot.logBytes - pageBytes;
        checkpointBytes = pageBytes + addFragments(encoded);
        // Only now, so that no earlier fragment points to an incomplete checkpoint.
        checkpointIndex = snapshot.firstIndex;
        cutEntry();
        bytesSinceCheckpoint = bytesSinceSnapshot;
        recordBytesSinceCheckpoint -= snapshot.recordBytes;
        writerGrowthBaselineBytes = snapshot.writerGrowthBytes;
        lastCheckpointNanos = loop.getNanos();
    }

    /** Runs {@code task} when every change so far is committed, which may be now. Tasks run in submission order. */
    public void runAfterCommit(Runnable task) {
        if (commitTasks.isEmpty() && getEndIndex() == committedIndex) {
            task.run();
        } else {
            commitTasks.addLast(new CommitTask(getEndIndex(), task));
        }
    }

    /**
     * Runs {@code task} after the commit of an entry that has not been sent yet. That proves that no later owner had
     * accepted anything before this call, so the present state was current.
     */
    public void runAfterOwnershipCheck(Runnable task) {
        builder.reserveBytes(0);
        scheduleFlush();
        runAfterCommit(task);
    }

    public void onCommitted(long endIndex) {
        commitMeter.recordCommit(endIndex, log.getCommittingSync());
        writerGrowthBaselineBytes =
                Math.min(writerGrowthBaselineBytes, state.getWriters().getEncodedGrowthBytes());

        for (; committedIndex < endIndex; committedIndex++) {
            uncommittedEntryBytes -= uncommittedEntrySizes.dequeueInt();
        }
        while (!commitTasks.isEmpty() && commitTasks.getFirst().endIndex <= endIndex) {
            commitTasks.removeFirst().task.run();
        }
        if (flushTimer != null && openIndex == committedIndex && minCutIntervalNanos < PIPELINED_CUT_INTERVAL_NANOS) {
            flushTimer.cancel();
            flushTimer = null;
            flushScheduled = false;
        }
        if (builder.isStarted()) {
            scheduleFlush();
        }
    }

    public void close() {
        builder.close();
        compressor.close();
        commitTasks.clear();
    }

    private int addFragments(byte[] encoded) {
        for (int startIndex = 0; startIndex < encoded.length; startIndex += entryBytes) {
            if (builder.getByteCount() >= entryBytes) {
                cutEntry();
            }
            int endIndex = Math.min(startIndex + entryBytes, encoded.length);
            Bytes bytes = Bytes.wrap(Arrays.copyOfRange(encoded, startIndex, endIndex));
            builder.addFragment(new Fragment(startIndex == 0, endIndex == encoded.length, bytes));
        }
        scheduleFlush();
        return encoded.length;
    }

    private void scheduleFlush() {
        if (!flushScheduled && openIndex - committedIndex < MAX_UNCOMMITTED_PARTIAL_ENTRIES) {
            flushScheduled = true;
            loop.execute(flushTask);
        }
    }

    private void runScheduledFlush() {
        long intervalNanos =
                Math.max(minCutIntervalNanos, openIndex == committedIndex ? 0 : PIPELINED_CUT_INTERVAL_NANOS);
        long delayNanos = intervalNanos == 0 ? 0 : lastCutNanos + intervalNanos - loop.getNanos();
        flushTimer = delayNanos > 0 && builder.isStarted() ? loop.schedule(delayNanos, flushTask) : null;
        if (flushTimer == null) {
            flushScheduled = false;
            cutEntry();
        }
    }

    private void cutEntry() {
        if (!builder.isStarted()) {
            return;
        }
        ByteBuf entry = builder.finishEntry(checkpointIndex);
        int byteCount = entry.readableBytes();
        uncommittedEntrySizes.enqueue(byteCount);
        uncommittedEntryBytes += byteCount;
        bytesSinceCheckpoint += LogEntry.getCostBytes(entry);
        cache.addEntry(openIndex, entry);
        long index = log.append(compressor.compressEntry(openIndex, entry));
        if (index != openIndex) {
            throw new IllegalStateException("the log assigned index=%d, expected %d".formatted(index, openIndex));
        }
        openIndex++;
        lastCutNanos = loop.getNanos();
        commitMeter.recordCut(index, lastCutNanos);
    }
}
