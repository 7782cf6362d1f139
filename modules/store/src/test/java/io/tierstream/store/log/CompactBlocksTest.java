package io.tierstream.store.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.event.CompactBlocks;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CompactBlocksTest {
    private final BlockCompactor compactor = new BlockCompactor();

    @Test
    void restoresEveryByteOfRandomEntries() {
        for (int seed = 0; seed < 500; seed++) {
            var random = new Random(seed);
            int blockCount = random.nextInt(300);
            long[] segmentIds =
                    random.longs(1 + random.nextInt(200), 0, Long.MAX_VALUE).toArray();
            Map<Long, Long> offsetsBySegmentId = new HashMap<>();
            ByteBuf entry = startEntry(seed % 2 == 0);
            for (int count = 0; count < blockCount; count++) {
                long segmentId = segmentIds[random.nextInt(segmentIds.length)];
                long offset = offsetsBySegmentId.computeIfAbsent(segmentId, _ -> createNumber(random) >>> 2);
                int eventCount = random.nextBoolean() ? 1 : 1 + random.nextInt(5);
                offsetsBySegmentId.put(segmentId, offset + eventCount + (random.nextInt(10) == 0 ? 1 : 0));
                int blockIndex = entry.writerIndex();
                EventBlock.writeHeader(
                        entry, 0, eventCount, segmentId, offset, createNumber(random), createNumber(random), (int)
                                createNumber(random));
                for (int index = 0; index < eventCount; index++) {
                    entry.writeBytes(createRecord(random));
                }
                EventBlock.setEndIndex(entry, blockIndex, entry.writerIndex());
            }
            finishEntry(entry, random.nextBoolean());
            entry.writeBytes(createBytes(random, 20)); // The trailer.

            ByteBuf restored = LogEntry.retainUncompressed(LogEntry.copyCompact(entry, blockCount, compactor));

            assertThat(ByteBufUtil.getBytes(restored)).as("seed=%d", seed).isEqualTo(ByteBufUtil.getBytes(entry));
        }
    }

    @Test
    void storesAboutTwelveBytesBesidesTheValueOfASingleEvent() {
        int blockCount = 400;
        int valueLength = 180;
        ByteBuf entry = startEntry(false);
        for (int index = 0; index < blockCount; index++) {
            int segmentNumber = index % 50;
            byte[] key = "region-1/truck-%03d%02d"
                    .formatted(segmentNumber, index / 50 * 13)
                    .getBytes(StandardCharsets.UTF_8);
            byte[] record = EventRecord.encode(key, new byte[valueLength], EventRecord.NO_EVENT_TIME, List.of());
            EventBlock.writeHeader(
                    entry, record.length, 1, (1L << 38) + segmentNumber, 1_000_000 + index / 50, 1L << 50, index, 7);
            entry.writeBytes(record);
        }
        finishEntry(entry, false);

        assertThat(LogEntry.copyCompact(entry, blockCount, compactor).readableBytes())
                .isLessThan(blockCount * (valueLength + 12));
    }

    @Test
    void refusesEveryTruncatedPayloadAndAnExcessiveLength() {
        var random = new Random(1);
        ByteBuf blocks = Unpooled.buffer();
        for (int offset = 0; offset < 8; offset++) {
            byte[] record = createRecord(random);
            EventBlock.writeHeader(blocks, record.length, 1, offset % 2, offset / 2, offset, offset, 1);
            blocks.writeBytes(record);
        }
        ByteBuf payload = Unpooled.buffer(BlockCompactor.computeCapacity(blocks.readableBytes(), 8));
        compactor.compactPayload(blocks, blocks.readableBytes(), payload);

        ByteBuf expanded = CompactBlocks.expandPayload(payload);
        assertThat(expanded).isEqualTo(blocks);
        expanded.release();
        for (int length = 0; length < payload.readableBytes(); length++) {
            ByteBuf truncated = payload.slice(0, length);
            assertThatThrownBy(() -> CompactBlocks.expandPayload(truncated)).isInstanceOf(TierstreamException.class);
        }
        assertThatThrownBy(() -> CompactBlocks.expandPayload(payload.setInt(0, Integer.MAX_VALUE)))
                .hasMessageContaining("originalLength=" + Integer.MAX_VALUE);
    }

    private static ByteBuf startEntry(boolean direct) {
        return (direct ? Unpooled.directBuffer() : Unpooled.buffer()).writeZero(LogEntry.HEADER_BYTES);
    }

    private static void finishEntry(ByteBuf entry, boolean packed) {
        int blocksLength = entry.writerIndex() - LogEntry.HEADER_BYTES;
        if (packed) {
            PackedBlocks.writeSuffix(entry, List.of(), blocksLength, blocksLength);
        }
        LogEntry.setHeader(
                entry, 0, 3, entry.writerIndex() - LogEntry.HEADER_BYTES, packed ? LogEntry.PACKED : LogEntry.PLAIN);
    }

    /** Returns a number of any width, which is often one of a few. */
    private static long createNumber(Random random) {
        return random.nextBoolean() ? random.nextInt(2) : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private static byte[] createRecord(Random random) {
        byte[] key = createBytes(random, random.nextInt(20) == 0 ? Limits.MAX_KEY_BYTES : 24);
        Arrays.fill(key, 0, random.nextInt(key.length + 1), (byte) 0);
        return EventRecord.encode(
                random.nextInt(8) == 0 ? null : key,
                random.nextInt(8) == 0 ? null : createBytes(random, random.nextBoolean() ? 4 : 300),
                random.nextBoolean() ? EventRecord.NO_EVENT_TIME : random.nextLong(),
                random.nextBoolean() ? List.of() : List.of(new Header("name", createBytes(random, 9))));
    }

    private static byte[] createBytes(Random random, int maxLength) {
        byte[] bytes = new byte[random.nextInt(maxLength + 1)];
        random.nextBytes(bytes);
        return bytes;
    }
}
