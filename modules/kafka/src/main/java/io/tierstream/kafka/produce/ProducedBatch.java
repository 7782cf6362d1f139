package io.tierstream.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.writer.EncodedEvent;
import io.tierstream.client.writer.EventIntake;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.kafkabatch.KafkaBatches;
import io.tierstream.protocol.event.BatchChecksums;
import io.tierstream.protocol.event.EventFingerprinter;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * A Kafka record batch, converted to event records.
 *
 * @param producerId negative unless the producer is idempotent
 */
record ProducedBatch(long producerId, short producerEpoch, int firstSequence, int eventCount, Bytes records) {
    /** Validates and converts the records of one partition. Throws an {@link ApiException} or {@code EVENT_TOO_LARGE}. */
    static ProducedBatch decode(MemoryRecords input, ByteBuf scratch) {
        DefaultRecordBatch batch = KafkaBatches.convertBatch(input, scratch);
        return new ProducedBatch(
                batch.producerId(),
                batch.producerEpoch(),
                batch.baseSequence(),
                (int) (batch.nextOffset() - batch.baseOffset()),
                Bytes.wrap(ByteBufUtil.getBytes(scratch)));
    }

    int computeChecksum() {
        return BatchChecksums.computeChecksum(Unpooled.wrappedBuffer(records.getArray()), 0, records.getLength());
    }

    /** Returns the fingerprint of each event, of which the first has the native sequence {@code startSequence}. */
    long[] computeFingerprints(long startSequence) {
        var fingerprinter = new EventFingerprinter();
        ByteBuffer buffer = ByteBuffer.wrap(records.getArray());
        long[] fingerprints = new long[eventCount];
        for (int eventIndex = 0, index = 0; eventIndex < eventCount; eventIndex++) {
            fingerprints[eventIndex] = fingerprinter.computeFingerprint(startSequence + eventIndex, buffer, index);
            index += EventRecord.Cursor.getLength(buffer.clear(), index);
        }
        return fingerprints;
    }

    /** Appends the events under consecutive sequences. The writer packs their values. */
    void appendEvents(StreamWriter writer, long startSequence, AppendCallback callback) {
        EventIntake intake = writer.getIntake();
        ByteBuf buffer = Unpooled.wrappedBuffer(records.getArray());
        for (int eventIndex = 0, index = 0; eventIndex < eventCount; eventIndex++) {
            intake.addEvent(startSequence + eventIndex, encodeEvent(intake, buffer, index), callback, 0);
            index += EventRecord.getLength(buffer, index);
        }
        writer.appendAll(intake.takeEvents());
    }

    private static EncodedEvent encodeEvent(EventIntake intake, ByteBuf buffer, int index) {
        return intake.encodeEvent(
                EventRecord.isKeyNull(buffer, index)
                        ? null
                        : ByteBufUtil.getBytes(
                                buffer, EventRecord.getKeyIndex(index), EventRecord.getKeyLength(buffer, index)),
                EventRecord.isValueNull(buffer, index)
                        ? null
                        : ByteBufUtil.getBytes(
                                buffer,
                                EventRecord.getValueIndex(buffer, index),
                                EventRecord.getValueLength(buffer, index)),
                EventRecord.getEventTimeMicros(buffer, index),
                EventRecord.decodeHeaders(
                        buffer,
                        EventRecord.getHeadersIndex(buffer, index),
                        EventRecord.getHeadersLength(buffer, index)));
    }

    boolean isIdempotent() {
        return producerId >= 0;
    }
}
