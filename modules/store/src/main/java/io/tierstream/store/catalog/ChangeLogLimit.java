package io.tierstream.store.catalog;

import io.tierstream.store.state.ChunkChangeLog;
import io.tierstream.store.state.ChunkChangeLog.StreamLog;
import io.tierstream.store.state.StoredStream;

/**
 * Bounds a container's change logs while tables are behind. Removals hold back the deletion of their chunks and cannot be
 * discarded, so the background work that causes them waits once they fill half of a log's share. Other changes are
 * discarded, and the table's writer lists the chunks instead.
 */
record ChangeLogLimit(CatalogContext context) {
    /** The limit of all logs, in index updates. It is about the number of changes from which a writer lists the chunks anyway. */
    private static final int MAX_BATCH_COUNT = 25;

    /** A log may always have this part of the slices of an index update, so that a table which keeps up needs no listing. */
    private static final int MIN_SHARE_DIVISOR = 4;

    /** Returns whether expiry, periodic compaction and merges may remove more chunks of {@code stream}. */
    boolean admitsRemovals(StoredStream stream) {
        StreamLog log =
                context.getState().getChangeLog().findLog(stream.getInfo().streamId());
        return log == null
                || !context.getConfig().tableEnabled()
                || log.changes().size() < getHalfShare()
                || countRemovals(log) < getHalfShare();
    }

    /** Returns whether a log exceeds its share, and over half of that share is changes that can be discarded. */
    boolean hasExcessChanges(long streamId) {
        StreamLog log = context.getState().getChangeLog().findLog(streamId);
        return log != null
                && log.changes().size() > 2 * getHalfShare()
                && log.changes().size() - countRemovals(log) > getHalfShare();
    }

    /** Returns how many of its oldest changes a log with excess changes discards in one step. */
    int getDiscardCount() {
        return (int) Math.min(context.getConfig().maxBatchSlices(), getHalfShare());
    }

    /** One log may use the whole limit until all together exceed it. */
    private long getHalfShare() {
        ChunkChangeLog changeLog = context.getState().getChangeLog();
        long batchSliceCount = context.getConfig().maxBatchSlices();
        long maxChangeCount = MAX_BATCH_COUNT * batchSliceCount;
        long shareCount = changeLog.getChangeCount() <= maxChangeCount
                ? maxChangeCount
                : Math.max(
                        maxChangeCount / changeLog.getChangedLogCount(),
                        Math.ceilDiv(batchSliceCount, MIN_SHARE_DIVISOR));
        return Math.ceilDiv(shareCount, 2);
    }

    private static long countRemovals(StreamLog log) {
        return log.streamRemovedKeys(log.getEndSequence()).count();
    }
}
