package io.tierstream.chunk;

import static io.tierstream.chunk.SliceFixture.decodeEvents;
import static io.tierstream.chunk.SliceFixture.generateBytes;
import static io.tierstream.chunk.SliceFixture.writeChunk;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.chunk.StoredEvent.StoredHeader;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.Slice;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The reader returns exactly the events that the writer was given. */
class ChunkRoundTripTest {
    @Property(tries = 400, seed = "1")
    void returnsEventsOfEverySliceInOffsetOrder(@ForAll long seed) {
        var random = new Random(seed);
        assertRoundTrip(IntStream.rangeClosed(0, random.nextInt(4))
                .mapToObj(index -> SliceFixture.generate(random, 700))
                .toList());
    }

    @Property(tries = 10, seed = "2")
    void returnsEventsOfSlicesWithManyPages(@ForAll long seed) {
        var random = new Random(seed);
        assertRoundTrip(List.of(SliceFixture.generate(random, 20_000), SliceFixture.generate(random, 20_000)));
    }

    @Example
    void returnsNullKeysAndValuesAcrossPageBoundaries() {
        assertRoundTrip(List.of(SliceFixture.create(
                100_000,
                index -> index % 5 < 2 ? null : Bytes.ofUtf8("key-" + index % 1000),
                index -> index % 3 == 0 ? null : Bytes.EMPTY)));
    }

    @Example
    void returnsEventsOfMaximumSize() {
        var random = new Random(3);
        assertRoundTrip(List.of(SliceFixture.create(
                3,
                index -> generateBytes(random, Limits.MAX_KEY_BYTES, 256),
                index -> generateBytes(random, Limits.MAX_EVENT_BYTES, index == 1 ? 2 : 256))));
    }

    @Example
    void returnsRowWithMoreHeadersThanOnePageHolds() {
        List<StoredHeader> headers = Collections.nCopies(70_000, new StoredHeader("name", Bytes.ofUtf8("value")));
        assertRoundTrip(List.of(new SliceFixture(
                "fleet",
                1,
                List.of(
                        new StoredEvent(0, 1, null, null, 0, headers),
                        new StoredEvent(1, 1, null, null, 0, List.of()),
                        new StoredEvent(2, 1, null, null, 0, headers)))));
    }

    @Example
    void returnsEventTimesWhoseDifferencesOverflow() {
        long[] times = {Long.MAX_VALUE, Long.MIN_VALUE + 1, 0, Long.MAX_VALUE, -1};
        assertRoundTrip(List.of(new SliceFixture(
                "fleet",
                1,
                IntStream.range(0, 200)
                        .mapToObj(index -> new StoredEvent(index, 1, null, null, times[index % 5], List.of()))
                        .toList())));
    }

    @Example
    void returnsThousandsOfSlicesOfOneEvent() {
        var random = new Random(4);
        assertRoundTrip(IntStream.range(0, 5000)
                .mapToObj(index -> SliceFixture.generate(random, 1))
                .toList());
    }

    @Example
    void decodesCompositeBufferWithoutChangingItsIndexes() {
        var random = new Random(5);
        SliceFixture fixture = SliceFixture.create(100, index -> null, index -> generateBytes(random, 500, 256));
        EncodedChunk chunk = writeChunk(List.of(fixture));
        ByteBuf bytes = SliceFixture.getSliceBytes(chunk, 0);
        ByteBuf composite = Unpooled.wrappedBuffer(
                        Unpooled.wrappedBuffer(new byte[9]), bytes.readRetainedSlice(20_001), bytes.retainedSlice())
                .skipBytes(9);

        DecodedSlice decoded = SliceReader.decodeSlice(chunk.slices().get(0), composite);

        assertThat(StoredEvent.copyEvents(decoded)).isEqualTo(fixture.events());
        assertThat(decoded.getValue(99)).hasSize(500);
        assertThat(composite.readerIndex()).isEqualTo(9);
        assertThat(composite.refCnt()).isOne();
    }

    private static void assertRoundTrip(List<SliceFixture> fixtures) {
        EncodedChunk chunk = writeChunk(fixtures);
        assertThat(chunk.slices()).hasSameSizeAs(fixtures);
        for (int index = 0; index < fixtures.size(); index++) {
            List<StoredEvent> events = fixtures.get(index).events();
            Slice slice = chunk.slices().get(index);
            assertThat(slice.objectKey()).isEqualTo(SliceFixture.OBJECT_KEY);
            assertThat(slice.firstOffset()).isEqualTo(events.get(0).offset());
            assertThat(slice.firstAppendTimeMicros()).isEqualTo(events.get(0).appendTimeMicros());
            assertThat(slice.lastAppendTimeMicros())
                    .isEqualTo(events.get(events.size() - 1).appendTimeMicros());
            assertThat(decodeEvents(chunk, index)).isEqualTo(events);
        }
    }
}
