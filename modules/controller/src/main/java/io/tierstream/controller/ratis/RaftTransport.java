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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the calls of Ratis over the {@link VoterNetwork}, within the rules of {@link VoterRecovery}. A call blocks the Ratis
 * thread that makes it, until it is interrupted. Thread-safe.
 */
final class RaftTransport implements RaftServerRpc, ServerFactory {
    private static final Logger LOG = LoggerFactory.getLogger(RaftTransport.class);
    private static final long RETRY_DELAY_MILLIS = 25;
    private static final long STEP_DOWN_TIMEOUT_MILLIS = 500;

    /** A follower notices the end of a leadership within two election timeouts. This leaves it a second attempt. */
    private static final long CANDIDACY_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final VoterNetwork network;
    private final VoterRecovery recovery;
    private final RatisConfig config;
    private final Map<Integer, Address> addresses;
    private final Map<RaftPeerId, LogAppender> appenders = new ConcurrentHashMap<>();
    private volatile long suspensionEndNanos = System.nanoTime();

    RaftTransport(VoterNetwork network, VoterRecovery recovery, RatisConfig config) {
        this.network = network;
        this.recovery = recovery;
        this.config = config;
        this.addresses = new ConcurrentHashMap<>(config.raftAddresses());
    }

    /** Leaves the next election to the other voters. A leader that steps down would otherwise time out first. */
    void suspendCandidacy() {
        suspensionEndNanos = System.nanoTime() + CANDIDACY_SUSPENSION_NANOS;
    }

    /** A leader that was elected with a joint configuration keeps the removed voter's appender, and could not add it again. */
    void stopAppendersOfRemovedVoters() {
        for (LogAppender appender : appenders.values()) {
            if (appender.isRunning() && appender.getServer().getRaftConf().getPeer(appender.getFollowerId()) == null) {
                appender.getLeaderState().restart(appender); // It starts a new one only for a voter.
            }
        }
    }

    /** Empty unless this voter leads. Ratis's role report has the same times, but throws if the leadership ends meanwhile. */
    List<Integer> listSilentFollowerIds(long maxSilenceMillis) {
        return appenders.values().stream()
                .filter(appender -> appender.isRunning()
                        && appender.getFollower().getLastRpcResponseTime().elapsedTimeMs() > maxSilenceMillis)
                .map(appender -> Integer.parseInt(appender.getFollowerId().toString()))
                .sorted()
                .toList();
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (System.nanoTime() - suspensionEndNanos < 0) {
            throw new IOException("nodeId=%d has stepped down for its removal".formatted(config.nodeId()));
        }
        recovery.checkCandidate(request);
        return RequestVoteReplyProto.parseFrom(callPeer(request.getServerRequest(), RaftMethod.REQUEST_VOTE, request));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        LogAppender appender = getAppender(request.getServerRequest());
        List<LogEntryProto> entries = selectSendableEntries(appender, request.getEntriesList());
        boolean allWithheld = entries.isEmpty() && request.getEntriesCount() > 0;
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(callUntilAnswered(
                request.getServerRequest(),
                RaftMethod.APPEND_ENTRIES,
                request.toBuilder().clearEntries().addAllEntries(entries).build()));
        FollowerInfo follower = appender.getFollower();
        if (reply.getResult() == AppendResult.NOT_LEADER) {
            throw reportHigherTerm(appender, reply.getTerm());
        } else if (reply.getResult() == AppendResult.INCONSISTENCY
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            // The follower has lost entries that it acknowledged. This is the only call that lowers the match index.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        } else if (reply.getResult() == AppendResult.SUCCESS && allWithheld) {
            waitForRetry(RETRY_DELAY_MILLIS);
            // The reply to a heartbeat names the end of the follower's log, which the appender would take for a match.
            return reply.toBuilder()
                    .setNextIndex(request.getEntries(0).getIndex())
                    .build();
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        LogAppender appender = getAppender(request.getServerRequest());
        // A chunk cannot be repeated by itself, so only the start of an installation waits for the follower.
        byte[] body = request.getSnapshotChunk().getRequestIndex() == 0
                ? callUntilAnswered(request.getServerRequest(), RaftMethod.INSTALL_SNAPSHOT, request)
                : callPeer(request.getServerRequest(), RaftMethod.INSTALL_SNAPSHOT, request);
        InstallSnapshotReplyProto reply = InstallSnapshotReplyProto.parseFrom(body);
        if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
            throw reportHigherTerm(appender, reply.getTerm());
        }
        return reply;
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        throw new IOException("voters have equal priority, and never transfer leadership");
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState state, FollowerInfo follower) {
        LogAppender appender = LogAppender.newLogAppenderDefault(division, state, follower);
        appenders.put(follower.getId(), appender);
        return appender;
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
        return InetSocketAddress.createUnresolved(
                config.getOwnAddress().host(), config.getOwnAddress().port());
    }

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
        RaftPeers.toVoters(peers).forEach(voter -> addresses.put(voter.nodeId(), voter.address()));
    }

    @Override
    public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

    @Override
    public void close() {}

    /**
     * A voter that is being removed gets only the entries that a majority of the new voters has, without which
     * they cannot commit anyway. Ratis does not let it stand, so with the longest log it would block every election.
     */
    private List<LogEntryProto> selectSendableEntries(LogAppender appender, List<LogEntryProto> entries) {
        RaftServer.Division division = appender.getServer();
        RaftConfiguration configuration = division.getRaftConf();
        long maxIndex = RaftPeers.isCurrentVoter(configuration, appender.getFollowerId())
                ? Long.MAX_VALUE
                : Math.max(
                        division.getRaftLog().getLastCommittedIndex(),
                        findMajorityIndex(division, configuration.getCurrentPeers()));
        // The leader appends a joint configuration just before it adopts it.
        return entries.stream()
                .takeWhile(entry -> entry.getIndex() <= maxIndex
                        && (entry.getIndex() <= configuration.getLogEntryIndex()
                                || entry.getConfigurationEntry().getOldPeersCount() == 0))
                .toList();
    }

    /** Returns the greatest index that a majority of {@code peers} has synced. */
    private long findMajorityIndex(RaftServer.Division leader, Collection<RaftPeer> peers) {
        long[] indexes = peers.stream()
                .mapToLong(peer -> peer.getId().equals(leader.getId())
                        ? leader.getRaftLog().getFlushIndex()
                        : Objects.requireNonNull(appenders.get(peer.getId()))
                                .getFollower()
                                .getMatchIndex())
                .sorted()
                .toArray();
        return indexes[(indexes.length - 1) / 2];
    }

    private byte[] callPeer(RaftRpcRequestProto header, RaftMethod method, MessageLite request) throws IOException {
        int nodeId = Integer.parseInt(header.getReplyId().toStringUtf8());
        Message result = awaitResult(
                network.sendCall(Objects.requireNonNull(addresses.get(nodeId)), method, request.toByteArray()));
        if (result instanceof RaftReply(Bytes body)) {
            return body.getArray();
        }
        throw new IOException("method=%s to nodeId=%d failed: %s".formatted(method, nodeId, result));
    }

    /** Retries as the appender would, but without logging a stack trace for each failure. */
    private byte[] callUntilAnswered(RaftRpcRequestProto header, RaftMethod method, MessageLite request)
            throws IOException {
        while (true) {
            try {
                return callPeer(header, method, request);
            } catch (InterruptedIOException exception) {
                throw exception;
            } catch (IOException exception) {
                requestCatchUpCheck(getAppender(header));
                waitForRetry(RETRY_DELAY_MILLIS);
            }
        }
    }

    /** Ratis abandons the addition of a silent node only in this check, which a busy leader never makes by itself. */
    private static void requestCatchUpCheck(LogAppender appender) {
        if (appender.getLeaderState().isFollowerBootstrapping(appender.getFollower())) {
            appender.getLeaderState().onFollowerSuccessAppendEntries(appender.getFollower());
        }
    }

    /**
     * Makes the leader step down, which interrupts the calling appender. Given the reply, the appender would take the
     * server's lock, under which a leader that is already stepping down waits for that appender for 5 s.
     */
    private IOException reportHigherTerm(LogAppender appender, long term) throws IOException {
        LeaderState leader = appender.getLeaderState();
        if (!leader.isFollowerBootstrapping(appender.getFollower())) {
            leader.onFollowerTerm(appender.getFollower(), term);
        } else if (term > appender.getServer().getInfo().getCurrentTerm()) {
            // Ratis ignores the term of a node that is being added. The call waits for this thread to end.
            Thread.ofPlatform().daemon().name("raft-term-update").start(() -> adoptTerm(appender.getServer(), term));
        }
        waitForRetry(STEP_DOWN_TIMEOUT_MILLIS);
        return new IOException("follower=%s has term=%d".formatted(appender.getFollowerId(), term));
    }

    /** Requests the server's vote for itself with an empty log. It adopts {@code term}, and refuses the vote. */
    void adoptTerm(RaftServer.Division division, long term) {
        try {
            division.getRaftServer()
                    .requestVote(RequestVoteRequestProto.newBuilder()
                            .setServerRequest(RaftPeers.createHeader(config.nodeId(), config.nodeId()))
                            .setCandidateTerm(term)
                            .build());
        } catch (IOException | RuntimeException exception) {
            LOG.debug("term={} was not adopted; the next reply repeats it", term, exception);
        }
    }

    private LogAppender getAppender(RaftRpcRequestProto header) {
        return Objects.requireNonNull(appenders.get(RaftPeerId.valueOf(header.getReplyId())));
    }

    private void waitForRetry(long delayMillis) throws IOException {
        awaitResult(
                new CompletableFuture<Message>().completeOnTimeout(new Success(), delayMillis, TimeUnit.MILLISECONDS));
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
