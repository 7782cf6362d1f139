package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.controller.config.ControllerConfig.Voter;
import io.tierstream.controller.ratis.ChecksummedFile;
import io.tierstream.controller.state.MetadataFormat;
import io.tierstream.protocol.codec.VersionedCodec;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.TokenTable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    Path path;

    @Test
    void keepsTheClusterIdAcrossRestarts() throws IOException {
        Path absentPath = path.resolve("parent/node");
        try (var directory = DataDirectory.open(absentPath, 1)) {
            assertThat(directory.getClusterId()).isEmpty();
            directory.saveClusterId("a1b2");
        }

        try (var directory = DataDirectory.open(absentPath, 1)) {
            assertThat(directory.getClusterId()).isEqualTo("a1b2");
        }
    }

    @Test
    void keepsTheLatestVotersAcrossRestarts() throws IOException {
        List<Voter> voters = List.of(new Voter(4, Address.parse("[::1]:7400")), new Voter(10, Address.parse("b:7400")));
        try (var directory = DataDirectory.open(path, 1)) {
            directory.saveVoters(List.of(new Voter(2, Address.parse("a:7400"))));
            directory.saveVoters(voters);
        }

        try (var directory = DataDirectory.open(path, 1)) {
            assertThat(directory.getVoters()).isEqualTo(voters);
        }
    }

    @Test
    void ignoresATokenFileWithAnyFlippedBit() throws IOException {
        var copy = new TokenTableCopy("a1b2", TokenTable.INITIAL);
        try (var directory = DataDirectory.open(path, 1)) {
            new ChecksummedFile(path.resolve("tokens"))
                    .writeContent(new VersionedCodec(2).encode(TokenTableCopy.class, copy));
            assertThat(directory.loadLegacyTokenFile()).isEqualTo(copy);
            byte[] stored = Files.readAllBytes(path.resolve("tokens"));

            for (int bitIndex = 0; bitIndex < stored.length * Byte.SIZE; bitIndex++) {
                byte[] corrupted = stored.clone();
                corrupted[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
                Files.write(path.resolve("tokens"), corrupted);
                assertThat(directory.loadLegacyTokenFile()).isNull();
            }
        }
    }

    @Test
    void readsTokenFilesOfEarlierFormatsWithoutAChecksum() throws IOException {
        var copy = new TokenTableCopy("a1b2", TokenTable.INITIAL);
        byte[] stored = MetadataFormat.encode(TokenTableCopy.class, copy);
        try (var directory = DataDirectory.open(path, 1)) {
            Files.write(path.resolve("tokens"), stored);
            assertThat(directory.loadLegacyTokenFile()).isEqualTo(copy);
        }
    }

    @Test
    void refusesToDisableSecurityOnADirectoryOfAnEarlierFormatWithATokenFile() throws IOException {
        try (var directory = DataDirectory.open(path, 1)) {
            Files.write(
                    path.resolve("tokens"),
                    MetadataFormat.encode(TokenTableCopy.class, new TokenTableCopy("a1b2", TokenTable.INITIAL)));
            assertThatThrownBy(() -> directory.recordSecurity(false)).hasMessageContaining("has run with security");

            Files.delete(path.resolve("tokens"));
            directory.recordSecurity(false);
        }
    }

    @Test
    void refusesADirectoryThatIsInUse() throws IOException {
        try (var _ = DataDirectory.open(path, 1)) {
            assertThatThrownBy(() -> DataDirectory.open(path, 1)).hasMessageContainingAll(path.toString(), "in use");
        }
    }

    @Test
    void refusesTheDirectoryOfAnotherNodeAndLeavesItUsable() throws IOException {
        DataDirectory.open(path, 1).close();

        assertThatThrownBy(() -> DataDirectory.open(path, 2)).hasMessageContainingAll("node.id=1", "node.id=2");
        DataDirectory.open(path, 1).close();
    }

    @Test
    void refusesAnotherFormatVersion() throws IOException {
        Files.writeString(path.resolve("identity"), "format.version=6\nnode.id=1\n");

        assertThatThrownBy(() -> DataDirectory.open(path, 1))
                .hasMessageContainingAll("format.version=6", "format.version=5");
    }

    @Test
    void recordsAHigherFeatureLevelThatThisReleaseThenRefuses() throws IOException {
        assertThat(DataDirectory.readFormatVersion(path)).isZero();
        try (DataDirectory directory = DataDirectory.open(path, 1)) {
            assertThat(DataDirectory.readFormatVersion(path)).isEqualTo(4);

            directory.saveFormatVersion(5);
            assertThat(DataDirectory.readFormatVersion(path)).isEqualTo(5);
            directory.saveFormatVersion(6);

            assertThatThrownBy(() -> DataDirectory.readFormatVersion(path))
                    .hasMessageContainingAll("format.version=6", "use a later release");
        }
    }

    @Test
    void refusesDataWhoseOwnerIsUnknown() throws IOException {
        Files.createDirectory(path.resolve("journal"));

        assertThatThrownBy(() -> DataDirectory.open(path, 1)).hasMessageContaining("no identity file");
    }

    @Test
    void journalSpaceCountsItsOwnFilesAndLeavesHeadroom(@TempDir Path path) throws IOException {
        long fileSystemBytes = Files.getFileStore(path).getTotalSpace();
        try (var data = DataDirectory.open(path, 1)) {
            assertThat(data.measureJournalSpace()).isLessThan(fileSystemBytes);

            Path journalFile = Files.createDirectory(data.getJournalPath()).resolve("data-000000");
            try (var sparseFile = new RandomAccessFile(journalFile.toFile(), "rw")) {
                sparseFile.setLength(1L << 40);
            }

            assertThat(data.measureJournalSpace()).isGreaterThanOrEqualTo(1L << 40);
        }
    }
}
