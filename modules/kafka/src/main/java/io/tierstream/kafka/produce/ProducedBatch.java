package io.tierstream.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.writer.EncodedEvent;
import io.tierstream.client.writer.EventIntake;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.kafkabatch.KafkaBatches;
import io.tierstream.protocol.event.EventFingerprinter;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocolserver.event.BatchChecksums;
import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka record batch, converted to event records. They stay in the loop's scratch buffer until {@link #releaseScratch}, so a batch
 * that reaches its writer at once is never copied. Confined to its event loop.
 */
final class ProducedBatch {
    /** The writer takes a value as a whole array. By their length, these are reused for short ones. */
    private static final ThreadLocal<byte[][]> VALUE_ARRAYS = ThreadLocal.withInitial(() -> new byte[256][0]);

    private static final int MAX_REUSED_VALUE_BYTES = 4 << 10;

    private final long producerId;
    private final short producerEpoch;
    private final int firstSequence;
    private final int eventCount;
    private final int byteCount;

    /** Empty once the events have been appended to a native writer. */
    private ByteBuf records;

    private @Nullable Bytes copiedRecords;

    private ProducedBatch(DefaultRecordBatch batch, ByteBuf records) {
        this.producerId = batch.producerId();
        this.producerEpoch = batch.producerEpoch();
        this.firstSequence = batch.baseSequence();
        this.eventCount = (int) (batch.nextOffset() - batch.baseOffset());
        this.byteCount = records.readableBytes();
        this.records = records;
    }

    /** Validates and converts the records of one partition. Throws an {@link ApiException} or {@code EVENT_TOO_LARGE}. */
    static ProducedBatch decode(MemoryRecords input, ByteBuf scratch) {
        return new ProducedBatch(KafkaBatches.convertBatch(input, scratch), scratch);
    }

    /** Returns a negative number unless the producer is idempotent. */
    long getProducerId() {
        return producerId;
    }

    short getProducerEpoch() {
        return producerEpoch;
    }

    int getFirstSequence() {
        return firstSequence;
    }

    int getEventCount() {
        return eventCount;
    }

    int getByteCount() {
        return byteCount;
    }

    /** Returns the records in an array of their own. */
    Bytes getRecords() {
        if (copiedRecords == null) {
            copiedRecords = Bytes.wrap(ByteBufUtil.getBytes(records));
            records = Unpooled.wrappedBuffer(copiedRecords.getArray());
        }
        return copiedRecords;
    }

    /** Copies the records that are still needed. It precedes the next use of the scratch buffer. */
    void releaseScratch() {
        var _ = getRecords();
    }

    int computeChecksum() {
        return BatchChecksums.computeChecksum(records, 0, byteCount);
    }

    /** Returns the fingerprint of each event, of which the first has the native sequence {@code startSequence}. */
    long[] computeFingerprints(long startSequence) {
        var fingerprinter = new EventFingerprinter();
        ByteBuffer buffer = records.nioBuffer(0, byteCount).slice();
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
        ByteBuf buffer = records;
        byte[][] valueArrays = VALUE_ARRAYS.get();
        records = Unpooled.EMPTY_BUFFER;
        copiedRecords = null;
        for (int eventIndex = 0, index = 0; eventIndex < eventCount; eventIndex++) {
            intake.addEvent(startSequence + eventIndex, encodeEvent(intake, buffer, index, valueArrays), callback, 0);
            index += EventRecord.getLength(buffer, index);
        }
        writer.appendAll(intake.takeEvents());
    }

    private static EncodedEvent encodeEvent(EventIntake intake, ByteBuf buffer, int index, byte[][] valueArrays) {
        return intake.encodeEvent(
                EventRecord.isKeyNull(buffer, index)
                        ? null
                        : ByteBufUtil.getBytes(
                                buffer, EventRecord.getKeyIndex(index), EventRecord.getKeyLength(buffer, index)),
                EventRecord.isValueNull(buffer, index) ? null : copyValue(buffer, index, valueArrays),
                EventRecord.getEventTimeMicros(buffer, index),
                EventRecord.decodeHeaders(
                        buffer,
                        EventRecord.getHeadersIndex(buffer, index),
                        EventRecord.getHeadersLength(buffer, index)));
    }

    private static byte[] copyValue(ByteBuf buffer, int index, byte[][] valueArrays) {
        int length = EventRecord.getValueLength(buffer, index);
        byte[] value = valueArrays[length % valueArrays.length];
        if (value.length != length) {
            value = new byte[length];
            if (length <= MAX_REUSED_VALUE_BYTES) {
                valueArrays[length % valueArrays.length] = value;
            }
        }
        buffer.getBytes(EventRecord.getValueIndex(buffer, index), value);
        return value;
    }

    boolean isIdempotent() {
        return producerId >= 0;
    }
}
