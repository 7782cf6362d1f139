package io.tierstream.controller.state;

import io.tierstream.protocol.message.ClockMessage.ClusterTime;
import io.tierstream.protocol.message.ControllerMessage.Extents;
import io.tierstream.protocol.message.RestoreMessage.AddRestoredStream;
import io.tierstream.protocol.message.RestoreMessage.BeginRestore;
import io.tierstream.protocol.message.RestoreMessage.StageLayoutPart;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of the metadata, as stored in the consensus log. A command can commit long after it was planned, so each one
 * is checked again when it is applied, and then takes effect completely or not at all.
 */
public sealed interface Command {
    /** Changes nothing. Its commit proves that the proposer's state was current. */
    @TypeId(1)
    record Barrier() implements Command {}

    /**
     * Replaces or adds {@code members}, and grants a new epoch for each assignment, if the view still has
     * {@code baseVersion}. An assignment of the next unused container id creates that container.
     */
    @TypeId(2)
    record UpdateCluster(String clusterId, long baseVersion, List<Member> members, List<Assignment> assignments)
            implements Command {}

    record Assignment(int containerId, int nodeId) {}

    @TypeId(3)
    record MarkNodeLost(int nodeId) implements Command {}

    @TypeId(20)
    record SetDraining(int nodeId, boolean draining) implements Command {}

    /** Raises the feature level to that of the members' release, if they all support it. */
    @TypeId(1190)
    record RaiseFeatureLevel() implements Command {}

    @TypeId(21)
    record RemoveMember(int nodeId) implements Command {}

    /** Copies the committed voters of the consensus log into the view. All of them must be members. */
    @TypeId(22)
    record RecordVoters(List<Integer> voterIds) implements Command {}

    /** Records whether a voter is removed only for as long as its node is lost. */
    @TypeId(800)
    record SetVoterSuspended(int nodeId, boolean suspended) implements Command {}

    @TypeId(4)
    record ReplaceExtents(int containerId, long ownerEpoch, Extents extents) implements Command {}

    @TypeId(5)
    record IncrementSessionEpoch() implements Command {}

    /** Adds a stream and the operation that creates its segments. The first of {@code segments} has an empty start. */
    @TypeId(6)
    record AddStream(
            long requestToken,
            String name,
            StreamConfig config,
            List<NewSegment> segments,
            @Since(3) long nonce,
            @Since(4) @Nullable Topic topic)
            implements Command {
        /** Creates a command as of format version 3, which has no topic. */
        public AddStream(long requestToken, String name, StreamConfig config, List<NewSegment> segments, long nonce) {
            this(requestToken, name, config, segments, nonce, null);
        }
    }

    /** A segment that extends from {@code start} to the start of the next one. */
    record NewSegment(Bytes start, int containerId) {}

    /**
     * Changes the settings that are not null.
     *
     * @param streamId with {@code configVersion}, the settings that must still be current; 0 before format version 3
     */
    @TypeId(7)
    record ChangeStreamConfig(
            String name,
            @Nullable Long segmentTargetBytesPerSecond,
            @Nullable Long retentionMillis,
            @Nullable Priority priority,
            @Nullable Long retentionBytes,
            @Nullable Long quotaBytesPerSecond,
            @Since(3) long streamId,
            @Since(3) long configVersion,
            @Since(4) List<DeclaredColumn> addedColumns,
            @Since(4) @Nullable Storage storage,
            @Since(4) @Nullable TopicOptions topic)
            implements Command {}

    /**
     * Starts a scaling epoch with one operation for each replacement.
     *
     * @param replacements disjoint, and in key order
     * @param request null for automatic scaling, which may not remove a boundary that a user created
     */
    @TypeId(8)
    record StartEpoch(
            long streamId,
            List<Replacement> replacements,
            @Nullable UserRequest request) implements Command {}

    /** Replaces consecutive, active segments with {@code successors}, which start where the first parent starts. */
    record Replacement(List<Long> parentIds, List<NewSegment> successors) {}

    /**
     * A manual scale, with the boundaries that automatic merges must keep from now on.
     *
     * @param boundariesRequired whether the command is refused unless they all exist after it; false in earlier formats
     */
    record UserRequest(
            long requestToken,
            List<Bytes> boundaries,
            @Since(3) boolean boundariesRequired) {}

    /** Records that the containers have confirmed every step of {@code phase}. */
    @TypeId(9)
    record FinishPhase(long operationId, Operation.Phase phase) implements Command {}

    /**
     * Expires the events before {@code timeMicros}. No container of the stream stamps an event before that time any more.
     *
     * @param mark replaces the start segments if it is later than they are; its time is at most {@code timeMicros}
     * @param configVersion null from format 4 on; before that, as in {@link RaiseStartTime}, or null for the request of a user
     */
    @TypeId(30)
    record AdvanceStart(
            long streamId,
            long timeMicros,
            @Nullable LineageMark mark,
            @Nullable Long configVersion,
            @Since(5) List<Topic.ExpiredEnd> expiredEnds)
            implements Command {
        /** For a stream whose prefix topics lose no record. */
        public AdvanceStart(long streamId, long timeMicros, @Nullable LineageMark mark, @Nullable Long configVersion) {
            this(streamId, timeMicros, mark, configVersion, List.of());
        }
    }

    /**
     * Makes new readers begin at {@code timeMicros}, which has passed as in {@link AdvanceStart}. Earlier events stay readable.
     *
     * @param configVersion the settings that called for it, which must still be current; null for the request of a user
     * @param notifiesContainers whether the containers learn {@code StreamInfo.truncationMicros}. They can bound a limit's time themselves.
     */
    @TypeId(901)
    record RaiseStartTime(
            long streamId,
            long timeMicros,
            @Nullable Long configVersion,
            @Since(5) boolean notifiesContainers) implements Command {
        /** Notifies no container. */
        public RaiseStartTime(long streamId, long timeMicros, @Nullable Long configVersion) {
            this(streamId, timeMicros, configVersion, false);
        }
    }

    /** Frees the name of a stream, and starts the operation that removes it from its containers. */
    @TypeId(31)
    record RemoveStream(String name, long streamId) implements Command {}

    /** Replaces the record of the cluster time. Only in logs before format version 4. */
    @TypeId(60)
    record RecordClock(ClockState clock) implements Command {}

    /**
     * Records the cluster time, and advances the ages of events.
     *
     * @param intervalMicros measured by this leader since its previous record or its start, so no two intervals overlap
     * @param confirmedMicros no event is stamped before it any more, in the present version of the time; or 0
     */
    @TypeId(880)
    record RecordTime(ClusterTime time, long intervalMicros, long confirmedMicros) implements Command {}

    /** Applies {@code command} unless a request with this token has a final outcome, which is then the result. */
    @TypeId(61)
    record ApplyOnce(long requestToken, Command command) implements Command {}

    @TypeId(50)
    record AddToken(String principal, List<Permission> permissions, Bytes secretHash) implements Command {}

    @TypeId(51)
    record RemoveToken(long tokenId) implements Command {}

    /** Removes all tokens of a cluster that awaits a restore, unless token 0 has been removed already. */
    @TypeId(865)
    record ClearTokens() implements Command {}

    /**
     * Only format version 3 logs it. Applies token changes that a lost log has left in the nodes' copies, if the table still has {@code baseVersion}.
     *
     * @param addedEntries in id order, with ids above {@code baseVersion} and up to {@code version}
     */
    @TypeId(52)
    record SalvageTokens(long baseVersion, long version, List<Long> revokedIds, List<TokenTable.Entry> addedEntries)
            implements Command {}

    @TypeId(32)
    record EnterGeneration(BeginRestore request) implements Command {}

    @TypeId(33)
    record RestoreStream(AddRestoredStream request) implements Command {}

    /** Ends the view's pending restore. */
    @TypeId(34)
    record RecordRestoreFinished(long generation) implements Command {}

    @TypeId(35)
    record StageLayout(StageLayoutPart part) implements Command {}

    /** Precedes a {@link BeginLeadership} that accepts a loss. Only format version 3 logs it and the next three commands. */
    @TypeId(41)
    record BeginSalvage() implements Command {}

    /**
     * Adds a stream of a lost log, or merges later settings, truncations, segments and containers into a known one.
     *
     * @param verified whether the frontier of {@code request} is the latest layout in the containers
     */
    @TypeId(42)
    record SalvageStream(AddRestoredStream request, boolean verified) implements Command {}

    /** Continues a scaling operation of a lost log. A later {@link SalvageStream} changes the layout. */
    @TypeId(43)
    record ResumeActivation(long streamId, List<SegmentInfo> parents, List<SegmentInfo> successors) implements Command {
        /** Returns the keys of {@code segments}, which are consecutive. */
        public static KeyRange computeRange(List<SegmentInfo> segments) {
            return new KeyRange(
                    segments.getFirst().range().start(),
                    segments.getLast().range().end());
        }
    }

    /** Records that the catalog has the streams of the first {@code containerCount} containers. */
    @TypeId(44)
    record FinishStreamListing(int containerCount) implements Command {}

    /** In the first entry of a leader. {@code lossAccepted} is true only in a salvage of format version 3. */
    @TypeId(40)
    record BeginLeadership(long leadershipId, boolean lossAccepted) implements Command {}
}
