package io.tierstream.protocolserver.event;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventRecord;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Tells the retry of a Kafka batch from other records with the same sequences. */
public final class BatchChecksums {
    private BatchChecksums() {}

    /**
     * Returns the CRC-32C of the valid {@link EventRecord}s in [{@code startIndex}, {@code endIndex}). It omits their event
     * times, because kafkajs gives each attempt new timestamps.
     */
    public static int computeChecksum(ByteBuf buffer, int startIndex, int endIndex) {
        var checksum = new CRC32C();
        ByteBuffer bytes = buffer.nioBuffer(startIndex, endIndex - startIndex).slice();
        for (int index = startIndex; index < endIndex; index += EventRecord.getLength(buffer, index)) {
            if (EventRecord.getEventTimeMicros(buffer, index) != EventRecord.NO_EVENT_TIME) {
                int timePosition =
                        EventRecord.getKeyIndex(index) + EventRecord.getKeyLength(buffer, index) - startIndex;
                checksum.update(bytes.limit(timePosition));
                bytes.limit(bytes.capacity()).position(timePosition + Long.BYTES);
            }
        }
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
