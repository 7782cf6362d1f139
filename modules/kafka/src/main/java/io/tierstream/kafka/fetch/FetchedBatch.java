package io.tierstream.kafka.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.client.Event;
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
    private final List<Entry> entries;
    private final int byteCount;

    /** {@code contentBytes} is the encoded length of the event's key, value and headers. */
    record Entry(long offset, Event event, int contentBytes) {
        Entry(long offset, Event event) {
            this(offset, event, measureContent(event));
        }

        /** Returns at least the encoded length. */
        int estimateBytes() {
            return DefaultRecord.MAX_RECORD_OVERHEAD + contentBytes;
        }
    }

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

    /** {@code entries} are not empty, and their offsets ascend by less than 2^31 in all. */
    FetchedBatch(int leaderEpoch, List<Entry> entries) {
        this.leaderEpoch = leaderEpoch;
        this.baseOffset = entries.getFirst().offset;
        this.baseTimestamp = Math.max(getTimestamp(entries.getFirst().event), 0);
        this.entries = entries;
        int length = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
        for (Entry entry : entries) {
            int bodyLength = measureBody(entry);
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

    /** Kafka has no times before 1970, and its tools fail on any negative timestamp but that for none. */
    static long getTimestamp(Event event) {
        return Math.max(Math.floorDiv(event.getTimestampMicros(), 1000), RecordBatch.NO_TIMESTAMP);
    }

    private void writeBatch(ByteBuffer output) {
        output.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        long maxTimestamp = baseTimestamp;
        for (Entry entry : entries) {
            maxTimestamp = Math.max(maxTimestamp, getTimestamp(entry.event));
            writeRecord(output, entry);
        }
        DefaultRecordBatch.writeHeader(
                output.flip(),
                baseOffset,
                (int) (entries.getLast().offset - baseOffset),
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
                entries.size());
    }

    private int measureBody(Entry entry) {
        Event event = entry.event;
        return 1
                + ByteUtils.sizeOfVarlong(getTimestamp(event) - baseTimestamp)
                + ByteUtils.sizeOfVarint((int) (entry.offset - baseOffset))
                + entry.contentBytes;
    }

    private void writeRecord(ByteBuffer output, Entry entry) {
        Event event = entry.event;
        ByteUtils.writeVarint(measureBody(entry), output);
        output.put((byte) 0);
        ByteUtils.writeVarlong(getTimestamp(event) - baseTimestamp, output);
        ByteUtils.writeVarint((int) (entry.offset - baseOffset), output);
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
