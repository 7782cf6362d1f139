package io.tierstream.controller.state;

import io.tierstream.protocol.message.ControllerMessage.SessionEpoch;
import io.tierstream.protocol.message.ControllerMessage.StatePosition;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage.AddRestoredStream;
import io.tierstream.protocol.message.RestoreMessage.BeginRestore;
import io.tierstream.protocol.message.RestoreMessage.StageLayoutPart;
import io.tierstream.protocol.message.SecurityMessage.Tokens;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.PendingRestore;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.schema.Since;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine that the voters replicate: the same commands give the same results and the same
 * snapshot bytes. Not thread-safe.
 */
public final class MetadataState {
    /** What a salvage of format version 3 has skipped. */
    private static final long LOST_SESSION_COUNT = 1L << 36;

    private final List<Address> voters;
    private final Observer observer;
    private ClusterState cluster;
    private StreamCatalog streams;
    private long sessionEpoch;
    private TokenTable tokens = TokenTable.INITIAL;
    private TimeState time = TimeState.INITIAL;

    /** Replaces {@link #time} until the first {@link Command.RecordTime}. */
    private @Nullable ClockState clock;

    private RequestHistory requests = new RequestHistory(List.of());
    private StagedLayouts stagedLayouts = new StagedLayouts(List.of());
    private LeadershipHistory leaderships = new LeadershipHistory(List.of());

    /** Receives changes while a command is applied, once the state is consistent. Not called for a snapshot. */
    public interface Observer {
        default void onViewChanged() {}

        /** An operation was added, or has entered its next phase. */
        default void onOperationStarted(Operation operation) {}

        /** An operation has finished the phase that it names. */
        default void onPhaseFinished(Operation operation) {}
    }

    private record Snapshot(
            ClusterState.Snapshot cluster,
            StreamCatalog.Snapshot streams,
            long sessionEpoch,
            TokenTable tokens,
            @Since(2) @Nullable ClockState clock,
            @Since(2) List<RequestHistory.Outcome> requests,
            @Since(3) List<StageLayoutPart> stagedParts,
            @Since(3) List<StatePosition> leaderships,
            @Since(4) @Nullable TimeState time) {}

    public MetadataState(List<Address> voters, Observer observer) {
        this.voters = voters;
        this.observer = observer;
        this.cluster = new ClusterState(ClusterState.Snapshot.EMPTY, voters, observer);
        this.streams = new StreamCatalog(StreamCatalog.Snapshot.EMPTY, observer);
    }

    public ClusterView getView() {
        return cluster.getView();
    }

    /** The result is valid until {@link #restoreSnapshot}. */
    public ClusterState getCluster() {
        return cluster;
    }

    /** The result is valid until {@link #restoreSnapshot}. */
    public StreamCatalog getStreams() {
        return streams;
    }

    public TokenTable getTokens() {
        return tokens;
    }

    /** The result is valid until {@link #restoreSnapshot}. */
    public RequestHistory getRequests() {
        return requests;
    }

    /** The result is valid until {@link #restoreSnapshot}. */
    public LeadershipHistory getLeaderships() {
        return leaderships;
    }

    /** Returns whether the catalog may lack changes of a log whose loss a release of format version 3 has accepted. */
    public boolean hasUnfinishedSalvage() {
        return streams.getSalvage().isUnfinished();
    }

    public TimeState getTime() {
        return clock == null ? time : clock.convertToTimeState();
    }

    /** Applies {@code command} and returns its result. After a {@code Failure}, only the two histories and the staged layouts can have changed. */
    public Message applyCommand(Command command) {
        int containerCount = getView().containers().size();
        if (isChange(command)) {
            leaderships.countChange();
        }
        try {
            switch (command) {
                case Command.Barrier _ -> {}
                case Command.BeginLeadership begin -> beginLeadership(begin);
                case Command.BeginSalvage _ -> createSalvageReplay().beginSalvage();
                case Command.SalvageStream salvage -> createSalvageReplay().salvageStream(salvage, stagedLayouts);
                case Command.ResumeActivation resume -> createSalvageReplay().resumeActivation(resume);
                case Command.FinishStreamListing(int listedCount) ->
                    createSalvageReplay().finishListing(listedCount);
                case Command.UpdateCluster update -> cluster.updateCluster(update, streams.isUnused());
                case Command.MarkNodeLost(int nodeId) -> cluster.markNodeLost(nodeId, streams.isUnused());
                case Command.SetDraining(int nodeId, boolean draining) -> cluster.setDraining(nodeId, draining);
                case Command.RaiseFeatureLevel _ -> cluster.finalizeUpgrade();
                case Command.RemoveMember(int nodeId) -> cluster.removeMember(nodeId);
                case Command.RecordVoters(List<Integer> voterIds) -> cluster.recordVoters(voterIds);
                case Command.SetVoterSuspended(int nodeId, boolean suspended) ->
                    cluster.setVoterSuspended(nodeId, suspended);
                case Command.ReplaceExtents replace -> cluster.replaceExtents(replace);
                case Command.AddStream add -> addStream(add, containerCount);
                case Command.StartEpoch start -> streams.startEpoch(start, containerCount);
                case Command.FinishPhase finish -> streams.finishPhase(finish.operationId(), finish.phase());
                case Command.AdvanceStart advance -> {
                    streams.getSalvage().checkCatalogIsComplete();
                    streams.advanceStart(advance);
                }
                case Command.RaiseStartTime raise -> streams.raiseStartTime(raise);
                case Command.EnterGeneration(BeginRestore request) -> enterGeneration(request);
                case Command.RestoreStream(AddRestoredStream request) -> addRestoredStream(request, containerCount);
                case Command.StageLayout(StageLayoutPart part) -> {
                    if (streams.findStream(part.streamId()) == null
                            || streams.getSalvage().hasBegun()) {
                        stagedLayouts.addPart(part);
                    }
                }
                case Command.RecordRestoreFinished(long generation) -> cluster.finishRestore(generation);
                case Command.RemoveStream remove -> streams.removeStream(remove);
                case Command.ChangeStreamConfig change -> {
                    return streams.changeConfig(change);
                }
                case Command.RecordClock(ClockState recorded) -> recordClock(recorded);
                case Command.RecordTime record -> {
                    time = getTime().applyRecord(record);
                    clock = null;
                    cluster.setAppendTimeBound(time.bound());
                }
                case Command.ApplyOnce(long requestToken, Command inner) -> {
                    return applyOnce(requestToken, inner);
                }
                case Command.RemoveToken(long tokenId) -> tokens = tokens.removeToken(tokenId);
                case Command.ClearTokens _ -> tokens = tokens.clearIfInitialTokenIsValid();
                case Command.SalvageTokens salvage -> tokens = SalvageReplay.mergeTokens(tokens, salvage);
                case Command.AddToken add -> {
                    tokens = tokens.addToken(add.principal(), add.permissions(), add.secretHash());
                    return new Tokens(List.of(Objects.requireNonNull(tokens.findByHash(add.secretHash()))));
                }
                case Command.IncrementSessionEpoch _ -> {
                    return new SessionEpoch(++sessionEpoch);
                }
            }
            return new Success();
        } catch (TierstreamException exception) {
            return Failure.of(exception);
        }
    }

    /** Copies references to the immutable parts of the state. The result encodes them, on any thread. */
    public Supplier<byte[]> captureSnapshot() {
        var snapshot = new Snapshot(
                cluster.captureSnapshot(),
                streams.captureSnapshot(),
                sessionEpoch,
                tokens,
                clock,
                requests.captureSnapshot(),
                stagedLayouts.captureSnapshot(),
                leaderships.captureSnapshot(),
                time);
        return () -> MetadataFormat.encode(Snapshot.class, snapshot);
    }

    public void restoreSnapshot(byte[] bytes) {
        Snapshot snapshot = MetadataFormat.decode(Snapshot.class, bytes);
        cluster = new ClusterState(snapshot.cluster, voters, observer);
        streams = new StreamCatalog(snapshot.streams, observer);
        sessionEpoch = snapshot.sessionEpoch;
        tokens = snapshot.tokens;
        clock = snapshot.clock;
        time = Objects.requireNonNullElse(snapshot.time, TimeState.INITIAL);
        cluster.setAppendTimeBound(time.bound());
        requests = new RequestHistory(snapshot.requests);
        stagedLayouts = new StagedLayouts(snapshot.stagedParts);
        leaderships = new LeadershipHistory(snapshot.leaderships);
    }

    private void beginLeadership(Command.BeginLeadership command) {
        leaderships.beginLeadership(command);
        if (command.lossAccepted()) {
            streams.skipLostIds();
            cluster.skipLostEpochs();
            sessionEpoch += LOST_SESSION_COUNT;
        }
    }

    private SalvageReplay createSalvageReplay() {
        return new SalvageReplay(streams, cluster);
    }

    /** A repeat of a successful command answers from the present state. */
    private Message applyOnce(long requestToken, Command command) {
        Message outcome = requests.findOutcome(requestToken);
        if (outcome == null) {
            Message result = applyCommand(command);
            requests.recordResult(requestToken, result);
            return result;
        } else if (outcome instanceof Success && command instanceof Command.ChangeStreamConfig change) {
            return streams.getStream(change.name()).getLayout(false);
        } else if (outcome instanceof Success && command instanceof Command.AddToken add) {
            TokenInfo token = tokens.findByHash(add.secretHash());
            if (token == null) {
                throw Validation.createError("the token of principal='%s' has been revoked".formatted(add.principal()));
            }
            return new Tokens(List.of(token));
        }
        return outcome;
    }

    /** The loss of a periodic record of the time only delays expiry, so a log without it has not been rolled back. */
    private boolean isChange(Command command) {
        return command instanceof Command.RecordTime record
                ? record.time().version() != getTime().time().version()
                : !(command instanceof Command.Barrier);
    }

    /** Only a step changes the origin, so that a record that was proposed before a restore does not undo the restore's. */
    private void recordClock(ClockState recorded) {
        clock = clock != null && clock.version() == recorded.version()
                ? recorded.withOrigin(clock.originMicros())
                : recorded;
    }

    /** A new stream could take the name or the id of one in the bucket. No log before format version 3 has a pending restore. */
    private void addStream(Command.AddStream command, int containerCount) {
        if (getView().pendingRestore() != null && streams.findStream(command.name()) == null) {
            throw PendingRestore.createRefusal();
        }
        streams.addStream(command, containerCount);
    }

    private void addRestoredStream(AddRestoredStream request, int containerCount) {
        long streamId = request.stream().streamId();
        if (streams.findStream(streamId) == null) {
            streams.addRestoredStream(stagedLayouts.resolveRequest(request), containerCount);
            stagedLayouts.removeParts(streamId);
        }
    }

    private void enterGeneration(BeginRestore request) {
        Limits.checkRange("generation", request.generation(), 1, Generations.getGeneration(Long.MAX_VALUE) - 1);
        Limits.checkRange("containerCount", request.containerCount(), 0, 1 << 20);
        if (request.generation() > cluster.getGeneration()) {
            if (getView().containers().isEmpty()) {
                throw Validation.createConflict("the cluster has no containers yet");
            }
            long firstSegmentId = request.manifestContainerIds() == null // The command precedes format version 3.
                    ? Generations.getFirstId(request.generation())
                    : Generations.computeFirstSegmentId(
                            request.generation(), getView().clusterId());
            streams.enterGeneration(request.generation(), firstSegmentId);
            clock = clock == null ? null : clock.withOrigin(clock.timeMicros());
            time = time.resetAges();
            cluster.beginRestore(request.generation(), request.containerCount(), request.manifestContainerIds());
        } else if (request.generation() == cluster.getGeneration()
                && request.containerCount() > getView().containers().size()) {
            cluster.enterGeneration(request.generation(), request.containerCount());
        }
    }
}
