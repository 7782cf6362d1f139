package io.tierstream.store.state;

import io.tierstream.protocol.model.WriterSession;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * What the writer tables of one container share: a number for each writer id that has a slot, the order in which the
 * shards expire, and the account of their memory.
 */
public final class WriterRegistry {
    private final WriterIds ids = new WriterIds();
    private final NavigableSet<WriterShard> expiryQueue = new TreeSet<>(
            Comparator.comparingLong(WriterShard::getExpiryMillis).thenComparingLong(WriterShard::getSerialNumber));
    private final FrozenEntryIndex entryIndex = new FrozenEntryIndex();
    private SegmentWriter cursor = new SegmentWriter(this, entryIndex);

    /** Changes whenever a number is freed. */
    private long version;

    private long originMillis = Long.MIN_VALUE;
    private long nextSerialNumber;
    private long slotCount;
    private long byteCount;
    private long encodedGrowthBytes;
    private int maxStamp;
    private boolean fingerprintsSeen;

    /** Returns whether any session has had fingerprints since this owner's recovery began. */
    public boolean hasSeenFingerprints() {
        return fingerprintsSeen;
    }

    void recordSession(WriterSession session) {
        fingerprintsSeen |= session.fingerprinted();
    }

    /** Returns the number of pairs of a writer id and a segment. */
    public long getSlotCount() {
        return slotCount;
    }

    /** Returns an estimate of the heap that the container's writer state takes. */
    public long getByteCount() {
        return byteCount + ids.getByteCount();
    }

    /** Charges heap that is kept for writers, or releases it if {@code byteCountChange} is negative. */
    public void addBytes(long byteCountChange) {
        byteCount += byteCountChange;
    }

    /**
     * Returns about the most that appends have added to the encoded writer state so far. Only differences are meaningful. It does
     * not fall when a slot is released, since that slot may have been encoded in far fewer bytes.
     */
    public long getEncodedGrowthBytes() {
        return encodedGrowthBytes;
    }

    void addEncodedGrowth(long byteCountChange) {
        encodedGrowthBytes += byteCountChange;
    }

    /** Returns the greatest stamp or expiry horizon in the state, which may come from another container's clock. */
    public int getMaxStamp() {
        return maxStamp;
    }

    /** Removes expired entries, until about {@code maxSlotCount} slots were visited. Returns whether more are due. */
    public boolean expireEntries(long nowNanos, int maxSlotCount) {
        for (int visitedCount = 0; !expiryQueue.isEmpty() && expiryQueue.first().isExpiryDue(nowNanos); ) {
            if (visitedCount >= maxSlotCount) {
                return true;
            }
            visitedCount += expiryQueue.first().getSize();
            expiryQueue.first().expireEntries(nowNanos);
        }
        return false;
    }

    /**
     * Replaces the cursor, which ends the validity of the last lookup. Each lookup stores references in it, and in an object of the old
     * generation that costs G1 a memory fence, which waits for the previous event's copy to cold memory.
     */
    public void renewCursor() {
        cursor = new SegmentWriter(this, entryIndex);
    }

    long takeSerialNumber() {
        return nextSerialNumber++;
    }

    /** Rounds monotonic time up to the seconds of a slot, which count from the first time that is converted. */
    int toSlotSeconds(long timeMillis) {
        if (originMillis == Long.MIN_VALUE) {
            originMillis = timeMillis;
        }
        return (int) Math.ceilDiv(timeMillis - originMillis, 1000);
    }

    long toMillis(int slotSeconds) {
        return originMillis + 1000L * slotSeconds;
    }

    NavigableSet<WriterShard> getExpiryQueue() {
        return expiryQueue;
    }

    SegmentWriter getCursor() {
        return cursor;
    }

    void raiseMaxStamp(int stamp) {
        maxStamp = Math.max(maxStamp, stamp);
    }

    /** Returns the number of the key's writer id, or 0 if no segment has a slot for it. */
    int findNumber(WriterKey key) {
        if (key.writerNumber == 0 || key.registryVersion != version) {
            key.writerNumber = ids.findNumber(key.getSession().writerId(), key.hash);
            key.registryVersion = version;
        }
        return key.writerNumber;
    }

    String getWriterId(int number) {
        return ids.getWriterId(number);
    }

    int getHash(int number) {
        return ids.getHash(number);
    }

    /** Counts a new slot, and returns the number of its writer id. */
    int retainNumber(WriterKey key) {
        if (findNumber(key) == 0) {
            key.writerNumber = ids.addWriterId(key.getSession().writerId(), key.hash);
        }
        ids.retainNumber(key.writerNumber);
        slotCount++;
        encodedGrowthBytes += WriterEntryPacker.estimateEntryBytes(key.getSession()) + WriterSlots.MAX_BOUNDS_BYTES;
        return key.writerNumber;
    }

    void releaseNumber(int number) {
        slotCount--;
        if (ids.releaseNumber(number)) {
            version++;
        }
    }
}
