package io.tierstream.controller.ratis;

import io.tierstream.protocol.message.ControllerMessage.BarrierCommitted;
import io.tierstream.protocol.message.ControllerMessage.RaftMethod;
import io.tierstream.protocol.message.ControllerMessage.VoterState;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.RaftVoter;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One voter's consensus log on Apache Ratis. The constructor binds the Raft port; {@link #openLog}, which is called once,
 * starts the server in the background. Construction and {@link #close} block, and do not belong on an event loop.
 */
public final class RatisConsensus implements ConsensusLog.Factory, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisConsensus.class);
    static final RaftGroupId GROUP_ID =
            RaftGroupId.valueOf(UUID.nameUUIDFromBytes("tierstream-controller".getBytes(StandardCharsets.UTF_8)));
    private static final long POLL_INTERVAL_MILLIS = 25;
    private static final long MAX_SILENCE_MILLIS = 3000;
    private static final long STEP_DOWN_TIMEOUT_MILLIS = 5000;
    private static final long IDLE_THREAD_SECONDS = 10;
    private static final long WORKER_STOP_TIMEOUT_SECONDS = 5;

    private final RatisConfig config;
    private final Consumer<Throwable> fatalErrorHandler;
    private final VoterNetwork network;
    private final VoterRecovery recovery;
    private final RaftTransport transport;
    private final ClientId clientId = ClientId.randomId();
    private final long startTimeMillis = System.currentTimeMillis();
    private final Set<Query> pendingQueries = ConcurrentHashMap.newKeySet();

    /** Starts the server, polls it and submits proposals, in order. */
    private final ScheduledExecutorService control;

    /** Runs incoming calls and file writes, which block. */
    private final ExecutorService workers;

    private volatile @Nullable CommitIndexFile commitIndexFile;
    private volatile @Nullable LogFailureRecovery logFailure;
    private volatile @Nullable LogPreview preview;
    private volatile @Nullable RaftServer server;
    private volatile RaftServer.@Nullable Division openDivision;
    private volatile @Nullable RaftCallHandler callHandler;

    /** Whether the listener has applied everything that this voter can have acknowledged before its start. */
    private volatile boolean caughtUp;

    private volatile long unsyncedIndex = ConsensusLog.NO_ENTRY;
    private volatile boolean closed;

    /** {@code fatalErrorHandler} receives, on any thread, a failure after which this voter cannot continue. */
    public RatisConsensus(RatisConfig config, Consumer<Throwable> fatalErrorHandler) throws IOException {
        this.config = config;
        this.fatalErrorHandler = error -> {
            if (!closed) {
                fatalErrorHandler.accept(error);
            }
        };
        Files.createDirectories(config.directory());
        this.network = new VoterNetwork(config, this.fatalErrorHandler);
        this.recovery = new VoterRecovery(config.nodeId(), config.getVoters());
        this.transport = new RaftTransport(network, recovery, config);
        ThreadFactory threads =
                Thread.ofPlatform().daemon().name("raft-worker-", 0).factory();
        var discardAfterClose = new ThreadPoolExecutor.DiscardPolicy();
        this.control = new ScheduledThreadPoolExecutor(1, threads, discardAfterClose);
        this.workers = new ThreadPoolExecutor(
                0,
                Integer.MAX_VALUE,
                IDLE_THREAD_SECONDS,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                threads,
                discardAfterClose);
    }

    @Override
    public ConsensusLog openLog(EventLoop loop, ConsensusLog.Listener listener) {
        var bridge = new LoopBridge(loop, listener, config.nodeId());
        preview = new LogPreview(listener, bridge);
        var reserve = new SpaceReserve(config.directory());
        logFailure = new LogFailureRecovery(
                config.directory(),
                loop.getProblemRegistry().createReporter(ProblemCode.CONTROLLER_LOG_FAILED),
                reserve);
        control.execute(() -> {
            getLogFailure().checkFreeSpace();
            startWhenWritable(bridge);
        });
        workers.execute(() -> keepReserveFilled(reserve));
        return new Handle(bridge);
    }

    @Override
    public void close() {
        closed = true;
        control.close();
        network.close();
        try {
            RaftServer started = server;
            if (started != null) {
                started.close();
            }
        } catch (IOException exception) {
            LOG.warn("Cannot close the Raft server of nodeId={}", config.nodeId(), exception);
        } finally {
            stopWorkers();
        }
    }

    /** The wait is bounded, because a worker inside Ratis waits uninterruptibly, and a closed server ends no wait. */
    private void stopWorkers() {
        workers.shutdown();
        try {
            if (!workers.awaitTermination(WORKER_STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                LOG.warn(
                        "Abandoning a Raft call of nodeId={} that has not returned {} s after the server closed",
                        config.nodeId(),
                        WORKER_STOP_TIMEOUT_SECONDS);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void keepReserveFilled(SpaceReserve reserve) {
        reserve.refillSpace();
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, workers).execute(() -> keepReserveFilled(reserve));
    }

    private LogFailureRecovery getLogFailure() {
        return Objects.requireNonNull(logFailure);
    }

    private LogPreview getPreview() {
        return Objects.requireNonNull(preview);
    }

    /** After a failed write, Ratis still has the entry in memory, and would acknowledge it when the leader sends it again. */
    private Message handleRatisCall(RaftMethod method, byte[] body) throws IOException {
        getLogFailure().checkNotFailed();
        Message reply;
        try {
            reply = Objects.requireNonNull(callHandler).handleCall(method, body);
        } catch (IOException exception) {
            if (method == RaftMethod.INSTALL_SNAPSHOT) { // Ratis reports a failed write of it only to the leader.
                getLogFailure().checkFreeSpace();
            }
            throw exception;
        }
        getLogFailure().checkNotFailed();
        return reply;
    }

    private void startWhenWritable(LoopBridge bridge) {
        if (!getLogFailure().hasFailed() || getLogFailure().tryClearFailure()) {
            runOrFail(() -> startServer(bridge));
        } else if (!closed) {
            var _ = control.schedule(() -> startWhenWritable(bridge), POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Closes the server after a failed write, and opens it again once the disk works. The rest of the node continues. */
    private void reopenFailedServer(LoopBridge bridge) throws IOException {
        RaftServer.Division division = getDivision();
        RaftServer failedServer = server;
        if (failedServer != null) {
            server = null;
            bridge.setServer(null);
            bridge.refreshLeader();
            failedServer.close();
        }
        if (getLogFailure().tryClearFailure()) {
            try {
                var directory = new RaftDirectory(config.directory());
                if (commitIndexFile != null) {
                    commitIndexFile = directory.prepareForSingleVoter();
                } else {
                    directory.prepareForReopening(division.getRaftLog().getFlushIndex());
                }
                openServer(bridge);
            } catch (IOException exception) {
                getLogFailure().checkFreeSpace();
                if (!getLogFailure().hasFailed()) {
                    throw exception;
                }
            }
        }
    }

    private void startServer(LoopBridge bridge) throws IOException {
        var directory = new RaftDirectory(config.directory());
        if (config.raftAddresses().size() == 1) {
            commitIndexFile = directory.prepareForSingleVoter();
        } else {
            directory.prepareForSeveralVoters();
        }
        openServer(bridge);
        List<RaftVoter> storedVoters =
                RaftPeers.toVoters(getDivision().getRaftConf().getAllPeers());
        if (config.raftAddresses().size() == 1 && storedVoters.size() > 1) {
            // With an empty disk, the same settings would found a second cluster.
            throw new IOException(
                    "the controller's log in directory=%s has the voters %s, but the configured voters are %s"
                            .formatted(
                                    config.directory(),
                                    storedVoters.stream().map(RaftVoter::nodeId).toList(),
                                    config.raftAddresses().keySet()));
        }
        if (storedVoters.size() > 1) {
            discardLogBeforeSnapshot(getDivision());
        }
        network.serveCalls(workers, (method, body) -> switch (method) {
            case GET_VOTER_STATE -> readOwnState(getDivision());
            case COMMIT_BARRIER -> commitBarrier(getDivision());
            default -> handleRatisCall(method, body);
        });
        control.scheduleWithFixedDelay(
                () -> runOrFail(() -> pollServer(bridge)), 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /**
     * Corruption, or a crash while a snapshot is installed, leaves a log that ends before the snapshot. Ratis would keep its
     * open segment, and then refuse every append because of the gap.
     */
    private static void discardLogBeforeSnapshot(RaftServer.Division division) {
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        if (snapshot != null && lastEntry != null && lastEntry.getIndex() < snapshot.getIndex()) {
            division.getRaftLog().onSnapshotInstalled(snapshot.getIndex()).join();
        }
    }

    /** The configured voters apply only until the log has a configuration. */
    private void openServer(LoopBridge bridge) throws IOException {
        try {
            RaftServer built = RaftServer.newBuilder()
                    .setServerId(RaftPeerId.valueOf(Integer.toString(config.nodeId())))
                    .setGroup(RaftGroup.valueOf(GROUP_ID, RaftPeers.toPeers(config.getVoters())))
                    .setOption(RaftStorage.StartupOption.RECOVER)
                    .setProperties(RatisProperties.createProperties(config))
                    .setParameters(RaftTransportType.createParameters(transport))
                    .setStateMachine(
                            new RatisStateMachine(bridge, commitIndexFile, workers, getLogFailure()::recordFailure))
                    .build();
            server = built;
            built.start();
            openDivision = built.getDivision(GROUP_ID);
            callHandler = new RaftCallHandler(built, recovery, fatalErrorHandler);
        } catch (IOException | RuntimeException exception) {
            throw new IOException(
                    ("cannot open the controller's log in directory=%s: %s. If the other voters are intact, delete that"
                                    + " directory, and this voter copies the log from them")
                            .formatted(config.directory(), exception),
                    exception);
        }
        bridge.setServer(getDivision().getInfo());
    }

    /** Makes the call by which a leader transfers its leadership, in that leader's name. It skips the pre-vote. */
    private void startElection(RaftPeerId leaderId) {
        RaftServer started = server;
        if (started == null || !recovery.isRecovered()) {
            return;
        }
        try {
            RaftServer.Division division = started.getDivision(GROUP_ID);
            TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
            if (lastEntry != null && leaderId.equals(division.getInfo().getLeaderId())) {
                Objects.requireNonNull(callHandler)
                        .startElection(StartLeaderElectionRequestProto.newBuilder()
                                .setServerRequest(
                                        RaftPeers.createHeader(Integer.parseInt(leaderId.toString()), config.nodeId()))
                                .setLeaderLastEntry(lastEntry.toProto())
                                .build());
            }
        } catch (IOException | RuntimeException exception) {
            LOG.debug("An early election did not start; the election timeout starts one", exception);
        }
    }

    private RaftServer.Division getDivision() {
        return Objects.requireNonNull(openDivision);
    }

    private void pollServer(LoopBridge bridge) throws IOException {
        RaftServer.Division division = getDivision();
        if (!division.getInfo().isAlive() || division.getInfo().getLeaderId() == null) {
            getLogFailure().checkFreeSpace();
        }
        if (!getLogFailure().hasFailed()) {
            getLogFailure().checkElection(division);
        }
        unsyncedIndex = readIfWritable(division, () -> findUnsyncedIndex(division.getRaftLog()))
                .orElse(ConsensusLog.NO_ENTRY);
        // Read first, since a failed write is recorded before it closes the server.
        boolean alive = division.getInfo().isAlive();
        if (getLogFailure().hasFailed()) {
            reopenFailedServer(bridge);
            return;
        }
        bridge.refreshLeader();
        if (!alive) {
            reopenRemovedServer(division, bridge);
            return;
        }
        var _ = readIfWritable(division, () -> {
            getPreview().refreshVerdict(division);
            return true;
        });
        if (division.getInfo().getCurrentTerm() < recovery.getSkippedTerm()) {
            transport.adoptTerm(division, recovery.getSkippedTerm());
        }
        if (!recovery.isRecovered()) {
            Optional<VoterState> ownState = readIfWritable(division, () -> readOwnState(division));
            if (ownState.isEmpty()) {
                return;
            }
            recovery.recordState(ownState.get());
            for (Address address : recovery.getAddressesToQuery()) {
                queryVoter(address, RaftMethod.GET_VOTER_STATE);
                if (recovery.needsBarrier()) {
                    queryVoter(address, RaftMethod.COMMIT_BARRIER);
                }
            }
        } else if (RaftCallHandler.isInactive(division)
                && RaftPeers.isCurrentVoter(division.getRaftConf(), division.getId())) {
            activateServer();
        }
        if (!caughtUp
                && (recovery.isStandby()
                        || recovery.isBoundReached(division.getStateMachine().getLastAppliedTermIndex()))) {
            bridge.runOnLoop(() -> caughtUp = true);
        }
    }

    /** On another thread, Ratis can close the server, or after a failed write only its log. The read then throws. */
    private <T> Optional<T> readIfWritable(RaftServer.Division division, Supplier<T> reader) {
        try {
            return isWritable(division) ? Optional.of(reader.get()) : Optional.empty();
        } catch (RuntimeException exception) {
            if (isWritable(division)) {
                throw exception;
            }
            return Optional.empty();
        }
    }

    private boolean isWritable(RaftServer.Division division) {
        return division.getInfo().isAlive() && !getLogFailure().hasFailed();
    }

    private void activateServer() {
        try {
            Objects.requireNonNull(callHandler).activateServer();
        } catch (IOException exception) {
            LOG.debug("The Raft server was not activated; the next poll retries", exception);
        }
    }

    private static long findUnsyncedIndex(RaftLog log) {
        TermIndex lastEntry = log.getLastEntryTermIndex();
        long syncedIndex = log.getFlushIndex();
        return lastEntry != null && lastEntry.getIndex() > syncedIndex ? syncedIndex + 1 : ConsensusLog.NO_ENTRY;
    }

    /** Ratis closes a server that its configuration omits. Opened again, it waits for a leader to add it. */
    private void reopenRemovedServer(RaftServer.Division division, LoopBridge bridge) throws IOException {
        if (RaftPeers.isCurrentVoter(division.getRaftConf(), division.getId())) {
            throw new IOException("the Raft server of nodeId=%d has stopped itself".formatted(config.nodeId()));
        }
        if (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSED) {
            LOG.info("nodeId={} is not a voter, and continues as a standby", config.nodeId());
            division.getRaftServer().close();
            openServer(bridge);
        }
    }

    private void queryVoter(Address address, RaftMethod method) {
        var query = new Query(address, method);
        if (pendingQueries.add(query)) {
            network.sendCall(address, method, new byte[0]).thenAccept(result -> {
                pendingQueries.remove(query);
                if (result instanceof VoterState state && state.nodeId() != config.nodeId()) {
                    recovery.recordState(state);
                } else if (result instanceof BarrierCommitted(long term, long index)) {
                    recovery.recordBarrier(TermIndex.valueOf(term, index));
                } else if (method == RaftMethod.GET_VOTER_STATE) {
                    recovery.recordSilence(address);
                }
            });
        }
    }

    /** Blocks until the entry commits, or this voter does not lead. */
    private static BarrierCommitted commitBarrier(RaftServer.Division division) throws IOException {
        RaftServer leader = division.getRaftServer();
        RaftClientReply reply =
                leader.submitClientRequest(createWriteRequest(leader, ClientId.randomId(), 0, new byte[0]));
        TermIndex entry = reply.isSuccess() ? division.getRaftLog().getTermIndex(reply.getLogIndex()) : null;
        if (entry == null) {
            throw new IOException("the barrier did not commit", reply.getException());
        }
        return new BarrierCommitted(entry.getTerm(), entry.getIndex());
    }

    private static RaftClientRequest createWriteRequest(RaftServer target, ClientId caller, long callId, byte[] entry) {
        return RaftClientRequest.newBuilder()
                .setClientId(caller)
                .setServerId(target.getId())
                .setGroupId(GROUP_ID)
                .setCallId(callId)
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(org.apache.ratis.protocol.Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .build();
    }

    private VoterState readOwnState(RaftServer.Division division) {
        // Read first: the log of a voter that was already recovered includes everything that it had to catch up on.
        boolean recovered = recovery.isRecovered();
        TermIndex lastEntry = RaftCallHandler.getLastEntry(division);
        long term = Math.max(division.getInfo().getCurrentTerm(), recovered ? recovery.getMinLeaderTerm() : 0);
        // Read last, so that it is not older than the last entry.
        RaftConfiguration configuration = division.getRaftConf();
        return new VoterState(
                config.nodeId(),
                term,
                lastEntry.getTerm(),
                lastEntry.getIndex(),
                recovered,
                RaftPeers.toVoters(configuration.getCurrentPeers()),
                RaftPeers.toVoters(configuration.getPreviousPeers()),
                getPreview().findVerdict(lastEntry),
                startTimeMillis);
    }

    private void saveClusterId(String clusterId) {
        try {
            network.saveClusterId(clusterId);
        } catch (IOException exception) {
            getLogFailure().recordFailure(exception);
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, workers).execute(() -> saveClusterId(clusterId));
        }
    }

    private void runOrFail(BlockingTask task) {
        try {
            task.run();
        } catch (IOException | RuntimeException exception) {
            fatalErrorHandler.accept(exception);
        }
    }

    private record Query(Address address, RaftMethod method) {}

    private interface BlockingTask {
        void run() throws IOException;
    }

    private final class Handle implements ConsensusLog {
        private final LoopBridge bridge;
        private long nextCallId;
        private String boundClusterId = network.getClusterId();

        private final AtomicInteger queuedChangeCount = new AtomicInteger();
        private final Map<RaftVoter, Long> probeAnswerNanos = new ConcurrentHashMap<>();

        /** Only the control thread writes it. */
        private volatile CompletableFuture<Void> lastChange = CompletableFuture.completedFuture(null);

        Handle(LoopBridge bridge) {
            this.bridge = bridge;
        }

        @Override
        public void propose(byte[] entry) {
            long callId = nextCallId++;
            control.execute(() -> submitEntry(callId, entry));
        }

        @Override
        public void bindClusterId(String clusterId) {
            if (!clusterId.equals(boundClusterId)) {
                boundClusterId = clusterId;
                workers.execute(() -> saveClusterId(clusterId));
            }
        }

        @Override
        public String getAwaitedCondition() {
            if (caughtUp) {
                return "";
            }
            return getLogFailure().hasFailed()
                    ? "controller voter %d cannot answer the others until its disk takes writes"
                            .formatted(config.nodeId())
                    : recovery.getAwaitedCondition();
        }

        @Override
        public long getUnsyncedIndex() {
            return unsyncedIndex;
        }

        @Override
        public List<Integer> getSilentVoterIds() {
            return transport.listSilentFollowerIds(MAX_SILENCE_MILLIS);
        }

        @Override
        public void addRecoverySource(Address address) {
            recovery.addSource(address);
        }

        @Override
        public String declareVoterLost(int nodeId) {
            getPreview().requestVerdict(); // Another voter may need it, if this one has the most recent log.
            return caughtUp ? "" : recovery.declareLost(nodeId);
        }

        @Override
        public void suspectLeader(int leaderNodeId) {
            control.execute(() -> startElection(RaftPeerId.valueOf(Integer.toString(leaderNodeId))));
        }

        @Override
        public Address getAddress() {
            return config.getOwnAddress();
        }

        @Override
        public @Nullable List<RaftVoter> getVoters() {
            RaftServer.Division division = openDivision;
            // The configuration shows no change that is queued, or that waits for an added node to catch up.
            if (division == null || queuedChangeCount.get() > 0 || !lastChange.isDone()) {
                return null;
            }
            RaftConfiguration configuration = division.getRaftConf();
            boolean committed =
                    configuration.getLogEntryIndex() <= division.getInfo().getLastAppliedIndex();
            return committed && configuration.getPreviousPeers().isEmpty()
                    ? RaftPeers.toVoters(configuration.getCurrentPeers())
                    : null;
        }

        @Override
        public void changeVoters(List<RaftVoter> expectedVoters, List<RaftVoter> newVoters) {
            long callId = nextCallId++;
            SetConfigurationRequest.Arguments arguments = SetConfigurationRequest.Arguments.newBuilder()
                    .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                    .setServersInCurrentConf(RaftPeers.toPeers(expectedVoters))
                    .setServersInNewConf(RaftPeers.toPeers(newVoters))
                    .build();
            queuedChangeCount.incrementAndGet();
            control.execute(() -> {
                if (!mayStartChange()) {
                    return;
                }
                try {
                    RaftServer started = getDivision().getRaftServer();
                    if (getDivision().getInfo().isLeader()
                            && newVoters.stream().noneMatch(voter -> voter.nodeId() == config.nodeId())) {
                        // It could be left with the longest log, as a voter that Ratis does not let stand.
                        LOG.info("nodeId={} steps down, so that another leader removes it", config.nodeId());
                        transport.suspendCandidacy();
                        var _ = started.transferLeadershipAsync(new TransferLeadershipRequest(
                                clientId, started.getId(), GROUP_ID, callId, null, STEP_DOWN_TIMEOUT_MILLIS));
                        return;
                    }
                    transport.stopAppendersOfRemovedVoters();
                    lastChange = started.setConfigurationAsync(
                                    new SetConfigurationRequest(clientId, started.getId(), GROUP_ID, callId, arguments))
                            .thenAccept(reply -> LOG.info(
                                    "The change to voters={} has ended: success={}", newVoters, reply.isSuccess()));
                } catch (IOException exception) {
                    LOG.debug("The change to voters={} was not started", newVoters, exception);
                }
            });
            control.execute(queuedChangeCount::decrementAndGet);
        }

        @Override
        public boolean probeVoter(RaftVoter voter) {
            var _ = network.sendCall(voter.address(), RaftMethod.GET_VOTER_STATE, new byte[0])
                    .thenAccept(result -> {
                        if (result instanceof VoterState state && state.nodeId() == voter.nodeId()) {
                            probeAnswerNanos.put(voter, System.nanoTime());
                        }
                    });
            Long answerNanos = probeAnswerNanos.get(voter);
            return answerNanos != null
                    && System.nanoTime() - answerNanos < TimeUnit.MILLISECONDS.toNanos(MAX_SILENCE_MILLIS);
        }

        @Override
        public void close() {
            bridge.close();
        }

        /** A change always runs on an executor, so it must not meet the end of one that removes this voter. */
        private boolean mayStartChange() {
            if (!lastChange.isDone()) {
                return false;
            }
            RaftConfiguration configuration = getDivision().getRaftConf();
            return configuration.getPreviousPeers().isEmpty()
                    && configuration.getPeer(getDivision().getId()) != null;
        }

        private void submitEntry(long callId, byte[] entry) {
            RaftServer started = server;
            if (started == null) {
                return;
            }
            RaftClientRequest request = createWriteRequest(started, clientId, callId, entry);
            try {
                // The server would pass it to an executor, where it can wait for the lock of a removed leader. That
                // leader
                // holds the lock while it waits for the executor to end.
                var division = (RaftClientAsynchronousProtocol) started.getDivision(GROUP_ID);
                division.submitClientRequestAsync(request).whenComplete((reply, error) -> {
                    if (error != null || !reply.isSuccess()) {
                        bridge.reportFailedProposal();
                    }
                });
            } catch (IOException | RuntimeException exception) {
                LOG.debug("A proposal failed", exception);
                bridge.reportFailedProposal();
            }
        }
    }
}
