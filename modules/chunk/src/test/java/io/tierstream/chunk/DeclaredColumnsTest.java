package io.tierstream.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DuckDB reads the declared columns of chunks. */
class DeclaredColumnsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            boolean=/a   | {"a":false}                            | ok false
            boolean=/a   | {"a":"true"}                           | wrong_type
            long=/a      | {"a":-9223372036854775808}             | ok -9223372036854775808
            long=/a      | {"a":9223372036854775808}              | wrong_type
            long=/a      | {"a":1.20e1}                           | ok 12
            long=/a      | {"a":1.5}                              | wrong_type
            long=/a      | {"a":1e99999999999}                    | wrong_type
            long=/a      | {"a":null}                             | null
            long=/a      | {"a":{"a":1}}                          | wrong_type
            long=/a/b    | {"a":1,"b":2}                          | absent
            long=/a/b    | {"a":{"b":1},"a":{}}                   | absent
            long=/a/1/b  | {"a":[{"b":1}, {"c":[2], "b":3}]}      | ok 3
            long=/a~1b   | {"a\\/b":4}                            | ok 4
            long=/a      | {"a":1,"b":                            | invalid_json
            long=/a/5    | {"a":[1                                | invalid_json
            long=/a      | {"a":1} {}                             | invalid_json
            long=/a      | ``                                     | invalid_json
            long=/a      |                                        | absent
            double=/a    | {"a":3}                                | ok 3.0
            double=/a    | {"a":-0.25}                            | ok -0.25
            double=/a    | {"a":1e999}                            | wrong_type
            string=/a    | {"a":"gr\\u00f6ße \\"1\\""}            | ok größe "1"
            string=/a    | {"a":"\\ud800"}                        | wrong_type
            string=/a    | {"a":1}                                | wrong_type
            timestamp=/a | {"a":"2027-01-15T10:00:00.1234567+02:00"} | ok 1800000000123456
            timestamp=/a | {"a":"2027-01-15 10:00+0200"}          | ok 1800000000000000
            timestamp=/a | {"a":"2027-01-15t08:00:00z"}           | ok 1800000000000000
            timestamp=/a | {"a":"2027-01-15T08:00:00"}            | wrong_type
            timestamp=/a | {"a":"2027-02-30T08:00:00Z"}           | wrong_type
            timestamp=/a | {"a":1800000000.5}                     | ok 1800000000500000
            timestamp=/a | {"a":1800000000123}                    | ok 1800000000123000
            timestamp=/a | {"a":1800000000123456}                 | ok 1800000000123456
            timestamp=/a | {"a":1800000000123456789}              | ok 1800000000123456
            timestamp=/a | {"a":1e-999999999}                     | wrong_type
            """)
    void convertsFieldOrRecordsWhyItIsNull(String declaration, String value, String expected) throws Exception {
        SliceFixture fixture =
                SliceFixture.create(1, index -> null, index -> value == null ? null : Bytes.ofUtf8(value));
        EncodedChunk chunk = SliceFixture.writeChunk(declareColumns("c:" + declaration), List.of(fixture));

        String column = declaration.startsWith("timestamp") ? "epoch_us(c)" : "c";
        assertThat(queryChunk(chunk, "SELECT concat_ws(' ', decode_status.c, " + column + ") FROM %s"))
                .containsExactly(expected);
    }

    @Test
    void agreesWithDuckDbsJsonFunctionsOverManyPagesAndUnderFilters() throws Exception {
        var random = new Random(1);
        List<SliceFixture> fixtures = IntStream.of(70_000, 500, 1)
                .mapToObj(count -> SliceFixture.create(
                        count, TelemetryGenerator::createKey, index -> generateValue(random, count)))
                .toList();
        EncodedChunk chunk = SliceFixture.writeChunk(
                declareColumns("b:boolean=/b", "l:long=/l", "d:double=/d", "r:double=/r", "s:string=/s", "u:string=/u"),
                fixtures);

        for (int index = 0; index < fixtures.size(); index++) {
            assertThat(SliceFixture.decodeEvents(chunk, index))
                    .isEqualTo(fixtures.get(index).events());
        }
        for (String filter : List.of(
                "b::BOOLEAN",
                "l::BIGINT < -900",
                "d::DOUBLE > 0",
                "r::DOUBLE <= 0",
                "s::VARCHAR = 's3'",
                "u::VARCHAR > 'x5'")) {
            String name = filter.substring(0, 1);
            String field = "(decode(value)->>'" + name + "')";
            String select = "SELECT event_offset || ' ' || ";
            String cast = filter.split(" ", -1)[0].substring(1);
            assertThat(queryChunk(chunk, select + name + " FROM %s WHERE " + filter))
                    .isNotEmpty()
                    .isEqualTo(
                            queryChunk(chunk, select + field + cast + " FROM %s WHERE " + field + filter.substring(1)));
        }
    }

    @Test
    void combinesStatisticsOfSlicesAndDeclaresFieldIds() throws Exception {
        List<SliceFixture> fixtures = Stream.of("{\"d\":-1.5}", "{\"d\":-2.5}", "{}", "{\"d\":0}")
                .map(value -> SliceFixture.create(2, index -> null, index -> Bytes.ofUtf8(value)))
                .toList();
        EncodedChunk chunk = SliceFixture.writeChunk(declareColumns("s:string=/s", "d:double=/d"), fixtures);

        assertThat(ChunkMetadata.decodeFooter("chunk", chunk.content()).listDeclaredColumns())
                .containsExactly(
                        new ColumnStatistics(100, 8, null),
                        new ColumnStatistics(102, 2, new ChunkMetadata.Bounds<>(encodeDouble(-2.5), encodeDouble(0))));
        assertThat(queryChunk(chunk, "SELECT name || field_id FROM parquet_schema(%s) WHERE field_id IS NOT NULL"))
                .containsExactly(
                        "stream11",
                        "segment_id6",
                        "event_offset7",
                        "key1",
                        "append_time4",
                        "event_time5",
                        "headers3",
                        "element8",
                        "name9",
                        "value10",
                        "value2",
                        "s100",
                        "d102",
                        "decode_status12",
                        "s101",
                        "d103");
    }

    @Test
    void concatenatesOnlyChunksWithEqualColumns() {
        List<SliceFixture> fixtures = List.of(SliceFixture.create(1, index -> null, index -> Bytes.ofUtf8("{}")));
        EncodedChunk typed = SliceFixture.writeChunk(declareColumns("a:long=/a"), fixtures);
        EncodedChunk plain = SliceFixture.writeChunk(fixtures);
        var concatenation = new ChunkConcatenation("merged");

        assertThat(concatenation.addChunk(typed.slices(), typed.content())).isNotNull();
        assertThat(concatenation.addChunk(plain.slices(), plain.content())).isNull();
        assertThat(concatenation.addChunk(typed.slices(), typed.content())).isNotNull();
        assertThat(concatenation.getSlices()).hasSize(2);
    }

    /** Each member is absent from a tenth of the values. {@code d} and {@code s} repeat, and {@code r} and {@code u} do not. */
    private static Bytes generateValue(Random random, int maxLong) {
        return Bytes.ofUtf8(Stream.of(
                        "\"b\":" + random.nextBoolean(),
                        "\"l\":" + random.nextInt(-maxLong, maxLong),
                        "\"d\":" + random.nextInt(-50, 50) / 10.0,
                        "\"r\":" + random.nextGaussian(),
                        "\"s\":\"s" + random.nextInt(5) + "\"",
                        "\"u\":\"" + "x".repeat(random.nextInt(80)) + random.nextInt() + "\"")
                .filter(member -> random.nextInt(10) > 0)
                .collect(Collectors.joining(",", "{", "}")));
    }

    private static Bytes encodeDouble(double value) {
        return Bytes.wrap(ColumnStatistics.encodeLong(Double.doubleToLongBits(value)));
    }

    private static StreamConfig declareColumns(String... declarations) {
        return StreamConfig.DEFAULT.withColumns(
                Stream.of(declarations).map(DeclaredColumn::parseDeclaration).toList(), Storage.ROWS);
    }

    /** {@code query} has a placeholder for the file. */
    private List<String> queryChunk(EncodedChunk chunk, String query) throws Exception {
        Path file = Files.write(directory.resolve("chunk.parquet"), ByteBufUtil.getBytes(chunk.content()));
        try (var duckDb = new DuckDb()) {
            return duckDb.queryStrings(query.formatted("'" + file + "'"));
        }
    }
}
