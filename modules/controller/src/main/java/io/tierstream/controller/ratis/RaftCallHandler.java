package io.tierstream.controller.ratis;

import io.tierstream.protocol.message.ControllerMessage.RaftMethod;
import io.tierstream.protocol.message.ControllerMessage.RaftReply;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;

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
    private final Consumer<Throwable> fatalErrorHandler;
    private final ReentrantLock lock = new ReentrantLock(true);

    private interface ServerCall {
        MessageLite execute() throws IOException, InterruptedException;
    }

    RaftCallHandler(RaftServer server, VoterRecovery recovery, Consumer<Throwable> fatalErrorHandler) {
        this.fatalErrorHandler = fatalErrorHandler;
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

    /** Lets an added voter that has restarted with a joint configuration be a candidate. */
    void activateServer() throws IOException {
        executeExclusively(this::sendActivatingHeartbeat);
    }

    /** Ratis opens a server in this state unless both halves of its configuration list it. It neither votes nor stands. */
    static boolean isInactive(RaftServer.Division division) {
        return division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING;
    }

    static TermIndex getLastEntry(RaftServer.Division division) {
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        if (lastEntry != null) {
            return lastEntry;
        }
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        return snapshot == null ? VoterRecovery.NO_ENTRY : snapshot.getTermIndex();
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

    private RequestVoteReplyProto handleVote(RequestVoteRequestProto request) throws IOException, InterruptedException {
        checkRecipient(request.getServerRequest());
        recovery.checkCandidate(request);
        RaftServer.Division division = server.getDivision(RatisConsensus.GROUP_ID);
        long currentTerm = division.getInfo().getCurrentTerm();
        int logComparison = VoterRecovery.getCandidateLastEntry(request).compareTo(getLastEntry(division));
        boolean newTerm = request.getCandidateTerm() > currentTerm;
        if (isInactive(division)) {
            if (request.getPreVote() || !newTerm || logComparison < 0) {
                return RequestVoteReplyProto.newBuilder()
                        .setServerReply(RaftRpcReplyProto.newBuilder()
                                .setReplyId(server.getId().toByteString())
                                .setSuccess(request.getPreVote() && logComparison >= 0))
                        .setTerm(currentTerm)
                        .build();
            }
            sendActivatingHeartbeat();
        }
        boolean mayBeAdded = logComparison > 0 && (request.getPreVote() || newTerm);
        // Ratis discards the vote of an empty log, unless the reply omits it; the recovery rule replaces that test.
        // It also tells a candidate that is not a voter to shut down, but a standby must stay open.
        return server.requestVote(mayBeAdded ? replaceUnknownCandidate(request, division) : request).toBuilder()
                .clearLastEntry()
                .clearShouldShutdown()
                .build();
    }

    /**
     * Ratis refuses a candidate that this voter's configuration omits, although the candidate's longer log may have added it.
     * So the vote is recorded for another voter, which must then not receive one in that term.
     */
    private RequestVoteRequestProto replaceUnknownCandidate(
            RequestVoteRequestProto request, RaftServer.Division division) {
        List<RaftPeerId> otherIds = division.getRaftConf().getCurrentPeers().stream()
                .map(RaftPeer::getId)
                .filter(id -> !id.equals(server.getId()))
                .toList();
        if (otherIds.isEmpty()
                || otherIds.contains(
                        RaftPeerId.valueOf(request.getServerRequest().getRequestorId()))) {
            return request;
        }
        if (!request.getPreVote()) {
            recovery.closeTerm(request.getCandidateTerm());
        }
        // Ratis grants a pre-vote to a leader that is still alive.
        RaftPeerId leaderId = division.getInfo().getLeaderId();
        RaftPeerId substituteId = otherIds.getFirst().equals(leaderId) ? otherIds.getLast() : otherIds.getFirst();
        return request.toBuilder()
                .setServerRequest(request.getServerRequest().toBuilder().setRequestorId(substituteId.toByteString()))
                .build();
    }

    /** Only a leader's append activates a server. This one changes neither the term, the log nor the commit index. */
    private AppendEntriesReplyProto sendActivatingHeartbeat() throws IOException, InterruptedException {
        RaftServer.Division division = server.getDivision(RatisConsensus.GROUP_ID);
        if (!isInactive(division)) {
            return AppendEntriesReplyProto.getDefaultInstance();
        }
        RaftPeerId leaderId = division.getInfo().getLeaderId();
        return awaitWrite(server.appendEntriesAsync(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftPeers.createHeader(
                        leaderId == null ? ConsensusLog.NO_LEADER : Integer.parseInt(leaderId.toString()),
                        Integer.parseInt(server.getId().toString())))
                .setLeaderTerm(division.getInfo().getCurrentTerm())
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .build()));
    }

    /**
     * Ratis replaces its configuration with a request's, even if it refuses the request or ignores its snapshot. So it gets one
     * only with the last chunk of a snapshot that it needs, from the current leader.
     */
    private InstallSnapshotReplyProto handleSnapshot(InstallSnapshotRequestProto request)
            throws IOException, InterruptedException {
        TermIndex lastIncluded = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
        // The heartbeat checks the term, and makes this voter a follower, whose log only incoming calls change.
        // It also commits a log that contains the snapshot's last entry, so that Ratis ignores the snapshot.
        AppendEntriesReplyProto reply = handleAppend(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(request.getServerRequest())
                .setLeaderTerm(request.getLeaderTerm())
                .setPreviousLog(lastIncluded.toProto())
                .setLeaderCommit(lastIncluded.getIndex())
                .setInitializing(true)
                .build());
        if (reply.getResult() == AppendResult.NOT_LEADER) {
            return InstallSnapshotReplyProto.newBuilder()
                    .setResult(InstallSnapshotResult.NOT_LEADER)
                    .setTerm(reply.getTerm())
                    .build();
        }
        RaftServer.Division division = server.getDivision(RatisConsensus.GROUP_ID);
        InstallSnapshotRequestProto.Builder forwarded = request.toBuilder().clearLastRaftConfigurationLogEntryProto();
        if (division.getRaftLog().getLastCommittedIndex() >= lastIncluded.getIndex()) {
            return server.installSnapshot(forwarded.build());
        }
        if (request.getSnapshotChunk().getRequestIndex() == 0) { // Ratis keeps the parts of each failed transfer.
            FileUtils.deleteFully(division.getRaftStorage().getStorageDir().getTmpDir());
        }
        truncateConflictingLog(division.getRaftLog(), lastIncluded);
        synchronized (division) { // Ratis's lock: no election starts between the snapshot and its configuration.
            checkNoElectionStarted(division, request.getLeaderTerm());
            if (request.getSnapshotChunk().getDone() && request.hasLastRaftConfigurationLogEntryProto()) {
                // It is the leader's latest one. With an index after the snapshot, the next append would discard it.
                LogEntryProto configuration = request.getLastRaftConfigurationLogEntryProto().toBuilder()
                        .setIndex(lastIncluded.getIndex())
                        .build();
                // Ratis saves it after the snapshot, which a crash would leave with the configuration of the old log.
                ((RatisStateMachine) division.getStateMachine()).saveConfiguration(configuration);
                forwarded.setLastRaftConfigurationLogEntryProto(configuration);
            }
            return server.installSnapshot(forwarded.build());
        }
    }

    /**
     * Ratis discards only a log that ends within the snapshot. It would keep a longer one that conflicts with the snapshot,
     * and as a leader replicate those entries, which were never committed.
     */
    private void truncateConflictingLog(RaftLog log, TermIndex lastIncluded) throws IOException, InterruptedException {
        TermIndex ownEntry = log.getTermIndex(lastIncluded.getIndex());
        if (lastIncluded.equals(ownEntry)) {
            throw new IOException("the log contains lastIncluded=%s, but has not synced it".formatted(lastIncluded));
        } else if (ownEntry != null) {
            awaitWrite(log.truncate(lastIncluded.getIndex()));
        }
    }

    private static void checkNoElectionStarted(RaftServer.Division division, long leaderTerm) throws IOException {
        if (!division.getInfo().isFollower() || division.getInfo().getCurrentTerm() != leaderTerm) {
            throw new IOException("an election has started after leaderTerm=%d".formatted(leaderTerm));
        }
    }

    private AppendEntriesReplyProto handleAppend(AppendEntriesRequestProto request)
            throws IOException, InterruptedException {
        checkRecipient(request.getServerRequest());
        long minLeaderTerm = recovery.getMinLeaderTerm();
        if (minLeaderTerm == Long.MAX_VALUE) {
            throw new IOException(recovery.getAwaitedCondition());
        }
        if (request.getLeaderTerm() < minLeaderTerm) {
            return AppendEntriesReplyProto.newBuilder()
                    .setResult(AppendResult.NOT_LEADER)
                    .setTerm(minLeaderTerm)
                    .build();
        }
        checkAppliedEntries(request);
        return appendEntries(limitCommitIndex(request));
    }

    /**
     * A declaration of loss can discard committed entries, but Raft replaces none that this voter has applied or has in its snapshot.
     * The terms of a log ascend, so a current leader's entry up to the applied index with a term from a later declaration proves that.
     */
    private void checkAppliedEntries(AppendEntriesRequestProto request) throws IOException {
        RaftServer.Division division = server.getDivision(RatisConsensus.GROUP_ID);
        TermIndex applied = division.getStateMachine().getLastAppliedTermIndex();
        if (applied == null || request.getLeaderTerm() < division.getInfo().getCurrentTerm()) {
            return;
        }
        Optional<TermIndex> conflict = Stream.concat(
                        request.hasPreviousLog()
                                ? Stream.of(TermIndex.valueOf(request.getPreviousLog()))
                                : Stream.empty(),
                        request.getEntriesList().stream().map(TermIndex::valueOf))
                .filter(entry -> entry.getIndex() <= applied.getIndex()
                        && entry.getTerm() / VoterRecovery.SKIPPED_TERM_COUNT
                                > applied.getTerm() / VoterRecovery.SKIPPED_TERM_COUNT)
                .findFirst();
        if (conflict.isPresent()) {
            var error = new IOException(
                    ("controller voter %s was declared lost, and has applied entries that the cluster has discarded:"
                                    + " it has %s, and the leader has %s. Its files are kept; start the node with an empty data directory")
                            .formatted(server.getId(), applied, conflict.get()));
            fatalErrorHandler.accept(error);
            throw error;
        }
    }

    /**
     * Ratis forgets the configurations from a request's first index on, adds those of the request, and forgets them again if
     * it then truncates the log. So it gets no request that conflicts with the log, or that the log already contains.
     */
    private AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
            throws IOException, InterruptedException {
        RaftServer.Division division = server.getDivision(RatisConsensus.GROUP_ID);
        RaftLog log = division.getRaftLog();
        List<LogEntryProto> entries = request.getEntriesList();
        if (entries.isEmpty()
                || entries.getFirst().getIndex() >= log.getNextIndex()
                || entries.getFirst().getIndex() <= Math.max(log.getLastCommittedIndex(), log.getSnapshotIndex())) {
            return awaitWrite(server.appendEntriesAsync(request));
        }
        // The heartbeat checks the term and the previous entry, and makes this voter a follower.
        AppendEntriesReplyProto reply = awaitWrite(server.appendEntriesAsync(request.toBuilder()
                .clearEntries()
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .build()));
        if (reply.getResult() != AppendResult.SUCCESS) {
            return reply;
        }
        CompletableFuture<AppendEntriesReplyProto> result;
        synchronized (division) { // Ratis's lock: no election starts between the truncation and the new configuration.
            checkNoElectionStarted(division, request.getLeaderTerm());
            Optional<LogEntryProto> missingEntry = entries.stream()
                    .filter(entry -> !TermIndex.valueOf(entry).equals(log.getTermIndex(entry.getIndex())))
                    .findFirst();
            if (missingEntry.isEmpty()) {
                TermIndex lastEntry = TermIndex.valueOf(entries.getLast());
                result = server.appendEntriesAsync(request.toBuilder()
                                .clearEntries()
                                .setPreviousLog(lastEntry.toProto())
                                .build())
                        .thenApply(heartbeatReply -> heartbeatReply.toBuilder()
                                .setNextIndex(lastEntry.getIndex() + 1)
                                .build());
            } else {
                long missingIndex = missingEntry.get().getIndex();
                CompletableFuture<Long> truncation = missingIndex < log.getNextIndex()
                        ? log.truncate(missingIndex)
                        : CompletableFuture.completedFuture(missingIndex);
                result = server.appendEntriesAsync(request).thenCombine(truncation, (appendReply, _) -> appendReply);
            }
        }
        return awaitWrite(result);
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
