package io.tierstream.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lwjgl.util.zstd.Zstd.ZSTD_MAGICNUMBER;
import static org.lwjgl.util.zstd.Zstd.ZSTD_createDCtx;
import static org.lwjgl.util.zstd.Zstd.ZSTD_decompress_usingDict;
import static org.lwjgl.util.zstd.Zstd.ZSTD_freeDCtx;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.compression.SequenceLibrary;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocolserver.dictionary.TemplateTrainer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** A container does not decode a packed value before it acknowledges it, so every decoder must agree on a malformed one. */
class MalformedFrameTest {
    private static final int VALUE_COUNT = 400;
    private static final long SEGMENT_ID = 1;
    private static final byte[] KEY = {1};

    @Property(tries = 24, seed = "1")
    void everyReadPathAndBothZstdBuildsReturnTheSameBytes(@ForAll long seed) {
        var random = new Random(seed);
        var generator = new JsonGenerator(random, 0.02);
        List<byte[]> values = Stream.generate(generator::generateValue)
                .map(Bytes::getArray)
                .map(value -> Arrays.copyOf(
                        value,
                        Math.min(Math.max(value.length, PackedValue.MIN_PLAIN_BYTES), PackedValue.MAX_PLAIN_BYTES)))
                .limit(VALUE_COUNT)
                .toList();
        Bytes dictionary = random.nextBoolean()
                ? TemplateTrainer.trainTemplates(values, PackedValue.MAX_DICTIONARY_BYTES)
                : Bytes.wrap(values.get(0));
        ByteBuf blocks = Unpooled.buffer();
        List<Bytes> expectedValues = new ArrayList<>();
        for (byte[] value : values) {
            byte[] packed = PackedValue.packValue(dictionary, value);
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                packed[random.nextInt(PackedValue.HEADER_BYTES, packed.length)] = (byte) random.nextInt();
            }
            if (packed.length >= value.length) {
                continue; // A container refuses its header.
            }
            byte[] record = EventRecord.encode(KEY, packed, EventRecord.NO_EVENT_TIME, List.of());
            EventRecord.markValuePacked(record);
            EventBlock.writeHeader(blocks, record.length, 1, SEGMENT_ID, expectedValues.size(), 1, 0, 0);
            blocks.writeBytes(record);
            expectedValues.add(Bytes.wrap(decodeOnEveryPath(dictionary, packed, record, random)));
        }

        assertThat(expectedValues).isNotEmpty();
        for (Storage storage : Storage.values()) {
            var input = new SliceInput("fleet", SEGMENT_ID);
            var scanner = new BlockScanner(segmentId -> input);
            scanner.addBlocks(blocks, 0, blocks.writerIndex(), new Bytes[] {dictionary});
            scanner.flush();
            EncodedChunk chunk =
                    SliceFixture.writeInputs(StreamConfig.DEFAULT.withColumns(List.of(), storage), List.of(input));
            assertThat(SliceFixture.decodeEvents(chunk, 0))
                    .extracting(StoredEvent::value)
                    .isEqualTo(expectedValues);
        }
    }

    /** Readers decode into arrays with earlier content. Containers unpack records for lookups and for clients without dictionaries. */
    private static byte[] decodeOnEveryPath(Bytes dictionary, byte[] packed, byte[] record, Random random) {
        ByteBuf buffer = Unpooled.wrappedBuffer(packed);
        byte[] expected;
        try (var decompressor = PackedValue.openDecompressor()) {
            expected = decompressor.copyValue(dictionary, buffer, 0);
            int outputIndex = random.nextInt(100);
            byte[] output = new byte[outputIndex + expected.length + PackedValue.OUTPUT_PADDING_BYTES];
            byte[] input = new byte[packed.length + PackedValue.OUTPUT_PADDING_BYTES];
            random.nextBytes(output);
            random.nextBytes(input);
            System.arraycopy(packed, 0, input, 0, packed.length);
            int length = decompressor.decodeValue(dictionary, input, 0, output, outputIndex);
            assertThat(Arrays.copyOfRange(output, outputIndex, outputIndex + length))
                    .isEqualTo(expected);
        }
        ByteBuf unpacked = Unpooled.wrappedBuffer(PackedRecords.unpackRecord(dictionary, record));
        assertThat(ByteBufUtil.getBytes(
                        unpacked, EventRecord.getValueIndex(unpacked, 0), EventRecord.getValueLength(unpacked, 0)))
                .isEqualTo(expected);
        if (!PackedValue.isTemplateFrame(buffer, 0)) {
            assertThat(decodeWithLwjgl(dictionary, buffer)).isEqualTo(expected);
        }
        return expected;
    }

    /** Applies the format's definition with the servers' second build of zstd. */
    private static byte[] decodeWithLwjgl(Bytes dictionary, ByteBuf packed) {
        SequenceLibrary.loadLibrary();
        int plainLength = PackedValue.getPlainLength(packed, 0);
        byte[] frame = ByteBufUtil.getBytes(packed, PackedValue.HEADER_BYTES, PackedValue.getFrameLength(packed, 0));
        ByteBuffer input = ByteBuffer.allocateDirect(Integer.BYTES + frame.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(ZSTD_MAGICNUMBER)
                .put(frame)
                .flip();
        ByteBuffer output = ByteBuffer.allocateDirect(plainLength + PackedValue.OUTPUT_PADDING_BYTES);
        ByteBuffer content = ByteBuffer.allocateDirect(dictionary.getLength())
                .put(dictionary.getArray())
                .flip();
        long context = ZSTD_createDCtx();
        try {
            if (ZSTD_decompress_usingDict(context, output, input, content) != plainLength) {
                return Arrays.copyOf(frame, plainLength);
            }
        } finally {
            ZSTD_freeDCtx(context);
        }
        byte[] value = new byte[plainLength];
        output.get(value);
        return value;
    }
}
