package io.tierstream.controller;

import io.tierstream.controller.clock.ClusterClock;
import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.membership.FailureDetector;
import io.tierstream.controller.membership.HealthTracker;
import io.tierstream.controller.membership.MembershipManager;
import io.tierstream.controller.membership.MovePreparer;
import io.tierstream.controller.membership.StopPermits;
import io.tierstream.controller.membership.VoterManager;
import io.tierstream.controller.retention.GroupScanner;
import io.tierstream.controller.retention.LineageMarker;
import io.tierstream.controller.retention.MarkCollector;
import io.tierstream.controller.retention.RetentionManager;
import io.tierstream.controller.retention.StartAdvancer;
import io.tierstream.controller.scaling.AutoScaler;
import io.tierstream.controller.scaling.Placement;
import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Operation;
import io.tierstream.controller.state.Proposer;
import io.tierstream.controller.state.StreamState;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.ClockMessage.ConfirmClocks;
import io.tierstream.protocol.message.ClockMessage.GetClusterTime;
import io.tierstream.protocol.message.ClockMessage.ReportClock;
import io.tierstream.protocol.message.ControllerMessage.AllocateSessionEpoch;
import io.tierstream.protocol.message.ControllerMessage.ChangeVoters;
import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.DeclareNodeLost;
import io.tierstream.protocol.message.ControllerMessage.Extents;
import io.tierstream.protocol.message.ControllerMessage.FinalizeUpgrade;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetCurrentLayout;
import io.tierstream.protocol.message.ControllerMessage.GetExtents;
import io.tierstream.protocol.message.ControllerMessage.GetLayout;
import io.tierstream.protocol.message.ControllerMessage.GetStopCondition;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ListStreams;
import io.tierstream.protocol.message.ControllerMessage.PrepareUpdate;
import io.tierstream.protocol.message.ControllerMessage.RemoveNode;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.message.ControllerMessage.SetNodeDraining;
import io.tierstream.protocol.message.ControllerMessage.StopCondition;
import io.tierstream.protocol.message.ControllerMessage.Streams;
import io.tierstream.protocol.message.ControllerMessage.UpdateExtents;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage.AddRestoredStream;
import io.tierstream.protocol.message.RestoreMessage.BeginRestore;
import io.tierstream.protocol.message.RestoreMessage.FinishRestore;
import io.tierstream.protocol.message.RestoreMessage.StageLayoutPart;
import io.tierstream.protocol.message.RetentionMessage.DeleteStream;
import io.tierstream.protocol.message.RetentionMessage.TruncateStream;
import io.tierstream.protocol.message.SecurityMessage.CreateToken;
import io.tierstream.protocol.message.SecurityMessage.ListTokens;
import io.tierstream.protocol.message.SecurityMessage.RevokeToken;
import io.tierstream.protocol.message.SecurityMessage.Tokens;
import io.tierstream.protocol.message.TableMessage.GetTable;
import io.tierstream.protocol.message.TopicMessage.CheckPartitionChange;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import io.tierstream.protocolserver.security.AuditLog;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Everything that exists for one leadership of one voter. The voter may have been replaced without knowing it, so each
 * answer here is the result of a committed command, or is read after a barrier has committed. Confined to its event loop.
 */
final class Leader {
    private static final int STREAMS_PER_PAGE = 1000;

    /** Longer than the replacement of a leader with a stalled disk takes. */
    private static final long MAX_COMMIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long RESTORE_PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final int nodeId;
    private final MetadataState state;
    private final FailureDetector detector;
    private final ContainerClient containers;
    private final StatusBuilder statusBuilder;
    private final Proposer proposer;
    private final MembershipManager membership;
    private final VoterManager voters;
    private final StopPermits stops;
    private final GrowthAdmission admission;
    private final StreamRequests streamRequests;
    private final UpdateRounds updates;
    private final PartitionChanges partitionChanges;
    private final AutoScaler autoScaler;
    private final ClusterClock clock;
    private final RetentionManager retention;
    private final LineageMarker marker;
    private final MarkCollector markCollector;
    private final TokenAuthority tokens;

    Leader(
            EventLoop loop,
            ControllerConfig config,
            int nodeId,
            MetadataState state,
            FailureDetector detector,
            HealthTracker health,
            ConsensusLog log,
            ContainerClient containers,
            GroupScanner groupScanner) {
        this.nodeId = nodeId;
        this.state = state;
        this.detector = detector;
        this.containers = containers;
        this.statusBuilder = new StatusBuilder(state.getCluster(), detector, health);
        this.proposer = new Proposer(loop, log, () -> state.getView().featureLevel());
        var placement = new Placement(state, detector::isContainerReady, health::getWeight, health::isSuspect);
        this.membership = new MembershipManager(
                config,
                state.getCluster(),
                detector,
                health,
                proposer,
                placement::getLoad,
                new MovePreparer(containers),
                loop.getRandom());
        this.voters = new VoterManager(state.getCluster(), detector, proposer, log);
        this.stops = new StopPermits(state.getCluster(), detector, voters);
        this.admission = new GrowthAdmission(state, proposer, new SplitAdmission(state.getStreams(), containers));
        this.streamRequests = new StreamRequests(loop, state.getStreams(), state.getRequests(), placement, admission);
        this.updates = new UpdateRounds(loop, state.getStreams(), proposer);
        this.partitionChanges = new PartitionChanges(loop, state);
        this.clock = new ClusterClock(loop, config, state, proposer, detector::isContainerReady);
        this.retention = new RetentionManager(
                loop,
                state,
                clock,
                containers,
                new StartAdvancer(loop, config.retentionGracePeriod(), containers, proposer, groupScanner));
        this.marker = new LineageMarker(state.getStreams(), containers);
        this.markCollector = new MarkCollector(loop, state.getStreams(), containers);
        this.tokens = new TokenAuthority(loop, state, proposer, containers);
        this.autoScaler = new AutoScaler(
                loop,
                config.scaling(),
                state,
                placement,
                containers,
                health::listSlowNodeIds,
                this::submitAutomaticEpoch,
                admission::recordSpace);
    }

    /** Answers {@code request}, or throws a {@link TierstreamException} when it is invalid. */
    void handleRequest(Message request, RequestDeadline deadline, AuditLog audit, Consumer<Message> sender) {
        audit.logRequest();
        Consumer<Message> reply = result -> sender.accept(deferAbsence(result));
        switch (request) {
            case GetClusterStatus _ -> answerWithStatus(reply);
            case ListStreams list -> answerAfterBarrier(reply, () -> listStreams(list.afterName()));
            case GetLayout get -> answerWithLayout(get.name(), get.initial(), reply);
            case GetCurrentLayout get
            when get.segmentsOmitted() -> {
                Validation.checkStreamName(get.name());
                answerAfterBarrier(
                        reply, () -> state.getStreams().getStream(get.name()).createLayout(List.of()));
            }
            case GetCurrentLayout get -> answerWithLayout(get.name(), get.initial(), reply);
            case GetExtents get ->
                answerAfterBarrier(reply, () -> state.getCluster().getExtents(get.containerId(), get.ownerEpoch()));
            case GetStopCondition get ->
                answerAfterBarrier(reply, () -> new StopCondition(stops.requestStop(get.nodeId())));
            case CreateStream create -> createStream(create, deadline, audit, reply);
            case ScaleStream scale -> {
                Validation.checkStreamName(scale.name());
                runAfterBarrier(reply, () -> streamRequests.scaleStream(scale, deadline, audit, reply));
            }
            case PrepareUpdate prepare -> updates.prepareUpdate(prepare, reply);
            case CheckPartitionChange check -> {
                Validation.checkStreamName(check.name());
                runAfterBarrier(reply, () -> partitionChanges.checkChange(check, reply));
            }
            case ConfigureStream update
            when update.topic() != null && update.topic().hasPartitions() ->
                runAfterBarrier(
                        reply,
                        () -> partitionChanges.checkUpdate(
                                update, Replies.continueOnSuccess(reply, () -> configureStream(update, audit, reply))));
            case ConfigureStream update -> configureStream(update, audit, reply);
            case TruncateStream truncate -> {
                Validation.checkStreamName(truncate.name());
                runAfterBarrier(reply, () -> truncateStream(truncate, audit, reply));
            }
            case DeleteStream(String name, long streamId) ->
                proposer.submitCommand(
                        new Command.RemoveStream(name, streamId),
                        Replies.continueAfterChange(
                                audit, reply, () -> streamRequests.awaitExpiry(streamId, Long.MIN_VALUE, reply)));
            case ReportClock report -> reply.accept(clock.handleReport(report));
            case GetClusterTime(long ageMicros) -> answerAfterBarrier(reply, () -> clock.readTime(ageMicros));
            case ConfirmClocks(long timeMicros) -> clock.confirmClocks(timeMicros, reply);
            case CreateToken create -> tokens.createToken(create, reply);
            case RevokeToken(long tokenId) -> tokens.revokeToken(tokenId, audit, reply);
            case ListTokens _ ->
                answerAfterBarrier(reply, () -> new Tokens(state.getTokens().listTokens()));
            case BeginRestore begin -> proposer.submitCommand(new Command.EnterGeneration(begin), reply);
            case AddRestoredStream add ->
                proposer.submitCommand(
                        new Command.RestoreStream(add),
                        Replies.continueOnSuccess(
                                reply,
                                () -> streamRequests.awaitRestore(add.stream().streamId(), reply)));
            case StageLayoutPart part -> proposer.submitCommand(new Command.StageLayout(part), reply);
            case FinishRestore(long generation) -> tokens.finishRestore(generation, reply);
            case AllocateSessionEpoch _ -> proposer.submitCommand(new Command.IncrementSessionEpoch(), reply);
            case UpdateExtents(int containerId, long ownerEpoch, Extents extents) ->
                proposer.submitCommand(new Command.ReplaceExtents(containerId, ownerEpoch, extents), reply);
            case DeclareNodeLost(long requestToken, int lostNodeId) ->
                submitIfStateIsCurrent(
                        lostNodeId,
                        new Command.ApplyOnce(requestToken, new Command.MarkNodeLost(lostNodeId)),
                        Replies.continueAfterChange(
                                audit, reply, () -> reply.accept(voters.confirmSuspension(lostNodeId))));
            case SetNodeDraining(long requestToken, int drainedId, boolean draining) ->
                proposer.submitCommand(
                        new Command.ApplyOnce(requestToken, new Command.SetDraining(drainedId, draining)), reply);
            case RemoveNode(long requestToken, int removedId) ->
                submitIfStateIsCurrent(
                        removedId, new Command.ApplyOnce(requestToken, new Command.RemoveMember(removedId)), reply);
            case FinalizeUpgrade _ -> proposer.submitCommand(new Command.RaiseFeatureLevel(), reply);
            case ChangeVoters change -> runAfterBarrier(reply, () -> changeVoters(change, reply));
            default ->
                throw Validation.createError("type=%s is not a controller request"
                        .formatted(request.getClass().getSimpleName()));
        }
    }

    void reconcileView() {
        membership.reconcileView();
        voters.reconcileView();
    }

    TokenAuthority getTokenAuthority() {
        return tokens;
    }

    void onEntryApplied(long entryId, List<Message> results) {
        proposer.onEntryApplied(entryId, results);
    }

    void onOperationStarted(Operation operation) {
        autoScaler.onOperationStarted(operation);
    }

    void onPhaseFinished(Operation operation) {
        streamRequests.onPhaseFinished(operation.streamId());
        if (operation.phase() == Operation.Phase.ACTIVATE || operation.phase() == Operation.Phase.DELETE) {
            marker.onLayoutChanged(operation.streamId());
        }
    }

    void submitCommand(Command command, Consumer<Message> callback) {
        proposer.submitCommand(command, callback);
    }

    /** Completes a request whose effect is no command. */
    void recordSuccess(long requestToken, Consumer<Message> reply) {
        proposer.submitCommand(new Command.ApplyOnce(requestToken, new Command.Barrier()), reply);
    }

    void close() {
        membership.close();
        autoScaler.close();
        clock.close();
        retention.close();
        markCollector.close();
        tokens.close();
        updates.close();
        proposer.close();
        streamRequests.close();
    }

    /**
     * Earlier releases do not log the end of a restore, so theirs is never pending in the view. A container refuses table requests
     * until any restore has finished, so the first creation after a restore sends one.
     */
    private void createStream(CreateStream request, RequestDeadline deadline, AuditLog audit, Consumer<Message> reply) {
        if (!state.getStreams().isRestoredWithoutCreation()
                || state.getView().pendingRestore() != null
                || state.getStreams().findStream(request.name()) != null) {
            streamRequests.createStream(request, audit, reply);
            return;
        }
        containers.sendRequest(0, new GetTable(""), RESTORE_PROBE_TIMEOUT_NANOS, result -> {
            if (result instanceof Failure || deadline.isExpired()) {
                reply.accept(
                        new Failure(
                                ErrorCode.UNAVAILABLE,
                                "containerId=0 has not confirmed that `tierstream restore` has finished; see cluster status, and run it again if it was interrupted"));
            } else {
                Replies.runOrFail(reply, () -> streamRequests.createStream(request, audit, reply));
            }
        });
    }

    /** Until a restore has finished, the bucket can have a stream that the catalog lacks. */
    private Message deferAbsence(Message result) {
        return result instanceof Failure failure
                        && failure.code() == ErrorCode.STREAM_NOT_FOUND
                        && state.getView().pendingRestore() != null
                ? Failure.of(ClusterView.PendingRestore.createRefusal())
                : result;
    }

    private void configureStream(ConfigureStream update, AuditLog audit, Consumer<Message> reply) {
        updates.submitUpdate(update, result -> {
            if (result instanceof Layout layout && update.needsManifest()) {
                audit.logChange();
                streamRequests.awaitDelivery(layout, update.requestToken(), reply);
            } else {
                reply.accept(result);
            }
        });
    }

    /** The change is no command, so only its completion enters the request history. */
    private void changeVoters(ChangeVoters request, Consumer<Message> reply) {
        Message outcome = state.getRequests().findOutcome(request.requestToken());
        Message result = outcome != null ? outcome : voters.changeVoters(request);
        if (outcome == null && result instanceof Success) {
            recordSuccess(request.requestToken(), reply);
        } else {
            reply.accept(result);
        }
    }

    private void truncateStream(TruncateStream request, AuditLog audit, Consumer<Message> reply) {
        long streamId = request.streamId();
        StreamState stream = state.getStreams().getStream(request.name(), streamId);
        if (request.timeVersion() != 0
                && request.timeVersion() != state.getTime().time().version()) {
            throw new TierstreamException(
                    ErrorCode.FENCED, "the cluster time has been set since timeVersion=" + request.timeVersion());
        }
        retention.truncateStream(
                stream,
                request.beforeMicros(),
                Replies.continueAfterChange(
                        audit, reply, () -> streamRequests.awaitExpiry(streamId, request.beforeMicros(), reply)));
    }

    /** A stopping leader could exit between a seal and the activation, and those keys would wait for the election. */
    private void submitAutomaticEpoch(Command.StartEpoch epoch, Consumer<Message> callback) {
        if (!streamRequests.hasBlockedRequest(epoch.streamId()) && !detector.isStopping(state.getView(), nodeId)) {
            admission.submitEpoch(epoch, epoch, () -> false, () -> {}, callback);
        }
    }

    /** Submits a command that needs a node to be down, or fails retryably while the view lags behind its failure. */
    private void submitIfStateIsCurrent(int memberId, Command command, Consumer<Message> reply) {
        ClusterView view = state.getView();
        Member member = view.findMember(memberId);
        if (member != null && member.isRunning() && !detector.isAlive(view, memberId)) {
            reply.accept(new Failure(ErrorCode.UNAVAILABLE, "nodeId=%d is not yet DOWN".formatted(memberId)));
        } else {
            proposer.submitCommand(command, reply);
        }
    }

    /** A leader that cannot commit, and that no other voter has replaced, reports what it hears. */
    private void answerWithStatus(Consumer<Message> reply) {
        if (proposer.getPendingNanos() > MAX_COMMIT_NANOS) {
            reply.accept(statusBuilder.buildWithoutLeader(
                    "the leader nodeId=%d cannot commit; a majority of the voters must sync their logs"
                            .formatted(nodeId)));
        } else {
            answerAfterBarrier(reply, () -> statusBuilder.buildAsLeader(nodeId, voters.listUnavailableVoters()));
        }
    }

    private Streams listStreams(String afterName) {
        List<StreamInfo> page = new ArrayList<>();
        // A java.util.stream over this view would first count all its elements.
        Iterator<StreamState> streams =
                state.getStreams().getStreamsAfter(afterName).iterator();
        while (streams.hasNext() && page.size() < STREAMS_PER_PAGE) {
            page.add(streams.next().getInfo());
        }
        return new Streams(page);
    }

    private void answerWithLayout(String name, boolean initial, Consumer<Message> reply) {
        Validation.checkStreamName(name);
        answerAfterBarrier(reply, () -> state.getStreams().getStream(name).getLayout(initial));
    }

    private void answerAfterBarrier(Consumer<Message> reply, Supplier<Message> query) {
        runAfterBarrier(reply, () -> reply.accept(query.get()));
    }

    private void runAfterBarrier(Consumer<Message> reply, Runnable step) {
        proposer.submitCommand(new Command.Barrier(), Replies.continueOnSuccess(reply, step));
    }
}
