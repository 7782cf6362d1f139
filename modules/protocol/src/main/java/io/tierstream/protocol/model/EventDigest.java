package io.tierstream.protocol.model;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.event.EventRecord;

/** The checksum of the key and value that a writer id has stored with {@code sequence}. A resend may have another event time or headers. */
public record EventDigest(long sequence, int checksum) {
    /** The record at {@code recordIndex} must have a plain value. */
    public static EventDigest computeDigest(long sequence, ByteBuf buffer, int recordIndex) {
        int keyChecksum = Checksums.computeChecksum(
                buffer, EventRecord.getKeyIndex(recordIndex), EventRecord.getKeyLength(buffer, recordIndex));
        int valueChecksum = Checksums.computeChecksum(
                buffer,
                EventRecord.getValueIndex(buffer, recordIndex),
                EventRecord.getValueLength(buffer, recordIndex));
        return new EventDigest(sequence, 31 * keyChecksum + valueChecksum);
    }
}
