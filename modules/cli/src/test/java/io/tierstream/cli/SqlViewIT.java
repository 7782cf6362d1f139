package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The {@code value} column in the view of {@code stream sql}. */
@Timeout(180)
class SqlViewIT {
    private static TemporaryCluster temporaryCluster;
    private static LocalCluster cluster;
    private static CommandRunner commands;
    private static TierstreamClient client;

    @BeforeAll
    @Timeout(180)
    static void startCluster() throws IOException {
        temporaryCluster = TemporaryCluster.start(1, HistoryFixture.SETTINGS);
        cluster = temporaryCluster.getCluster();
        commands = new CommandRunner(cluster.getDirectory(), cluster.getEndpoints());
        client = TierstreamClient.connect(cluster.getEndpoints());
    }

    @AfterAll
    static void deleteCluster() {
        if (temporaryCluster != null) {
            client.close();
            temporaryCluster.close();
        }
    }

    @Test
    void filtersValuesAfterAKeyFilterInDuckDb151() throws IOException {
        List<String> states = List.of("idle", "moving", "alarm");
        client.getAdmin().createStream("fleet");
        try (EventWriter writer = client.createWriter("fleet")) {
            for (int index = 0; index < 5000; index++) {
                String value = "{\"index\":%d,\"state\":\"%s\"}".formatted(index, states.get(index % 3));
                var _ = writer.append("region-%d/truck-%d".formatted(index % 4, index % 37), value.getBytes(UTF_8));
            }
            var _ = writer.append("region-3/binary", new byte[] {'a', -1, 0});
        }
        client.getAdmin().flushStream("fleet");

        assertThat(
                        queryOldDuckDb(
                                "fleet",
                                "SELECT count(*) FROM fleet WHERE key = 'region-2/truck-7'::BLOB AND value LIKE '%alarm%'",
                                "SELECT value || ' ' || hex(value_bytes) FROM fleet WHERE key >= 'region-3'::BLOB AND value LIKE '%xFF%'"))
                .containsExactly("11", "a\\xFF\\x00 61FF00");
        assertThat(queryOldDuckDb(
                        "fleet --key-prefix region-2/",
                        "SELECT count(*) FROM fleet WHERE value LIKE '%alarm%'",
                        "SELECT count(*) FROM fleet WHERE (value->>'state') = 'alarm'"))
                .containsExactly("417", "417");
    }

    @Test
    void exposesDeclaredColumnsAndMarksRowsFromBeforeEach() throws IOException, SQLException {
        var history = new HistoryFixture(client, cluster);
        String expression =
                "concat_ws(' ', event_offset, speed, decode_status.speed, \"order\", decode_status.\"order\")";
        client.getAdmin().createStream("typed");
        List<String> updates = List.of("--column speed:double=/speed", "--column order:string=/id", "--storage rows");
        for (String update : updates) {
            try (EventWriter writer = client.createWriter("typed")) {
                var _ = writer.append("k", "{\"speed\":1.5,\"id\":7}".getBytes(UTF_8));
            }
            client.getAdmin().flushStream("typed");
            commands.runCommand("stream update typed " + update);
            assertThat(history.queryView(commands, "typed", "", "speed::VARCHAR")
                            .getFirst())
                    .isNull();
        }

        assertThat(history.queryView(commands, "typed", "", expression))
                .containsExactly("0", "1 1.5 ok", "2 1.5 ok wrong_type");
        assertThat(queryOldDuckDb(
                        "typed",
                        "SELECT count(*) FROM typed WHERE decode_status.speed = 'ok'",
                        "SELECT count(*) FROM typed WHERE decode_status.\"order\" <> 'ok'"))
                .containsExactly("2", "1");
    }

    @Test
    void decodesExactlyTheValuesThatAreUtf8() throws IOException, SQLException {
        List<byte[]> values = new ArrayList<>(List.of(new byte[0]));
        for (int firstByte = 0; firstByte <= 0xFF; firstByte++) {
            for (String secondByte : List.of("", "7F", "80", "8F", "90", "9F", "A0", "BF", "C0")) {
                for (String suffix : List.of("", "80", "BF", "C0", "80BF", "807F", "808080")) {
                    values.add(HexFormat.of().parseHex("%02X%s%s".formatted(firstByte, secondByte, suffix)));
                }
            }
        }
        client.getAdmin().createStream("boundaries");
        try (EventWriter writer = client.createWriter("boundaries")) {
            for (byte[] value : values) {
                var _ = writer.append("k", value);
            }
        }
        client.getAdmin().flushStream("boundaries");
        var history = new HistoryFixture(client, cluster);

        List<String> escapedValues = history.queryView(commands, "boundaries", "", "value_bytes::VARCHAR");
        List<String> expectedValues = new ArrayList<>();
        for (int index = 0; index < values.size(); index++) {
            String text = new String(values.get(index), UTF_8);
            boolean isUtf8 = Arrays.equals(text.getBytes(UTF_8), values.get(index));
            expectedValues.add(isUtf8 ? text : escapedValues.get(index));
        }
        assertThat(history.queryView(commands, "boundaries", "", "value")).isEqualTo(expectedValues);
    }

    /** Runs DuckDB 1.5.1 in another process, because this one has a later version, and returns one value for each query. */
    private static List<String> queryOldDuckDb(String viewArguments, String... queries) throws IOException {
        String view = commands.runCommand(
                        "stream sql " + viewArguments + " --object-store-dir " + cluster.getObjectStoreDirectory())
                .output();
        Stream<String> command = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                "target/duckdb-1.5.1/duckdb_jdbc-1.5.1.0.jar",
                "src/test/resources/DuckDbQueries.java",
                view);
        CommandRunner.Result result = CommandRunner.waitForResult(
                new ProcessBuilder(Stream.concat(command, Stream.of(queries)).toList()).start());
        assertThat(result.exitStatus()).as(result.errors()).isZero();
        return result.output().lines().toList();
    }
}
