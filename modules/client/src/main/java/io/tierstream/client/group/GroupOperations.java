package io.tierstream.client.group;

import io.tierstream.client.GroupDescription;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupStart;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.client.reader.RemovedSegments;
import io.tierstream.protocol.message.GroupMessage.CreateGroup;
import io.tierstream.protocol.message.GroupMessage.DeleteGroup;
import io.tierstream.protocol.message.GroupMessage.DescribeGroup;
import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.GroupSnapshot;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.message.GroupMessage.Groups;
import io.tierstream.protocol.message.GroupMessage.ResetGroup;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocol.runtime.Completions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The non-blocking form of the group operations of {@link Admin}. Confined to its cluster client's loop. */
public final class GroupOperations {
    private final ClusterClient cluster;
    private final Executor workers;
    private final ChangeGuard guard;

    /** {@code workers} decode the slices that a reset to a time reads. */
    public GroupOperations(ClusterClient cluster, Executor workers) {
        this(cluster, workers, ChangeGuard.NONE);
    }

    /** Creates the operations of one request of a listener, whose {@code guard} can refuse a reset or a deletion. */
    public GroupOperations(ClusterClient cluster, Executor workers, ChangeGuard guard) {
        this.guard = guard;
        this.cluster = cluster;
        this.workers = workers;
    }

    /** A prefix topic has no reader groups. */
    public CompletableFuture<List<GroupSummary>> listGroups(String streamName) {
        return StreamGroups.locate(cluster, streamName)
                .thenCompose(StreamGroups::listGroups)
                .thenApply(Groups::groups)
                .exceptionallyCompose(error -> Completions.hasCode(error, ErrorCode.STREAM_NOT_FOUND)
                                && PrefixTopic.findStreamName(streamName) != null
                        ? cluster.createTopicScope()
                                .fetchCurrentLayout(streamName, false)
                                .thenApply(topic -> List.of())
                        : CompletableFuture.failedFuture(error));
    }

    public CompletableFuture<GroupDescription> describeGroup(String streamName, String groupName) {
        return StreamGroups.locateGroup(cluster, streamName, groupName)
                .thenCompose(stream -> stream.detectDeletion(stream.fetchSnapshot(groupName)
                        .thenCompose(snapshot -> LagCounter.describeGroup(
                                cluster, snapshot, stream.getStream().nonce(), () -> {}))));
    }

    /**
     * Describes a group whose coordinating container is known, without the controller. {@code roundListener} runs after each
     * fetch of tails, of which a group at the tail needs one.
     */
    public CompletableFuture<GroupDescription> describeGroup(int containerId, GroupKey group, Runnable roundListener) {
        return cluster.callContainer(containerId, new DescribeGroup(group), GroupSnapshot.class)
                .thenCompose(snapshot -> LagCounter.describeGroup(cluster, snapshot, null, roundListener));
    }

    public CompletableFuture<Void> resetGroup(String streamName, String groupName, GroupStart start) {
        return StreamGroups.locate(cluster, streamName)
                .thenCompose(stream -> stream.listGroups().thenCompose(groups -> {
                    guard.checkLookup(); // The generation comes first, since the search for a time may take long.
                    return stream.detectDeletion(StartResolver.resolveReset(
                                    stream, workers, stream.createKey(groupName), start)
                            .thenCompose(resolved -> {
                                guard.checkCaller();
                                return stream.sendCommand(new ResetGroup(
                                        resolved.group(),
                                        groups.generation(),
                                        resolved.positions(),
                                        resolved.startTime(),
                                        start instanceof GroupStart.Cut cut ? cut.filter() : null));
                            }));
                }));
    }

    public CompletableFuture<Void> deleteGroup(String streamName, String groupName) {
        return StreamGroups.locate(cluster, streamName)
                .thenCompose(stream -> stream.listGroups().thenCompose(groups -> {
                    GroupKey key = stream.createKey(groupName);
                    if (!StreamGroups.containsGroup(groups, groupName)) {
                        throw key.createNotFoundException();
                    }
                    guard.checkLookup();
                    return stream.sendCommand(new DeleteGroup(key, groups.generation()));
                }));
    }

    /** Creates the group at the start of {@code options} unless it exists. It reads no event, since many members may do this at once. */
    CompletableFuture<StreamGroups> ensureGroup(String streamName, String groupName, GroupOptions options) {
        return StreamGroups.locateGroup(cluster, streamName, groupName)
                .thenCompose(stream -> stream.listGroups()
                        .thenCompose(groups -> StreamGroups.containsGroup(groups, groupName)
                                ? CompletableFuture.completedFuture(stream)
                                : stream.detectDeletion(createGroup(stream, groupName, options))));
    }

    private CompletableFuture<StreamGroups> createGroup(StreamGroups stream, String groupName, GroupOptions options) {
        GroupKey key = stream.createKey(groupName);
        GroupFilter filter =
                new EventFilter(options.selection(), stream.getStream().config().routing()).createGroupFilter();
        GroupFilter startFilter = options.start() instanceof GroupStart.Cut cut ? cut.filter() : null;
        if (startFilter != null) {
            startFilter.checkContinuation(filter);
        }
        return StartResolver.resolveCut(stream, options.start())
                .thenCompose(cut -> LineageSeeker.prepareCreation(cluster, key, cut))
                .thenApply(request -> startFilter == null ? request : request.withFilter(filter))
                .exceptionallyCompose(error -> prepareFilteredCreation(stream, key, options, error))
                .thenCompose(stream::sendCommand)
                .thenApply(ignored -> stream);
    }

    private static boolean hasKeyFilter(StreamGroups stream, GroupOptions options) {
        return !new EventFilter(options.selection(), stream.getStream().config().routing())
                .getRoutingRange()
                .equals(KeyRange.ALL);
    }

    /**
     * Moves a cut whose removed segments have caused {@code error}, unless they had a selected event. The request then has the filter,
     * since a first member with another one would skip expired events.
     */
    private CompletableFuture<CreateGroup> prepareFilteredCreation(
            StreamGroups stream, GroupKey key, GroupOptions options, Throwable error) {
        if (!(options.start() instanceof GroupStart.Cut cut) || !hasKeyFilter(stream, options)) {
            return CompletableFuture.failedFuture(error);
        }
        var filter =
                new EventFilter(options.selection(), stream.getStream().config().routing());
        return RemovedSegments.advanceCut(
                        cluster,
                        stream.getStream(),
                        cut,
                        KeyRange.ALL,
                        filter.getRoutingRange(),
                        Failures.unwrapError(error))
                .thenCompose(advanced -> LineageSeeker.prepareCreation(cluster, key, advanced))
                .thenApply(request -> request.withFilter(filter.createGroupFilter()));
    }
}
