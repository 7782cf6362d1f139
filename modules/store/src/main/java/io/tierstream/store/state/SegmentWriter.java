package io.tierstream.store.state;

import static io.tierstream.store.state.WriterSlots.ATTEMPT;
import static io.tierstream.store.state.WriterSlots.EPOCH;
import static io.tierstream.store.state.WriterSlots.FLAGS;
import static io.tierstream.store.state.WriterSlots.LAST_APPEND_SECONDS;
import static io.tierstream.store.state.WriterSlots.LAST_SEQUENCE;
import static io.tierstream.store.state.WriterSlots.NEXT_COUNTER;
import static io.tierstream.store.state.WriterSlots.STAMP;
import static io.tierstream.store.state.WriterSlots.WINDOW_SECONDS;
import static io.tierstream.store.state.WriterSlots.WRITER_NUMBER;

import io.tierstream.protocol.model.EventDigest;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.store.state.WriterShard.Overflow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A cursor at what one segment knows of one writer id: the entries that decide whether an event is a duplicate, and the
 * position in the current attempt. A container has one cursor, so it is valid only until the next lookup of a writer.
 *
 * <p>The slot holds one entry of the latest session, the own entry, and any others are frozen. A writer never withholds an
 * earlier event of the segment's range. So after an append, the own entry is true for any part of that range, and absorbs
 * the entries that it makes redundant. The attempt is not persisted: a new owner accepts only the first batch of an attempt.
 */
public final class SegmentWriter {
    private static final int ANONYMOUS = 1;
    private static final int CALLER_SEQUENCES = 1 << 1;
    private static final int INLINE_RANGE = 1 << 2;
    private static final int LONG_RANGE = 1 << 3;
    private static final int FROZEN_ENTRIES = 1 << 4;

    /** The own entry's sequence was appended to this segment, rather than inherited. */
    private static final int APPENDED = 1 << 5;

    private static final int DIGEST = 1 << 6;
    private static final int FINGERPRINTED = 1 << 7;

    private final WriterRegistry registry;
    private final FrozenEntryIndex entryIndex;
    private @Nullable WriterShard shard;
    private byte[] slots = WriterSlots.NO_SLOTS;
    private int slotIndex;

    /** Which session, if any, has already stored an event. */
    public enum StoredBy {
        NONE,
        THIS_SESSION,
        EARLIER_SESSION
    }

    /** How a writer tells a resend from a reused sequence. */
    public enum Verification {
        NONE,
        FINGERPRINT,

        /** By the key and value in the stream, since the sequence was passed before format 4. */
        CONTENT
    }

    SegmentWriter(WriterRegistry registry, FrozenEntryIndex entryIndex) {
        this.entryIndex = entryIndex;
        this.registry = registry;
    }

    /** Makes {@code candidate} the latest session, unless a later one is known. Returns whether it now is. */
    public boolean selectSession(WriterSession candidate) {
        if (candidate.epoch() > getEpoch()) {
            if (hasFlag(FROZEN_ENTRIES)) {
                absorbEntries(_ -> hasFlag(APPENDED));
            }
            List<FrozenEntry> entries = FrozenEntry.selectUncovered(listEntries(), FrozenEntry::covers);
            EventDigest digest = getDigest();
            resetSession(candidate);
            inheritDigest(digest);
            setFrozenEntries(entries);
        }
        return candidate.epoch() == getEpoch();
    }

    public boolean hasEntries() {
        return hasFlag(INLINE_RANGE | LONG_RANGE | FROZEN_ENTRIES);
    }

    /** Returns the epoch of the latest session. */
    public long getEpoch() {
        return hasFlag(ANONYMOUS) ? 0 : WriterSlots.getLong(slots, slotIndex + EPOCH);
    }

    /** Makes {@code session} the latest one, and forgets all entries. */
    public void resetSession(WriterSession session) {
        if (hasFlag(LONG_RANGE | FROZEN_ENTRIES | DIGEST)) {
            getShard().setOverflow(getWriterNumber(), Overflow.NONE);
        }
        slots[slotIndex + FLAGS] = 0;
        setFlag(ANONYMOUS, session.isAnonymous());
        setFlag(CALLER_SEQUENCES, session.callerSequences());
        setFlag(FINGERPRINTED, session.fingerprinted());
        registry.recordSession(session);
        WriterSlots.setLong(slots, slotIndex + EPOCH, session.epoch());
        if (session.isAnonymous()) {
            setInt(WINDOW_SECONDS, session.windowSeconds());
        }
        setOwnSequence(-1);
        setInt(NEXT_COUNTER, 0);
    }

    public WriterSession getSession() {
        return new WriterSession(
                registry.getWriterId(getWriterNumber()),
                getEpoch(),
                hasFlag(CALLER_SEQUENCES),
                hasFlag(ANONYMOUS) ? getInt(WINDOW_SECONDS) : 0,
                hasFlag(FINGERPRINTED));
    }

    /** Returns whether {@link #getSession} equals {@code session}, which has this writer's id. */
    boolean hasSession(WriterSession session) {
        return session.epoch() == getEpoch()
                && session.callerSequences() == hasFlag(CALLER_SEQUENCES)
                && session.windowSeconds() == (hasFlag(ANONYMOUS) ? getInt(WINDOW_SECONDS) : 0)
                && session.fingerprinted() == hasFlag(FINGERPRINTED);
    }

    /** Returns whether the slot alone holds an entry, and the writer has nothing else. */
    boolean hasOnlyInlineEntry() {
        return hasFlag(INLINE_RANGE) && !hasFlag(FROZEN_ENTRIES | DIGEST);
    }

    /** Returns the greatest sequence that the latest session has stored in this lineage, or -1. */
    public long getMaxStoredSequence() {
        long maxSequence = getOwnSequence();
        if (hasFlag(FROZEN_ENTRIES)) {
            WriterSession session = getSession();
            for (FrozenEntry entry : getOverflow().frozenEntries()) {
                maxSequence = entry.appliesTo(session) ? Math.max(maxSequence, entry.lastSequence()) : maxSequence;
            }
        }
        return maxSequence;
    }

    /** Returns whether a batch continues the current attempt or starts a later one. */
    public boolean isNextBatch(int attempt, int counter) {
        int nextCounter = getInt(NEXT_COUNTER);
        return counter == 0
                ? nextCounter == 0 || attempt > getInt(ATTEMPT)
                : counter == nextCounter && attempt == getInt(ATTEMPT);
    }

    public void recordBatch(int attempt, int counter) {
        setInt(ATTEMPT, attempt);
        setInt(NEXT_COUNTER, counter + 1);
    }

    /** Absorbs the entries of earlier sessions that end before {@code sequence}, the oldest that the writer may send again. */
    public void absorbEntriesBefore(long sequence) {
        if (hasFlag(FROZEN_ENTRIES) && hasFlag(APPENDED)) {
            absorbEntries(entry -> entry.lastSequence() < sequence);
        }
    }

    /** Returns whether an entry that could have recognized events with {@code stamp} may have expired. */
    public boolean isStampExpired(int stamp) {
        return hasFlag(ANONYMOUS)
                && (long) stamp + getInt(WINDOW_SECONDS) <= getTable().getExpiryHorizon();
    }

    /** Records that the last append was stored when the container's clock showed {@code stamp}. */
    public void recordStamp(int stamp) {
        if (hasFlag(ANONYMOUS) && stamp > getInt(STAMP)) {
            setInt(STAMP, stamp);
            registry.raiseMaxStamp(stamp);
        }
    }

    /** Returns false when no event with {@code sequence} or a later one can be a duplicate. */
    public boolean mayHaveStored(long sequence) {
        return sequence <= getMaxStoredSequence();
    }

    /**
     * Returns the digest that format 3 has kept of the id's earliest event, while its entries remain, unless
     * {@code firstSequence} is beyond all that are stored. A counter that starts again reaches that event first.
     */
    public @Nullable EventDigest findDigest(long firstSequence) {
        return hasFlag(DIGEST)
                        && hasFlag(CALLER_SEQUENCES)
                        && mayHaveStored(firstSequence)
                        && listEntries().stream().anyMatch(FrozenEntry::isUnverifiable)
                ? getDigest()
                : null;
    }

    private void setDigest(EventDigest digest) {
        Overflow overflow = getOverflow();
        getShard().setOverflow(getWriterNumber(), new Overflow(overflow.longRange(), overflow.frozenEntries(), digest));
        setFlag(DIGEST, true);
    }

    @Nullable
    EventDigest getDigest() {
        return hasFlag(DIGEST) ? getOverflow().digest() : null;
    }

    /** Keeps the digest with the lower sequence. */
    void inheritDigest(@Nullable EventDigest inherited) {
        EventDigest digest = getDigest();
        if (inherited != null && (digest == null || inherited.sequence() < digest.sequence())) {
            setDigest(inherited);
        }
    }

    /** Tests the event with {@code sequence} whose key is loaded in {@code scanner}. */
    public StoredBy findStoringSession(long sequence, KeyScanner scanner) {
        boolean stored = sequence <= getOwnSequence() && scanner.isKeyInOwnRange(this);
        if (hasFlag(FROZEN_ENTRIES)) {
            WriterSession session = getSession();
            for (FrozenEntry entry : entryIndex.findCandidates(getOverflow().frozenEntries(), scanner)) {
                if (sequence <= entry.lastSequence() && entry.appliesTo(session) && scanner.isKeyIn(entry.range())) {
                    if (entry.session().epoch() < session.epoch()) {
                        return StoredBy.EARLIER_SESSION;
                    }
                    stored = true;
                }
            }
        }
        return stored ? StoredBy.THIS_SESSION : StoredBy.NONE;
    }

    /** Returns false if {@link #findVerification} returns {@code NONE} for all events of {@code session} from {@code sequence} on. */
    public boolean mayNeedVerification(WriterSession session, long sequence) {
        boolean needed = isOwnEntryComparable(session) && sequence <= getOwnSequence();
        if (hasFlag(FROZEN_ENTRIES)) {
            for (FrozenEntry entry : getOverflow().frozenEntries()) {
                needed |= isComparable(entry, session) && sequence <= entry.lastSequence();
            }
        }
        return needed;
    }

    /**
     * Returns {@code NONE} unless an earlier session than {@code session}, which has caller sequences, has passed the event whose key
     * is loaded in {@code scanner}.
     */
    public Verification findVerification(WriterSession session, long sequence, KeyScanner scanner) {
        boolean passed = isOwnEntryComparable(session) && sequence <= getOwnSequence() && scanner.isKeyInOwnRange(this);
        boolean fingerprinted = !passed || hasFlag(FINGERPRINTED);
        if (hasFlag(FROZEN_ENTRIES)) {
            for (FrozenEntry entry : entryIndex.findCandidates(getOverflow().frozenEntries(), scanner)) {
                if (isComparable(entry, session)
                        && sequence <= entry.lastSequence()
                        && scanner.isKeyIn(entry.range())) {
                    passed = true;
                    fingerprinted &= entry.session().fingerprinted();
                }
            }
        }
        if (!passed) {
            return Verification.NONE;
        }
        return fingerprinted ? Verification.FINGERPRINT : Verification.CONTENT;
    }

    private boolean isOwnEntryComparable(WriterSession session) {
        return hasFlag(session.fingerprinted() ? CALLER_SEQUENCES : FINGERPRINTED) && getEpoch() < session.epoch();
    }

    /** Two sessions that both lack fingerprints follow the protocol of format 3, which has no verification. */
    private static boolean isComparable(FrozenEntry entry, WriterSession session) {
        WriterSession earlier = entry.session();
        return (session.fingerprinted() ? earlier.callerSequences() : earlier.fingerprinted())
                && earlier.epoch() < session.epoch();
    }

    /** Returns the range of the own entry, or null when there is none. */
    public @Nullable KeyRange getOwnRange() {
        if (hasFlag(INLINE_RANGE)) {
            return WriterSlots.readRange(slots, slotIndex);
        }
        return hasFlag(LONG_RANGE) ? getOverflow().longRange() : null;
    }

    boolean isInOwnRange(byte[] key, int length) {
        if (hasFlag(INLINE_RANGE)) {
            return WriterSlots.containsKey(slots, slotIndex, key, length);
        }
        KeyRange range = getOwnRange();
        return range != null && range.contains(key, length);
    }

    SegmentWriter moveTo(WriterShard newShard, byte[] newSlots, int newSlotIndex) {
        shard = newShard;
        slots = newSlots;
        slotIndex = newSlotIndex;
        return this;
    }

    int getWriterNumber() {
        return getInt(WRITER_NUMBER);
    }

    int getWindowSeconds() {
        return hasFlag(ANONYMOUS) ? getInt(WINDOW_SECONDS) : WriterSession.MAX_WINDOW_SECONDS;
    }

    /** Records an append whose keys are in the own range or in {@code addedRange}. */
    void recordAppend(@Nullable KeyRange addedRange, long lastSequence, long nowNanos) {
        if (addedRange != null && lastSequence < getOwnSequence()) {
            // An inherited sequence says nothing about the keys of another parent.
            List<FrozenEntry> entries = listEntries();
            clearOwnEntry();
            setFrozenEntries(entries);
        }
        if (addedRange != null) {
            extendOwnRange(addedRange);
        }
        setLastAppendMillis(WriterTable.toMillis(nowNanos));
        if (lastSequence >= getOwnSequence()) {
            setOwnSequence(lastSequence);
            if (!hasFlag(APPENDED)) {
                setFlag(APPENDED, true);
                getShard().scheduleExpiry(getOwnExpiryMillis());
            }
            if (hasFlag(FROZEN_ENTRIES)) {
                // The entries of earlier sessions with caller sequences remain, to count the duplicates of a resend.
                absorbEntries(entry -> entry.session().epoch() == getEpoch()
                        || !entry.session().callerSequences());
            }
        }
    }

    /** Adds entries of this writer id, at least one. A call visits all of the writer's entries, so callers pass many at once. */
    void addEntries(List<FrozenEntry> addedEntries) {
        selectSession(Collections.max(
                        addedEntries,
                        Comparator.comparingLong(entry -> entry.session().epoch()))
                .session());
        List<FrozenEntry> entries = new ArrayList<>();
        for (FrozenEntry entry : addedEntries) {
            getShard().scheduleExpiry(entry.getExpiryMillis());
            if (entry.session().epoch() == getEpoch() && !hasFlag(INLINE_RANGE | LONG_RANGE)) {
                setOwnRange(entry.range());
                setOwnSequence(entry.lastSequence());
                setLastAppendMillis(entry.lastAppendMillis());
                recordStamp(entry.stamp());
            } else {
                entries.add(entry);
            }
        }
        if (!entries.isEmpty()) {
            entries.addAll(0, getOverflow().frozenEntries());
            setFrozenEntries(FrozenEntry.selectUncovered(entries, FrozenEntry::coversInSession));
        }
    }

    /** Returns the entries that no other of their session covers. */
    List<FrozenEntry> listEntries() {
        KeyRange range = getOwnRange();
        List<FrozenEntry> frozenEntries =
                hasFlag(FROZEN_ENTRIES) ? getOverflow().frozenEntries() : List.of();
        if (range == null) {
            return frozenEntries;
        }
        var ownEntry = new FrozenEntry(getSession(), range, getOwnSequence(), getLastAppendMillis(), getOwnStamp());
        if (frozenEntries.isEmpty()) {
            return List.of(ownEntry);
        }
        List<FrozenEntry> entries = new ArrayList<>(frozenEntries);
        ownEntry.addUncovered(entries, FrozenEntry::coversInSession);
        return entries;
    }

    /** Removes the expired entries. Returns when the next one expires, or {@link Long#MAX_VALUE} if none remains. */
    long expireEntries(long nowMillis) {
        long nextMillis = Long.MAX_VALUE;
        if (hasFlag(FROZEN_ENTRIES)) {
            WriterSession session = getSession();
            absorbEntries(entry ->
                    hasFlag(APPENDED) && (entry.session().epoch() == session.epoch() || !entry.appliesTo(session)));
            List<FrozenEntry> remainingEntries = new ArrayList<>();
            for (FrozenEntry entry : getOverflow().frozenEntries()) {
                if (entry.getExpiryMillis() >= nowMillis) {
                    remainingEntries.add(entry);
                    nextMillis = Math.min(nextMillis, entry.getExpiryMillis());
                } else if (entry.session().isAnonymous()) {
                    getTable()
                            .raiseExpiryHorizon(entry.stamp() + entry.session().windowSeconds());
                }
            }
            setFrozenEntries(remainingEntries);
        }
        if (!hasFlag(INLINE_RANGE | LONG_RANGE)) {
            return nextMillis;
        }
        if (getOwnExpiryMillis() >= nowMillis) {
            return Math.min(nextMillis, getOwnExpiryMillis());
        }
        if (hasFlag(ANONYMOUS)) {
            getTable().raiseExpiryHorizon(getOwnStamp() + getWindowSeconds());
        }
        clearOwnEntry();
        return nextMillis;
    }

    /**
     * Merges into the own entry those of the {@code eligible} entries that it makes redundant. It takes over the keys of a
     * superseded session too, so that their successors refuse that session instead of storing its events again.
     */
    private void absorbEntries(Predicate<FrozenEntry> eligible) {
        WriterSession session = getSession();
        List<FrozenEntry> entries = getOverflow().frozenEntries();
        List<FrozenEntry> remainingEntries = new ArrayList<>(entries.size());
        for (FrozenEntry entry : entries) {
            boolean redundant = entry.appliesTo(session)
                    ? entry.lastSequence() <= getOwnSequence()
                    : !entry.session().callerSequences() || entry.lastSequence() < 0;
            if (redundant && !entry.isKeptApartFrom(session) && eligible.test(entry)) {
                extendOwnRange(entry.range());
                recordStamp(entry.stamp());
            } else {
                remainingEntries.add(entry);
            }
        }
        if (remainingEntries.size() < entries.size()) {
            setFrozenEntries(remainingEntries);
        }
    }

    private void extendOwnRange(KeyRange addedRange) {
        KeyRange ownRange = getOwnRange();
        KeyRange range = ownRange == null ? addedRange : ownRange.span(addedRange);
        KeyRange shortened = WriterSlots.shortenBounds(range);
        setOwnRange(getTable().getSegment().getRange().encloses(shortened) ? shortened : range);
    }

    private void setOwnRange(@Nullable KeyRange range) {
        setFlag(INLINE_RANGE, range != null && WriterSlots.tryWriteRange(slots, slotIndex, range));
        KeyRange longRange = hasFlag(INLINE_RANGE) ? null : range;
        if (longRange != null || hasFlag(LONG_RANGE)) {
            getShard()
                    .setOverflow(
                            getWriterNumber(),
                            new Overflow(longRange, getOverflow().frozenEntries(), getDigest()));
            setFlag(LONG_RANGE, longRange != null);
        }
    }

    private void clearOwnEntry() {
        setOwnRange(null);
        setOwnSequence(-1);
        setFlag(APPENDED, false);
    }

    private void setFrozenEntries(List<FrozenEntry> entries) {
        getShard().setOverflow(getWriterNumber(), new Overflow(getOverflow().longRange(), entries, getDigest()));
        setFlag(FROZEN_ENTRIES, !entries.isEmpty());
    }

    private Overflow getOverflow() {
        return getShard().getOverflow(getWriterNumber());
    }

    private WriterTable getTable() {
        return getShard().getTable();
    }

    private WriterShard getShard() {
        return Objects.requireNonNull(shard);
    }

    int getOwnStamp() {
        return hasFlag(ANONYMOUS) ? getInt(STAMP) : 0;
    }

    long getOwnSequence() {
        return WriterSlots.getLong(slots, slotIndex + LAST_SEQUENCE);
    }

    private void setOwnSequence(long sequence) {
        WriterSlots.setLong(slots, slotIndex + LAST_SEQUENCE, sequence);
    }

    private long getOwnExpiryMillis() {
        return getLastAppendMillis() + 1000L * getWindowSeconds();
    }

    long getLastAppendMillis() {
        return registry.toMillis(getInt(LAST_APPEND_SECONDS));
    }

    private void setLastAppendMillis(long timeMillis) {
        setInt(LAST_APPEND_SECONDS, registry.toSlotSeconds(timeMillis));
    }

    /** Returns whether any of {@code flags} is set. */
    private boolean hasFlag(int flags) {
        return (slots[slotIndex + FLAGS] & flags) != 0;
    }

    private void setFlag(int flag, boolean value) {
        slots[slotIndex + FLAGS] = (byte) (value ? slots[slotIndex + FLAGS] | flag : slots[slotIndex + FLAGS] & ~flag);
    }

    private int getInt(int fieldOffset) {
        return WriterSlots.getInt(slots, slotIndex + fieldOffset);
    }

    private void setInt(int fieldOffset, int value) {
        WriterSlots.setInt(slots, slotIndex + fieldOffset, value);
    }
}
