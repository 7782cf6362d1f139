package io.tierstream.kafka.fetch;

import io.tierstream.client.Event;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.topic.EventLeases;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.LeaderEpochs;
import io.tierstream.protocol.model.StreamInfo;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** One consumer's position in one partition, and the events that have been read ahead of it. */
final class PartitionCursor {
    static final long WATERMARK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long UNKNOWN_WATERMARK = -1;

    final EventLeases leases = new EventLeases();
    private final Deque<FetchedBatch.Entry> buffer = new ArrayDeque<>();
    private final LongConsumer memoryListener;
    private long nextOffset;
    private long receivedOffset;
    private long bufferedBytes;

    /** The change of the buffered events' memory that {@code memoryListener} has not received. */
    private long unreportedBytes;

    /** The consumer's {@link LeaderEpochs epoch}, which is checked when the position is located, and which its batches carry. */
    int leaderEpoch = LeaderEpochs.NONE;

    /** Null while the position is being located, and after an error. */
    PartitionLog.@Nullable Reader reader;

    /** A lower bound on the partition's end. */
    private long highWatermark = UNKNOWN_WATERMARK;

    /** When the owner last reported the partition's end. */
    long watermarkNanos;

    /** The partition's earliest offset as of {@link #startOffsetNanos}, or -1 if it is unknown. */
    long startOffset = -1;

    long startOffsetNanos;

    /** The settings whose deletions have been checked; null while the position is being located. */
    @Nullable
    StreamInfo stream;

    /** The number of running checks for deletions, during which no record is sent. */
    int deletionCheckCount;

    boolean refreshing;
    long requestNanos;

    /** The reason why the cursor cannot continue, which follows its buffered events. */
    @Nullable
    ApiError error;

    /** {@code memoryListener} receives the changes of the buffered events' memory. */
    PartitionCursor(long offset, LongConsumer memoryListener) {
        this.memoryListener = memoryListener;
        this.nextOffset = offset;
        this.receivedOffset = offset;
    }

    /** Returns the offset of the first event that has not been sent to the consumer. */
    long getNextOffset() {
        return nextOffset;
    }

    /** Returns the offset that follows the buffered events. */
    long getReceivedOffset() {
        return receivedOffset;
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    /**
     * Clients take a watermark at their position for the partition's end, so a stale one is reported as unknown. For a client that is
     * not sent the final gap, the partition ends before it.
     */
    long getHighWatermark(ClientKind clientKind) {
        long endOffset = clientKind == ClientKind.UNNAMED && isAtFinalGap() ? nextOffset : highWatermark;
        boolean stale = requestNanos - watermarkNanos > 2 * WATERMARK_INTERVAL_NANOS;
        return stale && endOffset == nextOffset ? UNKNOWN_WATERMARK : endOffset;
    }

    /** Returns whether offsets remain before the partition's end, of which none has a record. */
    private boolean isAtFinalGap() {
        return buffer.isEmpty() && nextOffset < receivedOffset && highWatermark == receivedOffset;
    }

    void confirmWatermark(long endOffset, long nowNanos) {
        highWatermark = Math.max(highWatermark, endOffset);
        watermarkNanos = nowNanos;
        refreshing = false;
    }

    /** Passes over the offsets before {@code offset} that have no events, if there are any. */
    void skipTo(long offset) {
        receivedOffset = Math.max(receivedOffset, offset);
        highWatermark = Math.max(highWatermark, receivedOffset);
    }

    /** {@link #reportMemory} follows each series of events. */
    void addEvent(long offset, Event event) {
        var entry = new FetchedBatch.Entry(offset, event);
        buffer.add(entry);
        bufferedBytes += entry.estimateBytes();
        unreportedBytes += EventBatch.estimateBytes(event);
        skipTo(offset + 1);
    }

    void reportMemory() {
        long byteCount = unreportedBytes;
        if (byteCount != 0) {
            unreportedBytes = 0;
            memoryListener.accept(byteCount);
        }
    }

    void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    /** Removes events for a batch of at most {@code maxBytes}, or with {@code atLeastOne} a single larger event. */
    BaseRecords takeRecords(int maxBytes, boolean atLeastOne, ClientKind clientKind) {
        if (deletionCheckCount > 0) {
            return MemoryRecords.EMPTY;
        }
        if (buffer.isEmpty()) {
            return isAtFinalGap() ? takeSkippedOffsets(clientKind) : MemoryRecords.EMPTY;
        }
        long firstOffset = buffer.element().offset();
        List<FetchedBatch.Entry> entries = new ArrayList<>();
        long batchBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
        for (FetchedBatch.Entry first = buffer.peek();
                first != null && first.offset() - firstOffset < Integer.MAX_VALUE;
                first = buffer.peek()) {
            batchBytes += first.estimateBytes();
            if (batchBytes > maxBytes && !(atLeastOne && entries.isEmpty())) {
                break;
            }
            entries.add(buffer.remove());
            bufferedBytes -= first.estimateBytes();
            unreportedBytes -= EventBatch.estimateBytes(first.event());
        }
        if (entries.isEmpty()) {
            return MemoryRecords.EMPTY;
        }
        nextOffset = entries.getLast().offset() + 1;
        reportMemory();
        leases.releaseEvents(entries.size());
        return new FetchedBatch(leaderEpoch, entries);
    }

    /**
     * Moves the consumer to the partition's end. librdkafka takes a batch without records for a truncated one, and commits no offset after
     * it. kafka-go returns to offset 1 after such a batch, and delivers control records, so it stays before the gap.
     */
    private MemoryRecords takeSkippedOffsets(ClientKind clientKind) {
        if (clientKind == ClientKind.UNNAMED) {
            return MemoryRecords.EMPTY;
        }
        nextOffset = receivedOffset;
        return clientKind == ClientKind.JAVA ? createEmptyBatch() : createControlBatch();
    }

    /** Returns the marker that ends a transaction, which clients pass without delivering it. */
    private MemoryRecords createControlBatch() {
        return MemoryRecords.withEndTransactionMarker(
                nextOffset - 1,
                RecordBatch.NO_TIMESTAMP,
                leaderEpoch,
                0,
                (short) 0,
                new EndTransactionMarker(ControlRecordType.COMMIT, 0));
    }

    /** Returns a batch without records, as compaction leaves in Kafka. */
    private MemoryRecords createEmptyBatch() {
        ByteBuffer batch = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        DefaultRecordBatch.writeEmptyHeader(
                batch,
                RecordBatch.MAGIC_VALUE_V2,
                RecordBatch.NO_PRODUCER_ID,
                RecordBatch.NO_PRODUCER_EPOCH,
                RecordBatch.NO_SEQUENCE,
                nextOffset - 1,
                nextOffset - 1,
                leaderEpoch,
                TimestampType.CREATE_TIME,
                RecordBatch.NO_TIMESTAMP,
                false,
                false);
        return MemoryRecords.readableRecords(batch.flip());
    }

    /** Forgets the buffered events, so that {@link #takeRecords} does not take their offsets for skipped ones. */
    void discardEvents() {
        buffer.forEach(entry -> unreportedBytes -= EventBatch.estimateBytes(entry.event()));
        buffer.clear();
        reportMemory();
        leases.releaseAll();
        bufferedBytes = 0;
        receivedOffset = nextOffset;
    }
}
