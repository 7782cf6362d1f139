package io.tierstream.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No events and no declared columns make a slice or its encoding grow without a bound. */
class ChunkLimitsTest {
    private final Random random = new Random(1);

    @Test
    void dividedSlicesHaveTheSameEventsAndTheirPreviousAppendTimes() {
        for (int iteration = 0; iteration < 30; iteration++) {
            SliceFixture fixture = SliceFixture.generate(random, 300);
            EncodedChunk source = SliceFixture.writeChunk(List.of(fixture));
            var input = new SliceInput(fixture.streamName(), fixture.segmentId());
            input.addSlice(source.slices().get(0).withPreviousAppendTime(5), SliceFixture.getSliceBytes(source, 0));
            var limits = new ChunkLimits(3, 1 + random.nextInt(50), 8 << 10);

            List<StoredEvent> events = new ArrayList<>();
            for (List<SliceInput> inputs : limits.planChunks(List.of(input), Long.MAX_VALUE)) {
                EncodedChunk chunk = SliceFixture.writeInputs(StreamConfig.DEFAULT, inputs);
                assertThat(chunk.slices()).hasSizeBetween(1, limits.maxSliceCount());
                for (int index = 0; index < inputs.size(); index++) {
                    Slice slice = chunk.slices().get(index);
                    assertThat(slice.previousAppendTimeMicros())
                            .isEqualTo(
                                    events.isEmpty()
                                            ? 5
                                            : events.get(events.size() - 1).appendTimeMicros());
                    List<StoredEvent> decoded = SliceFixture.decodeEvents(chunk, index);
                    assertThat(decoded).hasSizeBetween(1, limits.maxEventCount());
                    assertThat(slice.recordBytes())
                            .isEqualTo(decoded.stream()
                                    .mapToInt(event -> event.encodeRecord().length)
                                    .sum())
                            .isLessThanOrEqualTo(limits.maxRecordBytes());
                    events.addAll(decoded);
                }
            }

            assertThat(events).isEqualTo(fixture.events());
        }
    }

    @Test
    void oneBlockOfTinyEventsIsDividedForManyColumns() {
        List<DeclaredColumn> columns = IntStream.range(0, DeclaredColumn.MAX_COUNT)
                .mapToObj(index -> DeclaredColumn.parseDeclaration("c%1$d:long=/c%1$d".formatted(index)))
                .toList();

        assertThat(planSlices(columns, 500_000, 2))
                .extracting(SliceInput::getEventCount)
                .hasSize(64)
                .allMatch(count -> count * columns.size() <= 1 << 20
                        && count >= ChunkLimits.computeMinFullEventCount(columns.size()));
    }

    @Test
    void aSliceWithAStringColumnFitsInOneMessageTwice() {
        int valueBytes = (8 << 20) - 18;

        assertThat(planSlices(List.of(DeclaredColumn.parseDeclaration("text:string=/text")), 3, valueBytes))
                .extracting(SliceInput::getEventCount)
                .containsExactly(1, 2);
        assertThat(planSlices(List.of(), 3, valueBytes)).hasSize(1);
    }

    @Test
    void rowsBeyondTheEntryLimitOfTheShredderKeepTheirValues() {
        SliceFixture fixture = SliceFixture.create(
                2000,
                index -> null,
                index -> Bytes.ofUtf8(
                        IntStream.iterate(4000 + random.nextInt(2000), number -> number + random.nextInt(-2, 3))
                                .limit(1500)
                                .mapToObj(Integer::toString)
                                .collect(Collectors.joining(",", "{\"id\":" + index + ",\"samples\":[", "]}"))));

        try (var workspace = ChunkWorkspace.acquireWorkspace()) {
            workspace.rows().loadSlice(fixture.createInput());
            EventValues values = workspace.values();
            assertThat(new SliceShredder(values, workspace.compressor())
                            .shredValues(workspace.rows().collectKeyIds()))
                    .isNotNull();
            // Each element is a choice and a number.
            assertThat(IntStream.range(0, 2000).filter(values::isNull).count()).isBetween(1300L, 1500L);
        }
        EncodedChunk chunk =
                SliceFixture.writeChunk(StreamConfig.DEFAULT.withColumns(List.of(), Storage.COLUMNS), List.of(fixture));
        assertThat(SliceFixture.decodeEvents(chunk, 0)).isEqualTo(fixture.events());
    }

    private static List<SliceInput> planSlices(List<DeclaredColumn> columns, int eventCount, int valueBytes) {
        byte[] record = EventRecord.encode(null, new byte[valueBytes], EventRecord.NO_EVENT_TIME, List.of());
        ByteBuf block = Unpooled.buffer();
        EventBlock.writeHeader(block, eventCount * record.length, eventCount, 1, 0, 1, 0, 0);
        IntStream.range(0, eventCount).forEach(index -> block.writeBytes(record));
        var input = new SliceInput("fleet", 1);
        input.addBlock(block, 0);
        return ChunkLimits.computeLimits(StreamConfig.DEFAULT.withColumns(columns, Storage.ROWS))
                .planChunks(List.of(input), Long.MAX_VALUE)
                .get(0);
    }
}
