package io.tierstream.store.log;

import io.tierstream.chunk.ChunkLimits;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.Window;
import java.util.concurrent.TimeUnit;

/**
 * Decides when to write a checkpoint and how far to truncate. The log is truncated only below both a committed
 * checkpoint and every event whose chunk is not committed.
 */
public final class LogTruncator {
    /** Checkpoints take at most about one part in this many of the log. */
    private static final int LOG_BYTES_PER_CHECKPOINT_BYTE = 8;

    /** A checkpoint stops the loop for milliseconds, so within this time of the last one, more bytes must have been logged. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int BUSY_INTERVAL_FACTOR = 6;

    /** A snapshot visits every stream on the loop, so each stream adds this much to the least interval. */
    private static final int LOG_BYTES_PER_STREAM = 4 << 10;

    /** The greatest encoded size of a range of event times. */
    public static final int EVENT_TIME_RANGE_BYTES = 20;

    /** The approximate encoded size of a slice, with its object key and one range. Further ranges need unreserved space. */
    private static final int SLICE_RECORD_BYTES = 110 + EVENT_TIME_RANGE_BYTES;

    /** The same for a stream's fingerprints in one window. Only a window with thousands of blocks has further page lengths. */
    private static final int FINGERPRINTS_RECORD_BYTES = 110;

    /** The encoded size of the fence head that precedes the commit of a window. */
    private static final int FENCE_RECORD_BYTES = 50;

    private static final long SEGMENT_RECORD_BYTES = 100;

    /** A checkpoint follows the removal of this part of the state, and of at least {@link #MIN_SHRINK_BYTES}. */
    private static final int SHRINK_DIVISOR = 8;

    private static final long MIN_SHRINK_BYTES = 64 << 10;

    /** The least time from a checkpoint to one that follows a removal of unknown size. */
    private static final long MIN_REMOVAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Checkpointer checkpointer;
    private final ContainerLog log;
    private final LogWriter writer;
    private final ContainerState state;
    private final ContainerBudget budget;
    private final long checkpointIntervalBytes;
    private final int sliceBytes;
    private long requestedIndex = -1;
    private long truncationIndex;

    /** The largest {@link #estimateStateBytes} since a checkpoint last followed a decrease. */
    private long peakStateBytes;

    /** The same for the heap of the writer entries. */
    private long peakWriterBytes;

    /** {@link ContainerState#getStreamRemovalCount} as of that checkpoint. */
    private long checkpointedRemovalCount;

    /** {@link LogWriter#estimateWriterGrowthBytes} at the start of that checkpoint, so that an abandoned one is not repeated. */
    private long attemptedWriterGrowthBytes;

    /** {@code bucket} provides the worker threads, and is closed with the container. */
    public LogTruncator(ContainerContext context, BucketClient bucket) {
        this.checkpointer = new Checkpointer(context, bucket);
        this.log = context.log();
        this.writer = context.writer();
        this.state = context.state();
        this.budget = context.budget();
        this.sliceBytes = context.config().sliceBytes();
        this.checkpointIntervalBytes = context.config().checkpointIntervalBytes();
    }

    /** Asks for a checkpoint at or beyond {@code index}, as soon as everything up to the last checkpoint is tiered. */
    public void requestTruncation(long index) {
        requestedIndex = Math.max(requestedIndex, Math.min(index, writer.getEndIndex()));
    }

    /** Returns whether a requested checkpoint needs the final reserve, and so waits for the newer windows too. */
    public boolean isAwaitingAllWindows() {
        return writer.getCheckpointIndex() < requestedIndex && !hasSpaceForCheckpoint();
    }

    /** Writes a checkpoint, unless it would not shorten a recovery or would use the final reserve, and then runs {@code task}. */
    public void writeOptionalCheckpoint(Runnable task) {
        if (writer.getBytesSinceCheckpoint() > writer.getCheckpointBytes() && hasSpaceForCheckpoint()) {
            checkpointer.startCheckpoint();
        }
        checkpointer.finishUrgently(task);
    }

    /** Writes a checkpoint if one is due, and truncates when the changes that allow it have committed. */
    public void advanceTruncation() {
        long firstUntieredIndex = state.getFirstUntieredIndex();
        reserveReleaseSpace();
        if (isRequestedCheckpointDue() && !hasSpaceForCheckpoint()) {
            writer.appendCheckpoint(); // Appends are refused until it has released the journal.
        } else if (isRequestedCheckpointDue() || isPeriodicCheckpointDue()) {
            checkpointer.startCheckpoint();
        }
        checkpointAfterShrinking();
        long index = Math.min(writer.getCheckpointIndex(), firstUntieredIndex);
        if (index > truncationIndex) {
            truncationIndex = index;
            writer.runAfterCommit(() -> log.truncate(index));
        }
    }

    /** Only a checkpoint lowers the reservation, which would otherwise refuse growth in an idle cluster after deletions. Also called periodically. */
    public void checkpointAfterShrinking() {
        long stateBytes = estimateStateBytes();
        peakStateBytes = Math.max(peakStateBytes, stateBytes);
        long writerBytes = state.getWriters().getByteCount();
        peakWriterBytes = Math.max(peakWriterBytes, writerBytes);
        boolean removed =
                state.getStreamRemovalCount() > checkpointedRemovalCount || hasShrunk(peakWriterBytes, writerBytes);
        long growthBytes = writer.estimateWriterGrowthBytes();
        attemptedWriterGrowthBytes = growthBytes < attemptedWriterGrowthBytes ? 0 : attemptedWriterGrowthBytes;
        // New writer entries are reserved at their largest size, which only a checkpoint corrects.
        long unmeasuredBytes = growthBytes - attemptedWriterGrowthBytes;
        boolean overestimated = isSignificantChange(unmeasuredBytes, writer.getCheckpointBytes())
                || (unmeasuredBytes > MIN_SHRINK_BYTES && budget.canEndCheckpointOverflow(unmeasuredBytes));
        if ((hasShrunk(peakStateBytes, stateBytes) || ((removed || overestimated) && isCheckpointReplaceable()))
                && budget.isCheckpointSpaceLow()
                && !checkpointer.isWriting()
                && checkpointer.hasSpaceFor(MIN_SHRINK_BYTES)) {
            peakStateBytes = stateBytes;
            peakWriterBytes = writerBytes;
            checkpointedRemovalCount = state.getStreamRemovalCount();
            attemptedWriterGrowthBytes = growthBytes;
            checkpointer.startCheckpoint();
        }
    }

    private static boolean hasShrunk(long peakBytes, long byteCount) {
        return isSignificantChange(peakBytes - byteCount, peakBytes);
    }

    private static boolean isSignificantChange(long changeBytes, long totalBytes) {
        return changeBytes > Math.max(MIN_SHRINK_BYTES, totalBytes / SHRINK_DIVISOR);
    }

    /** While untiered events precede the last checkpoint, further ones would accumulate in the journal. */
    private boolean isCheckpointReplaceable() {
        return state.getFirstUntieredIndex() >= writer.getCheckpointIndex()
                && writer.getNanosSinceCheckpoint() >= MIN_REMOVAL_INTERVAL_NANOS;
    }

    private long estimateStateBytes() {
        return state.getSegmentCount() * SEGMENT_RECORD_BYTES + state.getGroupAndTableBytes();
    }

    /** Reserves the size of the chunk commits of all windows, and of the checkpoint that then lists their slices. */
    private void reserveReleaseSpace() {
        long releaseBytes = writer.estimateNextCheckpointBytes();
        long backlogBytes = 0;
        long minFullSliceBytes = Math.min(
                sliceBytes,
                (long) ChunkLimits.computeMinFullEventCount(state.getMaxColumnCount()) * EventRecord.HEADER_BYTES);
        int maxFingerprintedStreams =
                state.getWriters().hasSeenFingerprints() ? state.getStreams().size() : 0;
        for (Window window : state.getWindows()) {
            long sliceCount = window.getRunCount() + window.getByteCount() / minFullSliceBytes;
            long byteCount = 2 * sliceCount * SLICE_RECORD_BYTES
                    + 2L * Math.min(window.getRunCount(), maxFingerprintedStreams) * FINGERPRINTS_RECORD_BYTES
                    + FENCE_RECORD_BYTES;
            releaseBytes += byteCount;
            backlogBytes += window.isClosed() ? byteCount : 0;
        }
        budget.reserveForRelease(releaseBytes, backlogBytes);
    }

    private boolean hasSpaceForCheckpoint() {
        return checkpointer.hasSpaceFor(writer.estimateNextCheckpointBytes());
    }

    /**
     * A requested checkpoint is due once the last one limits truncation, so that each tiered window frees its entries. The final
     * reserve holds one checkpoint, so it is spent only on the one that releases the whole log.
     */
    private boolean isRequestedCheckpointDue() {
        return writer.getCheckpointIndex() < Math.min(requestedIndex, state.getFirstUntieredIndex())
                && (hasSpaceForCheckpoint() || state.getWindows().isEmpty());
    }

    private boolean isPeriodicCheckpointDue() {
        long intervalBytes = writer.getNanosSinceCheckpoint() < MIN_INTERVAL_NANOS
                ? BUSY_INTERVAL_FACTOR * checkpointIntervalBytes
                : checkpointIntervalBytes;
        long streamBytes = Math.min(
                (long) LOG_BYTES_PER_STREAM * state.getStreams().size(),
                BUSY_INTERVAL_FACTOR * checkpointIntervalBytes);
        return !checkpointer.isWriting()
                && hasSpaceForCheckpoint()
                && writer.getBytesSinceCheckpoint() >= Math.max(intervalBytes, streamBytes)
                && writer.getBytesSinceCheckpoint() >= LOG_BYTES_PER_CHECKPOINT_BYTE * writer.getCheckpointBytes();
    }
}
