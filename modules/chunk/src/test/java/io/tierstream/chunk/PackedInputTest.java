package io.tierstream.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.chunk.transcoding.PageSequences;
import io.tierstream.chunk.transcoding.TemplateTranscoder;
import io.tierstream.compression.SequenceCompressor;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocolserver.dictionary.TemplateTrainer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Values that their writers have packed are stored plain. */
class PackedInputTest {
    private static final int PLAIN_SLOT = -1;
    private static final int PACKED_HEADER_BYTES = 5;

    @Property(tries = 20, seed = "1")
    void storesAnyMixOfPlainAndPackedValues(@ForAll long seed) {
        var random = new Random(seed);
        var generator = new JsonGenerator(random, random.nextBoolean() ? 0 : 0.02);
        SliceFixture fixture = SliceFixture.create(
                1 + random.nextInt(4000),
                index -> TelemetryGenerator.createKey(random.nextInt(30)),
                index -> generator.generateValue());
        Bytes[] dictionaries = {
            trainTemplates(generator), trainTemplates(generator), Bytes.ofUtf8("a dictionary of zstd")
        };
        int firstSlot = random.nextBoolean() ? PLAIN_SLOT : 0;
        int endSlot = random.nextInt(1, 4);

        EncodedChunk chunk = SliceFixture.writeInputs(
                StreamConfig.DEFAULT.withColumns(List.of(), random.nextBoolean() ? Storage.ROWS : Storage.COLUMNS),
                List.of(packValues(fixture, dictionaries, index -> random.nextInt(firstSlot, endSlot))));

        assertThat(SliceFixture.decodeEvents(chunk, 0)).isEqualTo(fixture.events());
        assertThat(chunk.slices().get(0).recordBytes())
                .isEqualTo(fixture.createInput().getRecordBytes());
    }

    @Example
    void dividesAnInputOfPackedValues() {
        var generator = new JsonGenerator(new Random(1), 0);
        SliceFixture fixture = SliceFixture.create(501, index -> null, index -> generator.generateValue());
        List<SliceInput> halves = packValues(fixture, new Bytes[] {trainTemplates(generator)}, index -> 0)
                .splitInHalves();

        EncodedChunk chunk = SliceFixture.writeInputs(StreamConfig.DEFAULT, halves);

        for (int index = 0; index < 2; index++) {
            List<StoredEvent> events = fixture.events().subList(250 * index, 250 + 251 * index);
            assertThat(SliceFixture.decodeEvents(chunk, index)).isEqualTo(events);
            assertThat(chunk.slices().get(index).recordBytes())
                    .isEqualTo(events.stream()
                            .mapToInt(event -> event.encodeRecord().length)
                            .sum());
        }
    }

    /** A container validates only the header, so a frame may be undecodable, or decode to fields that no encoder writes. */
    @Property(tries = 40, seed = "3")
    void storesWhatATailReaderGetsForAnyFrameAndDictionary(@ForAll long seed) {
        var random = new Random(seed);
        var generator = new JsonGenerator(random, 0.02);
        Bytes dictionary = trainTemplates(generator);
        Bytes[] dictionaries = {
            dictionary, Bytes.wrap(replaceBytes(random, dictionary.getArray().clone(), 0))
        };
        int endSlot = random.nextInt(1, 3);
        SliceFixture fixture = SliceFixture.create(
                1 + random.nextInt(600),
                index -> TelemetryGenerator.createKey(random.nextInt(30)),
                index -> generator.generateValue());
        List<Bytes> tailValues = new ArrayList<>();
        SliceInput input = createPackedInput(fixture, dictionaries, index -> {
            byte[] packed = PackedValue.packValue(
                    dictionary, fixture.events().get(index).value().getArray());
            ByteBuf buffer = Unpooled.wrappedBuffer(replaceBytes(random, packed, PACKED_HEADER_BYTES));
            int slot = random.nextInt(endSlot);
            PackedValue.setSlot(buffer, 0, slot);
            try (var decompressor = PackedValue.openDecompressor()) {
                tailValues.add(Bytes.wrap(decompressor.copyValue(dictionaries[slot], buffer, 0)));
            }
            return packed;
        });

        EncodedChunk chunk = SliceFixture.writeInputs(
                StreamConfig.DEFAULT.withColumns(List.of(), random.nextBoolean() ? Storage.ROWS : Storage.COLUMNS),
                List.of(input));

        assertThat(SliceFixture.decodeEvents(chunk, 0))
                .extracting(StoredEvent::value)
                .isEqualTo(tailValues);
    }

    @Property(tries = 20, seed = "2")
    void makesValidFramesOfSeveralBlocksFromTemplateFrames(@ForAll long seed) {
        var random = new Random(seed);
        var generator = new JsonGenerator(random, 0);
        Bytes[] dictionaries = {trainTemplates(generator), trainTemplates(generator)};
        SliceFixture fixture =
                SliceFixture.create(1 + random.nextInt(1500), index -> null, index -> generator.generateValue());
        ByteBuf expected = Unpooled.buffer();
        fixture.events().forEach(event -> expected.writeBytes(event.value().getArray()));
        int length = expected.writerIndex();
        byte[] frame = new byte[(int) Zstd.compressBound(length)];

        try (var values = new EventValues();
                var pageCompressor = new PageCompressor();
                var compressor = new SequenceCompressor()) {
            new SortedRows(values, pageCompressor).loadSlice(packValues(fixture, dictionaries, index -> index / 7 % 2));
            PageSequences sequences = new PagePayload(values, 0, values.getRowCount(), length)
                    .transcodeValues(Unpooled.buffer(), new TemplateTranscoder());
            assertThat(sequences).isNotNull();
            frame = Arrays.copyOf(frame, sequences.compressTo(compressor, frame));
        }

        assertThat(Zstd.decompress(frame, length)).isEqualTo(ByteBufUtil.getBytes(expected));
    }

    @Example
    void storesPackedTelemetryInNoMoreBytesThanPlainTelemetry() {
        var generator = new TelemetryGenerator(100);
        SliceFixture fixture = SliceFixture.create(
                5000,
                index -> TelemetryGenerator.createKey(index % 100),
                index -> generator.generateStatusReport(index % 100));
        List<byte[]> samples = fixture.events().stream()
                .limit(256)
                .map(event -> event.value().getArray())
                .toList();
        Bytes[] dictionaries = {TemplateTrainer.trainTemplates(samples, PackedValue.MAX_DICTIONARY_BYTES)};

        EncodedChunk chunk =
                SliceFixture.writeInputs(StreamConfig.DEFAULT, List.of(packValues(fixture, dictionaries, index -> 0)));

        assertThat(SliceFixture.decodeEvents(chunk, 0)).isEqualTo(fixture.events());
        assertThat(chunk.content().readableBytes())
                .isLessThanOrEqualTo(
                        SliceFixture.writeChunk(List.of(fixture)).content().readableBytes());
    }

    private static Bytes trainTemplates(JsonGenerator generator) {
        return TemplateTrainer.trainTemplates(
                Stream.generate(generator::generateValue)
                        .limit(400)
                        .map(Bytes::getArray)
                        .toList(),
                PackedValue.MAX_DICTIONARY_BYTES);
    }

    /** Replaces up to three bytes of {@code bytes} from {@code startIndex} on, and returns the array. */
    private static byte[] replaceBytes(Random random, byte[] bytes, int startIndex) {
        for (int count = random.nextInt(4); count > 0; count--) {
            bytes[random.nextInt(startIndex, bytes.length)] = (byte) random.nextInt();
        }
        return bytes;
    }

    /** Packs each value with the dictionary in the slot that {@code slots} gives for its event's index. */
    private static SliceInput packValues(SliceFixture fixture, Bytes[] dictionaries, IntUnaryOperator slots) {
        return createPackedInput(fixture, dictionaries, index -> {
            int slot = slots.applyAsInt(index);
            if (slot == PLAIN_SLOT) {
                return null;
            }
            byte[] packed = PackedValue.packValue(
                    dictionaries[slot], fixture.events().get(index).value().getArray());
            PackedValue.setSlot(Unpooled.wrappedBuffer(packed), 0, slot);
            return packed;
        });
    }

    /** Makes a block of each event. {@code packedValues} gives the packed value for an event's index, or null for a plain one. */
    private static SliceInput createPackedInput(
            SliceFixture fixture, Bytes[] dictionaries, IntFunction<byte[]> packedValues) {
        ByteBuf blocks = Unpooled.buffer();
        for (int index = 0; index < fixture.events().size(); index++) {
            StoredEvent event = fixture.events().get(index);
            byte[] record = event.encodeRecord();
            byte[] packed = packedValues.apply(index);
            if (packed != null) {
                record = EventRecord.encode(
                        event.key() == null ? null : event.key().getArray(),
                        packed,
                        event.eventTimeMicros(),
                        List.of());
                EventRecord.markValuePacked(record);
            }
            EventBlock.writeHeader(
                    blocks, record.length, 1, fixture.segmentId(), event.offset(), event.appendTimeMicros(), 0, 0);
            blocks.writeBytes(record);
        }
        var input = new SliceInput(fixture.streamName(), fixture.segmentId());
        var scanner = new BlockScanner(segmentId -> input);
        scanner.addBlocks(blocks, 0, blocks.writerIndex(), dictionaries);
        scanner.flush();
        return input;
    }
}
