package io.tierstream.store.fingerprint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.FingerprintMessage.FindFingerprints;
import io.tierstream.protocol.message.FingerprintMessage.ListFingerprints;
import io.tierstream.protocol.message.FingerprintMessage.ListedFingerprints;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;

/** Collects the events that answer a {@link ListFingerprints}. */
final class FingerprintLister implements FingerprintSearch {
    private final FindFingerprints query;
    private final ByteBuf events = Unpooled.buffer();

    FingerprintLister(ListFingerprints request) {
        Limits.checkRange("minSequence", request.minSequence(), 0, request.maxSequence());
        Limits.checkRange(
                "maxSequence - minSequence",
                request.maxSequence() - request.minSequence(),
                0,
                FingerprintMessage.MAX_LISTED_SEQUENCES - 1);
        Limits.checkRange("maxWindowNumber", request.maxWindowNumber(), 1, Long.MAX_VALUE);
        this.query = new FindFingerprints(
                request.streamId(),
                request.writerId(),
                KeyRange.ALL,
                request.minSequence(),
                request.maxSequence(),
                Bytes.EMPTY,
                1,
                request.maxWindowNumber());
    }

    @Override
    public FindFingerprints getQuery() {
        return query;
    }

    @Override
    public void visitEvent(long windowNumber, long sequence, long fingerprint) {
        // Only a writer that reuses its sequences reaches the limit.
        if (sequence >= query.minSequence()
                && sequence <= query.maxSequence()
                && events.writerIndex() < 2 * Long.BYTES * FingerprintMessage.MAX_LISTED_SEQUENCES) {
            events.writeLong(sequence).writeLong(fingerprint);
        }
    }

    @Override
    public ListedFingerprints createResult(long nextWindowNumber, long tieredWindowCount) {
        return new ListedFingerprints(
                Bytes.wrap(ByteBufUtil.getBytes(events)), nextWindowNumber, nextWindowNumber > tieredWindowCount);
    }
}
