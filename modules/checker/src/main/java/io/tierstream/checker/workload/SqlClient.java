package io.tierstream.checker.workload;

import io.tierstream.checker.cluster.LocalCluster;
import io.tierstream.checker.history.Delivery;
import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.Position;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.Selection;
import io.tierstream.client.Admin;
import io.tierstream.client.EventWriter;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Flushes a stream, and queries its SQL view with DuckDB, which reads the bucket's files without any node. */
final class SqlClient {
    /** The index of an event, which its value has. */
    static final DeclaredColumn INDEX_COLUMN = DeclaredColumn.parseDeclaration("key_index:long=/i");

    private static final String COLUMNS = """
            decode(key), value_bytes, segment_id, event_offset, epoch_us(append_time), epoch_us(event_time),
                headers[1].name, decode(headers[1].value), decode_status.key_index, key_index""";

    private SqlClient() {}

    static void queryAfterFlush(ClientContext context, Path objectDirectory) {
        long flushMicros = RunClock.getMicros();
        Admin admin = context.client().getAdmin();
        admin.flushStream(context.getStreamName());
        RunClock.sleepMillis(context.random().nextInt(3_000));
        Selection selection = Selection.ALL
                .withKeys(
                        context.random().nextInt(4) == 0 ? "" : EventSource.chooseRegionPrefix(context.random()), false)
                .withTimes(flushMicros - 30_000_000, Long.MAX_VALUE);
        long requestMicros = RunClock.getMicros();
        String view = admin.createSqlView(
                context.getStreamName(),
                Bytes.ofUtf8(selection.keyText()),
                RunClock.toInstant(selection.fromMicros()),
                null,
                objectDirectory + "/");
        Interval listing = RunClock.getIntervalSince(requestMicros);
        try (var connection = DriverManager.getConnection("jdbc:duckdb:");
                var statement = connection.createStatement()) {
            statement.execute("SET threads = 1; SET autoinstall_known_extensions = false");
            statement.execute(view);
            try (ResultSet rows = statement.executeQuery("SELECT %s FROM \"%s\" ORDER BY segment_id, event_offset"
                    .formatted(COLUMNS, context.getStreamName()))) {
                ReadHistory read =
                        context.stream().addRead(context.name(), ReadHistory.Kind.KEY_ORDERED, selection, listing);
                while (rows.next()) {
                    Delivery delivery = decodeRow(context.getStreamName(), rows);
                    read.recordDelivery(delivery, listing);
                    checkIndexColumn(context, rows, delivery);
                }
                read.recordEnd(new Interval(flushMicros, listing.responseMicros()));
            }
        } catch (SQLException exception) {
            boolean mayBeDeleted = RunClock.getMicrosAfter(LocalCluster.DELETION_DELAY.negated()) > requestMicros;
            throw new RequestException("SQL_ERROR", mayBeDeleted, exception.toString());
        }
    }

    /** A row that awaits the compaction of a shared chunk has no status. */
    private static void checkIndexColumn(ClientContext context, ResultSet row, Delivery delivery) throws SQLException {
        byte[] value = row.getBytes(2);
        String expected =
                value == null ? "absent null" : value.length == 0 ? "invalid_json null" : "ok " + delivery.index();
        String actual = row.getString(9) + " " + row.getString(10);
        if (row.getString(9) != null && !actual.equals(expected)) {
            context.history().recordObservation(Promise.SAME_BYTES, "declared column of " + delivery, expected, actual);
        }
    }

    private static Delivery decodeRow(String streamName, ResultSet row) throws SQLException {
        var metadata = new EventCodec.Metadata(
                row.getObject(6) == null ? EventWriter.NO_EVENT_TIME : row.getLong(6),
                row.getString(7) == null ? List.of() : List.of(Map.entry(row.getString(7), row.getString(8))));
        return EventCodec.decodeDelivery(
                streamName,
                Objects.requireNonNullElse(row.getString(1), EventCodec.NULL_TEXT),
                row.getBytes(2),
                metadata,
                new Position.Native(row.getLong(3), row.getLong(4), row.getLong(5)));
    }
}
