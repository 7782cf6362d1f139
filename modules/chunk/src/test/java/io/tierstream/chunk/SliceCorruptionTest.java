package io.tierstream.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Damaged bytes, or a wrong index entry, give an error that names the object. */
class SliceCorruptionTest {
    @Property(tries = 300, seed = "1")
    void refusesAnyFlippedBit(@ForAll long seed) {
        var random = new Random(seed);
        EncodedChunk chunk = generateChunk(random);
        ByteBuf bytes = SliceFixture.getSliceBytes(chunk, 0);
        SliceReader.verifyChecksum(chunk.slices().get(0), bytes);
        flipRandomBit(bytes, random);

        assertCorrupt(() -> SliceReader.verifyChecksum(chunk.slices().get(0), bytes), "checksum=");
        assertCorrupt(() -> SliceReader.decodeSlice(chunk.slices().get(0), bytes), "checksum=");
    }

    @Property(tries = 300, seed = "2")
    void refusesTruncationEvenWithMatchingChecksum(@ForAll long seed) {
        var random = new Random(seed);
        EncodedChunk chunk = generateChunk(random);
        Slice slice = chunk.slices().get(0);
        ByteBuf truncated = SliceFixture.getSliceBytes(chunk, 0).slice(0, random.nextInt(slice.byteLength()));

        assertCorrupt(() -> SliceReader.decodeSlice(slice, truncated), "length=");
        assertCorrupt(() -> SliceReader.decodeSlice(describeBytes(slice, truncated, 0, 0), truncated), "");
    }

    /** A matching checksum lets the damage reach the decoder, which cannot detect a changed value. */
    @Property(tries = 3000, seed = "3")
    void throwsOnlyCorruptionErrorsForMalformedPages(@ForAll long seed) {
        var random = new Random(seed);
        EncodedChunk chunk = generateChunk(random);
        ByteBuf bytes = SliceFixture.getSliceBytes(chunk, 0);
        flipRandomBit(bytes, random);
        Slice slice = describeBytes(chunk.slices().get(0), bytes, 0, 0);
        try {
            assertThat(StoredEvent.copyEvents(SliceReader.decodeSlice(slice, bytes)))
                    .hasSize(slice.eventCount());
        } catch (TierstreamException exception) {
            assertThat(exception.getCode()).isEqualTo(ErrorCode.DATA_CORRUPT);
        }
    }

    @Example
    void refusesIndexEntryThatStatesOtherEvents() {
        EncodedChunk chunk = generateChunk(new Random(4));
        Slice slice = chunk.slices().get(0);
        ByteBuf bytes = SliceFixture.getSliceBytes(chunk, 0);

        assertCorrupt(() -> SliceReader.decodeSlice(describeBytes(slice, bytes, 1, 0), bytes), "event_offset");
        assertCorrupt(() -> SliceReader.decodeSlice(describeBytes(slice, bytes, 0, 1), bytes), "row count");
    }

    @Example
    void namesUnknownFormatVersion() {
        EncodedChunk chunk = generateChunk(new Random(5));
        ByteBuf bytes = SliceFixture.getSliceBytes(chunk, 0).setByte(3, 3);

        assertCorrupt(
                () -> SliceReader.decodeSlice(describeBytes(chunk.slices().get(0), bytes, 0, 0), bytes),
                "format version=3 is outside the range [1, 2]");
    }

    private static EncodedChunk generateChunk(Random random) {
        return SliceFixture.writeChunk(List.of(SliceFixture.generate(random, 60)));
    }

    private static void flipRandomBit(ByteBuf bytes, Random random) {
        int index = random.nextInt(bytes.writerIndex());
        bytes.setByte(index, bytes.getByte(index) ^ (1 << random.nextInt(Byte.SIZE)));
    }

    /** Returns {@code slice} with the length and checksum of {@code bytes}. */
    private static Slice describeBytes(Slice slice, ByteBuf bytes, int offsetDelta, int eventCountDelta) {
        var checksum = new CRC32C();
        checksum.update(bytes.nioBuffer());
        return new Slice(
                slice.objectKey(),
                slice.byteOffset(),
                bytes.readableBytes(),
                (int) checksum.getValue(),
                slice.firstOffset() + offsetDelta,
                slice.eventCount() + eventCountDelta,
                slice.firstAppendTimeMicros(),
                slice.lastAppendTimeMicros(),
                slice.recordBytes(),
                slice.pageIndexLength(),
                slice.pageIndexChecksum(),
                slice.eventTimes());
    }

    private static void assertCorrupt(ThrowingCallable call, String expectedDetail) {
        assertThatExceptionOfType(TierstreamException.class)
                .isThrownBy(call)
                .withMessageContainingAll(SliceFixture.OBJECT_KEY, expectedDetail)
                .returns(ErrorCode.DATA_CORRUPT, TierstreamException::getCode);
    }
}
