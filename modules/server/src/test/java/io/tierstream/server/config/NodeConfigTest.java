package io.tierstream.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
    private static final Path DOCUMENTATION = Path.of("../../docs/configuration.md");
    private static final String MINIMAL_FILE = """
            node.id=2
            controller.voters=1@a:7400:7401, 2@b:7410:7411, 3@c:7420:7421
            data.directory=data
            object-store.endpoint=http://127.0.0.1:9000
            object-store.bucket=bucket
            object-store.access-key-id=id
            object-store.secret-access-key=secret
            """;

    @TempDir
    Path directory;

    @Test
    void voterTakesItsAddressAndRoleFromTheVoterList() throws IOException {
        NodeConfig config = loadConfig(MINIMAL_FILE);

        assertThat(config.getAdvertisedAddress()).isEqualTo(new Address("b", 7410));
        assertThat(config.getValue(Settings.LISTEN_HOST)).isEqualTo("127.0.0.1");
        assertThat(config.getValue(Settings.ROLES)).containsExactly(Role.values());
        assertThat(config.getValue(Settings.ZONE)).isEqualTo("node-2");
        assertThat(config.getValue(Settings.MEMORY_BUDGET)).isEqualTo(4L << 30);
    }

    @Test
    void lastOverrideReplacesTheFileAndAnEmptyOneSelectsTheDefault() throws IOException {
        NodeConfig config =
                loadConfig(MINIMAL_FILE + "node.zone=east", "node.id=5", "node.id=4", "node.zone=", "listen.port=9000");

        assertThat(config.getAdvertisedAddress()).isEqualTo(new Address("127.0.0.1", 9000));
        assertThat(config.getValue(Settings.ROLES)).containsExactly(Role.JOURNAL, Role.STORE);
        assertThat(config.getValue(Settings.ZONE)).isEqualTo("node-4");
    }

    @Test
    void environmentReplacesTheFileAndAnOverrideReplacesTheEnvironment() throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), MINIMAL_FILE + "node.zone=file");
        Map<String, String> environment = Map.of(
                "TIERSTREAM_SET_NODE_ZONE", "environment",
                "TIERSTREAM_SET_OBJECT_STORE_BUCKET", " other ",
                "TIERSTREAM_ENDPOINTS", "a:7400");

        NodeConfig config = NodeConfig.load(file, environment, List.of("node.zone=flag"));

        assertThat(config.getValue(Settings.ZONE)).isEqualTo("flag");
        assertThat(config.getValue(Settings.OBJECT_STORE_BUCKET)).hasValue("other");
    }

    @Test
    void refusesAnUnknownVariableWithoutItsValue() {
        assertThatThrownBy(() -> NodeConfig.load(null, Map.of("TIERSTREAM_SET_SECRET_KEY", "hunter2"), List.of()))
                .hasMessageContaining("TIERSTREAM_SET_SECRET_KEY names no setting")
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void readsAFileAsEditorsSaveIt() throws IOException {
        String text = "\uFEFF" + MINIMAL_FILE.replace("\n", "  \r\n\r\n") + "# comment\r\nJournal.Direct-IO = FALSE";

        NodeConfig config = loadConfig(text);

        assertThat(config.getValue(Settings.NODE_ID)).isEqualTo(2);
        assertThat(config.getValue(Settings.OBJECT_STORE_BUCKET)).hasValue("bucket");
        assertThat(config.getValue(Settings.DIRECT_IO)).isFalse();
    }

    @Test
    void nodeWithoutTheStoreRoleNeedsNoObjectStore() throws IOException {
        NodeConfig config = loadConfig(MINIMAL_FILE, "node.roles=Controller", "object-store.bucket=");

        assertThat(config.getValue(Settings.ROLES)).containsExactly(Role.CONTROLLER);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            journal.size=1GiB                          | setting 'journal.size' is unknown
            journal.capacity                           | override 'journal.capacity' does not have the form KEY=VALUE
            journal.capacity=1KiB                      | journal.capacity: '1KiB' is outside the range [
            journal.capacity=large                     | journal.capacity: 'large' is not a size
            journal.replication-factor=2               | journal.replication-factor: '2' is not one of 1, 3, 5
            node.id=                                   | node.id: a value is required
            node.id=one                                | node.id: 'one' is not a 32-bit integer
            node.roles=store,broker                    | node.roles: 'broker' is not one of
            node.roles=store                           | node.roles must include controller
            listen.port=7000                           | address=b:7000, but controller.voters lists 2@b:7410:7411
            controller.voters=2@b:7410                 | controller.voters: '2@b:7410' does not have the form
            controller.voters=2@b:7410:7411,2@c:74:75  | repeats a node id
            controller.voters=2@0.0.0.0:7410:7411      | advertised.host: '0.0.0.0'
            object-store.endpoint=localhost:9000       | object-store.endpoint: 'localhost:9000' is not a URL
            object-store.secret-access-key=            | object-store.secret-access-key: a value is required
            """)
    void refusesAnInvalidSettingByName(String override, String expectedMessage) {
        assertThatThrownBy(() -> loadConfig(MINIMAL_FILE, override))
                .isInstanceOf(TierstreamException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void namesAFileThatIsAbsentOrNotUtf8() throws IOException {
        Path file = directory.resolve("node.properties");
        assertThatThrownBy(() -> NodeConfig.load(file, Map.of(), List.of()))
                .hasMessageContainingAll(file.toString(), "not exist");

        Files.writeString(file, MINIMAL_FILE, StandardCharsets.UTF_16);
        assertThatThrownBy(() -> NodeConfig.load(file, Map.of(), List.of()))
                .hasMessageContainingAll(file.toString(), "UTF-8");
    }

    @Test
    void documentationHasExactlyTheRowsOfTheSettingsTable() throws IOException {
        assertThat(Files.readString(DOCUMENTATION)).contains(Settings.formatReference() + "\n");
    }

    @Test
    void documentedExampleIsValid() throws IOException {
        String example =
                Files.readString(DOCUMENTATION).split("```properties\n")[1].split("```")[0];

        assertThat(loadConfig(example).findVoter()).isPresent();
        assertThat(Path.of("../../packaging/node.properties")).content().endsWith(example);
    }

    private NodeConfig loadConfig(String text, String... overrides) throws IOException {
        return NodeConfig.load(
                Files.writeString(directory.resolve("node.properties"), text), Map.of(), List.of(overrides));
    }
}
