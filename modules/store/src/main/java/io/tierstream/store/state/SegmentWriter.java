package io.tierstream.store.state;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyPrefix;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one segment knows of one writer id: the entries that decide whether an event is a duplicate, and the position in
 * the current attempt.
 *
 * <p>The latest session's own entry grows with its appends. Entries that were inherited, restored or left by an earlier
 * session never change. The attempt is not persisted: a new owner accepts only the first batch of an attempt.
 */
public final class SegmentWriter {
    private final List<FrozenEntry> frozenEntries = new ArrayList<>(0);
    private WriterSession session;

    /** The greatest sequence in any entry that applies to {@link #session}. Later events need no further test. */
    private long maxStoredSequence = -1;

    private @Nullable KeyRange ownRange;

    // Copies of the session's epoch and of the prefixes of the own range, so that an append reads no other object.
    private long sessionEpoch;
    private long startFirstWord;
    private long startSecondWord;
    private long startThirdWord;
    private long endFirstWord;
    private long endSecondWord;
    private long endThirdWord;

    private long ownLastSequence = -1;
    private long ownLastAppendNanos;
    private long attempt = Long.MIN_VALUE;
    private int nextCounter;

    /** Which session, if any, has already stored an event. */
    public enum StoredBy {
        NONE,
        THIS_SESSION,
        EARLIER_SESSION
    }

    private record FrozenEntry(WriterSession session, KeyRange range, long lastSequence, long lastAppendNanos) {
        /** Sequences of different sessions are comparable only when the caller supplies both. */
        boolean appliesTo(WriterSession other) {
            return session.epoch() == other.epoch() || (session.callerSequences() && other.callerSequences());
        }

        boolean covers(FrozenEntry other) {
            return appliesTo(other.session)
                    && session.epoch() >= other.session.epoch()
                    && lastSequence >= other.lastSequence
                    && range.encloses(other.range);
        }
    }

    SegmentWriter(WriterSession session) {
        this.session = session;
        this.sessionEpoch = session.epoch();
    }

    /** Makes {@code candidate} the latest session, unless a later one is known. Returns whether it now is. */
    public boolean selectSession(WriterSession candidate) {
        if (candidate.epoch() > sessionEpoch) {
            FrozenEntry ownEntry = getOwnEntry();
            if (ownEntry != null) {
                addUncovered(frozenEntries, ownEntry);
            }
            session = candidate;
            sessionEpoch = candidate.epoch();
            ownRange = null;
            ownLastSequence = -1;
            attempt = Long.MIN_VALUE;
            maxStoredSequence = -1;
            frozenEntries.forEach(this::raiseMaxStoredSequence);
        }
        return candidate.epoch() == sessionEpoch;
    }

    public WriterSession getSession() {
        return session;
    }

    /** Returns the greatest sequence that the latest session has stored in this lineage, or -1. */
    public long getMaxStoredSequence() {
        return maxStoredSequence;
    }

    /** Returns whether a batch continues the current attempt or starts a later one. */
    public boolean isNextBatch(int batchAttempt, int counter) {
        return batchAttempt == attempt ? counter == nextCounter : batchAttempt > attempt && counter == 0;
    }

    public void recordBatch(int batchAttempt, int counter) {
        attempt = batchAttempt;
        nextCounter = counter + 1;
    }

    /** Returns false when no event with {@code sequence} or a later one can be a duplicate. */
    public boolean mayHaveStored(long sequence) {
        return sequence <= maxStoredSequence;
    }

    /** Tests the event with {@code sequence} whose key is loaded in {@code scanner}. */
    public StoredBy findStoringSession(long sequence, KeyScanner scanner) {
        boolean stored = ownRange != null && sequence <= ownLastSequence && scanner.isKeyIn(ownRange);
        for (FrozenEntry entry : frozenEntries) {
            if (sequence <= entry.lastSequence && entry.appliesTo(session) && scanner.isKeyIn(entry.range)) {
                if (entry.session.epoch() < session.epoch()) {
                    return StoredBy.EARLIER_SESSION;
                }
                stored = true;
            }
        }
        return stored ? StoredBy.THIS_SESSION : StoredBy.NONE;
    }

    /** Returns the range of the keys that the latest session has appended here, or null when there are none. */
    public @Nullable KeyRange getOwnRange() {
        return ownRange;
    }

    /** Returns whether {@code range} is the instance that {@link #getOwnRange} returns. */
    @SuppressWarnings("ReferenceEquality") // Comparing the bounds would cost four cache misses.
    public boolean hasOwnRange(KeyRange range) {
        return range == ownRange;
    }

    /** Returns true if {@code key} alone proves that its routing bytes are in the own range, which must exist. */
    boolean isInOwnRange(KeyPrefix key) {
        int startOrder = key.compareToWords(startFirstWord, startSecondWord, startThirdWord);
        return (startOrder > 0 || (startOrder == 0 && !key.isTruncated()))
                && key.compareToWords(endFirstWord, endSecondWord, endThirdWord) < 0;
    }

    void recordAppend(KeyRange extendedRange, long lastSequence, long nowNanos) {
        if (ownRange == null && !frozenEntries.isEmpty()) {
            fenceSupersededEntries(nowNanos);
        }
        if (!hasOwnRange(extendedRange)) {
            setOwnRange(extendedRange);
        }
        ownLastSequence = Math.max(ownLastSequence, lastSequence);
        ownLastAppendNanos = nowNanos;
        maxStoredSequence = Math.max(maxStoredSequence, lastSequence);
    }

    void addEntry(WriterEntry entry, long nowNanos) {
        selectSession(entry.session());
        var frozenEntry = new FrozenEntry(
                entry.session(),
                entry.range(),
                entry.lastSequence(),
                nowNanos - TimeUnit.MILLISECONDS.toNanos(entry.idleMillis()));
        addUncovered(frozenEntries, frozenEntry);
        raiseMaxStoredSequence(frozenEntry);
    }

    /** Adds the unexpired entries that no other covers to {@code output}. Returns whether there were any. */
    boolean collectEntries(long nowNanos, List<WriterEntry> output) {
        List<FrozenEntry> entries = new ArrayList<>(frozenEntries);
        FrozenEntry ownEntry = getOwnEntry();
        if (ownEntry != null) {
            addUncovered(entries, ownEntry);
        }
        int initialSize = output.size();
        for (FrozenEntry entry : entries) {
            long idleMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - entry.lastAppendNanos);
            if (idleMillis <= Limits.DEDUPLICATION_WINDOW.toMillis()) {
                output.add(new WriterEntry(entry.session, entry.range, entry.lastSequence, idleMillis));
            }
        }
        return output.size() > initialSize;
    }

    /**
     * Replaces the entries that only superseded sessions could use by one entry of the latest session, which covers their
     * keys and no sequence. Successors inherit it, and so refuse those sessions instead of storing their events again.
     */
    private void fenceSupersededEntries(long nowNanos) {
        Predicate<FrozenEntry> superseded = entry ->
                entry.session.epoch() < session.epoch() && (!entry.session.callerSequences() || entry.lastSequence < 0);
        List<FrozenEntry> entries = frozenEntries.stream().filter(superseded).toList();
        if (!entries.isEmpty()) {
            Bytes start = entries.stream()
                    .map(entry -> entry.range.start())
                    .min(Comparator.naturalOrder())
                    .orElseThrow();
            KeyRange last = entries.stream()
                    .map(FrozenEntry::range)
                    .max(Comparator.comparing(KeyRange::end, Comparator.nullsLast(Comparator.naturalOrder())))
                    .orElseThrow();
            frozenEntries.removeIf(superseded);
            frozenEntries.add(new FrozenEntry(session, new KeyRange(start, last.end()), -1, nowNanos));
        }
    }

    private void setOwnRange(KeyRange range) {
        ownRange = range;
        KeyPrefix start = KeyPrefix.of(range.start());
        startFirstWord = start.getFirstWord();
        startSecondWord = start.getSecondWord();
        startThirdWord = start.getThirdWord();
        KeyPrefix end = KeyPrefix.of(Objects.requireNonNull(range.end()));
        endFirstWord = end.getFirstWord();
        endSecondWord = end.getSecondWord();
        endThirdWord = end.getThirdWord();
    }

    private @Nullable FrozenEntry getOwnEntry() {
        return ownRange == null ? null : new FrozenEntry(session, ownRange, ownLastSequence, ownLastAppendNanos);
    }

    private void raiseMaxStoredSequence(FrozenEntry entry) {
        if (entry.appliesTo(session)) {
            maxStoredSequence = Math.max(maxStoredSequence, entry.lastSequence);
        }
    }

    private static void addUncovered(List<FrozenEntry> entries, FrozenEntry candidate) {
        for (FrozenEntry entry : entries) {
            if (entry.covers(candidate)) {
                return;
            }
        }
        entries.removeIf(candidate::covers);
        entries.add(candidate);
    }
}
