package io.tierstream.chunk;

import static io.tierstream.chunk.SliceFixture.generateBytes;
import static io.tierstream.protocol.event.EventRecord.NO_EVENT_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.tierstream.chunk.StoredEvent.StoredHeader;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An independent Parquet reader sees the same events, in (key, offset) order within each row group without a key dictionary. */
class DuckDbTest {
    private static final String SELECT_ROWS = """
            SELECT stream, segment_id, event_offset, epoch_us(append_time), hex(key), hex(value), epoch_us(event_time),
                array_to_string([h.name || '=' || coalesce(hex(h.value), 'null') FOR h IN headers], ';')
            FROM events WHERE\s""";
    private static final Comparator<StoredEvent> ROW_ORDER = Comparator.comparing(
                    StoredEvent::key, Comparator.nullsFirst(Comparator.<Bytes>naturalOrder()))
            .thenComparingLong(StoredEvent::offset);

    private record Row(String stream, long segmentId, StoredEvent event) {}

    private final Random random = new Random(1);
    private final List<Row> rows = new ArrayList<>();
    private DuckDb duckDb;
    private Path file;

    @BeforeEach
    void openDatabase(@TempDir Path directory) throws SQLException {
        duckDb = new DuckDb();
        file = directory.resolve("chunk.parquet");
    }

    @AfterEach
    void closeDatabase() throws SQLException {
        duckDb.close();
    }

    @Test
    void readsEqualRowsFromGeneratedSlices() throws Exception {
        storeChunk(generateSlices(200, 600));

        assertRowsMatch("true", row -> true);
    }

    @Test
    void readsColumnsOfManyPagesAndValuesOfMaximumSize() throws Exception {
        storeChunk(List.of(
                SliceFixture.create(
                        80_000,
                        index -> index % 2 == 0 ? null : Bytes.ofUtf8("key-" + index % 999),
                        index -> index % 7 == 0 ? null : generateBytes(random, index % 40, index % 2 == 0 ? 256 : 2)),
                SliceFixture.create(2, index -> null, index -> generateBytes(random, Limits.MAX_EVENT_BYTES, 256))));

        assertRowsMatch("true", row -> true);
    }

    @Test
    void readsAndFiltersSmallIncompressibleValuesInAppendOrder() throws Exception {
        storeChunk(List.of(SliceFixture.create(
                40_001, index -> Bytes.ofUtf8("key-" + random.nextInt(777)), index -> generateBytes(random, 20, 256))));

        assertThat(queryKeyEncodings()).singleElement().asString().contains("RLE_DICTIONARY");
        assertRowsMatch("true", row -> true);
        for (String key : List.of("key-0", "key-5", "key-99")) {
            assertRowsMatch(
                    "key = '%s'::BLOB".formatted(key), row -> Bytes.ofUtf8(key).equals(row.event.key()));
        }
    }

    @Test
    void losesNoRowToFiltersThatUseStatistics() throws Exception {
        storeChunk(generateSlices(60, 50));

        assertRowsMatch("key IS NULL", row -> row.event.key() == null);
        assertRowsMatch("event_time IS NULL", row -> row.event.eventTimeMicros() == NO_EVENT_TIME);
        assertRowsMatch("event_time IS NOT NULL", row -> row.event.eventTimeMicros() != NO_EVENT_TIME);
        assertRowsMatch("headers IS NULL", row -> row.event.headers().isEmpty());
        for (int trial = 0; trial < 25; trial++) {
            Row sample = rows.get(random.nextInt(rows.size()));
            StoredEvent event = sample.event;
            assertRowsMatch("stream = '%s'".formatted(sample.stream), row -> row.stream.equals(sample.stream));
            assertRowsMatch("segment_id = " + sample.segmentId, row -> row.segmentId == sample.segmentId);
            assertRowsMatch("event_offset = " + event.offset(), row -> row.event.offset() == event.offset());
            assertRowsMatch(
                    "append_time >= make_timestamptz(%d::BIGINT)".formatted(event.appendTimeMicros()),
                    row -> row.event.appendTimeMicros() >= event.appendTimeMicros());
            if (event.eventTimeMicros() != NO_EVENT_TIME) {
                assertRowsMatch(
                        "event_time = make_timestamptz((%d)::BIGINT)".formatted(event.eventTimeMicros()),
                        row -> row.event.eventTimeMicros() == event.eventTimeMicros());
            }
            if (event.key() != null) {
                String key = "unhex('%s')"
                        .formatted(HexFormat.of().formatHex(event.key().getArray()));
                assertRowsMatch("key = " + key, row -> event.key().equals(row.event.key()));
                assertRowsMatch(
                        "key > " + key,
                        row -> row.event.key() != null && row.event.key().compareTo(event.key()) > 0);
            }
        }
    }

    @Test
    void readsSchemaStatisticsAndFormatVersion() throws Exception {
        storeChunk(List.of(SliceFixture.create(3, index -> Bytes.ofUtf8("key-" + index), index -> Bytes.EMPTY)));

        assertThat(duckDb.queryStrings("SELECT column_name || ' ' || column_type FROM (DESCRIBE events)"))
                .containsExactly(
                        "stream VARCHAR",
                        "segment_id BIGINT",
                        "event_offset BIGINT",
                        "key BLOB",
                        "append_time TIMESTAMP WITH TIME ZONE",
                        "event_time TIMESTAMP WITH TIME ZONE",
                        "headers STRUCT(\"name\" VARCHAR, \"value\" BLOB)[]",
                        "value BLOB");
        assertThat(duckDb.queryStrings(
                        "SELECT path_in_schema || ' ' || stats_min_value || ' ' || stats_max_value FROM parquet_metadata('%s')"
                                .formatted(file)))
                .contains("stream fleet fleet", "segment_id 7 7", "event_offset 5000000 5000002", "key key-0 key-2");
        assertThat(duckDb.queryStrings(
                        "SELECT decode(key) || '=' || decode(value) FROM parquet_kv_metadata('%s')".formatted(file)))
                .containsExactly("tierstream.format.version=1");
    }

    @Test
    void selectsKeyPrefixAndDecodesText() throws Exception {
        storeChunk(List.of(SliceFixture.create(30, TelemetryGenerator::createKey, index -> Bytes.ofUtf8("v" + index))));

        assertThat(duckDb.queryStrings("""
                        SELECT decode(value) FROM events
                        WHERE key >= 'region-3/'::BLOB AND key < 'region-30'::BLOB
                        ORDER BY key, segment_id, event_offset""")).containsExactly("v3", "v13", "v23");
    }

    private List<SliceFixture> generateSlices(int sliceCount, int maxEventCount) {
        return IntStream.range(0, sliceCount)
                .mapToObj(index -> SliceFixture.generate(random, maxEventCount))
                .toList();
    }

    private void storeChunk(List<SliceFixture> fixtures) throws IOException, SQLException {
        Files.write(file, ByteBufUtil.getBytes(SliceFixture.writeChunk(fixtures).content()));
        List<String> keyEncodings = queryKeyEncodings();
        for (int index = 0; index < fixtures.size(); index++) {
            SliceFixture fixture = fixtures.get(index);
            fixture.events().stream()
                    .sorted(
                            keyEncodings.get(index).contains("DICTIONARY")
                                    ? Comparator.comparingLong(StoredEvent::offset)
                                    : ROW_ORDER)
                    .forEach(event -> rows.add(new Row(fixture.streamName(), fixture.segmentId(), event)));
        }
        try (Statement statement = duckDb.createStatement()) {
            statement.execute("CREATE VIEW events AS SELECT * FROM read_parquet('%s')".formatted(file));
        }
    }

    private List<String> queryKeyEncodings() throws SQLException {
        return duckDb.queryStrings(
                "SELECT encodings FROM parquet_metadata('%s') WHERE path_in_schema = 'key' ORDER BY row_group_id"
                        .formatted(file));
    }

    private void assertRowsMatch(String condition, Predicate<Row> predicate) throws SQLException {
        List<Row> actual = new ArrayList<>();
        try (Statement statement = duckDb.createStatement();
                ResultSet result = statement.executeQuery(SELECT_ROWS + condition)) {
            while (result.next()) {
                var event = new StoredEvent(
                        result.getLong(3),
                        result.getLong(4),
                        parseHex(result.getString(5)),
                        parseHex(result.getString(6)),
                        result.getObject(7) == null ? NO_EVENT_TIME : result.getLong(7),
                        parseHeaders(result.getString(8)));
                actual.add(new Row(result.getString(1), result.getLong(2), event));
            }
        }
        List<Row> expected = rows.stream().filter(predicate).toList();
        assertThat(actual.size()).as(condition).isEqualTo(expected.size());
        for (int index = 0; index < expected.size(); index++) {
            assertThat(actual.get(index)).as(condition).isEqualTo(expected.get(index));
        }
    }

    private static List<StoredHeader> parseHeaders(String text) {
        if (text == null) {
            return List.of();
        }
        return Arrays.stream(text.split(";"))
                .map(header -> header.split("=", -1))
                .map(parts -> new StoredHeader(parts[0], parts[1].equals("null") ? null : parseHex(parts[1])))
                .toList();
    }

    private static Bytes parseHex(String text) {
        return text == null ? null : Bytes.wrap(HexFormat.of().parseHex(text));
    }
}
