package io.tierstream.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.RaftMethod;
import io.tierstream.protocol.message.ControllerMessage.RaftReply;
import io.tierstream.protocol.message.ControllerMessage.VoterState;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends appends without a previous entry to a real follower, voter 3, from a scripted voter 1 and voter 2. */
class FollowerCommitTest {
    private static final int FOLLOWER_ID = 3;

    @TempDir
    Path directory;

    private final List<VoterNetwork> leaders = new ArrayList<>();
    private RatisCluster cluster;

    @BeforeEach
    void startFollower() throws IOException {
        cluster = new RatisCluster(directory, 3);
        Map<Integer, Address> addresses =
                Map.of(1, cluster.getAddress(1), 2, cluster.getAddress(2), 3, cluster.getAddress(3));
        for (int nodeId : cluster.getOtherIds(FOLLOWER_ID)) {
            var config = new RatisConfig(nodeId, addresses, "127.0.0.1", cluster.getDirectory(nodeId), 20, null);
            var state = new VoterState(nodeId, 0, 0, -1, false, config.getVoters(), List.of());
            var network = new VoterNetwork(config, cluster.fatalErrors::add);
            network.serveCalls(Runnable::run, (_, _) -> state);
            leaders.add(network);
        }
        cluster.startVoters(FOLLOWER_ID);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
        leaders.forEach(VoterNetwork::close);
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @Test
    void heartbeatDoesNotCommitConflictingFirstEntry() throws IOException {
        sendAppend(2, 2, -1, createEntry(2, 0, "stale"));
        sendAppend(1, 3, 1);
        sendAppend(1, 3, 1, createEntry(1, 0, "a"), createEntry(3, 1, "b"));

        cluster.awaitEntries(List.of("a", "b"));
    }

    @Test
    void appendDoesNotCommitConflictingEntryAfterItsLast() throws IOException {
        sendAppend(2, 2, -1, createEntry(1, 0, "a"), createEntry(2, 1, "stale"));

        assertThat(sendAppend(1, 3, 1, createEntry(1, 0, "a")).getFollowerCommit())
                .isZero();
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
        byte[] request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(ByteString.copyFromUtf8(Integer.toString(leaderId)))
                        .setReplyId(ByteString.copyFromUtf8(Integer.toString(FOLLOWER_ID)))
                        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RatisConsensus.GROUP_ID.toByteString())))
                .setLeaderTerm(term)
                .setLeaderCommit(commitIndex)
                .addAllEntries(List.of(entries))
                .build()
                .toByteArray();
        var result = new AtomicReference<Message>();
        cluster.waitUntil("the follower answers", () -> {
            result.set(leaders.get(leaderId - 1)
                    .sendCall(cluster.getAddress(FOLLOWER_ID), RaftMethod.APPEND_ENTRIES, request)
                    .join());
            return result.get() instanceof RaftReply;
        });
        var reply = AppendEntriesReplyProto.parseFrom(
                ((RaftReply) result.get()).body().getArray());
        assertThat(reply.getResult()).isEqualTo(AppendResult.SUCCESS);
        return reply;
    }
}
