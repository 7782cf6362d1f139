package io.tierstream.protocol.message;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.JournalLoad;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.RaftVoter;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests to the controller, and their results. Every request is safe to repeat. A {@code requestToken} is a random value
 * by which the controller recognizes a repeat, however late, so that it cannot undo a later request. A node that cannot answer a request
 * because it is not the leader answers {@link Redirect}.
 */
public sealed interface ControllerMessage extends Message {
    /**
     * Names the nodes to ask instead.
     *
     * @param leaderIndex the presumed leader's index in {@code voters}, or -1
     */
    @TypeId(100)
    record Redirect(List<Address> voters, int leaderIndex) implements ControllerMessage {
        public Redirect {
            if (leaderIndex >= voters.size()) {
                throw new IllegalArgumentException(
                        "leaderIndex=%d must be less than the voter count %d".formatted(leaderIndex, voters.size()));
            }
        }
    }

    /**
     * Sent by every node to every voter, outside a request. A voter with a newer view replies with {@link View}. Some
     * heartbeats are acknowledged with {@code Success}. The leader refuses a node with a {@code Failure}.
     *
     * @param clusterId the cluster that the node's data belongs to, or empty when it has none
     * @param warmingUp whether the node should receive only containers that have lost their owner
     * @param awaited what keeps a restarted voter from catching up; the node is not registered until this is empty
     * @param raftAddress null unless the node has the controller role
     * @param containers null when unchanged since the previous heartbeat on this connection
     * @param problems those that the components of the node have raised
     * @param receiving false while the acknowledgements of this voter are overdue; such a heartbeat does not count
     * @param probations those that the node's voter knows of
     * @param unreachableNodeIds the live nodes to which the node's voter cannot connect
     * @param statePosition the latest that the node has received, also before a restart
     * @param journalLoad null unless the node needs {@link JournalLoads}
     */
    @TypeId(101)
    record Heartbeat(
            NodeInfo node,
            String clusterId,
            long viewVersion,
            boolean draining,
            boolean warmingUp,
            String awaited,
            @Nullable Address raftAddress,
            @Nullable List<ContainerStatus> containers,
            List<Problem> problems,
            WorkReport work,
            boolean receiving,
            List<Probation> probations,
            List<Integer> unreachableNodeIds,
            @Nullable StatePosition statePosition,
            FenceMessage.FenceReport fence,
            @Since(value = 5, ignorable = true) @Nullable JournalLoad journalLoad)
            implements ControllerMessage {}

    /** The journals that are in service. The leader sends it in reply to some heartbeats that have a {@code journalLoad}. */
    @TypeId(1490)
    @Since(5)
    record JournalLoads(List<JournalLoad> loads) implements ControllerMessage {}

    /**
     * How far the controller's state has come. The leader sends it in reply to a heartbeat with an earlier one.
     *
     * @param sequence increases with each leadership
     * @param leadershipId a random value, which tells a leadership from one with its sequence after a rollback
     * @param changeCount the commands that the leadership has applied
     */
    @TypeId(188)
    record StatePosition(long sequence, long leadershipId, long changeCount) implements ControllerMessage {
        public boolean isAfter(@Nullable StatePosition other) {
            return other == null
                    || sequence > other.sequence
                    || (sequence == other.sequence && changeCount > other.changeCount);
        }
    }

    /** Asks a node to save {@code position} at once. It replies with {@link PositionSaved}. */
    @TypeId(1170)
    record SavePosition(StatePosition position) implements ControllerMessage {}

    /** The node's disk has {@code position} or a later one. */
    @TypeId(1171)
    record PositionSaved(StatePosition position) implements ControllerMessage {}

    /** The leader's reply to a heartbeat with an awaited condition, whose sender may know none of the current voters. */
    @TypeId(724)
    record LeaderRaftAddress(Address address) implements ControllerMessage {}

    /**
     * A store that must own no containers.
     *
     * @param sequence counts the probations of this incarnation, so that a voter recognizes one that it has already ended
     * @param slow whether the cause would slow a controller leader too
     * @param periodNanos the time without symptoms after which the probation ends
     */
    record Probation(
            int nodeId,
            long incarnation,
            long sequence,
            String cause,
            boolean slow,
            long periodNanos,
            long remainingNanos) {}

    /** Asks any node for its possibly stale view. The result is {@link View}. */
    @TypeId(102)
    record GetView() implements ControllerMessage {}

    @TypeId(103)
    record View(ClusterView view) implements ControllerMessage {}

    /** Asks the leader for the state of the cluster. The result is {@link ClusterStatus}. */
    @TypeId(104)
    record GetClusterStatus() implements ControllerMessage {}

    /**
     * The state of the cluster. When the controller has had no leader for some seconds, any voter answers from its own
     * state, with {@code leaderNodeId} -1 and a non-empty {@code awaited}.
     *
     * @param containers the latest report of each current owner
     * @param underReplicatedExtentCount extents with fewer live, verified replicas than their replication factor
     * @param awaited what keeps the controller from electing a leader, and the command that resolves it; usually empty
     * @param warmingUpNodeIds the nodes that serve, but still run the load of {@code store.warm-up}
     */
    @TypeId(105)
    record ClusterStatus(
            ClusterView view,
            int leaderNodeId,
            List<ContainerStatus> containers,
            int underReplicatedExtentCount,
            String awaited,
            List<Drain> drains,
            List<Problem> problems,
            @Since(value = 4, ignorable = true) List<Integer> warmingUpNodeIds)
            implements ControllerMessage {
        public boolean isHealthy() {
            return problems.isEmpty();
        }

        /** Returns whether every container of {@code nodeId} is ready and has reported, so that their totals are the node's. */
        public boolean hasTotals(int nodeId) {
            return view.containers().stream()
                            .filter(ownership -> ownership.nodeId() == nodeId)
                            .count()
                    == containers.stream()
                            .filter(container -> container.ready()
                                    && view.containers()
                                                    .get(container.containerId())
                                                    .nodeId()
                                            == nodeId)
                            .count();
        }
    }

    /**
     * The progress of a drain that an operator has requested.
     *
     * @param containerCount the containers that the node still owns
     * @param extentCount the extents that still list the node as a replica
     * @param awaited what must happen before the node can be stopped; empty once it can
     */
    record Drain(int nodeId, int containerCount, int extentCount, String awaited) {}

    /**
     * Creates a stream and waits until its segments accept appends. The result is {@link Layout}.
     *
     * @param requestToken a random value that tells a repeated request from a second creation of the same name
     * @param boundaries routing bytes at which the first segments start
     */
    @TypeId(110)
    record CreateStream(long requestToken, String name, StreamConfig config, List<Bytes> boundaries, TopicOptions topic)
            implements ControllerMessage {
        public CreateStream(long requestToken, String name, StreamConfig config, List<Bytes> boundaries) {
            this(requestToken, name, config, boundaries, TopicOptions.DEFAULT);
        }
    }

    /**
     * The lookup before a {@link ConfigureStream}. The result is {@link UpdatePrepared}.
     *
     * @param lookupToken a random number that identifies the repeats of this request
     */
    @TypeId(120)
    record PrepareUpdate(long lookupToken, String name) implements ControllerMessage {}

    /** The components of the next {@link ConfigureStream}, as of a time after the lookup arrived. */
    @TypeId(121)
    record UpdatePrepared(long requestToken, long streamId, long configVersion) implements ControllerMessage {}

    /**
     * Changes the settings that are not null. The result is {@link Layout}; if it {@link #needsManifest}, once the containers have it.
     *
     * @param configVersion the result is {@code FENCED} unless the stream still has it, or only updates that were prepared
     *     together with this one have replaced it, so that a delayed first attempt cannot undo a later update
     */
    @TypeId(111)
    record ConfigureStream(
            long requestToken,
            String name,
            long streamId,
            long configVersion,
            @Nullable Long segmentTargetBytesPerSecond,
            @Nullable Long retentionMillis,
            @Nullable Priority priority,
            @Nullable Long retentionBytes,
            @Nullable Long quotaBytesPerSecond,
            List<DeclaredColumn> addedColumns,
            @Nullable Storage storage,
            @Nullable TopicOptions topic)
            implements ControllerMessage {
        /**
         * Returns whether the bucket must record the change before it is confirmed, so that no restore undoes it. That does not
         * depend on the present settings, which an unconfirmed attempt may have set.
         */
        public boolean needsManifest() {
            return retentionMillis != null
                    || retentionBytes != null
                    || !addedColumns.isEmpty()
                    || storage != null
                    || (topic != null && !topic.equals(TopicOptions.DEFAULT));
        }
    }

    /** Lists streams in name order, from the first name after {@code afterName}. The result is {@link Streams}. */
    @TypeId(112)
    record ListStreams(String afterName) implements ControllerMessage {}

    /** One page of streams; empty at the end. */
    @TypeId(113)
    record Streams(List<StreamInfo> streams) implements ControllerMessage {}

    /**
     * Asks for the segments of a stream. The result is {@link Layout}. A voter without a quorum answers from its own
     * state if it has the stream. Stale segments are safe, since sealed ones name their successors, but the stream may have
     * been truncated, or replaced by another of its name.
     *
     * @param initial true for the segments at the start of the retained events, false for the latest ones
     */
    @TypeId(114)
    record GetLayout(String name, boolean initial) implements ControllerMessage {}

    /**
     * Like {@link GetLayout}, but as of a time after the request arrived, which needs a quorum. It is the source of a
     * stream's id, start time and {@code containerIds}.
     *
     * @param segmentsOmitted whether the result has no segments, so that its size does not depend on them
     */
    @TypeId(119)
    record GetCurrentLayout(String name, boolean initial, boolean segmentsOmitted) implements ControllerMessage {
        public GetCurrentLayout(String name, boolean initial) {
            this(name, initial, false);
        }
    }

    /**
     * Segments that cover the key space, in key order. Some of the latest ones may still be pending.
     *
     * @param containerIds every container that has ever held a segment of the stream
     * @param homeContainerId the container of the stream's first segment, which coordinates its reader groups
     * @param startTimeMicros new readers begin at this append time; {@link Long#MIN_VALUE} until a limit or a truncation sets it
     * @param expiryTimeMicros events with an earlier append time have expired. After a limit has moved {@code startTimeMicros},
     *     this follows with a delay, so that a position at the previous start time stays usable.
     */
    @TypeId(115)
    record Layout(
            StreamInfo stream,
            long epoch,
            List<SegmentInfo> segments,
            List<Integer> containerIds,
            int homeContainerId,
            long startTimeMicros,
            long expiryTimeMicros)
            implements ControllerMessage {
        /** Creates the layout of a stream whose events before {@code startTimeMicros} have all expired. */
        public Layout(
                StreamInfo stream,
                long epoch,
                List<SegmentInfo> segments,
                List<Integer> containerIds,
                int homeContainerId,
                long startTimeMicros) {
            this(stream, epoch, segments, containerIds, homeContainerId, startTimeMicros, startTimeMicros);
        }
    }

    /** The answer to {@link GetLayout} of a voter that knows no leader. Its state is old if the others have one. */
    @TypeId(189)
    record LeaderlessLayout(Layout layout) implements ControllerMessage {}

    /**
     * Adds and removes segment boundaries, given as routing bytes, and waits until the epoch is complete. The result is
     * {@link Layout}. Adding a boundary that exists has no effect. Removing one that does not exist is an error, unless
     * the request is a repeat.
     *
     * @param requestToken a random value that identifies repeats of this request
     * @param streamId keeps a delayed attempt from scaling a later stream of the same name
     * @param movedBoundaries the starts of segments to replace by successors of the same range, on another store if one is up
     */
    @TypeId(116)
    record ScaleStream(
            long requestToken,
            String name,
            long streamId,
            List<Bytes> splitBoundaries,
            List<Bytes> mergeBoundaries,
            List<Bytes> movedBoundaries)
            implements ControllerMessage {
        public ScaleStream(
                long requestToken,
                String name,
                long streamId,
                List<Bytes> splitBoundaries,
                List<Bytes> mergeBoundaries) {
            this(requestToken, name, streamId, splitBoundaries, mergeBoundaries, List.of());
        }
    }

    /** Asks for a writer session epoch greater than every one granted before. The result is {@link SessionEpoch}. */
    @TypeId(117)
    record AllocateSessionEpoch() implements ControllerMessage {}

    @TypeId(118)
    record SessionEpoch(long epoch) implements ControllerMessage {}

    /**
     * Asks for a container's extents. The result is {@link Extents}, or {@code FENCED} when a later owner epoch exists.
     * Any voter that has applied {@code ownerEpoch} holds every update of earlier owners.
     */
    @TypeId(130)
    record GetExtents(int containerId, long ownerEpoch) implements ControllerMessage {}

    /**
     * The extents of a container, in log order. A new container has version 0 and none.
     *
     * @param startIndex the truncation index
     */
    @TypeId(131)
    record Extents(long version, long startIndex, List<Extent> extents) implements ControllerMessage {}

    /**
     * Replaces a container's extents if {@code ownerEpoch} is current and the version is greater than the stored one. The
     * result is {@code Success} (also for a version that is not greater) or {@code FENCED}.
     */
    @TypeId(132)
    record UpdateExtents(int containerId, long ownerEpoch, Extents extents) implements ControllerMessage {}

    /** Asks whether a node can stop without the loss of a quorum. The result is {@link StopCondition}. */
    @TypeId(148)
    record GetStopCondition(int nodeId) implements ControllerMessage {}

    /** {@code awaited} is what must happen before the node stops, or empty. */
    @TypeId(149)
    record StopCondition(String awaited) implements ControllerMessage {}

    /** Declares that the data of a node that is down will never return. The result is {@code Success}. */
    @TypeId(140)
    record DeclareNodeLost(long requestToken, int nodeId) implements ControllerMessage {}

    /** Starts or cancels the drain of a node, which outlasts restarts. The result is {@code Success}, without waiting. */
    @TypeId(141)
    record SetNodeDraining(long requestToken, int nodeId, boolean draining) implements ControllerMessage {}

    /** Forgets a drained or lost node that is not running. The result is {@code Success}, also for an unknown node. */
    @TypeId(142)
    record RemoveNode(long requestToken, int nodeId) implements ControllerMessage {}

    /**
     * Adds and removes controller voters in one change. The result is {@code Success} once the view lists the new voters,
     * and a retryable failure while the change is in progress.
     */
    @TypeId(143)
    record ChangeVoters(long requestToken, List<Integer> addedIds, List<Integer> removedIds)
            implements ControllerMessage {}

    /** Raises the feature level to that of the nodes' release, after which no node can go back. The result is {@link Success}. */
    @TypeId(1190)
    record FinalizeUpgrade() implements ControllerMessage {}

    /**
     * A call between voters, on their Raft ports only.
     *
     * @param clusterId the cluster of the caller's log, or empty while it knows none
     * @param body a request in the encoding of the Raft library; empty for {@link RaftMethod#GET_VOTER_STATE}
     */
    @TypeId(150)
    record RaftCall(String clusterId, RaftMethod method, Bytes body) implements ControllerMessage {}

    enum RaftMethod {
        /** The result is {@link VoterState}. The result of each method of the Raft library is {@link RaftReply}. */
        @TypeId(0)
        GET_VOTER_STATE,
        @TypeId(1)
        REQUEST_VOTE,
        @TypeId(2)
        APPEND_ENTRIES,
        @TypeId(3)
        INSTALL_SNAPSHOT,
        /** Asks the leader to commit an empty entry. The result is {@link BarrierCommitted}. */
        @TypeId(4)
        COMMIT_BARRIER
    }

    /** Names an entry that was appended after the call arrived, and has committed. */
    @TypeId(153)
    record BarrierCommitted(long term, long index) implements ControllerMessage {}

    @TypeId(151)
    record RaftReply(Bytes body) implements ControllerMessage {}

    /**
     * The current term and the last log entry of a voter.
     *
     * @param lastEntryIndex -1 when the log is empty
     * @param recovered whether the voter has established, since its start, that its disk has lost nothing that matters
     * @param voters the latest configuration in its log, committed or not; its settings while the log is empty
     * @param previousVoters not empty while that configuration is a joint one, which also needs a majority of these
     * @param verdict null unless the log has been checked for a declaration of loss, and has not changed since
     * @param startTimeMillis the wall time at the start of its process, or 0 before feature level 5
     */
    @TypeId(152)
    record VoterState(
            int nodeId,
            long term,
            long lastEntryTerm,
            long lastEntryIndex,
            boolean recovered,
            List<RaftVoter> voters,
            List<RaftVoter> previousVoters,
            @Nullable LogVerdict verdict,
            @Since(value = 5, ignorable = true) long startTimeMillis)
            implements ControllerMessage {}

    /**
     * Whether the other nodes would let a voter lead with its whole log, committed or not.
     *
     * @param outdated whether a node has seen a later state
     * @param objection that evidence, the nodes that are awaited, or an empty string
     */
    record LogVerdict(boolean outdated, String objection) {
        public static final LogVerdict CURRENT = new LogVerdict(false, "");
    }
}
