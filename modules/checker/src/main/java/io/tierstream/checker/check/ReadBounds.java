package io.tierstream.checker.check;

import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.KeyHistory;
import io.tierstream.checker.history.Position;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.Selection;
import io.tierstream.checker.history.StreamHistory;
import org.jspecify.annotations.Nullable;

/** Decides which events a read must return. Events that were concurrent with its start or end are optional. */
final class ReadBounds {

    private final Selection selection;
    private final Interval start;
    private final @Nullable Interval end;
    // The read began at an append time in [minStartMicros, maxStartMicros].
    private final long minStartMicros;
    private final long maxStartMicros;

    ReadBounds(StreamHistory stream, ReadHistory read) {
        selection = read.getSelection();
        start = read.getStart();
        end = read.findEnd();
        minStartMicros = stream.getMinStartMicros(start.requestMicros());
        maxStartMicros = stream.getMaxStartMicros(start.responseMicros());
    }

    /** Returns the first index that is certainly after the read's start, or the key's sent count. */
    int findFirstRequiredIndex(KeyHistory key) {
        int lowIndex = 0;
        int highIndex = key.getSentCount();
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (isAfterStart(key, middleIndex)) {
                highIndex = middleIndex;
            } else {
                lowIndex = middleIndex + 1;
            }
        }
        return lowIndex;
    }

    private boolean isAfterStart(KeyHistory key, int index) {
        return (!selection.isFromTail() || key.getSendMicros(index) > start.responseMicros())
                && getMinAppendMicros(key, index) >= Math.max(selection.fromMicros(), maxStartMicros);
    }

    /** An event that nobody has read is at least as late as the previous one. */
    private static long getMinAppendMicros(KeyHistory key, int index) {
        for (int earlierIndex = index; earlierIndex >= 0; earlierIndex--) {
            Position.Native position = key.findPosition(earlierIndex);
            if (position != null) {
                return position.appendMicros();
            }
        }
        return Long.MIN_VALUE;
    }

    /** Returns whether the read is complete, and the event certainly precedes its end. */
    boolean isBeforeEnd(KeyHistory key, int index) {
        if (end == null || index >= key.getSentCount() || key.getConfirmMicros(index) >= end.requestMicros()) {
            return false;
        }
        Position.Native position = key.findPosition(index);
        return !selection.hasToTime() || (position != null && position.appendMicros() < selection.toMicros());
    }

    /** Returns whether the event is certainly outside the selection. */
    boolean isExcluded(KeyHistory key, int index) {
        Position.Native position = key.findPosition(index);
        return !selection.matchesKey(key.getKey())
                || (selection.isFromTail() && key.getConfirmMicros(index) < start.requestMicros())
                || (end != null && key.getSendMicros(index) > end.responseMicros())
                || (position != null
                        && (position.appendMicros() < selection.fromMicros()
                                || position.appendMicros() >= selection.toMicros()));
    }

    /** Returns whether the event had certainly expired when the read began. */
    boolean isExpired(KeyHistory key, int index) {
        Position.Native position = key.findPosition(index);
        return position != null && position.appendMicros() < minStartMicros;
    }
}
