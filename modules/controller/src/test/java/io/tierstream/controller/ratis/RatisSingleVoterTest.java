package io.tierstream.controller.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts the only voter of a cluster on a damaged log. */
class RatisSingleVoterTest {
    private static final int HEADER_BYTES = 8;

    @TempDir
    Path directory;

    private RatisCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new RatisCluster(directory, 1);
        cluster.startVoters(1);
        cluster.commitEntries("first", "middle", "last");
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void refusesCorruptEntryBeforeIntactEntry() throws IOException {
        cluster.stopAllVoters();
        Path segment = findSegment("log_inprogress_");
        cluster.corruptFiles(1, "log_", "middle");

        assertStartRefused(segment);
    }

    @Test
    void refusesCorruptLastEntryOfClosedSegment() throws IOException {
        cluster.commitEntry("next-segment", (1 << 20) - 100);
        cluster.stopAllVoters();
        Path segment = findSegment("log_0-");
        byte[] content = Files.readAllBytes(segment);
        content[content.length - 1] ^= 1;
        Files.write(segment, content);

        assertStartRefused(segment);
    }

    @Test
    void startsAfterTornLastWrite() throws IOException {
        appendUnappliedEntries();
        Path segment = findSegment("log_inprogress_");
        byte[] content = Files.readAllBytes(segment);
        Arrays.fill(content, 512, 1024, (byte) 0); // One sector of the last write was not written.
        Files.write(segment, content);

        cluster.startVoters(1);
        cluster.commitEntries("next");

        cluster.awaitEntries(List.of("first", "middle", "last", "next"));
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @Test
    void detectsEveryBitFlipInHeaderAndAppliedEntries() throws IOException {
        cluster.stopAllVoters();
        Path segment = findSegment("log_inprogress_");
        byte[] content = Files.readAllBytes(segment);
        int endOffset = new String(content, ISO_8859_1).indexOf("last") + "last".length();
        assertThat(endOffset).isGreaterThan(HEADER_BYTES);
        for (int bitIndex = 0; bitIndex < endOffset * Byte.SIZE; bitIndex++) {
            byte[] corruptContent = content.clone();
            corruptContent[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(segment, corruptContent, StandardOpenOption.WRITE);
            assertThatIOException()
                    .as("bitIndex=%d", bitIndex)
                    .isThrownBy(() -> new RaftDirectory(cluster.getDirectory(1)).verifyCommittedEntries());
        }
    }

    @Test
    void acceptsExactlyThePrefixesThatHoldAllAppliedEntries() throws IOException {
        Path segment = findSegment("log_inprogress_");
        int appliedBytes = RaftSegment.readSegments(List.of(segment)).getFirst().endOffset();
        appendUnappliedEntries();
        byte[] content = Files.readAllBytes(segment);
        for (int prefixBytes = 0; prefixBytes <= content.length; prefixBytes++) {
            for (int fileBytes : List.of(prefixBytes, content.length)) {
                byte[] torn = Arrays.copyOf(Arrays.copyOf(content, prefixBytes), fileBytes);
                Files.write(segment, torn);
                IOException refusal =
                        catchIOException(() -> new RaftDirectory(cluster.getDirectory(1)).verifyCommittedEntries());
                assertThat(refusal == null)
                        .as("prefixBytes=%d, fileBytes=%d", prefixBytes, fileBytes)
                        .isEqualTo(fileBytes >= appliedBytes
                                && Arrays.equals(torn, 0, appliedBytes, content, 0, appliedBytes));
            }
        }
    }

    @Test
    void startsWithCorruptTerm() throws IOException {
        cluster.stopAllVoters();
        cluster.corruptFiles(1, "raft-meta", "term");

        cluster.startVoters(1);
        cluster.commitEntries("next");

        cluster.awaitEntries(List.of("first", "middle", "last", "next"));
    }

    @Test
    void refusesCorruptLastEntry() throws IOException {
        cluster.stopAllVoters();
        Path segment = findSegment("log_inprogress_");
        cluster.corruptFiles(1, "log_", "last");

        assertStartRefused(segment);
    }

    @Test
    void refusesLogWithoutItsLastSegment() throws IOException {
        cluster.stopAllVoters();
        Files.delete(findSegment("log_inprogress_"));

        assertStartRefused("lacks index=0");
    }

    @Test
    void startsWithCorruptCommitIndexOnlyIfTheLogHasNoInvalidBytes() throws IOException {
        cluster.stopAllVoters();
        Files.write(getCommitIndexFile(), new byte[16]);
        cluster.startVoters(1);
        cluster.commitEntries("next");
        cluster.awaitEntries(List.of("first", "middle", "last", "next"));

        cluster.stopAllVoters();
        Files.write(getCommitIndexFile(), new byte[16]);
        cluster.corruptFiles(1, "log_", "next");

        assertStartRefused(findSegment("log_inprogress_"));
    }

    @Test
    void startsWithCorruptSegmentThatItsSnapshotCovers() throws IOException {
        cluster.commitEntry("next-segment", (1 << 20) - 100);
        Path segment = findSegment("log_0-");
        cluster.commitUntilSnapshot(1);
        List<String> expectedEntries = List.copyOf(cluster.getVoter(1).entries);
        cluster.stopAllVoters();
        Files.writeString(segment, "corrupt"); // Ratis may have purged it already.

        cluster.startVoters(1);
        cluster.commitEntries("next");

        cluster.awaitEntries(
                Stream.concat(expectedEntries.stream(), Stream.of("next")).toList());
    }

    /** A full disk left such files in format version 2. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsWithPartialSnapshotsThatItsLogCovers(boolean emptyChecksum) throws IOException {
        cluster.stopAllVoters();
        Files.createFile(cluster.getSnapshotDirectory(1).resolve("snapshot.1_1"));
        Files.writeString(cluster.getSnapshotDirectory(1).resolve("snapshot.1_3"), "first,mid");
        if (emptyChecksum) {
            Files.createFile(cluster.getSnapshotDirectory(1).resolve("snapshot.1_3.md5"));
        }

        cluster.startVoters(1);
        cluster.commitEntries("next");

        cluster.awaitEntries(List.of("first", "middle", "last", "next"));
    }

    @Test
    void keepsASnapshotWithoutAChecksumThatItsLogDoesNotCover() throws IOException {
        cluster.commitEntry("next-segment", (1 << 20) - 100);
        Path segment = findSegment("log_0-");
        cluster.commitUntilSnapshot(1);
        List<String> expectedEntries = List.copyOf(cluster.getVoter(1).entries);
        cluster.stopAllVoters();
        Files.deleteIfExists(segment);
        try (var checksumFiles = Files.newDirectoryStream(cluster.getSnapshotDirectory(1), "*.md5")) {
            for (Path file : checksumFiles) {
                Files.delete(file);
            }
        }

        cluster.startVoters(1);

        cluster.awaitEntries(expectedEntries);
    }

    /** Stops the voter in the state of a crash after a write of two entries, and before either was applied. */
    private void appendUnappliedEntries() throws IOException {
        byte[] commitIndex = Files.readAllBytes(getCommitIndexFile());
        cluster.commitEntry("torn", 1024);
        cluster.commitEntries("intact");
        cluster.stopAllVoters();
        Files.write(getCommitIndexFile(), commitIndex);
    }

    private Path getCommitIndexFile() {
        return cluster.getDirectory(1).resolve(CommitIndexFile.NAME);
    }

    private void assertStartRefused(Path segment) throws IOException {
        assertStartRefused(segment + " is corrupt at offset=");
    }

    private void assertStartRefused(String expectedMessage) throws IOException {
        Map<Path, Integer> expectedHashes = hashFiles();

        cluster.startVoters(1);
        cluster.waitUntil("the start ends", () -> !cluster.fatalErrors.isEmpty() || cluster.findLeader() != null);

        assertThat(cluster.getVoter(1).entries).isEmpty();
        assertThat(cluster.fatalErrors.getFirst()).hasMessageContaining(expectedMessage);
        cluster.stopAllVoters();
        assertThat(hashFiles()).isEqualTo(expectedHashes);
    }

    private Path findSegment(String namePrefix) throws IOException {
        return listFiles().stream()
                .filter(file -> file.getFileName().toString().startsWith(namePrefix))
                .findFirst()
                .orElseThrow();
    }

    private Map<Path, Integer> hashFiles() throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        for (Path file : listFiles()) {
            hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
        }
        return hashes;
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }
}
