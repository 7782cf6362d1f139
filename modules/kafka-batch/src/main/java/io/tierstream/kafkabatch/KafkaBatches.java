package io.tierstream.kafkabatch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.CompressedPayload;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/**
 * Converts Kafka record batches to {@link EventRecord}s. The journal holds batches that were accepted here, and recovery
 * converts them again, so no later version may refuse such a batch or convert it differently.
 */
public final class KafkaBatches {
    private static final long MAX_TIMESTAMP_MILLIS = Long.MAX_VALUE / 1000;
    private static final int TYPICAL_RATIO = 4;
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    /** An lz4 frame of any length may ask for a buffer of 4 MiB, which would otherwise be allocated for each batch. */
    private static final ThreadLocal<BufferSupplier> BUFFERS = ThreadLocal.withInitial(BufferSupplier::create);

    private KafkaBatches() {}

    /**
     * Validates the one batch in {@code input}, appends its events to {@code output}, and returns it. Throws an
     * {@link ApiException} or {@code EVENT_TOO_LARGE}.
     */
    public static DefaultRecordBatch convertBatch(MemoryRecords input, ByteBuf output) {
        return convertBatch(input, output, Limits.MAX_APPEND_REQUEST_BYTES, false);
    }

    /** Returns the events of an untrusted batch that claims to be from {@link #copyForJournal}, or throws {@code INVALID_ARGUMENT}. */
    public static ByteBuf convertForwardedBatch(Bytes batch) {
        MemoryRecords input = MemoryRecords.readableRecords(ByteBuffer.wrap(batch.getArray()));
        int maxBytes = (int) Math.min(computeMaxRecordBytes(input), Limits.MAX_APPEND_REQUEST_BYTES);
        ByteBuf output = Unpooled.buffer(Math.min(TYPICAL_RATIO * batch.getLength(), maxBytes));
        try {
            if (convertBatch(input, output, maxBytes, false).compressionType() == CompressionType.SNAPPY) {
                throw new InvalidRecordException("compressionType=snappy cannot be stored");
            }
        } catch (KafkaException | IllegalArgumentException exception) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the Kafka record batch is invalid: " + exception.getMessage(),
                    exception);
        }
        return output;
    }

    private static long computeMaxRecordBytes(MemoryRecords input) {
        return (long) CompressedPayload.MAX_RATIO * input.sizeInBytes();
    }

    private static DefaultRecordBatch convertBatch(MemoryRecords input, ByteBuf output, int maxBytes, boolean stored) {
        Iterator<MutableRecordBatch> batches = input.batches().iterator();
        if (!batches.hasNext()
                || !(batches.next() instanceof DefaultRecordBatch batch)
                || batch.sizeInBytes() != input.sizeInBytes()) {
            throw new InvalidRecordException("a partition needs exactly one complete record batch with magic=2");
        }
        batch.ensureValid();
        if (batch.isTransactional() || batch.isControlBatch()) {
            throw new InvalidRecordException("tierstream does not support transactions");
        }
        if (batch.hasProducerId() && (batch.baseSequence() < 0 || batch.producerEpoch() < 0)) {
            throw new InvalidRecordException("baseSequence=%d and producerEpoch=%d must not be negative"
                    .formatted(batch.baseSequence(), batch.producerEpoch()));
        }
        int startIndex = output.writerIndex();
        int eventCount = 0;
        try (CloseableIterator<Record> records = openRecords(batch, input.buffer(), maxBytes)) {
            for (; records.hasNext(); eventCount++) {
                Record record = records.next();
                if (!stored) {
                    checkHeaderNames(batch, record);
                }
                writeEvent(record, output);
                if (output.writerIndex() - startIndex > maxBytes) {
                    throw Errors.MESSAGE_TOO_LARGE.exception(
                            "a batch exceeds the limit of %d bytes after decompression".formatted(maxBytes));
                }
            }
        } catch (ApiException | TierstreamException exception) {
            throw exception;
        } catch (RuntimeException | SnappyError | LinkageError exception) {
            throw new InvalidRecordException("cannot decode the records of a batch: " + exception, exception);
        }
        if (eventCount == 0 || eventCount != batch.lastOffset() - batch.baseOffset() + 1) {
            throw new InvalidRecordException("a batch has %d records, but offsets [%d, %d]"
                    .formatted(eventCount, batch.baseOffset(), batch.lastOffset()));
        }
        return batch;
    }

    /** Appends the events of a batch from {@link #copyForJournal} to {@code output}. */
    public static void convertStoredBatch(ByteBuffer batch, ByteBuf output) {
        convertBatch(MemoryRecords.readableRecords(batch), output, Limits.MAX_APPEND_REQUEST_BYTES, true);
    }

    /**
     * Returns the bytes of a valid batch if the journal should hold them in place of its {@code recordBytes} of events, or null.
     * Snappy is left out because it needs a native library that the recovering node may be unable to load.
     */
    public static @Nullable Bytes copyForJournal(MemoryRecords input, int recordBytes) {
        int length = input.sizeInBytes();
        if (length > recordBytes * PackedValue.MAX_USEFUL_FRACTION
                || recordBytes > computeMaxRecordBytes(input)
                || input.firstBatch().compressionType() == CompressionType.SNAPPY) {
            return null;
        }
        return Bytes.wrap(Utils.toArray(input.buffer()));
    }

    private static CloseableIterator<Record> openRecords(DefaultRecordBatch batch, ByteBuffer bytes, int maxBytes) {
        if (batch.compressionType() == CompressionType.SNAPPY) {
            SnappyLengths.checkPayload(bytes.slice().position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD));
        }
        // A Kafka record can be slightly longer than its event.
        int maxRecordBytes = Math.min(2 * maxBytes, Limits.MAX_APPEND_REQUEST_BYTES);
        return batch.isCompressed()
                ? new CompressedRecords(batch, BUFFERS.get(), maxRecordBytes)
                : batch.streamingIterator(BUFFERS.get(), maxRecordBytes);
    }

    /** Kafka's decoder replaces bytes that are not UTF-8 with U+FFFD, which changes the length of the record. */
    private static void checkHeaderNames(DefaultRecordBatch batch, Record record) {
        for (var header : record.headers()) {
            if (header.key().indexOf(REPLACEMENT_CHARACTER) >= 0
                    && record.sizeInBytes()
                            != DefaultRecord.sizeInBytes(
                                    (int) (record.offset() - batch.baseOffset()),
                                    record.timestamp() - batch.baseTimestamp(),
                                    record.key(),
                                    record.value(),
                                    record.headers())) {
                throw new InvalidRecordException("header name='%s' is not valid UTF-8".formatted(header.key()));
            }
        }
    }

    private static void writeEvent(Record record, ByteBuf output) {
        long timestamp = record.timestamp();
        if (timestamp < RecordBatch.NO_TIMESTAMP || timestamp > MAX_TIMESTAMP_MILLIS) {
            throw Errors.INVALID_TIMESTAMP.exception(
                    "timestamp=%d is outside the range [-1, %d]".formatted(timestamp, MAX_TIMESTAMP_MILLIS));
        }
        if (record.keySize() > Limits.MAX_KEY_BYTES) {
            throw new InvalidRecordException(
                    "key length=%d exceeds the limit of %d bytes".formatted(record.keySize(), Limits.MAX_KEY_BYTES));
        }
        List<Header> headers = record.headers().length == 0
                ? List.of()
                : Arrays.stream(record.headers())
                        .map(header -> new Header(header.key(), header.value()))
                        .toList();
        EventRecord.write(
                output,
                record.key(),
                record.value(),
                timestamp == RecordBatch.NO_TIMESTAMP ? EventRecord.NO_EVENT_TIME : timestamp * 1000,
                headers);
    }
}
