package io.tierstream.bench.check;

import io.tierstream.bench.KeySpace;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.Event;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks the positions and append times that one reader of a stream with ordered routing receives, against each other and
 * against those of all other readers. Not thread-safe.
 */
public final class PositionChecker {
    private final KeySpace keySpace;
    private final EventLedger ledger;
    private final boolean complete;
    private final Map<Long, SegmentProgress> segments = new HashMap<>();
    private final long[] lastAppendTimes;

    /** For each key, in key order, the newest segment that has delivered that key, or keys on both sides of it. */
    private final long[] newestSegmentIds;

    /** The ways in which a position can be wrong. */
    public enum Violation {
        /** Another reader, or another tier, gave the event another position or append time. */
        POSITION_CHANGED,
        /** The offset is not above the previous one of its segment or, for a complete read, not the next one. */
        OFFSET_OUT_OF_ORDER,
        APPEND_TIME_DECREASED,
        /** The event arrived after one from a descendant of its segment. */
        PREDECESSOR_NOT_DRAINED,
        /** The event was sent after the seal of its segment was confirmed. */
        APPENDED_AFTER_SEAL
    }

    /** {@code complete} is whether the reader selects every event from the start of the stream. */
    public PositionChecker(KeySpace keySpace, EventLedger ledger, boolean complete) {
        this.keySpace = keySpace;
        this.ledger = ledger;
        this.complete = complete;
        this.lastAppendTimes = new long[keySpace.getKeyCount()];
        this.newestSegmentIds = new long[keySpace.getKeyCount()];
    }

    /** Checks the next intact event, and returns its first violation or null. */
    public @Nullable Violation checkEvent(EventStamp stamp, Event event) {
        int rank = keySpace.getSortRank(stamp.keyIndex());
        SegmentProgress segment = segments.computeIfAbsent(event.segmentId(), id -> new SegmentProgress(id, rank));
        long expectedOffset = segment.nextOffset;
        long lastAppendTime = lastAppendTimes[stamp.keyIndex()];
        segment.nextOffset = event.offset() + 1;
        segment.coverKey(rank);
        lastAppendTimes[stamp.keyIndex()] = event.appendTimeMicros();
        if (!ledger.recordEvent(stamp, event)) {
            return Violation.POSITION_CHANGED;
        } else if (complete ? event.offset() != expectedOffset : event.offset() < expectedOffset) {
            return Violation.OFFSET_OUT_OF_ORDER;
        } else if (event.appendTimeMicros() < lastAppendTime) {
            return Violation.APPEND_TIME_DECREASED;
        } else if (event.segmentId() < newestSegmentIds[rank]) {
            return Violation.PREDECESSOR_NOT_DRAINED;
        }
        return ledger.isSealedBefore(event.segmentId(), stamp.dueMicros()) ? Violation.APPENDED_AFTER_SEAL : null;
    }

    private final class SegmentProgress {
        private final long segmentId;
        private long nextOffset;
        private int startRank;
        private int endRank;

        SegmentProgress(long segmentId, int rank) {
            this.segmentId = segmentId;
            this.startRank = rank;
            this.endRank = rank;
        }

        void coverKey(int rank) {
            while (rank < startRank) {
                markKey(--startRank);
            }
            while (rank >= endRank) {
                markKey(endRank++);
            }
        }

        private void markKey(int rank) {
            newestSegmentIds[rank] = Math.max(newestSegmentIds[rank], segmentId);
        }
    }
}
