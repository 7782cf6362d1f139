package io.tierstream.kafkabatch;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/** Reads the records of a compressed batch as Kafka's streaming iterator does, but into one buffer. Each is valid until the next. */
final class CompressedRecords implements CloseableIterator<Record> {
    private static final int MAX_LENGTH_BYTES = 5;
    private static final ThreadLocal<ByteBuffer> RECORD_BUFFERS =
            ThreadLocal.withInitial(() -> ByteBuffer.allocate(32 << 10));

    private final DefaultRecordBatch batch;
    private final InputStream input;
    private final int maxRecordBytes;
    private final ByteBuffer sharedBuffer = RECORD_BUFFERS.get();
    private final @Nullable Long logAppendTime;
    private int remainingCount;

    CompressedRecords(DefaultRecordBatch batch, BufferSupplier buffers, int maxRecordBytes) {
        this.batch = batch;
        this.maxRecordBytes = maxRecordBytes;
        this.logAppendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME ? batch.maxTimestamp() : null;
        this.remainingCount = batch.countOrNull();
        this.input = batch.recordInputStream(buffers);
    }

    @Override
    public boolean hasNext() {
        return remainingCount > 0;
    }

    @Override
    public Record next() {
        try {
            ByteBuffer record = readRecord();
            if (--remainingCount == 0 && input.read() >= 0) {
                throw new InvalidRecordException(
                        "a batch has bytes after its %d records".formatted(batch.countOrNull()));
            }
            return DefaultRecord.readFrom(
                    record, batch.baseOffset(), batch.baseTimestamp(), batch.baseSequence(), logAppendTime);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void close() {
        try {
            input.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private ByteBuffer readRecord() throws IOException {
        int length = ByteUtils.readVarint(input);
        if (length < 0 || length > maxRecordBytes) {
            throw new InvalidRecordException(
                    "record length=%d is outside the range [0, %d]".formatted(length, maxRecordBytes));
        }
        ByteBuffer record = MAX_LENGTH_BYTES + length <= sharedBuffer.capacity()
                ? sharedBuffer.clear()
                : ByteBuffer.allocate(MAX_LENGTH_BYTES + length);
        ByteUtils.writeVarint(length, record);
        int readLength = input.readNBytes(record.array(), record.position(), length);
        return record.limit(record.position() + readLength).position(0);
    }
}
