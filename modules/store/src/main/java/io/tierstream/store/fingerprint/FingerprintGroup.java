package io.tierstream.store.fingerprint;

import io.tierstream.protocol.message.FingerprintMessage.FindFingerprints;
import io.tierstream.protocol.model.KeyRange;

/**
 * Describes consecutive events of one writer id in one segment. Each is stored as a signed varint and then its fingerprint. The
 * varint is its sequence less the previous one, or less {@code minSequence}.
 *
 * @param range encloses their routing bytes
 */
record FingerprintGroup(String writerId, long segmentId, KeyRange range, long minSequence, long maxSequence) {
    /** The heap of a group and of the object that holds it, without the bytes of its strings and fingerprints. */
    private static final int BASE_HEAP_BYTES = 256;

    boolean mayMatch(FindFingerprints query) {
        return minSequence <= query.maxSequence()
                && maxSequence >= query.minSequence()
                && writerId.equals(query.writerId())
                && range.overlaps(query.range());
    }

    long estimateHeapBytes() {
        return BASE_HEAP_BYTES + writerId.length() + 2L * range.start().getLength();
    }
}
