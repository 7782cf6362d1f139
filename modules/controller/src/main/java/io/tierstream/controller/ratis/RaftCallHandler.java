package io.tierstream.controller.ratis;

import io.tierstream.protocol.message.ControllerMessage.RaftMethod;
import io.tierstream.protocol.message.ControllerMessage.RaftReply;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Bytes;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.ProtoUtils;

/**
 * Passes incoming calls to one Ratis server, within the rules of {@link VoterRecovery}. Thread-safe.
 *
 * <p>Calls run one at a time, because Ratis releases its own lock between checking an append's term and storing its entries.
 * Meanwhile it would grant a vote that ignores those entries, and acknowledge another leader's append at the same index
 * without storing it.
 */
final class RaftCallHandler {
    /** Bounds the number of threads that wait behind a stalled disk. The caller retries. */
    private static final long LOCK_TIMEOUT_MILLIS = 1000;

    private static final long CLOSE_CHECK_INTERVAL_MILLIS = 100;

    private final RaftServer server;
    private final VoterRecovery recovery;
    private final ReentrantLock lock = new ReentrantLock(true);

    private interface ServerCall {
        MessageLite execute() throws IOException, InterruptedException;
    }

    RaftCallHandler(RaftServer server, VoterRecovery recovery) {
        this.server = server;
        this.recovery = recovery;
    }

    /** Blocks until the call's changes are durable. */
    Message handleCall(RaftMethod method, byte[] body) throws IOException {
        MessageLite reply = executeExclusively(() -> switch (method) {
            case REQUEST_VOTE -> handleVote(RequestVoteRequestProto.parseFrom(body));
            case APPEND_ENTRIES -> handleAppend(AppendEntriesRequestProto.parseFrom(body));
            case INSTALL_SNAPSHOT -> handleSnapshot(InstallSnapshotRequestProto.parseFrom(body));
            case GET_VOTER_STATE, COMMIT_BARRIER ->
                throw new IOException("method=%s is not a Ratis call".formatted(method));
        });
        return new RaftReply(Bytes.wrap(reply.toByteArray()));
    }

    void startElection(StartLeaderElectionRequestProto request) throws IOException {
        executeExclusively(() -> server.startLeaderElection(request));
    }

    private MessageLite executeExclusively(ServerCall call) throws IOException {
        try {
            if (!lock.tryLock(LOCK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
                throw new IOException("an earlier Raft call has not ended within %d ms".formatted(LOCK_TIMEOUT_MILLIS));
            }
            try {
                return call.execute();
            } finally {
                lock.unlock();
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("an incoming Raft call was interrupted");
        }
    }

    private RequestVoteReplyProto handleVote(RequestVoteRequestProto request) throws IOException {
        checkRecipient(request.getServerRequest());
        recovery.checkCandidate(request);
        // Ratis discards the vote of an empty log, unless the reply omits it; the recovery rule replaces that test.
        // It also tells a candidate that is not a voter to shut down, but a standby must stay open.
        return server.requestVote(request).toBuilder()
                .clearLastEntry()
                .clearShouldShutdown()
                .build();
    }

    private InstallSnapshotReplyProto handleSnapshot(InstallSnapshotRequestProto request)
            throws IOException, InterruptedException {
        checkRecipient(request.getServerRequest());
        if (request.getLeaderTerm() < recovery.getMinLeaderTerm()) {
            throw new IOException("leaderTerm=%d may be superseded".formatted(request.getLeaderTerm()));
        }
        truncateConflictingLog(request);
        return server.installSnapshot(request);
    }

    /**
     * Ratis discards only a log that ends within the snapshot. It would keep a longer one that conflicts with the snapshot,
     * and as a leader replicate those entries, which were never committed.
     */
    private void truncateConflictingLog(InstallSnapshotRequestProto request) throws IOException, InterruptedException {
        RaftLog log = server.getDivision(
                        ProtoUtils.toRaftGroupId(request.getServerRequest().getRaftGroupId()))
                .getRaftLog();
        TermIndex lastIncluded = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
        TermIndex ownEntry = log.getTermIndex(lastIncluded.getIndex());
        if (ownEntry == null || ownEntry.equals(lastIncluded)) {
            return;
        }
        // The heartbeat makes this voter a follower, whose log only incoming calls change.
        AppendEntriesReplyProto reply = handleAppend(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(request.getServerRequest())
                .setLeaderTerm(request.getLeaderTerm())
                .setInitializing(true)
                .build());
        if (reply.getResult() == AppendResult.SUCCESS) {
            awaitWrite(log.truncate(lastIncluded.getIndex()));
        }
    }

    private AppendEntriesReplyProto handleAppend(AppendEntriesRequestProto request)
            throws IOException, InterruptedException {
        checkRecipient(request.getServerRequest());
        long minLeaderTerm = recovery.getMinLeaderTerm();
        if (minLeaderTerm == Long.MAX_VALUE) {
            throw new IOException(recovery.getAwaitedCondition());
        }
        return request.getLeaderTerm() >= minLeaderTerm
                ? awaitWrite(server.appendEntriesAsync(limitCommitIndex(request)))
                : AppendEntriesReplyProto.newBuilder()
                        .setResult(AppendResult.NOT_LEADER)
                        .setTerm(minLeaderTerm)
                        .build();
    }

    /** Ratis never completes a log write that is still queued when the server closes. */
    private <T> T awaitWrite(CompletableFuture<T> result) throws IOException, InterruptedException {
        while (true) {
            try {
                return result.get(CLOSE_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (ExecutionException exception) {
                throw new IOException(exception.getCause());
            } catch (TimeoutException exception) {
                if (server.getLifeCycleState().isClosingOrClosed()) {
                    throw new IOException("the Raft server closed during a log write", exception);
                }
            }
        }
    }

    /**
     * Without a previous entry, only the request's own entries are known to match the leader's log. Ratis would commit one
     * more, which can be a conflicting entry that the follower then never replaces.
     */
    private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
        if (request.hasPreviousLog()) {
            return request;
        }
        long matchIndex = request.getEntriesCount() == 0
                ? RaftLog.INVALID_LOG_INDEX
                : request.getEntriesList().getLast().getIndex();
        return request.toBuilder()
                .setLeaderCommit(Math.min(request.getLeaderCommit(), matchIndex))
                .build();
    }

    /** A replacement can have the address of a dead voter, and must not be counted as both. Ratis does not check this. */
    private void checkRecipient(RaftRpcRequestProto header) throws IOException {
        String recipientId = header.getReplyId().toStringUtf8();
        if (!recipientId.equals(server.getId().toString())) {
            throw new IOException("a call for nodeId=%s reached nodeId=%s".formatted(recipientId, server.getId()));
        }
    }
}
