package io.tierstream.controller.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Most of the time here is spent waiting for timeouts, so the tests run concurrently. */
@Execution(ExecutionMode.CONCURRENT)
class RatisConsensusTest {
    /** Several election timeouts, in which voters that were allowed to elect a leader would have done so. */
    private static final Duration ELECTION_WINDOW = Duration.ofSeconds(2);

    @TempDir
    Path directory;

    private RatisCluster cluster;

    @AfterEach
    void closeCluster() {
        cluster.close();
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @Test
    void singleVoterKeepsItsLogAcrossRestart() throws IOException {
        cluster = new RatisCluster(directory, 1);
        cluster.startVoters(1);
        cluster.commitEntries("a");
        cluster.commitEntry("largest", ConsensusLog.MAX_ENTRY_BYTES - "largest".length());
        cluster.stopVoters(1);

        cluster.startVoters(1);
        assertThat(cluster.awaitLeader().entries).containsExactly("a", "largest");
    }

    @Test
    void survivesLossOfLeaderAndRestartOfAllVoters() throws IOException {
        startCluster("a");
        cluster.stopVoters(cluster.awaitLeader().nodeId);
        cluster.commitEntries("b");
        cluster.stopAllVoters();

        cluster.startVoters(1, 2, 3);
        cluster.commitEntries("c");
        cluster.awaitEntries(List.of("a", "b", "c"));
    }

    @Test
    void followerThatSuspectsALiveLeaderReplacesItWithoutLosingEntries() throws IOException {
        startCluster("a");
        RatisCluster.Voter leader = cluster.awaitLeader();
        int changeCount = leader.leaderChangeCount;
        RatisCluster.Voter follower =
                cluster.getVoter(cluster.getOtherIds(leader.nodeId).getFirst());
        cluster.waitUntil(
                "the follower may vote",
                () -> follower.log.getAwaitedCondition().isEmpty());

        follower.runOnLoop(log -> log.suspectLeader(leader.nodeId));

        cluster.waitUntil("the leadership ends", () -> leader.leaderChangeCount > changeCount);
        cluster.commitEntries("b");
        cluster.awaitEntries(List.of("a", "b"));
    }

    @Test
    void wipedFollowerCatchesUpFromIdleLeaderAndVotesAgain() throws IOException {
        startCluster("a", "b");
        int leaderId = cluster.awaitLeader().nodeId;
        int followerId = cluster.getOtherIds(leaderId).getFirst();
        cluster.stopVoters(followerId);
        FileUtils.deleteFully(cluster.getDirectory(followerId));

        cluster.startVoters(followerId);
        cluster.awaitEntries(List.of("a", "b"));
        cluster.stopVoters(leaderId);
        cluster.commitEntries("c");
        cluster.awaitEntries(List.of("a", "b", "c"));
    }

    @Test
    void wipedVoterOfFiveCatchesUpAndVotesWhileAnotherIsDown() throws IOException {
        cluster = new RatisCluster(directory, 5);
        cluster.startVoters(1, 2, 3, 4, 5);
        cluster.commitEntries("a");
        cluster.awaitEntries(List.of("a"));
        cluster.stopVoters(1, 5);
        FileUtils.deleteFully(cluster.getDirectory(1));

        cluster.startVoters(1);
        cluster.waitUntil(
                "voter 1 has caught up",
                () -> cluster.getVoter(1).log.getAwaitedCondition().isEmpty());
        cluster.stopVoters(2);
        cluster.commitEntries("b");

        cluster.awaitEntries(List.of("a", "b"));
    }

    @Test
    void wipedFollowerReceivesSnapshotOfPurgedLog() throws IOException {
        startCluster();
        List<String> expected =
                IntStream.range(0, 70).mapToObj(index -> "entry-" + index).toList();
        expected.forEach(text -> cluster.commitEntry(text, 100_000));
        int followerId = cluster.getOtherIds(cluster.awaitLeader().nodeId).getFirst();
        cluster.stopVoters(followerId);
        FileUtils.deleteFully(cluster.getDirectory(followerId));

        cluster.startVoters(followerId);
        cluster.awaitEntries(expected);
        assertThat(cluster.getVoter(followerId).restored).isTrue();

        cluster.stopAllVoters();
        cluster.startVoters(1, 2, 3);
        cluster.awaitEntries(expected);
    }

    /** Plain Raft would let the lagging voter and the restored one elect a leader that lacks "b". */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voterThatLostCommittedEntryDoesNotElectLaggingVoter(boolean wiped) throws IOException {
        startCluster("a");
        cluster.stopAllVoters();
        Path backup = directory.resolve("backup");
        copyDirectory(cluster.getDirectory(2), backup);
        cluster.startVoters(1, 2, 3);
        cluster.awaitEntries(List.of("a"));
        cluster.stopVoters(3);
        cluster.commitEntries("b");
        cluster.stopVoters(1, 2);
        FileUtils.deleteFully(cluster.getDirectory(2));
        if (!wiped) {
            Files.move(backup, cluster.getDirectory(2));
        }

        cluster.startVoters(2, 3);
        assertNoLeaderIsElected();
        awaitCondition(2, "until voters [1] answer");

        cluster.startVoters(1);
        cluster.commitEntries("c");
        cluster.awaitEntries(List.of("a", "b", "c"));
    }

    @Test
    void declaredVoterKeepsItsCommittedEntryIfANodeHasSeenIt() throws IOException {
        declareOnlyHolderLost("b");
        awaitCondition(2, "the log lacks b");
        awaitCondition(3, "the log lacks b");
        cluster.getVoter(2).runOnLoop(log -> assertThat(log.declareVoterLost(1)).isEqualTo("the log lacks b"));
        assertNoLeaderIsElected();

        cluster.startVoters(1);
        cluster.commitEntries("c", "d");

        cluster.awaitEntries(List.of("a", "b", "c", "d"));
    }

    /** The old disk has forgotten the term of the lost entry, so an election could use that term again. */
    @Test
    void declaredVoterReturnsWithTheLogOfTheOthersIfNoNodeHasSeenItsEntry() throws IOException {
        declareOnlyHolderLost("");
        cluster.commitEntries("c");

        cluster.startVoters(1);
        cluster.commitEntries("d");

        cluster.awaitEntries(List.of("a", "c", "d"));
    }

    /** Voter 2 has forgotten the first declaration, whose longer log voter 1 still has. */
    @Test
    void voterReturnsWithTheLogOfTheOthersAfterASecondDeclaration() throws IOException {
        startCluster("a");
        cluster.stopAllVoters();
        Path backup = directory.resolve("backup");
        copyDirectory(cluster.getDirectory(2), backup);
        startWithoutLostVoter(3, 1, 2);
        cluster.commitEntries("b", "c", "d", "e");
        cluster.stopAllVoters();
        FileUtils.deleteFully(cluster.getDirectory(2));
        Files.move(backup, cluster.getDirectory(2));
        startWithoutLostVoter(1, 2, 3);
        cluster.commitEntries("f");
        cluster.stopAllVoters();

        cluster.startVoters(1, 2, 3);
        cluster.commitEntries("g");

        cluster.awaitEntries(List.of("a", "f", "g"));
    }

    @Test
    void voterReturnsWithoutTheLostEntriesOfItsSnapshot() throws IOException {
        startCluster("a");
        cluster.stopAllVoters();
        for (int nodeId : List.of(1, 2)) {
            copyDirectory(cluster.getDirectory(nodeId), directory.resolve("backup-" + nodeId));
        }
        cluster.startVoters(1, 2, 3);
        cluster.commitEntries("lost");
        cluster.commitUntilSnapshot(3);
        cluster.stopAllVoters();
        for (int nodeId : List.of(1, 2)) {
            FileUtils.deleteFully(cluster.getDirectory(nodeId));
            Files.move(directory.resolve("backup-" + nodeId), cluster.getDirectory(nodeId));
        }
        startWithoutLostVoter(3, 1, 2);
        cluster.commitEntries("b");

        cluster.startVoters(3);

        cluster.waitUntil("voter 3 stops", () -> !cluster.fatalErrors.isEmpty());
        cluster.getVoter(3)
                .runOnLoop(log -> assertThat(log.getAwaitedCondition()).isNotEmpty());
        cluster.stopVoters(3);
        assertThat(cluster.fatalErrors)
                .allSatisfy(error -> assertThat(error).hasMessageContainingAll("voter 3", "an empty data directory"));
        cluster.fatalErrors.clear();
        FileUtils.deleteFully(cluster.getDirectory(3));
        cluster.startVoters(3);
        cluster.awaitEntries(List.of("a", "b"));
    }

    private void startWithoutLostVoter(int lostId, int... nodeIds) throws IOException {
        cluster.startVoters(nodeIds);
        IntStream.of(nodeIds).forEach(id -> awaitCondition(id, "until voters [%d] answer".formatted(lostId)));
        IntStream.of(nodeIds).forEach(id -> cluster.getVoter(id).runOnLoop(log -> log.declareVoterLost(lostId)));
    }

    @Test
    void declarationAcceptsALogWhoseWitnessedEntryFollowsItsSnapshot() throws IOException {
        startCluster("a");
        cluster.commitUntilSnapshot(1);
        cluster.stopVoters(2);
        cluster.commitEntries("b");
        cluster.stopVoters(1, 3);
        cluster.witnessedEntry = "b";
        cluster.startVoters(1, 2);
        awaitCondition(2, "until voters [3] answer");

        IntStream.of(1, 2).forEach(id -> cluster.getVoter(id).runOnLoop(log -> log.declareVoterLost(3)));

        cluster.commitEntries("c");
        assertThat(cluster.awaitLeader().entries).endsWith("b", "c");
    }

    /** Only voter 1 has the committed entry {@code b}, since voter 2 has an old disk and voter 3 lags. */
    private void declareOnlyHolderLost(String witnessedEntry) throws IOException {
        startCluster("a");
        cluster.stopAllVoters();
        Path backup = directory.resolve("backup");
        copyDirectory(cluster.getDirectory(2), backup);
        cluster.startVoters(1, 2, 3);
        cluster.awaitEntries(List.of("a"));
        cluster.stopVoters(3);
        cluster.commitEntries("b");
        cluster.stopVoters(1, 2);
        FileUtils.deleteFully(cluster.getDirectory(2));
        Files.move(backup, cluster.getDirectory(2));
        cluster.startVoters(2, 3);
        awaitCondition(2, "until voters [1] answer");
        awaitCondition(3, "until voters [1] answer");
        cluster.witnessedEntry = witnessedEntry;
        IntStream.of(2, 3).forEach(id -> cluster.getVoter(id).runOnLoop(log -> log.declareVoterLost(1)));
    }

    @Test
    void restartedMajorityProceedsOnceMissingVoterIsDeclaredLost() throws IOException {
        startCluster("a");
        cluster.stopAllVoters();
        cluster.startVoters(1, 2);
        awaitCondition(1, "declare-lost");

        cluster.getVoter(1).runOnLoop(log -> log.declareVoterLost(3));
        cluster.getVoter(2).runOnLoop(log -> log.declareVoterLost(3));
        cluster.commitEntries("b");
        cluster.awaitEntries(List.of("a", "b"));
    }

    /** The two voters have the same logs and answers as in {@link #voterThatLostCommittedEntryDoesNotElectLaggingVoter}. */
    @Test
    void restartedMajorityWaitsForTheMissingVoterAndNamesTheCommand() throws IOException {
        startCluster("a");
        cluster.stopAllVoters();

        cluster.startVoters(1, 2);

        awaitCondition(1, "until voters [3] answer; if they never will, run 'tierstream cluster declare-lost");
        assertNoLeaderIsElected();
    }

    /** The leader makes these changes of the voters for a node that is declared lost, and that returns. */
    @Test
    void restartedMajorityNeedsNoSuspendedVoterAndOneOldDiskDoesNotHideItsReturn() throws IOException {
        startCluster("a");
        cluster.stopVoters(3);
        cluster.changeVoters(List.of(1, 2));
        cluster.stopAllVoters();
        Path backup = directory.resolve("backup");
        copyDirectory(cluster.getDirectory(2), backup);
        cluster.startVoters(1, 2);
        cluster.commitEntries("b");

        cluster.startVoters(3);
        cluster.changeVoters(List.of(1, 2, 3));
        cluster.commitEntries("c");
        cluster.awaitEntries(List.of("a", "b", "c"));
        cluster.stopVoters(1);
        cluster.commitEntries("d");
        cluster.stopAllVoters();
        FileUtils.deleteFully(cluster.getDirectory(2));
        Files.move(backup, cluster.getDirectory(2));
        cluster.startVoters(1, 2);

        assertNoLeaderIsElected();
        awaitCondition(2, "until voters [3] answer");
        cluster.startVoters(3);
        cluster.awaitEntries(List.of("a", "b", "c", "d"));
    }

    @Test
    void twoWipedVotersNeverStartSecondCluster() throws IOException {
        startCluster("a");
        cluster.stopVoters(1, 2);
        FileUtils.deleteFully(cluster.getDirectory(1));
        FileUtils.deleteFully(cluster.getDirectory(2));
        cluster.waitUntil("voter 3 steps down", () -> cluster.findLeader() == null);

        cluster.startVoters(1, 2);
        assertNoLeaderIsElected();
        awaitCondition(1, "voters [1, 2] of [1, 2, 3] are lost or have empty disks");

        for (int voterId = 1; voterId <= 2; voterId++) {
            cluster.getVoter(voterId).runOnLoop(log -> IntStream.of(1, 2, 3).forEach(log::declareVoterLost));
        }
        assertNoLeaderIsElected();
        awaitCondition(2, "tier-journals");
    }

    @Test
    void voterOfAnotherClusterReceivesNoEntries() throws IOException {
        startCluster("a");
        cluster.getVoter(1).runOnLoop(log -> log.bindClusterId("ours"));
        cluster.getVoter(2).runOnLoop(log -> log.bindClusterId("ours"));
        cluster.stopVoters(3);
        new ChecksummedFile(cluster.getDirectory(3).resolve("cluster-id")).writeContent("theirs".getBytes(ISO_8859_1));
        cluster.commitEntries("b");

        cluster.startVoters(3);
        assertThat(cluster.tryWaitUntil(() -> !cluster.getVoter(3).entries.isEmpty(), ELECTION_WINDOW))
                .isFalse();
        awaitCondition(3, "until voters [1, 2] answer");
    }

    @ParameterizedTest
    @CsvSource({"cluster-id, ours", "raft-meta, term", "configuration, 127.0.0.1"})
    void voterWithCorruptMetadataFileCatchesUp(String namePrefix, String text) throws IOException {
        startCluster("a");
        IntStream.of(1, 2, 3).forEach(nodeId -> cluster.getVoter(nodeId).runOnLoop(log -> log.bindClusterId("ours")));
        cluster.stopVoters(3);
        cluster.corruptFiles(3, namePrefix, text);
        cluster.commitEntries("b");

        cluster.startVoters(3);

        cluster.awaitEntries(List.of("a", "b"));
    }

    @Test
    void keepsChangedVotersAfterCorruptionOfRatisConfiguration() throws IOException {
        startCluster("a");
        cluster.startStandby(4);
        cluster.changeVoters(List.of(1, 2, 3, 4));
        // A snapshot purges only closed segments, which have 1 MiB.
        IntStream.range(0, 50).forEach(index -> cluster.commitEntry("entry-" + index, 100_000));
        cluster.commitUntilSnapshot(1);
        cluster.stopAllVoters();
        cluster.corruptFiles(1, "raft-meta.conf", "\n"); // The tag of each peer.

        cluster.startVoters(1);

        awaitCondition(1, "until voters [2, 3, 4] answer");
    }

    @Test
    void refusesLogOfDifferentVoters() throws IOException {
        startCluster("a");
        cluster.stopAllVoters();

        cluster.startAsSingleVoter(1);
        cluster.waitUntil("the start fails", () -> !cluster.fatalErrors.isEmpty());
        assertThat(cluster.fatalErrors.removeFirst())
                .hasMessageContaining("has the voters [1, 2, 3], but the configured voters are [1]");
    }

    @Test
    void followerRepairsTornLogTail() throws IOException {
        startCluster("a", "torn-entry");
        int followerId = cluster.getOtherIds(cluster.awaitLeader().nodeId).getFirst();
        cluster.stopVoters(followerId);
        try (Stream<Path> files = Files.walk(cluster.getDirectory(followerId))) {
            Path segment = files.filter(file -> file.getFileName().toString().startsWith("log_inprogress"))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(segment);
            bytes[bytes.length - 1] ^= 1;
            Files.write(segment, bytes);
        }

        cluster.startVoters(followerId);
        cluster.awaitEntries(List.of("a", "torn-entry"));
    }

    @Test
    void followerRepairsLogThatIsCorruptBeforeItsSnapshot() throws IOException {
        List<String> entries = new ArrayList<>(
                IntStream.range(0, 50).mapToObj(index -> "entry-" + index).toList());
        startCluster(entries.toArray(String[]::new));
        int followerId = cluster.getOtherIds(cluster.awaitLeader().nodeId).getFirst();
        cluster.stopVoters(followerId);
        try (Stream<Path> files = Files.walk(cluster.getDirectory(followerId))) {
            for (Path file : files.filter(path -> path.getFileName().toString().startsWith("log_"))
                    .toList()) {
                Files.writeString(file, Files.readString(file, ISO_8859_1).replace("entry-5", "entry-?"), ISO_8859_1);
            }
        }

        cluster.startVoters(followerId);
        cluster.commitEntries("last");

        entries.add("last");
        cluster.awaitEntries(entries);
    }

    @ParameterizedTest
    @CsvSource({"log_, first", "snapshot., first", "snapshot., *snapshot"})
    void followerWithCorruptClosedSegmentOrSnapshotCatchesUp(String namePrefix, String text) throws IOException {
        startCluster("first");
        int followerId = cluster.getOtherIds(cluster.awaitLeader().nodeId).getFirst();
        cluster.commitEntry("next-segment", (1 << 20) - 100);
        if (namePrefix.equals("snapshot.")) {
            cluster.commitUntilSnapshot(followerId);
        }
        List<String> entries = new ArrayList<>(cluster.awaitLeader().entries);
        cluster.awaitEntries(entries);
        cluster.stopVoters(followerId);
        cluster.corruptFiles(followerId, namePrefix, text);

        cluster.startVoters(followerId);
        cluster.commitEntries("last");

        entries.add("last");
        cluster.awaitEntries(entries);
    }

    private void startCluster(String... entries) throws IOException {
        cluster = new RatisCluster(directory, 3);
        cluster.startVoters(1, 2, 3);
        cluster.commitEntries(entries);
        cluster.awaitEntries(List.of(entries));
        IntStream.of(1, 2, 3)
                .forEach(nodeId -> cluster.waitUntil(
                        "voter %d recovers".formatted(nodeId),
                        () -> cluster.getVoter(nodeId).log.getAwaitedCondition().isEmpty()));
    }

    private void awaitCondition(int nodeId, String text) {
        cluster.waitUntil(
                "voter %d awaits '%s'".formatted(nodeId, text),
                () -> readCondition(nodeId).contains(text));
    }

    private String readCondition(int nodeId) {
        return cluster.getVoter(nodeId).log.getAwaitedCondition();
    }

    private void assertNoLeaderIsElected() {
        assertThat(cluster.tryWaitUntil(() -> cluster.findLeader() != null, ELECTION_WINDOW))
                .isFalse();
    }

    private static void copyDirectory(Path source, Path destination) throws IOException {
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, destination.resolve(source.relativize(file)));
            }
        }
    }
}
