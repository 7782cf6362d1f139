package io.tierstream.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link Storage#COLUMNS} stores fewer bytes, from which a reader gets the same events. */
class ColumnStorageTest {
    private static final StreamConfig CONFIG = StreamConfig.DEFAULT.withColumns(List.of(), Storage.COLUMNS);

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.01, 0.3})
    void rebuildsAwkwardNumbersBetweenValuesThatAreNotJson(double awkwardProbability) {
        var generator = new JsonGenerator(random, awkwardProbability);
        List<Bytes> keys = Stream.of(null, Bytes.EMPTY, Bytes.ofUtf8("a"), Bytes.ofUtf8("b"))
                .toList();
        List<SliceFixture> fixtures = IntStream.of(40_000, 1000, 10)
                .mapToObj(count -> SliceFixture.create(
                        count, index -> keys.get(random.nextInt(keys.size())), index -> switch (random.nextInt(100)) {
                            case 0 -> null;
                            case 1 -> SliceFixture.generateBytes(random, random.nextInt(30), 256);
                            case 2 -> Bytes.ofUtf8("{\"long\":\"" + "x".repeat(random.nextInt(20_000)) + "\"}");
                            default -> generator.generateValue();
                        }))
                .toList();

        EncodedChunk chunk = SliceFixture.writeChunk(CONFIG, fixtures);

        for (int index = 0; index < fixtures.size(); index++) {
            assertThat(SliceFixture.decodeEvents(chunk, index))
                    .isEqualTo(fixtures.get(index).events());
        }
        for (KeyRange range : List.of(
                new KeyRange(Bytes.EMPTY, Bytes.ofUtf8("a")),
                KeyRange.ofKey(Bytes.ofUtf8("a")),
                KeyRange.ofKey(Bytes.ofUtf8("aa")),
                new KeyRange(Bytes.ofUtf8("b"), null))) {
            DecodedSlice selected =
                    SliceReader.decodeSlice(chunk.slices().get(0), SliceFixture.getSliceBytes(chunk, 0), range);
            assertThat(StoredEvent.copyEvents(selected))
                    .isEqualTo(fixtures.get(0).events().stream()
                            .filter(event -> range.contains(event.key() == null ? Bytes.EMPTY : event.key()))
                            .toList());
        }
        assertThat(getVersion(chunk, 0)).isEqualTo(ChunkFormat.SHREDDED_VERSION);
        assertThat(getVersion(chunk, 2)).isEqualTo(ChunkFormat.VERSION);
    }

    @Test
    void storesTelemetryInTwoThirdsOfTheBytesOfRows() {
        List<SliceFixture> fixtures = List.of(createTelemetry(4000));

        assertThat(SliceFixture.writeChunk(CONFIG, fixtures).content().readableBytes())
                .isLessThan(SliceFixture.writeChunk(fixtures).content().readableBytes() * 65 / 100);
    }

    @Test
    void keepsRowsThatAreSmallerThanTheirColumns() {
        // Three members repeat one random number, which only a match finder notices.
        List<SliceFixture> fixtures = List.of(SliceFixture.create(
                3000,
                index -> null,
                index -> Bytes.ofUtf8("{\"a\":\"%1$s\",\"b\":\"%1$s\",\"c\":\"%1$s\"}"
                        .formatted(HexFormat.of()
                                .formatHex(SliceFixture.generateBytes(random, 24, 256)
                                        .getArray())))));

        assertThat(SliceFixture.writeChunk(CONFIG, fixtures).content())
                .isEqualTo(SliceFixture.writeChunk(fixtures).content());
    }

    @Test
    void showsSqlTheDeclaredColumnsAndOnlyTheValuesThatItDoesNotRebuild(@TempDir Path directory) throws Exception {
        var generator = new TelemetryGenerator(10);
        SliceFixture fixture = SliceFixture.create(
                1000,
                index -> TelemetryGenerator.createKey(index % 10),
                index -> index == 500 ? Bytes.ofUtf8("text") : generator.generateStatusReport(index % 10));
        StreamConfig config =
                CONFIG.withColumns(List.of(DeclaredColumn.parseDeclaration("truck:long=/truck")), Storage.COLUMNS);
        EncodedChunk chunk = SliceFixture.writeChunk(config, List.of(fixture));
        Path file = Files.write(directory.resolve("chunk.parquet"), ByteBufUtil.getBytes(chunk.content()));

        try (var duckDb = new DuckDb()) {
            assertThat(duckDb.queryStrings(
                            "SELECT concat_ws(' ', decode_status.truck, count(*), sum(truck), max(decode(value))) FROM '%s' GROUP BY decode_status.truck"
                                    .formatted(file)))
                    .containsExactlyInAnyOrder("ok 999 4500", "invalid_json 1 text");
        }
        assertThat(SliceFixture.decodeEvents(chunk, 0)).isEqualTo(fixture.events());
    }

    @Test
    void reportsMalformedSectionWithAValidChecksumOnlyAsCorruption() {
        EncodedChunk chunk = SliceFixture.writeChunk(CONFIG, List.of(createTelemetry(400)));
        assertThat(getVersion(chunk, 0)).isEqualTo(ChunkFormat.SHREDDED_VERSION);
        int errorCount = 0;
        for (int trial = 0; trial < 1000; trial++) {
            ByteBuf bytes = SliceFixture.getSliceBytes(chunk, 0).copy();
            bytes.setByte(random.nextInt(bytes.readableBytes()), random.nextInt());
            Slice slice =
                    chunk.slices().get(0).withByteRange(0, bytes.readableBytes(), Checksums.computeChecksum(bytes));
            try {
                SliceReader.decodeSlice(slice, bytes);
            } catch (TierstreamException exception) {
                assertThat(exception.getCode()).isEqualTo(ErrorCode.DATA_CORRUPT);
                errorCount++;
            }
        }
        assertThat(errorCount).isPositive();
    }

    private static SliceFixture createTelemetry(int eventCount) {
        var generator = new TelemetryGenerator(10);
        return SliceFixture.create(
                eventCount,
                index -> TelemetryGenerator.createKey(index % 10),
                index -> generator.generateStatusReport(index % 10));
    }

    private static int getVersion(EncodedChunk chunk, int sliceIndex) {
        return SliceFixture.getSliceBytes(chunk, sliceIndex).getByte(3);
    }
}
