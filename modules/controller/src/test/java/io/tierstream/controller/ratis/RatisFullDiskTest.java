package io.tierstream.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.abort;

import io.tierstream.testkit.TemporaryFileSystem;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RatisFullDiskTest {
    /** Two such entries do not fit in the preallocated log segment. */
    private static final int PADDING_BYTES = 600 << 10;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void votersContinueOnceTheirDiskHasSpaceAgain(int voterCount) throws IOException {
        try (var fileSystem = TemporaryFileSystem.tryMount(directory, 32 << 20)
                        .orElseGet(() -> abort("cannot mount a tmpfs"));
                var cluster = new RatisCluster(directory, voterCount)) {
            cluster.startVoters(IntStream.rangeClosed(1, voterCount).toArray());
            cluster.commitEntry("first", PADDING_BYTES);
            cluster.awaitEntries(List.of("first"));

            fileSystem.fillSpace();
            cluster.awaitLeader()
                    .runOnLoop(log ->
                            log.propose(("unknown" + " ".repeat(PADDING_BYTES)).getBytes(StandardCharsets.UTF_8)));
            cluster.waitUntil(
                    "a voter reports the failure", () -> !cluster.listProblems().isEmpty());
            cluster.waitUntil("the leader resigns", () -> cluster.findLeader() == null);
            assertThat(cluster.listProblems().getFirst().message()).contains(directory.toString());
            fileSystem.releaseSpace();

            cluster.commitEntry("second", PADDING_BYTES);
            List<String> entries = List.copyOf(cluster.awaitLeader().entries);
            // A failed proposal may still commit.
            assertThat(entries).isIn(List.of(List.of("first", "second"), List.of("first", "unknown", "second")));
            cluster.awaitEntries(entries);
            cluster.waitUntil("the problems end", () -> cluster.listProblems().isEmpty());
            assertThat(cluster.fatalErrors).isEmpty();
        }
    }

    /** The log segment is preallocated, so entries commit while the snapshot cannot be written. */
    @Test
    void failedSnapshotLeavesNoPartialFile() throws IOException {
        try (var fileSystem = TemporaryFileSystem.tryMount(directory, 32 << 20)
                        .orElseGet(() -> abort("cannot mount a tmpfs"));
                var cluster = new RatisCluster(directory, 1)) {
            cluster.startVoters(1);
            cluster.commitEntries("first");
            Path snapshotDirectory = cluster.getSnapshotDirectory(1);
            FileTime idleTime = FileTime.fromMillis(0);
            Files.setLastModifiedTime(snapshotDirectory, idleTime);

            fileSystem.fillSpace();
            cluster.waitUntil("the voter has tried to write a snapshot", () -> {
                cluster.commitEntries("entry-" + cluster.awaitLeader().entries.size());
                return snapshotDirectory.toFile().lastModified() != idleTime.toMillis();
            });
            List<String> entries = List.copyOf(cluster.awaitLeader().entries);
            cluster.stopAllVoters();
            fileSystem.releaseSpace();

            assertThat(snapshotDirectory).isEmptyDirectory();
            cluster.startVoters(1);
            cluster.awaitEntries(entries);
            cluster.commitUntilSnapshot(1);
            assertThat(cluster.fatalErrors).isEmpty();
        }
    }

    @Test
    void voterNamesItsDiskIfTheLeadersSnapshotDoesNotFitAndContinuesOnceItDoes() throws IOException {
        Path voterDirectory = Files.createDirectory(directory.resolve("voter-3"));
        try (var _ = TemporaryFileSystem.tryMount(voterDirectory, 32 << 20)
                        .orElseGet(() -> abort("cannot mount a tmpfs"));
                var cluster = new RatisCluster(directory, 3)) {
            Path filler = stopVoter3WithoutSpaceForASnapshot(cluster, 0);

            cluster.startVoters(3);
            cluster.waitUntil(
                    "the voter reports its disk",
                    () -> cluster.listProblems().stream()
                            .anyMatch(problem -> problem.message().contains(voterDirectory.toString())));
            Files.delete(filler);

            cluster.waitUntil(
                    "the voter catches up", () -> cluster.getVoter(3).entries.contains("last"));
            assertThat(cluster.fatalErrors).isEmpty();
        }
    }

    @Test
    void failedSnapshotTransferReleasesOnlyTheMissingSpaceFromTheReserve() throws IOException {
        Path voterDirectory = Files.createDirectory(directory.resolve("voter-3"));
        try (var _ = TemporaryFileSystem.tryMount(voterDirectory, 64 << 20)
                        .orElseGet(() -> abort("cannot mount a tmpfs"));
                var cluster = new RatisCluster(directory, 3)) {
            stopVoter3WithoutSpaceForASnapshot(cluster, 32 << 20);

            cluster.startVoters(3);

            cluster.waitUntil(
                    "the voter catches up", () -> cluster.getVoter(3).entries.contains("last"));
            assertThat(new SpaceReserve(voterDirectory).getReservedBytes()).isPositive();
        }
    }

    /** Leaves 6 MiB free for a snapshot of 9 MiB, and returns the file that takes the other space. */
    private static Path stopVoter3WithoutSpaceForASnapshot(RatisCluster cluster, int reserveBytes) throws IOException {
        cluster.startVoters(1, 2, 3);
        cluster.commitEntries("first");
        cluster.awaitEntries(List.of("first"));
        cluster.stopVoters(3);
        IntStream.range(0, 10).forEach(index -> cluster.commitEntries(index + "x".repeat(900 << 10)));
        IntStream.range(0, 50).forEach(index -> cluster.commitEntries("small-" + index));
        cluster.commitUntilSnapshot(cluster.awaitLeader().nodeId);
        cluster.commitEntries("last");
        Path voterDirectory = cluster.getDirectory(3);
        Files.write(voterDirectory.resolve("space-reserve"), new byte[reserveBytes]);
        int fillerBytes = (int) voterDirectory.toFile().getUsableSpace() - (6 << 20);
        return Files.write(voterDirectory.resolve("other-file"), new byte[fillerBytes]);
    }

    /** A directory in its place fails the write of the term, as a lack of inodes does. */
    @Test
    void voterThatCannotSaveItsTermReportsItsDiskAndStandsAgain() throws IOException {
        try (var cluster = new RatisCluster(directory, 3)) {
            cluster.startVoters(1, 2, 3);
            cluster.commitEntries("first");
            cluster.awaitEntries(List.of("first"));
            int leaderId = cluster.awaitLeader().nodeId;
            List<Path> obstacles = new ArrayList<>();
            for (int nodeId : cluster.getOtherIds(leaderId)) {
                obstacles.add(Files.createDirectories(
                        cluster.getSnapshotDirectory(nodeId).resolveSibling("current/raft-meta.tmp")));
            }

            cluster.stopVoters(leaderId);

            assertThat(cluster.tryWaitUntil(() -> !cluster.listProblems().isEmpty(), Duration.ofSeconds(5)))
                    .as("a voter reports its disk")
                    .isTrue();

            for (Path obstacle : obstacles) {
                Files.delete(obstacle);
            }
            cluster.commitEntries("second");
            cluster.awaitEntries(List.of("first", "second"));
        }
    }

    @Test
    void checksummedFileKeepsItsContentAfterAFailedWrite() throws IOException {
        try (var fileSystem =
                TemporaryFileSystem.tryMount(directory, 1 << 20).orElseGet(() -> abort("cannot mount a tmpfs"))) {
            var file = new ChecksummedFile(directory.resolve("tokens"));
            file.writeContent(new byte[] {1});
            fileSystem.fillSpace();

            assertThatIOException().isThrownBy(() -> file.writeContent(new byte[] {2}));
            assertThat(file.readContent()).containsExactly(1);
        }
    }

    @Test
    void voterThatStartsOnAFullDiskNamesItInsteadOfTheOtherVoters() throws IOException {
        try (var fileSystem = TemporaryFileSystem.tryMount(directory, 32 << 20)
                        .orElseGet(() -> abort("cannot mount a tmpfs"));
                var cluster = new RatisCluster(directory, 3)) {
            fileSystem.fillSpace();
            cluster.startVoters(1);
            cluster.waitUntil(
                    "the voter reports the failure",
                    () -> !cluster.listProblems().isEmpty());

            assertThat(cluster.getVoter(1).log.getAwaitedCondition())
                    .contains("disk")
                    .doesNotContain("declare-lost");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void votersContinueFromTheirReserveWhileOtherFilesFillTheDisk(int voterCount) throws IOException {
        try (var fileSystem = TemporaryFileSystem.tryMount(directory, 256 << 20)
                        .orElseGet(() -> abort("cannot mount a tmpfs"));
                var cluster = new RatisCluster(directory, voterCount)) {
            cluster.startVoters(IntStream.rangeClosed(1, voterCount).toArray());
            cluster.commitEntry("first", PADDING_BYTES);
            cluster.waitUntil(
                    "the reserves are full",
                    () -> directory.toFile().getUsableSpace() < (256 - 32L * voterCount) << 20);

            fileSystem.fillSpace();
            cluster.awaitLeader()
                    .runOnLoop(log ->
                            log.propose(("unknown" + " ".repeat(PADDING_BYTES)).getBytes(StandardCharsets.UTF_8)));
            cluster.commitEntry("second", PADDING_BYTES);

            assertThat(cluster.awaitLeader().entries).contains("first", "second");
            assertThat(cluster.fatalErrors).isEmpty();
        }
    }
}
