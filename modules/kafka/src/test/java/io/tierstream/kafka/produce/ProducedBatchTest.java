package io.tierstream.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Limits;
import io.tierstream.testkit.Mutations;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** Every codec decodes to the same events, and a damaged batch gives a Kafka error or well-formed events. */
class ProducedBatchTest {
    private static final int CHECKSUM_INDEX = 17;
    private static final int ATTRIBUTES_INDEX = 21;

    @Property(tries = 200, seed = "1")
    void convertsEveryFieldWithEveryCodec(@ForAll long seed, @ForAll CompressionType codec) {
        SimpleRecord[] records = generateRecords(new Random(seed));
        ByteBuf expected = Unpooled.buffer();
        for (SimpleRecord record : records) {
            expected.writeBytes(EventRecord.encode(
                    Utils.toNullableArray(record.key()),
                    Utils.toNullableArray(record.value()),
                    record.timestamp() * 1000,
                    Stream.of(record.headers())
                            .map(header -> new Header(header.key(), header.value()))
                            .toList()));
        }
        assertThat(decodeBatch(encodeBatch(codec, records)))
                .extracting(
                        ProducedBatch::getProducerId,
                        ProducedBatch::getProducerEpoch,
                        ProducedBatch::getFirstSequence,
                        ProducedBatch::getEventCount,
                        ProducedBatch::getRecords)
                .containsExactly(7L, (short) 1, 3, records.length, Bytes.wrap(ByteBufUtil.getBytes(expected)));
    }

    @Property(tries = 200, seed = "2")
    void refusesATruncatedBatchAndAFlippedBit(@ForAll long seed, @ForAll CompressionType codec) {
        var random = new Random(seed);
        byte[] batch = encodeBatch(codec, generateRecords(random));
        assertThatThrownBy(() -> decodeBatch(Arrays.copyOf(batch, random.nextInt(batch.length))))
                .isInstanceOf(ApiException.class);
        batch[random.nextInt(CHECKSUM_INDEX, batch.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        assertThatThrownBy(() -> decodeBatch(batch)).isInstanceOf(ApiException.class);
    }

    @Property(tries = 3000, seed = "3")
    void refusesOrConvertsAMutatedBatchWithAValidChecksum(@ForAll long seed, @ForAll CompressionType codec) {
        var random = new Random(seed);
        byte[] batch = encodeBatch(codec, generateRecords(random));
        Mutations.mutateBytes(batch, random);
        var checksum = new CRC32C();
        checksum.update(batch, ATTRIBUTES_INDEX, batch.length - ATTRIBUTES_INDEX);
        ByteBuffer.wrap(batch).putInt(CHECKSUM_INDEX, (int) checksum.getValue());
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
        try {
            ProducedBatch decoded = decodeBatch(batch);
            ByteBuf records = Unpooled.wrappedBuffer(decoded.getRecords().getArray());
            for (int index = 0; index < decoded.getEventCount(); index++) {
                records.skipBytes(EventRecord.validate(records, records.readerIndex(), records.writerIndex()));
            }
            assertThat(records.isReadable()).isFalse();
        } catch (ApiException refusal) {
            assertThat(refusal.getMessage()).isNotBlank();
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
                .isLessThan(4L * Limits.MAX_APPEND_REQUEST_BYTES);
    }

    @Property
    void refusesABatchBeyondTheLimitAfterDecompression(@ForAll CompressionType codec) {
        var record = new SimpleRecord(new byte[Limits.MAX_APPEND_REQUEST_BYTES / 2]);
        assertThat(decodeBatch(encodeBatch(codec, record)).getEventCount()).isOne();
        assertThatThrownBy(() -> decodeBatch(encodeBatch(codec, record, record)))
                .isInstanceOf(RecordTooLargeException.class)
                .hasMessageContaining(String.valueOf(Limits.MAX_APPEND_REQUEST_BYTES));
    }

    private static SimpleRecord[] generateRecords(Random random) {
        return Stream.generate(() -> new SimpleRecord(
                        random.nextLong(1L << 42),
                        generateField(random),
                        generateField(random),
                        Stream.generate(() -> new RecordHeader("é" + random.nextInt(3), generateField(random)))
                                .limit(random.nextInt(3))
                                .toArray(RecordHeader[]::new)))
                .limit(random.nextInt(1, 5))
                .toArray(SimpleRecord[]::new);
    }

    private static byte[] generateField(Random random) {
        byte[] field = new byte[random.nextInt(20)];
        random.nextBytes(field);
        return random.nextInt(5) == 0 ? null : field;
    }

    private static byte[] encodeBatch(CompressionType codec, SimpleRecord... records) {
        return Utils.toArray(
                MemoryRecords.withIdempotentRecords(Compression.of(codec).build(), 7, (short) 1, 3, records)
                        .buffer());
    }

    private static ProducedBatch decodeBatch(byte[] batch) {
        return ProducedBatch.decode(MemoryRecords.readableRecords(ByteBuffer.wrap(batch)), Unpooled.buffer());
    }
}
