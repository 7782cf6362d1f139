package io.tierstream.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.RaftMethod;
import io.tierstream.protocol.message.ControllerMessage.RaftReply;
import io.tierstream.protocol.message.ControllerMessage.VoterState;
import io.tierstream.protocol.model.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scripted leader, voter 1, has started to replace voter 3 with node 4. The other three are real. */
@Execution(ExecutionMode.CONCURRENT)
class RatisJointElectionTest {
    private static final long TERM = 1;

    @TempDir
    Path directory;

    private RatisCluster cluster;
    private VoterNetwork leader;

    @BeforeEach
    void startLeader() throws IOException {
        cluster = new RatisCluster(directory, 3);
        cluster.reserveStandbyAddress(4);
        leader = startScriptedVoter(1);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
        leader.close();
        assertThat(cluster.fatalErrors).isEmpty();
    }

    /** The three entries of a log are the old configuration, the joint one and the new one. */
    @ParameterizedTest
    @CsvSource({"2, 2, 2", "2, 2, 1", "1, 2, 2", "1, 2, 3"})
    void otherVotersElectALeader(int keptEntryCount, int removedEntryCount, int addedEntryCount) throws IOException {
        Map<Integer, Integer> entryCounts = Map.of(2, keptEntryCount, 3, removedEntryCount, 4, addedEntryCount);
        for (int nodeId = 2; nodeId <= 4; nodeId++) {
            startWithEntries(nodeId, entryCounts.get(nodeId));
            cluster.stopVoters(nodeId);
        }
        leader.close();

        for (int nodeId = 2; nodeId <= 4; nodeId++) {
            startNode(nodeId, List.of(1));
        }
        cluster.commitEntries("a");

        cluster.waitUntil(
                "the new voters apply the entry",
                () -> IntStream.of(2, 4)
                        .allMatch(id -> cluster.getVoter(id).entries.contains("a")));
        cluster.changeVoters(List.of(1, 2, 3, 4)); // The leader can add the removed voter again.
    }

    @Test
    void voteForAnUnknownCandidateIsTheOnlyOneInItsTerm() throws IOException {
        startWithEntries(2, 1);

        assertThat(requestVote(4, 5, 0)).as("a log that is not longer").isFalse();
        assertThat(requestVote(4, 5, 1)).isTrue();
        assertThat(List.of(1, 3, 5)).noneMatch(candidateId -> requestVote(candidateId, 5, 1));
        assertThat(requestVote(1, 6, 1)).isTrue();
        assertThat(requestVote(4, 6, 1)).isFalse();
    }

    /** Answers every call with the state of a voter that has the first entry. */
    private VoterNetwork startScriptedVoter(int nodeId) throws IOException {
        Map<Integer, Address> addresses =
                Map.of(1, cluster.getAddress(1), 2, cluster.getAddress(2), 3, cluster.getAddress(3));
        var config = new RatisConfig(nodeId, addresses, "127.0.0.1", cluster.getDirectory(nodeId), 20, null);
        var state = new VoterState(nodeId, TERM, TERM, 0, true, config.getVoters(), List.of(), null, 0);
        var voter = new VoterNetwork(config, cluster.fatalErrors::add);
        voter.serveCalls(Runnable::run, (_, _) -> state);
        return voter;
    }

    private void startNode(int nodeId, List<Integer> lostIds) throws IOException {
        if (nodeId == 4) {
            cluster.startStandby(nodeId);
        } else {
            cluster.startVoters(nodeId);
        }
        cluster.getVoter(nodeId).runOnLoop(log -> lostIds.forEach(log::declareVoterLost));
    }

    private void startWithEntries(int nodeId, int entryCount) throws IOException {
        List<VoterNetwork> peers = new ArrayList<>();
        for (int peerId = 2; peerId <= 3; peerId++) {
            if (peerId != nodeId) {
                peers.add(startScriptedVoter(peerId));
            }
        }
        startNode(nodeId, List.of());
        List<LogEntryProto> entries = List.of(
                cluster.createConfiguration(TermIndex.valueOf(TERM, 0), List.of(1, 2, 3), List.of()),
                cluster.createConfiguration(TermIndex.valueOf(TERM, 1), List.of(1, 2, 4), List.of(1, 2, 3)),
                cluster.createConfiguration(TermIndex.valueOf(TERM, 2), List.of(1, 2, 4), List.of()));
        byte[] request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftPeers.createHeader(1, nodeId))
                .setLeaderTerm(TERM)
                .setLeaderCommit(-1)
                .addAllEntries(entries.subList(0, entryCount))
                .build()
                .toByteArray();
        cluster.waitUntil(
                "node %d stores the entries".formatted(nodeId),
                () -> leader.sendCall(cluster.getAddress(nodeId), RaftMethod.APPEND_ENTRIES, request)
                                .join()
                        instanceof RaftReply);
        peers.forEach(VoterNetwork::close);
    }

    /** Returns whether voter 2 grants its vote. */
    private boolean requestVote(int candidateId, long term, long lastIndex) {
        byte[] request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftPeers.createHeader(candidateId, 2))
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.valueOf(TERM, lastIndex).toProto())
                .build()
                .toByteArray();
        try {
            return leader.sendCall(cluster.getAddress(2), RaftMethod.REQUEST_VOTE, request)
                                    .join()
                            instanceof RaftReply reply
                    && RequestVoteReplyProto.parseFrom(reply.body().getArray())
                            .getServerReply()
                            .getSuccess();
        } catch (IOException exception) {
            throw new AssertionError(exception);
        }
    }
}
