package io.tierstream.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.RaftMethod;
import io.tierstream.protocol.message.ControllerMessage.RaftReply;
import io.tierstream.protocol.model.RaftVoter;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Changes the voters of real Ratis servers. Every restart uses the settings from before the change. */
@Execution(ExecutionMode.CONCURRENT)
class RatisReconfigurationTest {
    private static final Duration ELECTION_WINDOW = Duration.ofSeconds(2);

    @TempDir
    Path directory;

    private RatisCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new RatisCluster(directory, 3);
        cluster.startVoters(1, 2, 3);
        cluster.commitEntries("a");
        cluster.awaitEntries(List.of("a"));
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @Test
    void addedVotersReceiveSnapshotAndFormQuorumWithOneFoundingVoter() throws IOException {
        List<String> expected = new ArrayList<>(List.of("a"));
        IntStream.range(0, 50).forEach(index -> expected.add("entry-" + index));
        expected.stream().skip(1).forEach(text -> cluster.commitEntry(text, 100_000));
        cluster.startStandby(4);
        cluster.startStandby(5);
        waitUntilNothingIsAwaited(4);
        assertThat(cluster.getVoter(4).entries).isEmpty();

        cluster.changeVoters(List.of(1, 2, 3, 4, 5));
        cluster.awaitEntries(expected);
        assertThat(cluster.getVoter(4).restored).isTrue();
        cluster.stopVoters(1, 2);
        cluster.commitEntries("b");
        expected.add("b");
        cluster.awaitEntries(expected);
    }

    @Test
    void deadVoterIsReplacedAtItsAddressAndAllRestartWithoutIt() throws IOException {
        cluster.stopVoters(3);
        cluster.startStandby(4, cluster.getAddress(3));
        waitUntilNothingIsAwaited(4);
        cluster.commitEntries("b");
        assertThat(cluster.tryWaitUntil(() -> !cluster.getVoter(4).entries.isEmpty(), Duration.ofMillis(300)))
                .as("entries for voter 3 reach node 4")
                .isFalse();
        cluster.changeVoters(List.of(1, 2, 3, 4));
        cluster.changeVoters(List.of(1, 2, 4));
        cluster.stopAllVoters();
        FileUtils.deleteFully(cluster.getDirectory(1));

        cluster.startVoters(1, 2);
        cluster.startStandby(4);
        cluster.commitEntries("c");
        cluster.awaitEntries(List.of("a", "b", "c"));
    }

    @Test
    void probeFindsOnlyTheNodeThatAnswersAtAnAddress() throws IOException {
        cluster.startStandby(4);
        ConsensusLog log = cluster.awaitLeader().log;
        var standby = new RaftVoter(4, cluster.getAddress(4));
        var otherNode = new RaftVoter(5, cluster.getAddress(4));

        cluster.waitUntil("the standby answers", () -> {
            assertThat(log.probeVoter(otherNode)).isFalse();
            return log.probeVoter(standby);
        });

        cluster.stopVoters(4);
        cluster.waitUntil("the answer expires", () -> !log.probeVoter(standby));
    }

    @Test
    void removedLeaderStaysOpenAndAppliesEachEntryOnceWhenAddedAgain() throws IOException {
        int leaderId = cluster.awaitLeader().nodeId;
        List<Integer> nodeIds = new ArrayList<>(cluster.getOtherIds(leaderId));
        nodeIds.add(4);
        cluster.startStandby(4);
        cluster.changeVoters(nodeIds);
        cluster.commitEntries("b");
        assertThat(cluster.getVoter(leaderId).entries).containsExactly("a");

        cluster.changeVoters(List.of(1, 2, 3));
        cluster.commitEntries("c");
        cluster.stopVoters(4);
        cluster.awaitEntries(List.of("a", "b", "c"));
    }

    @Test
    void leaderThatIsRemovedAmidProposalsEndsItsLeadership() throws IOException {
        RatisCluster.Voter leader = cluster.awaitLeader();
        List<Integer> nodeIds = new ArrayList<>(cluster.getOtherIds(leader.nodeId));
        nodeIds.add(4);
        cluster.startStandby(4);
        try (var proposer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = proposer.scheduleWithFixedDelay(
                    () -> leader.runOnLoop(log -> log.propose("load".getBytes(StandardCharsets.UTF_8))),
                    0,
                    10,
                    TimeUnit.MILLISECONDS);
            cluster.changeVoters(nodeIds);
        }

        cluster.changeVoters(List.of(1, 2, 3));
        cluster.commitEntries("b");
        cluster.waitUntil("the former leader applies the entry", () -> leader.entries.contains("b"));
    }

    @Test
    void leaderNamesAVoterThatDoesNotAnswerUntilItDoes() throws IOException {
        int followerId = cluster.getOtherIds(cluster.awaitLeader().nodeId).getFirst();
        cluster.stopVoters(followerId);
        cluster.waitUntil(
                "the voter is silent",
                () -> cluster.awaitLeader().log.getSilentVoterIds().equals(List.of(followerId)));

        cluster.startVoters(followerId);
        cluster.waitUntil(
                "no voter is silent",
                () -> cluster.awaitLeader().log.getSilentVoterIds().isEmpty());
    }

    /** Without the two other kept voters, the joint configuration can reach only the removed ones, and cannot commit. */
    @Test
    void votersElectALeaderAfterItsLossDuringAChange() throws IOException {
        startThreeOfFiveVoters();
        var leaderId = new AtomicInteger();
        cluster.waitUntil("the leader has stepped down with the joint configuration", () -> {
            RatisCluster.Voter leader = cluster.findLeader();
            if (leader != null) {
                leaderId.set(leader.nodeId);
                leader.runOnLoop(log -> {
                    List<RaftVoter> voters = log.getVoters();
                    if (voters != null) {
                        log.changeVoters(voters, List.of(voters.get(leader.nodeId - 1), voters.get(3), voters.get(4)));
                    }
                });
            }
            return leader == null
                    && leaderId.get() > 0
                    && cluster.getVoter(leaderId.get()).log.getVoters() == null;
        });

        cluster.stopVoters(leaderId.get());
        cluster.startVoters(4, 5);
        cluster.getOtherIds(leaderId.get())
                .forEach(id -> cluster.getVoter(id).runOnLoop(log -> log.declareVoterLost(leaderId.get())));

        assertThat(cluster.tryWaitUntil(() -> cluster.findLeader() != null, ELECTION_WINDOW.multipliedBy(3)))
                .as("no leader among the four running voters")
                .isTrue();
    }

    /** It could hold the longest log, and could not be a candidate. */
    @Test
    void leaderStepsDownInsteadOfStartingItsOwnRemoval() throws IOException {
        startThreeOfFiveVoters();
        cluster.commitEntries("b");
        RatisCluster.Voter leader = cluster.awaitLeader();
        int changeCount = leader.leaderChangeCount;
        List<RaftVoter> voters = IntStream.rangeClosed(1, 5)
                .mapToObj(id -> new RaftVoter(id, cluster.getAddress(id)))
                .toList();

        leader.runOnLoop(
                log -> log.changeVoters(voters, List.of(voters.get(leader.nodeId % 3), voters.get(3), voters.get(4))));
        cluster.waitUntil("the leadership ends", () -> leader.leaderChangeCount != changeCount);

        cluster.commitEntries("c");
        cluster.waitUntil("the voters are unchanged", () -> voters.equals(leader.log.getVoters()));
    }

    @Test
    void removedVoterAndWipedVoterDoNotFormQuorumOfOutdatedVoters() throws IOException {
        cluster.stopVoters(3);
        cluster.startStandby(4);
        cluster.changeVoters(List.of(1, 2, 4));
        cluster.commitEntries("b");
        cluster.awaitEntries(List.of("a", "b"));
        cluster.stopAllVoters();
        FileUtils.deleteFully(cluster.getDirectory(1));

        cluster.startVoters(1, 2, 3);
        assertThat(cluster.tryWaitUntil(() -> cluster.findLeader() != null, ELECTION_WINDOW))
                .isFalse();
        cluster.waitUntil(
                "voter 1 learns of voter 4", () -> getAwaitedCondition(1).contains("voters [4] answer"));

        cluster.startStandby(4);
        cluster.commitEntries("c");
        waitUntilNothingIsAwaited(3);
        assertThat(cluster.getVoter(3).leaderNodeId).isEqualTo(ConsensusLog.NO_LEADER);
        cluster.stopVoters(3);
        cluster.awaitEntries(List.of("a", "b", "c"));
    }

    @Test
    void voterMovesToAnotherAddressByRemovalAndAddition() throws IOException {
        cluster.stopVoters(3);
        FileUtils.deleteFully(cluster.getDirectory(3));
        cluster.changeVoters(List.of(1, 2));
        cluster.startStandby(3, RatisCluster.createAddress());
        cluster.changeVoters(List.of(1, 2, 3));
        cluster.awaitEntries(List.of("a"));

        cluster.stopVoters(1);
        cluster.commitEntries("b");
        cluster.awaitEntries(List.of("a", "b"));
    }

    @Test
    void formerVoterRecoversFromAnAddedSourceAfterAllVotersThatItKnowsHaveLeft() throws IOException {
        cluster.changeVoters(List.of(2, 3));
        cluster.stopVoters(1);
        cluster.startStandby(4);
        cluster.changeVoters(List.of(2, 3, 4));
        cluster.changeVoters(List.of(3, 4));
        cluster.changeVoters(List.of(4));
        cluster.stopVoters(2, 3);
        cluster.startVoters(1);

        RatisCluster.Voter formerVoter = cluster.getVoter(1);
        formerVoter.runOnLoop(log -> log.addRecoverySource(cluster.getAddress(4)));

        cluster.waitUntil(
                "the former voter is a standby",
                () -> formerVoter.log.getAwaitedCondition().isEmpty());
        cluster.changeVoters(List.of(1, 4));
        cluster.commitEntries("b");
        cluster.awaitEntries(List.of("a", "b"));
    }

    @Test
    void standbyWithAHigherTermIsAdded() throws IOException {
        cluster.startStandby(4);
        cluster.reserveStandbyAddress(5);
        byte[] heartbeat = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftPeers.createHeader(5, 4))
                .setLeaderTerm(1000)
                .setInitializing(true)
                .build()
                .toByteArray();
        try (VoterNetwork sender = createNetwork(5)) {
            cluster.waitUntil(
                    "the standby has the higher term",
                    () -> sender.sendCall(cluster.getAddress(4), RaftMethod.APPEND_ENTRIES, heartbeat)
                                    .join()
                            instanceof RaftReply);
        }

        cluster.changeVoters(List.of(1, 2, 3, 4));

        cluster.awaitEntries(List.of("a"));
    }

    /** With the old voters reported, a removal of node 4 would be confirmed, and the addition could then undo it. */
    @Test
    void additionOfAFailingNodeHidesTheVotersUntilItEndsAmidProposals() throws IOException {
        cluster.reserveStandbyAddress(4);
        List<RaftVoter> newVoters = IntStream.rangeClosed(1, 4)
                .mapToObj(id -> new RaftVoter(id, cluster.getAddress(id)))
                .toList();
        List<RaftVoter> oldVoters = newVoters.subList(0, 3);
        var callCount = new AtomicInteger();
        try (VoterNetwork failingNode = createNetwork(4)) {
            failingNode.serveCalls(Runnable::run, (_, _) -> {
                callCount.incrementAndGet();
                throw new IOException("nodeId=4 fails every call");
            });
            cluster.waitUntil("the leader calls node 4, and reports no voters", () -> {
                RatisCluster.Voter leader = cluster.awaitLeader();
                if (leader.log.getVoters() == null) {
                    return callCount.get() > 0;
                }
                leader.runOnLoop(log -> log.changeVoters(oldVoters, newVoters));
                return false;
            });

            cluster.waitUntil("the addition ends", () -> {
                cluster.commitEntries("entry-" + cluster.awaitLeader().entries.size());
                return oldVoters.equals(cluster.awaitLeader().log.getVoters());
            });
        }
    }

    private VoterNetwork createNetwork(int nodeId) throws IOException {
        var config = new RatisConfig(
                nodeId,
                Map.of(nodeId, cluster.getAddress(nodeId)),
                "127.0.0.1",
                cluster.getDirectory(nodeId),
                20,
                null);
        return new VoterNetwork(config, cluster.fatalErrors::add);
    }

    private void startThreeOfFiveVoters() throws IOException {
        cluster.close();
        cluster = new RatisCluster(directory.resolve("five"), 5);
        cluster.startVoters(1, 2, 3, 4, 5);
        cluster.commitEntries("a");
        cluster.awaitEntries(List.of("a"));
        cluster.stopVoters(4, 5);
    }

    private void waitUntilNothingIsAwaited(int nodeId) {
        cluster.waitUntil(
                "node %d awaits nothing".formatted(nodeId),
                () -> getAwaitedCondition(nodeId).isEmpty());
    }

    private String getAwaitedCondition(int nodeId) {
        var condition = new AtomicReference<String>();
        cluster.getVoter(nodeId).runOnLoop(log -> condition.set(log.getAwaitedCondition()));
        return condition.get();
    }
}
