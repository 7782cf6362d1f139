package io.tierstream.store.log;

import io.tierstream.protocol.log.ContainerLog;
import io.tierstream.store.state.ContainerState;

/**
 * Decides when to write a checkpoint and how far to truncate. The log is truncated only below both a committed
 * checkpoint and every event whose chunk is not committed.
 */
public final class LogTruncator {
    /** Checkpoints take at most about one part in this many of the log. */
    private static final int LOG_BYTES_PER_CHECKPOINT_BYTE = 8;

    private final ContainerLog log;
    private final LogWriter writer;
    private final ContainerState state;
    private final long checkpointIntervalBytes;
    private long requestedIndex = -1;
    private long truncationIndex;

    public LogTruncator(ContainerLog log, LogWriter writer, ContainerState state, long checkpointIntervalBytes) {
        this.log = log;
        this.writer = writer;
        this.state = state;
        this.checkpointIntervalBytes = checkpointIntervalBytes;
    }

    /** Asks for a checkpoint at or beyond {@code index}, as soon as everything below it is tiered. */
    public void requestTruncation(long index) {
        requestedIndex = Math.max(requestedIndex, Math.min(index, writer.getEndIndex()));
    }

    /** Writes a checkpoint if one is due, and truncates when the changes that allow it have committed. */
    public void advanceTruncation() {
        long firstUntieredIndex = state.getFirstUntieredIndex();
        long intervalBytes =
                Math.max(checkpointIntervalBytes, LOG_BYTES_PER_CHECKPOINT_BYTE * writer.getCheckpointBytes());
        if (writer.getBytesSinceCheckpoint() >= intervalBytes
                || (writer.getCheckpointIndex() < requestedIndex && firstUntieredIndex >= requestedIndex)) {
            writer.appendCheckpoint();
        }
        long index = Math.min(writer.getCheckpointIndex(), firstUntieredIndex);
        if (index > truncationIndex) {
            truncationIndex = index;
            writer.runAfterCommit(() -> log.truncate(index));
        }
    }
}
