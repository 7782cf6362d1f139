package io.tierstream.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.kafkabatch.KafkaBatches;
import io.tierstream.protocol.event.BatchChecksums;
import io.tierstream.protocol.model.Bytes;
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

    boolean isIdempotent() {
        return producerId >= 0;
    }
}
