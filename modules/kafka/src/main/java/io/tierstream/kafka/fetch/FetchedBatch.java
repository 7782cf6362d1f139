package io.tierstream.kafka.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.client.Event;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.RecordsSend;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Events as an uncompressed Kafka record batch, which is encoded directly into the response's frame. */
public final class FetchedBatch implements BaseRecords {
    private final long baseOffset;
    private final long baseTimestamp;
    private final int leaderEpoch;
    private final List<Event> events;
    private final int byteCount;

    /** Writes a response, whose record batches may be of this class. */
    public static final class FrameWriter extends ByteBufferAccessor {
        public FrameWriter(ByteBuffer frame) {
            super(frame);
        }

        @Override
        public void writeRecords(BaseRecords records) {
            if (records instanceof FetchedBatch batch) {
                batch.writeBatch(buffer().slice());
                buffer().position(buffer().position() + batch.byteCount);
            } else {
                super.writeRecords(records);
            }
        }
    }

    /** {@code events} are not empty, and have consecutive offsets from {@code baseOffset}. */
    FetchedBatch(long baseOffset, int leaderEpoch, List<Event> events) {
        this.leaderEpoch = leaderEpoch;
        this.baseOffset = baseOffset;
        this.baseTimestamp = Math.max(getTimestamp(events.getFirst()), 0);
        this.events = events;
        int length = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
        for (int index = 0; index < events.size(); index++) {
            int bodyLength = measureBody(index);
            length += ByteUtils.sizeOfVarint(bodyLength) + bodyLength;
        }
        this.byteCount = length;
    }

    @Override
    public int sizeInBytes() {
        return byteCount;
    }

    @Override
    public RecordsSend<? extends BaseRecords> toSend() {
        throw new UnsupportedOperationException("a FetchedBatch is written by a FrameWriter");
    }

    /** Returns a record's timestamp: the event time, or else the append time. */
    static long getTimestamp(Event event) {
        boolean hasEventTime = event.eventTimeMicros() != EventRecord.NO_EVENT_TIME;
        return Math.floorDiv(hasEventTime ? event.eventTimeMicros() : event.appendTimeMicros(), 1000);
    }

    /** Returns at least the encoded length of {@code event}. */
    static int estimateBytes(Event event) {
        return DefaultRecord.MAX_RECORD_OVERHEAD + measureContent(event);
    }

    private void writeBatch(ByteBuffer output) {
        output.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        long maxTimestamp = baseTimestamp;
        for (int index = 0; index < events.size(); index++) {
            maxTimestamp = Math.max(maxTimestamp, getTimestamp(events.get(index)));
            writeRecord(output, index);
        }
        DefaultRecordBatch.writeHeader(
                output.flip(),
                baseOffset,
                events.size() - 1,
                byteCount,
                RecordBatch.MAGIC_VALUE_V2,
                CompressionType.NONE,
                TimestampType.CREATE_TIME,
                baseTimestamp,
                maxTimestamp,
                RecordBatch.NO_PRODUCER_ID,
                RecordBatch.NO_PRODUCER_EPOCH,
                RecordBatch.NO_SEQUENCE,
                false,
                false,
                false,
                leaderEpoch,
                events.size());
    }

    private int measureBody(int index) {
        Event event = events.get(index);
        return 1
                + ByteUtils.sizeOfVarlong(getTimestamp(event) - baseTimestamp)
                + ByteUtils.sizeOfVarint(index)
                + measureContent(event);
    }

    private void writeRecord(ByteBuffer output, int index) {
        Event event = events.get(index);
        ByteUtils.writeVarint(measureBody(index), output);
        output.put((byte) 0);
        ByteUtils.writeVarlong(getTimestamp(event) - baseTimestamp, output);
        ByteUtils.writeVarint(index, output);
        writeField(output, event.key());
        writeField(output, event.value());
        ByteUtils.writeVarint(event.headers().size(), output);
        for (Header header : event.headers()) {
            writeField(output, header.name().getBytes(UTF_8));
            writeField(output, header.value());
        }
    }

    private static int measureContent(Event event) {
        int byteCount = measureField(event.key())
                + measureField(event.value())
                + ByteUtils.sizeOfVarint(event.headers().size());
        for (Header header : event.headers()) {
            byteCount += measureField(header.name().getBytes(UTF_8)) + measureField(header.value());
        }
        return byteCount;
    }

    private static int measureField(byte @Nullable [] field) {
        return field == null ? 1 : ByteUtils.sizeOfVarint(field.length) + field.length;
    }

    private static void writeField(ByteBuffer output, byte @Nullable [] field) {
        ByteUtils.writeVarint(field == null ? -1 : field.length, output);
        if (field != null) {
            output.put(field);
        }
    }
}
