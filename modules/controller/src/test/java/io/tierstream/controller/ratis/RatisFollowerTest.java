package io.tierstream.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.RaftMethod;
import io.tierstream.protocol.message.ControllerMessage.RaftReply;
import io.tierstream.protocol.message.ControllerMessage.VoterState;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.RaftVoter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends appends to a real follower, voter 3, from a scripted voter 1 and voter 2. */
@Isolated("The injection points of Ratis are global")
class RatisFollowerTest {
    private static final int FOLLOWER_ID = 3;
    private static final String LOG_WRITER_STARTED = "SegmentedRaftLogWorker.runWorker";
    private static final String APPEND_ACCEPTED = "RaftServerImpl.appendEntries.logComplete";

    @TempDir
    Path directory;

    private final List<VoterNetwork> leaders = new ArrayList<>();
    private final CompletableFuture<Boolean> writesEnabled = new CompletableFuture<>();
    private final List<Thread> appendThreads = new CopyOnWriteArrayList<>();
    private RatisCluster cluster;

    @BeforeEach
    void startFollower() throws IOException {
        CodeInjectionForTesting.put(LOG_WRITER_STARTED, (_, _, _) -> writesEnabled.join());
        CodeInjectionForTesting.put(APPEND_ACCEPTED, (_, _, _) -> appendThreads.add(Thread.currentThread()));
        cluster = new RatisCluster(directory, 3);
        Map<Integer, Address> addresses =
                Map.of(1, cluster.getAddress(1), 2, cluster.getAddress(2), 3, cluster.getAddress(3));
        for (int nodeId : cluster.getOtherIds(FOLLOWER_ID)) {
            var config = new RatisConfig(nodeId, addresses, "127.0.0.1", cluster.getDirectory(nodeId), 20, null);
            var state = new VoterState(nodeId, 0, 0, -1, false, config.getVoters(), List.of(), null, 0);
            var network = new VoterNetwork(config, cluster.fatalErrors::add);
            network.serveCalls(Runnable::run, (_, _) -> state);
            leaders.add(network);
        }
        cluster.startVoters(FOLLOWER_ID);
        sendAppend(2, 2, -1);
        appendThreads.clear();
    }

    @AfterEach
    void closeCluster() {
        CodeInjectionForTesting.remove(LOG_WRITER_STARTED);
        CodeInjectionForTesting.remove(APPEND_ACCEPTED);
        writesEnabled.complete(true);
        cluster.close();
        leaders.forEach(VoterNetwork::close);
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @Test
    void heartbeatDoesNotCommitConflictingFirstEntry() throws IOException {
        writesEnabled.complete(true);
        sendAppend(2, 2, -1, createEntry(2, 0, "stale"));
        sendAppend(1, 3, 1);
        sendAppend(1, 3, 1, createEntry(1, 0, "a"), createEntry(3, 1, "b"));

        cluster.awaitEntries(List.of("a", "b"));
    }

    @Test
    void appendDoesNotCommitConflictingEntryAfterItsLast() throws IOException {
        writesEnabled.complete(true);
        sendAppend(2, 2, -1, createEntry(1, 0, "a"), createEntry(2, 1, "stale"));

        assertThat(sendAppend(1, 3, 1, createEntry(1, 0, "a")).getFollowerCommit())
                .isZero();
    }

    @Test
    void storesAcknowledgedEntryThatConflictsWithPendingWrite() throws IOException {
        var _ = startAppend(2, 2, -1, createEntry(2, 0, "stale"));
        cluster.waitUntil("the first append is accepted", () -> appendThreads.size() == 1);
        CompletableFuture<Message> result = startAppend(1, 3, 0, createEntry(3, 0, "a"));
        cluster.waitUntil("the second append is accepted or fails", () -> appendThreads.size() == 2 || result.isDone());

        writesEnabled.complete(true);
        if (!(result.join() instanceof RaftReply)) {
            sendAppend(1, 3, 0, createEntry(3, 0, "a"));
        }

        List<String> appliedEntries = cluster.getVoter(FOLLOWER_ID).entries;
        cluster.waitUntil("an entry is applied", () -> !appliedEntries.isEmpty());
        assertThat(appliedEntries).containsExactly("a");
    }

    @Test
    void closeEndsAppendWhoseWriteNeverCompletes() {
        var _ = startAppend(2, 2, -1, createEntry(2, 0, "a"));
        cluster.waitUntil("the append is accepted", () -> appendThreads.size() == 1);

        CompletableFuture<Void> closed = CompletableFuture.runAsync(cluster::stopAllVoters);

        cluster.waitUntil("the follower closes", closed::isDone);
        cluster.waitUntil(
                "the append's thread ends", () -> !appendThreads.getFirst().isAlive());
    }

    /** As a leader, the voter would send the entries that it kept to a lagging follower. */
    @Test
    void snapshotDiscardsConflictingLogThatExtendsBeyondIt() throws IOException {
        writesEnabled.complete(true);
        sendAppend(2, 2, -1, createEntry(2, 0, "stale"), createEntry(2, 1, "stale"), createEntry(2, 2, "stale"));

        callUntilAnswered(RaftReply.class, RaftMethod.INSTALL_SNAPSHOT, createSnapshotRequest(1, 3, 1, "a,b"));
        cluster.awaitEntries(List.of("a", "b"));

        var state = (VoterState)
                sendCall(1, RaftMethod.GET_VOTER_STATE, new byte[0]).join();
        assertThat(TermIndex.valueOf(state.lastEntryTerm(), state.lastEntryIndex()))
                .isEqualTo(TermIndex.valueOf(3, 1));
        sendAppend(1, 3, 2, createEntry(3, 2, "c"));
        cluster.awaitEntries(List.of("a", "b", "c"));
    }

    /** As a leader, the voter would return to the earlier voters. */
    @Test
    void appendThatTruncatesTheLogSetsItsConfiguration() throws IOException {
        writesEnabled.complete(true);
        sendAppend(2, 2, -1, createEntry(2, 0, "stale"));

        sendAppend(1, 3, 1, createEntry(3, 0, "a"), createConfiguration(3, 1, List.of(1, 3)));

        cluster.awaitEntries(List.of("a"));
        assertThat(getVoterIds()).containsExactly(1, 3);
    }

    @Test
    void repeatedAppendKeepsALaterConfiguration() throws IOException {
        writesEnabled.complete(true);
        sendAppend(2, 2, -1, createEntry(2, 0, "a"), createConfiguration(2, 1, List.of(2, 3)));

        assertThat(sendAppend(2, 2, -1, createEntry(2, 0, "a")).getNextIndex()).isEqualTo(1);

        assertThat(getVoterIds()).containsExactly(2, 3);
    }

    /** With the earlier voters, the follower could be elected by the removed ones. */
    @ParameterizedTest
    @CsvSource({
        "2, 2, 1, NOT_LEADER",
        "1, 3, 1, ALREADY_INSTALLED",
        "1, 3, -1, ALREADY_INSTALLED",
    })
    void lateSnapshotKeepsALaterConfiguration(int leaderId, long term, long commitIndex, InstallSnapshotResult expected)
            throws IOException {
        writesEnabled.complete(true);
        sendAppend(1, 3, commitIndex, createEntry(2, 0, "a"), createConfiguration(3, 1, List.of(1, 3)));

        assertThat(sendSnapshot(createSnapshot(leaderId, 2, 0, List.of(1, 2, 3)).setLeaderTerm(term)))
                .isEqualTo(expected);

        assertThat(getVoterIds()).containsExactly(1, 3);
        sendAppend(1, 3, 2, createEntry(3, 2, "b"));
        cluster.awaitEntries(List.of("a", "b"));
        restartFollower();
        assertThat(getVoterIds()).containsExactly(1, 3);
    }

    @Test
    void repeatedSnapshotKeepsALaterConfiguration() throws IOException {
        writesEnabled.complete(true);
        InstallSnapshotRequestProto.Builder request = createSnapshot(2, 2, 4, List.of(2, 3));
        sendSnapshot(request);
        assertThat(getVoterIds()).containsExactly(2, 3);
        sendAppend(2, 2, -1, createConfiguration(2, 5, List.of(1, 2, 3)));

        assertThat(sendSnapshot(request)).isEqualTo(InstallSnapshotResult.ALREADY_INSTALLED);

        assertThat(getVoterIds()).containsExactly(1, 2, 3);
    }

    /** Ratis sends the leader's latest configuration, and each election appends one. */
    @Test
    void appendAfterASnapshotKeepsItsConfiguration() throws IOException {
        writesEnabled.complete(true);
        sendSnapshot(createSnapshot(2, 2, 4, List.of(2, 3))
                .setLastRaftConfigurationLogEntryProto(createConfiguration(0, 9, List.of(2, 3))));

        sendAppend(2, 2, 5, createEntry(2, 5, "b"));

        assertThat(getVoterIds()).containsExactly(2, 3);
    }

    /** The wrong checksum ends the installation just before the snapshot replaces the log, as a crash could just after. */
    @Test
    void configurationIsDurableBeforeItsSnapshot() throws IOException {
        writesEnabled.complete(true);
        InstallSnapshotRequestProto.Builder request = createSnapshot(2, 2, 4, List.of(2, 3));
        request.getSnapshotChunkBuilder().getFileChunksBuilder(0).setData(ByteString.copyFromUtf8("corrupt"));
        cluster.waitUntil(
                "the checksum is refused",
                () -> sendCall(2, RaftMethod.INSTALL_SNAPSHOT, request.build().toByteArray())
                        .join()
                        .toString()
                        .contains("MD5 mismatch"));

        restartFollower();

        assertThat(getVoterIds()).containsExactly(2, 3);
    }

    private void restartFollower() throws IOException {
        cluster.stopVoters(FOLLOWER_ID);
        cluster.startVoters(FOLLOWER_ID);
    }

    private InstallSnapshotResult sendSnapshot(InstallSnapshotRequestProto.Builder request) throws IOException {
        RaftReply reply = callUntilAnswered(
                RaftReply.class, RaftMethod.INSTALL_SNAPSHOT, request.build().toByteArray());
        return InstallSnapshotReplyProto.parseFrom(reply.body().getArray()).getResult();
    }

    private <T extends Message> T callUntilAnswered(Class<T> replyType, RaftMethod method, byte[] request) {
        var result = new AtomicReference<Message>();
        cluster.waitUntil("the follower answers", () -> {
            result.set(sendCall(1, method, request).join());
            return replyType.isInstance(result.get());
        });
        return replyType.cast(result.get());
    }

    private InstallSnapshotRequestProto.Builder createSnapshot(
            int leaderId, long term, long index, List<Integer> voterIds) throws IOException {
        return InstallSnapshotRequestProto.parseFrom(createSnapshotRequest(leaderId, term, index, "a")).toBuilder()
                .setLastRaftConfigurationLogEntryProto(createConfiguration(0, 0, voterIds));
    }

    private List<Integer> getVoterIds() {
        VoterState state = callUntilAnswered(VoterState.class, RaftMethod.GET_VOTER_STATE, new byte[0]);
        return state.voters().stream().map(RaftVoter::nodeId).toList();
    }

    private LogEntryProto createConfiguration(long term, long index, List<Integer> voterIds) {
        return cluster.createConfiguration(TermIndex.valueOf(term, index), voterIds, List.of());
    }

    private static byte[] createSnapshotRequest(int leaderId, long term, long index, String text) {
        ByteString content = ByteString.copyFromUtf8(text);
        return InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(RaftPeers.createHeader(leaderId, FOLLOWER_ID))
                .setLeaderTerm(term)
                .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                        .setRequestId("request")
                        .setTermIndex(TermIndex.valueOf(term, index).toProto())
                        .addFileChunks(FileChunkProto.newBuilder()
                                .setFilename("sm/snapshot.%d_%d".formatted(term, index))
                                .setFileDigest(
                                        ByteString.copyFrom(MD5FileUtil.newMD5().digest(content.toByteArray())))
                                .setData(content)
                                .setDone(true))
                        .setDone(true))
                .build()
                .toByteArray();
    }

    private static LogEntryProto createEntry(long term, long index, String text) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(ClientId.randomId().toByteString())
                        .setLogData(ByteString.copyFromUtf8(text)))
                .build();
    }

    /** Repeats the call until the follower has started, and asserts that it succeeds. */
    private AppendEntriesReplyProto sendAppend(int leaderId, long term, long commitIndex, LogEntryProto... entries)
            throws IOException {
        var result = new AtomicReference<Message>();
        cluster.waitUntil("the follower answers", () -> {
            result.set(startAppend(leaderId, term, commitIndex, entries).join());
            return result.get() instanceof RaftReply;
        });
        var reply = AppendEntriesReplyProto.parseFrom(
                ((RaftReply) result.get()).body().getArray());
        assertThat(reply.getResult()).isEqualTo(AppendResult.SUCCESS);
        return reply;
    }

    private CompletableFuture<Message> startAppend(
            int leaderId, long term, long commitIndex, LogEntryProto... entries) {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftPeers.createHeader(leaderId, FOLLOWER_ID))
                .setLeaderTerm(term)
                .setLeaderCommit(commitIndex)
                .addAllEntries(List.of(entries));
        if (entries.length > 0 && entries[0].getIndex() > 0) {
            request.setPreviousLog(
                    TermIndex.valueOf(term, entries[0].getIndex() - 1).toProto());
        }
        return sendCall(leaderId, RaftMethod.APPEND_ENTRIES, request.build().toByteArray());
    }

    private CompletableFuture<Message> sendCall(int leaderId, RaftMethod method, byte[] request) {
        return leaders.get(leaderId - 1).sendCall(cluster.getAddress(FOLLOWER_ID), method, request);
    }
}
