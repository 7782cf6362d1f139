package io.tierstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.client.Event;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Converts events to an uncompressed Kafka record batch. */
final class RecordEncoder {
    private RecordEncoder() {}

    /** Returns a record's timestamp: the event time, or else the append time. */
    static long getTimestamp(Event event) {
        boolean hasEventTime = event.eventTimeMicros() != EventRecord.NO_EVENT_TIME;
        return Math.floorDiv(hasEventTime ? event.eventTimeMicros() : event.appendTimeMicros(), 1000);
    }

    /** Returns at least the encoded length of {@code event}. */
    static int estimateBytes(Event event) {
        return DefaultRecord.MAX_RECORD_OVERHEAD + measureContent(event);
    }

    /** Encodes {@code events}, which are not empty, with consecutive offsets from {@code baseOffset}. */
    static MemoryRecords encodeBatch(long baseOffset, List<Event> events) {
        int capacity = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
        for (Event event : events) {
            capacity += estimateBytes(event);
        }
        ByteBuffer output = ByteBuffer.allocate(capacity).position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        long baseTimestamp = Math.max(getTimestamp(events.getFirst()), 0);
        long maxTimestamp = baseTimestamp;
        for (int index = 0; index < events.size(); index++) {
            long timestamp = getTimestamp(events.get(index));
            maxTimestamp = Math.max(maxTimestamp, timestamp);
            writeRecord(output, events.get(index), index, timestamp - baseTimestamp);
        }
        output.flip();
        DefaultRecordBatch.writeHeader(
                output.duplicate(),
                baseOffset,
                events.size() - 1,
                output.limit(),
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
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                events.size());
        return MemoryRecords.readableRecords(output);
    }

    private static void writeRecord(ByteBuffer output, Event event, int offsetDelta, long timestampDelta) {
        ByteUtils.writeVarint(
                1
                        + ByteUtils.sizeOfVarlong(timestampDelta)
                        + ByteUtils.sizeOfVarint(offsetDelta)
                        + measureContent(event),
                output);
        output.put((byte) 0);
        ByteUtils.writeVarlong(timestampDelta, output);
        ByteUtils.writeVarint(offsetDelta, output);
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
