package io.tierstream.client.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierstream.chunk.ChunkWriter;
import io.tierstream.chunk.EncodedChunk;
import io.tierstream.chunk.SliceInput;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.client.fake.RecordingReader;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.Slice;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

/** Format version 4 can store a slice that exceeds one message, since a string column repeats its values. */
class OversizeSliceTest {
    private final ClientFixture fixture = new ClientFixture(1);
    private final Random random = new Random(1);

    @Test
    void readsAndVerifiesASliceThatExceedsOneMessage() throws IOException {
        FakeSegment segment = fixture.cluster.createStream().get(0);
        var input = new SliceInput(FakeCluster.STREAM_NAME, segment.info.segmentId());
        List<String> expectedEvents = new ArrayList<>();
        for (int offset = 0; offset < 4; offset++) {
            String value = generateValue();
            expectedEvents.add("k=" + value);
            byte[] record = EventRecord.encode(
                    new byte[] {'k'}, value.getBytes(StandardCharsets.UTF_8), EventRecord.NO_EVENT_TIME, List.of());
            segment.events.add(new FakeSegment.StoredEvent(record, 1));
            ByteBuf block = Unpooled.buffer();
            EventBlock.writeHeader(block, record.length, 1, segment.info.segmentId(), offset, 1, 0, 0);
            input.addBlock(block.writeBytes(record), 0);
        }
        EncodedChunk chunk = ChunkWriter.writeChunk(UnpooledByteBufAllocator.DEFAULT, "chunk", List.of(input));
        Slice slice = chunk.slices().get(0);
        ByteBuf bytes = insertSkippedPage(chunk.content().slice((int) slice.byteOffset(), slice.byteLength()), slice);
        chunk.content().release();
        byte[] content = ByteBufUtil.getBytes(bytes);
        fixture.cluster.objects.put("chunk", content);
        segment.slices.add(new Slice(
                "chunk",
                0,
                content.length,
                Checksums.computeChecksum(content),
                0,
                slice.eventCount(),
                1,
                1,
                slice.recordBytes(),
                slice.pageIndexLength(),
                slice.pageIndexChecksum(),
                null));
        assertThat(content.length).isGreaterThan(Limits.MAX_FRAME_BYTES);

        assertThat(fixture.readAll(ReaderOptions.DEFAULT).equals(expectedEvents))
                .as("the events are those that were stored")
                .isTrue();

        content[20 << 20] ^= 1;
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT);
        fixture.world.runUntil(() -> reader.failure != null, ClientFixture.TIMEOUT);
        assertThat(reader.failure.getCode()).isEqualTo(ErrorCode.DATA_CORRUPT);
        fixture.checkNoLeaks();
    }

    /** The page stands for those of a string column, whose extraction needs a library that the client lacks. */
    private static ByteBuf insertSkippedPage(ByteBuf bytes, Slice slice) throws IOException {
        int pageBytes = 30 << 20;
        ByteBuf result = Unpooled.buffer().writeBytes(bytes, slice.byteLength() - slice.pageIndexLength());
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE_V2, pageBytes, pageBytes), new ByteBufOutputStream(result));
        return result.writeZero(pageBytes).writeBytes(bytes);
    }

    /** Returns a JSON object of about 8 MB, whose characters hardly compress. */
    private String generateValue() {
        var text = new StringBuilder("{\"text\":\"");
        for (int index = 0; index < 5_000_000; index++) {
            text.append((char) (random.nextBoolean() ? 93 + random.nextInt(34) : 128 + random.nextInt(1920)));
        }
        return text.append("\"}").toString();
    }
}
