package io.tierstream.controller.ratis;

import io.tierstream.protocol.message.ControllerMessage.RaftMethod;
import io.tierstream.protocol.message.ControllerMessage.RaftReply;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Carries the calls of Ratis over the {@link VoterNetwork}, and applies the rules of {@link VoterRecovery} to each of
 * them, in both directions. Outgoing calls block the Ratis thread that makes them, until it is interrupted. Thread-safe.
 */
final class RaftTransport implements RaftServerRpc, ServerFactory {
    private static final long RETRY_DELAY_MILLIS = 25;

    private final VoterNetwork network;
    private final VoterRecovery recovery;
    private final Address address;
    private final Map<RaftPeerId, FollowerInfo> followers = new ConcurrentHashMap<>();

    RaftTransport(VoterNetwork network, VoterRecovery recovery, Address address) {
        this.network = network;
        this.recovery = recovery;
        this.address = address;
    }

    /** Passes an incoming call to {@code server}, unless this voter may have promised otherwise before its restart. */
    Message handleCall(RaftServer server, RaftMethod method, byte[] body) throws IOException {
        MessageLite reply = switch (method) {
            case REQUEST_VOTE -> {
                RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(body);
                checkCandidate(request);
                // Ratis discards the vote of an empty log, unless the reply omits it. The recovery rule replaces that
                // test.
                yield server.requestVote(request).toBuilder().clearLastEntry().build();
            }
            case APPEND_ENTRIES -> handleAppend(server, AppendEntriesRequestProto.parseFrom(body));
            case INSTALL_SNAPSHOT -> {
                InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(body);
                if (request.getLeaderTerm() < recovery.getMinLeaderTerm()) {
                    throw new IOException("leaderTerm=%d may be superseded".formatted(request.getLeaderTerm()));
                }
                yield server.installSnapshot(request);
            }
            case GET_VOTER_STATE -> throw new IOException("method=%s is not a Ratis call".formatted(method));
        };
        return new RaftReply(Bytes.wrap(reply.toByteArray()));
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        checkCandidate(request);
        return RequestVoteReplyProto.parseFrom(callPeer(request.getServerRequest(), RaftMethod.REQUEST_VOTE, request));
    }

    /** Retries until it is answered, as the caller would, but without logging a stack trace for each failure. */
    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        byte[] body = null;
        while (body == null) {
            try {
                body = callPeer(request.getServerRequest(), RaftMethod.APPEND_ENTRIES, request);
            } catch (InterruptedIOException exception) {
                throw exception;
            } catch (IOException exception) {
                waitBeforeRetry();
            }
        }
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(body);
        FollowerInfo follower =
                followers.get(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
        if (reply.getResult() == AppendResult.INCONSISTENCY
                && follower != null
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            // The follower has lost entries that it acknowledged. This is the only call that lowers the match index.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        } else if (reply.getResult() == AppendResult.SUCCESS && request.getEntriesCount() > 0) {
            // The appender takes the follower's next index as proof of a match, but a stale suffix can extend beyond
            // it.
            return reply.toBuilder()
                    .setNextIndex(request.getEntriesList().getLast().getIndex() + 1)
                    .build();
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        try {
            return InstallSnapshotReplyProto.parseFrom(
                    callPeer(request.getServerRequest(), RaftMethod.INSTALL_SNAPSHOT, request));
        } catch (IOException exception) {
            waitBeforeRetry(); // The appender repeats a failed installation without a delay.
            throw exception;
        }
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        throw new IOException("voters have equal priority, and never transfer leadership");
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState state, FollowerInfo follower) {
        followers.put(follower.getId(), follower);
        return LogAppender.newLogAppenderDefault(division, state, follower);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new RaftTransportType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved(address.host(), address.port());
    }

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

    @Override
    public void close() {}

    private AppendEntriesReplyProto handleAppend(RaftServer server, AppendEntriesRequestProto request)
            throws IOException {
        long minLeaderTerm = recovery.getMinLeaderTerm();
        if (minLeaderTerm == Long.MAX_VALUE) {
            throw new IOException(recovery.getAwaitedCondition());
        }
        return request.getLeaderTerm() >= minLeaderTerm
                ? server.appendEntries(request)
                : AppendEntriesReplyProto.newBuilder()
                        .setResult(AppendResult.NOT_LEADER)
                        .setTerm(minLeaderTerm)
                        .build();
    }

    private void checkCandidate(RequestVoteRequestProto request) throws IOException {
        TermIndex lastEntry = request.hasCandidateLastEntry()
                ? TermIndex.valueOf(request.getCandidateLastEntry())
                : VoterRecovery.NO_ENTRY;
        if (!recovery.maySupport(request.getCandidateTerm(), lastEntry, request.getPreVote())) {
            throw new IOException("a restarted voter cannot support candidateTerm=%d with lastEntry=%s"
                    .formatted(request.getCandidateTerm(), lastEntry));
        }
    }

    private byte[] callPeer(RaftRpcRequestProto header, RaftMethod method, MessageLite request) throws IOException {
        int nodeId = Integer.parseInt(header.getReplyId().toStringUtf8());
        Message result = awaitResult(network.sendCall(nodeId, method, request.toByteArray()));
        if (result instanceof RaftReply(Bytes body)) {
            return body.getArray();
        }
        throw new IOException("method=%s to nodeId=%d failed: %s".formatted(method, nodeId, result));
    }

    private void waitBeforeRetry() throws IOException {
        awaitResult(new CompletableFuture<Message>()
                .completeOnTimeout(new Success(), RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS));
    }

    private Message awaitResult(CompletableFuture<Message> future) throws IOException {
        try {
            return future.get();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("a Raft call was interrupted");
        } catch (ExecutionException exception) {
            throw new IOException(exception);
        }
    }
}
