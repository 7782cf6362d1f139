package io.tierstream.store.fingerprint;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.FingerprintMessage.FindFingerprints;

/** One step of a query, which is shown the stored events of the groups that may match. */
sealed interface FingerprintSearch permits FingerprintMatcher, FingerprintLister {
    /** Returns the bounds that select the windows and groups. */
    FindFingerprints getQuery();

    void visitEvent(long windowNumber, long sequence, long fingerprint);

    /** The windows up to {@code tieredWindowCount} are tiered. */
    FingerprintMessage createResult(long nextWindowNumber, long tieredWindowCount);

    /** Borrows the {@code events} of {@code group}, which {@link FingerprintGroup} describes. */
    default void visitGroup(long windowNumber, FingerprintGroup group, ByteBuf events) {
        for (long sequence = group.minSequence(); events.isReadable(); ) {
            sequence += Varints.readSigned(events);
            visitEvent(windowNumber, sequence, events.readLong());
        }
    }
}
