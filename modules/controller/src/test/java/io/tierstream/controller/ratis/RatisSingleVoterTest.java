package io.tierstream.controller.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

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
        Files.writeString(segment, Files.readString(segment, ISO_8859_1).replace("middle", "middl?"), ISO_8859_1);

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
        cluster.commitEntry("torn", 2048);
        cluster.stopAllVoters();
        Path segment = findSegment("log_inprogress_");
        byte[] content = Files.readAllBytes(segment);
        Arrays.fill(content, 512, 1024, (byte) 0); // One sector of the last entry was not written.
        Files.write(segment, content);

        cluster.startVoters(1);
        cluster.commitEntries("next");

        cluster.awaitEntries(List.of("first", "middle", "last", "next"));
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @Test
    void detectsEveryBitFlipInHeaderAndFirstEntries() throws IOException {
        cluster.stopAllVoters();
        Path segment = findSegment("log_inprogress_");
        byte[] content = Files.readAllBytes(segment);
        int endOffset = new String(content, ISO_8859_1).indexOf("middle");
        assertThat(endOffset).isGreaterThan(HEADER_BYTES);
        for (int bitIndex = 0; bitIndex < endOffset * Byte.SIZE; bitIndex++) {
            byte[] corruptContent = content.clone();
            corruptContent[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(segment, corruptContent, StandardOpenOption.WRITE);
            assertThatIOException()
                    .as("bitIndex=%d", bitIndex)
                    .isThrownBy(() -> RaftLogVerifier.verifyLog(cluster.getDirectory(1)));
        }
    }

    @Test
    void acceptsEveryPrefixOfOpenSegmentWithAndWithoutPadding() throws IOException {
        cluster.stopAllVoters();
        Path segment = findSegment("log_inprogress_");
        byte[] content = Files.readAllBytes(segment);
        for (int prefixBytes = 0; prefixBytes <= content.length; prefixBytes++) {
            for (int fileBytes : List.of(prefixBytes, content.length)) {
                Files.write(segment, Arrays.copyOf(Arrays.copyOf(content, prefixBytes), fileBytes));
                assertThatNoException()
                        .as("prefixBytes=%d, fileBytes=%d", prefixBytes, fileBytes)
                        .isThrownBy(() -> RaftLogVerifier.verifyLog(cluster.getDirectory(1)));
            }
        }
    }

    private void assertStartRefused(Path segment) throws IOException {
        Map<Path, Integer> expectedHashes = hashFiles();

        cluster.startVoters(1);
        cluster.waitUntil("the start ends", () -> !cluster.fatalErrors.isEmpty() || cluster.findLeader() != null);

        assertThat(cluster.getVoter(1).entries).isEmpty();
        assertThat(cluster.fatalErrors.getFirst()).hasMessageContainingAll(segment.toString(), "is corrupt at offset=");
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
