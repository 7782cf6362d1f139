package io.tierstream.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierstream.protocol.event.EventBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockScannerTest {
    private static final int SEGMENT_COUNT = 40;
    private static final int MARGIN_BYTES = 14;

    private final Random random = new Random(1);

    @Test
    void givesEachSegmentItsOwnBlocksInOrder() {
        List<SliceFixture> fixtures = IntStream.range(0, SEGMENT_COUNT)
                .mapToObj(segmentId -> new SliceFixture(
                        "fleet", segmentId, SliceFixture.generate(random, 600).events()))
                .toList();
        List<SliceInput> inputs = fixtures.stream()
                .map(fixture -> new SliceInput("fleet", fixture.segmentId()))
                .toList();
        List<ByteBuf> entries = interleaveBlocks(fixtures);
        assertThat(entries).hasSizeGreaterThan(2 * Prefetcher.GROUP_SIZE);

        var scanner = new BlockScanner(segmentId -> inputs.get((int) segmentId));
        entries.forEach(entry -> scanner.addBlocks(
                entry, MARGIN_BYTES, entry.writerIndex() - MARGIN_BYTES, BlockBuffer.NO_DICTIONARIES));
        scanner.flush();
        EncodedChunk chunk = ChunkWriter.writeChunk(UnpooledByteBufAllocator.DEFAULT, SliceFixture.OBJECT_KEY, inputs);

        for (int segmentId = 0; segmentId < SEGMENT_COUNT; segmentId++) {
            assertThat(SliceFixture.decodeEvents(chunk, segmentId))
                    .isEqualTo(fixtures.get(segmentId).events());
        }
        assertThat(chunk.content().release()).isTrue();
        entries.forEach(ByteBuf::release);
    }

    /** Returns heap and direct buffers with any number of blocks, none included, between two margins. */
    private List<ByteBuf> interleaveBlocks(List<SliceFixture> fixtures) {
        List<ByteBuf> sources = new ArrayList<>(
                fixtures.stream().map(SliceFixture::encodeBlocks).toList());
        List<ByteBuf> entries = new ArrayList<>();
        while (!sources.isEmpty()) {
            ByteBuf entry =
                    (random.nextBoolean() ? Unpooled.buffer() : Unpooled.directBuffer()).writeZero(MARGIN_BYTES);
            for (int count = random.nextInt(16); count > 0 && !sources.isEmpty(); count--) {
                ByteBuf source = sources.get(random.nextInt(sources.size()));
                entry.writeBytes(source, EventBlock.getLength(source, source.readerIndex()));
                sources.removeIf(remaining -> !remaining.isReadable());
            }
            entries.add(entry.writeZero(MARGIN_BYTES));
        }
        return entries;
    }
}
