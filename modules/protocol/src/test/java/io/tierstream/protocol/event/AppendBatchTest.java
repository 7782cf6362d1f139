package io.tierstream.protocol.event;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** An append payload that passes validation is safe to traverse. */
class AppendBatchTest {
    @Example
    void returnsEveryHeaderField() {
        ByteBuf buffer = Unpooled.buffer().writeByte(0).skipBytes(1);
        writeBatch(buffer, new Random(1), 10, 20);

        AppendBatch.validateAll(buffer);

        assertThat(AppendBatch.getSegmentId(buffer, 1)).isEqualTo(3);
        assertThat(AppendBatch.getWriterHandle(buffer, 1)).isEqualTo(4);
        assertThat(AppendBatch.getAttempt(buffer, 1)).isEqualTo(5);
        assertThat(AppendBatch.getCounter(buffer, 1)).isEqualTo(6);
        assertThat(AppendBatch.getAgeSeconds(buffer, 1)).isEqualTo(7);
        assertThat(AppendBatch.getEventCount(buffer, 1)).isEqualTo(2);
        assertThat(AppendBatch.getSequence(buffer, 1, 1)).isEqualTo(20);
        assertThat(AppendBatch.getEndIndex(buffer, 1)).isEqualTo(buffer.writerIndex());
    }

    @Example
    void refusesEmptyBatchAndSequencesThatDoNotIncrease() {
        assertRefused(writeBatch(Unpooled.buffer(), new Random(1)), "eventCount=0");
        assertRefused(writeBatch(Unpooled.buffer(), new Random(1), -1), "sequence=-1");
        assertRefused(writeBatch(Unpooled.buffer(), new Random(1), 5, 5), "sequence=5");
    }

    @Example
    void refusesRequestBeyondTheLimit() {
        int length = Limits.MAX_APPEND_REQUEST_BYTES + 1;

        assertRefused(
                Unpooled.wrappedBuffer(new byte[length]),
                "length=%d exceeds the limit of %d".formatted(length, Limits.MAX_APPEND_REQUEST_BYTES));
    }

    @Property(tries = 50, seed = "1")
    void refusesEveryTruncation(@ForAll long seed) {
        ByteBuf batch = writeBatch(Unpooled.buffer(), new Random(seed), 0, 1, 9);
        AppendBatch.validateAll(batch);
        for (int length = 1; length < batch.writerIndex(); length++) {
            assertRefused(batch.duplicate().writerIndex(length), "invalid");
        }
    }

    @Property(tries = 10_000, seed = "2")
    void acceptsOnlyMutatedBatchesWhoseRecordsFillThem(@ForAll long seed) {
        var random = new Random(seed);
        ByteBuf batches = writeBatch(writeBatch(Unpooled.buffer(), random, 1, 2), random, 3)
                .slice();
        batches.setByte(random.nextInt(batches.writerIndex()), random.nextInt());
        try {
            AppendBatch.validateAll(batches);
        } catch (TierstreamException exception) {
            assertThat(exception.isRetryable()).isFalse();
            return;
        }
        int index = 0;
        while (index < batches.writerIndex()) {
            int recordIndex = AppendBatch.getRecordsIndex(batches, index);
            for (int count = AppendBatch.getEventCount(batches, index); count > 0; count--) {
                assertThat(SampleEvent.decode(batches, recordIndex)).isNotNull();
                recordIndex += EventRecord.getLength(batches, recordIndex);
            }
            index = AppendBatch.getEndIndex(batches, index);
            assertThat(recordIndex).isEqualTo(index);
        }
        assertThat(index).isEqualTo(batches.writerIndex());
    }

    private static ByteBuf writeBatch(ByteBuf output, Random random, long... sequences) {
        ByteBuf sequenceBytes = Unpooled.buffer();
        ByteBuf records = Unpooled.buffer();
        for (long sequence : sequences) {
            sequenceBytes.writeLong(sequence);
            records.writeBytes(SampleEvent.generate(random).encode());
        }
        AppendBatch.writeHeader(output, 3, 4, 5, 6, 7, sequences.length, records.readableBytes());
        return output.writeBytes(sequenceBytes).writeBytes(records);
    }

    private static void assertRefused(ByteBuf batches, String expectedDetail) {
        assertThatExceptionOfType(TierstreamException.class)
                .isThrownBy(() -> AppendBatch.validateAll(batches))
                .withMessageContaining(expectedDetail);
    }
}
