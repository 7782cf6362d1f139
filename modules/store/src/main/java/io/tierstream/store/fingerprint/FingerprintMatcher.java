package io.tierstream.store.fingerprint;

import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.FingerprintMessage.FindFingerprints;
import io.tierstream.protocol.message.FingerprintMessage.FoundFingerprints;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Limits;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.BitSet;

/** Notes which fingerprints of one query are among those that it is shown. */
final class FingerprintMatcher implements FingerprintSearch {
    private final FindFingerprints query;
    private final Long2IntMap indexesByFingerprint;
    private final BitSet foundIndexes = new BitSet();
    private long lastFoundWindowNumber;

    FingerprintMatcher(FindFingerprints query) {
        Limits.checkRange(
                "fingerprints length",
                query.fingerprints().getLength(),
                Long.BYTES,
                (long) Long.BYTES * FingerprintMessage.MAX_QUERY_FINGERPRINTS);
        Limits.checkRange("minWindowNumber", query.minWindowNumber(), 1, Long.MAX_VALUE);
        Limits.checkRange("maxWindowNumber", query.maxWindowNumber(), query.minWindowNumber(), Long.MAX_VALUE);
        this.query = query;
        LongBuffer fingerprints =
                ByteBuffer.wrap(query.fingerprints().getArray()).asLongBuffer();
        this.indexesByFingerprint = new Long2IntOpenHashMap(fingerprints.limit());
        for (int index = 0; index < fingerprints.limit(); index++) {
            indexesByFingerprint.put(fingerprints.get(index), index);
        }
    }

    @Override
    public FindFingerprints getQuery() {
        return query;
    }

    @Override
    public void visitEvent(long windowNumber, long sequence, long fingerprint) {
        int index = indexesByFingerprint.getOrDefault(fingerprint, -1);
        if (index >= 0) {
            foundIndexes.set(index);
            lastFoundWindowNumber = Math.max(lastFoundWindowNumber, windowNumber);
        }
    }

    @Override
    public FoundFingerprints createResult(long nextWindowNumber, long tieredWindowCount) {
        return new FoundFingerprints(
                Bytes.wrap(foundIndexes.toByteArray()),
                nextWindowNumber < query.minWindowNumber() ? 0 : nextWindowNumber,
                lastFoundWindowNumber);
    }
}
