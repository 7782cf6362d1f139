package io.tierstream.client.admin;

import io.tierstream.client.Admin;
import io.tierstream.client.RestoreResult;
import io.tierstream.client.StreamDescription;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.protocol.message.ClockMessage.ClusterTimeReading;
import io.tierstream.protocol.message.ClockMessage.ConfirmClocks;
import io.tierstream.protocol.message.ClockMessage.GetClusterTime;
import io.tierstream.protocol.message.ControllerMessage.ChangeVoters;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.DeclareNodeLost;
import io.tierstream.protocol.message.ControllerMessage.FinalizeUpgrade;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetCurrentLayout;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ListStreams;
import io.tierstream.protocol.message.ControllerMessage.PrepareUpdate;
import io.tierstream.protocol.message.ControllerMessage.RemoveNode;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.message.ControllerMessage.SetNodeDraining;
import io.tierstream.protocol.message.ControllerMessage.Streams;
import io.tierstream.protocol.message.ControllerMessage.UpdatePrepared;
import io.tierstream.protocol.message.IcebergMessage.GetTableVersion;
import io.tierstream.protocol.message.IcebergMessage.PublishTable;
import io.tierstream.protocol.message.IcebergMessage.TableVersion;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage.GetDiscardedSegments;
import io.tierstream.protocol.message.RestoreMessage.SegmentIds;
import io.tierstream.protocol.message.RetentionMessage.DeleteStream;
import io.tierstream.protocol.message.RetentionMessage.TruncateStream;
import io.tierstream.protocol.message.SegmentMessage.AwaitTiered;
import io.tierstream.protocol.message.SegmentMessage.ChunkCursor;
import io.tierstream.protocol.message.SegmentMessage.FlushStarted;
import io.tierstream.protocol.message.SegmentMessage.FlushStream;
import io.tierstream.protocol.message.SegmentMessage.GetStreamTotals;
import io.tierstream.protocol.message.SegmentMessage.ListChunks;
import io.tierstream.protocol.message.SegmentMessage.StreamTotals;
import io.tierstream.protocol.message.TopicMessage.CheckPartitionChange;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LayoutParts;
import io.tierstream.protocol.model.Partitions;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.rpc.ChangeGuard;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The non-blocking form of {@link Admin}, which documents the operations. Confined to its cluster client's loop. */
public final class AdminOperations {
    private final ClusterClient cluster;
    private final ChangeGuard guard;

    public AdminOperations(ClusterClient cluster) {
        this(cluster, ChangeGuard.NONE);
    }

    /** Creates the operations of one request of a listener, whose {@code guard} can refuse a change of a stream. */
    public AdminOperations(ClusterClient cluster, ChangeGuard guard) {
        this.guard = guard;
        this.cluster = cluster;
    }

    public CompletableFuture<Layout> createStream(String name, StreamConfig config, List<Bytes> splitKeys) {
        return createStream(name, config, splitKeys, TopicOptions.DEFAULT);
    }

    public CompletableFuture<Layout> createStream(
            String name, StreamConfig config, List<Bytes> splitKeys, TopicOptions topic) {
        var request = new CreateStream(createToken(), name, config, convertKeys(config.routing(), splitKeys), topic);
        if (guard.equals(ChangeGuard.NONE)) {
            return cluster.callController(request, Layout.class);
        }
        // The creation decides the result. The lookup only shows that the controller is reachable while the caller
        // waits.
        return getLayout(name).handle((layout, error) -> error).thenCompose(ignored -> {
            guard.checkLookup();
            return cluster.callController(request, Layout.class);
        });
    }

    public CompletableFuture<Layout> updateStream(String name, StreamUpdate update) {
        return updateStream(name, update, TopicOptions.DEFAULT);
    }

    public CompletableFuture<Layout> updateStream(String name, StreamUpdate update, TopicOptions topic) {
        var change = new StreamChange(update, topic);
        return topic.hasPartitions()
                ? updateStream(name, layout -> change)
                : prepareUpdate(name).thenCompose(prepared -> applyPreparedChange(name, prepared, change));
    }

    /** Makes the change that {@code planner} computes from the stream's layout, and computes it again if the settings change meanwhile. */
    public CompletableFuture<Layout> updateStream(String name, Function<Layout, StreamChange> planner) {
        return getLayout(name).thenCompose(layout -> applyComputedChange(layout, planner));
    }

    private CompletableFuture<Layout> applyComputedChange(Layout layout, Function<Layout, StreamChange> planner) {
        StreamInfo stream = layout.stream();
        StreamChange change = planner.apply(layout);
        guard.checkLookup();
        CompletableFuture<Layout> attempt =
                change.topic().hasPartitions() ? changePartitions(layout, change) : configureVersion(stream, change);
        return repeatIfFenced(
                attempt,
                () -> getLayout(stream.name())
                        .thenCompose(next -> applyComputedChange(StreamStarts.checkSameStream(stream, next), planner)));
    }

    /** New partitions first get their segment boundaries, and afterwards new segments, which have the topic's new numbering. */
    private CompletableFuture<Layout> changePartitions(Layout layout, StreamChange change) {
        StreamInfo stream = layout.stream();
        Routing routing = stream.config().routing();
        TopicOptions divided = change.topic().divideSegments(routing, layout.segments());
        return checkPartitionChange(stream, divided)
                .thenCompose(ignored -> {
                    guard.checkCaller();
                    return scaleSegments(stream, divided.computeBoundaries(routing), List.of());
                })
                .thenCompose(ignored -> cluster.callController(
                        new StreamChange(change.update(), divided).createRequest(createToken(), stream), Layout.class))
                .thenCompose(changed -> LayoutParts.split(changed.segments())
                        .sendInOrder((index, part) -> scaleSegments(
                                stream,
                                List.of(),
                                part.stream()
                                        .map(segment -> segment.range().start())
                                        .toList())))
                .thenCompose(ignored -> getLayout(stream.name()))
                .thenCompose(moved -> awaitManifests(moved).thenApply(ignored -> moved));
    }

    /** Fails if the controller would refuse the partitions of {@code topic}. It waits while Kafka clients may be reconnecting. */
    public CompletableFuture<?> checkPartitionChange(StreamInfo stream, TopicOptions topic) {
        var request = new CheckPartitionChange(
                stream.name(),
                stream.streamId(),
                stream.configVersion(),
                topic.computeBoundaries(stream.config().routing()));
        return cluster.callController(request, Success.class).exceptionally(error -> {
            TierstreamException cause = Failures.unwrapError(error);
            throw cause.getCode() != ErrorCode.UNSUPPORTED_VERSION
                    ? cause
                    : new TierstreamException(
                            cause.getCode(),
                            "the partitions of stream='%s' can change only once every node is upgraded: %s"
                                    .formatted(stream.name(), cause.getMessage()),
                            cause);
        });
    }

    private CompletableFuture<Layout> scaleSegments(
            StreamInfo stream, List<Bytes> splitBoundaries, List<Bytes> movedBoundaries) {
        return cluster.callController(
                new ScaleStream(
                        createToken(), stream.name(), stream.streamId(), splitBoundaries, List.of(), movedBoundaries),
                Layout.class);
    }

    private CompletableFuture<UpdatePrepared> prepareUpdate(String name) {
        return cluster.callController(new PrepareUpdate(createToken(), name), UpdatePrepared.class)
                .thenApply(prepared -> {
                    guard.checkLookup();
                    return prepared;
                });
    }

    /** Repeats a change that does not depend on the settings, with a new lookup, if one with a later lookup has replaced them. */
    private CompletableFuture<Layout> applyPreparedChange(String name, UpdatePrepared prepared, StreamChange change) {
        return repeatIfFenced(
                configureStream(change.createRequest(name, prepared)),
                () -> applyChangeToStream(name, prepared.streamId(), change));
    }

    /** The controller refuses to change a recreated stream, which has another {@code streamId}. */
    private CompletableFuture<Layout> applyChangeToStream(String name, long streamId, StreamChange change) {
        return prepareUpdate(name)
                .thenCompose(prepared -> applyPreparedChange(
                        name, new UpdatePrepared(prepared.requestToken(), streamId, prepared.configVersion()), change));
    }

    private CompletableFuture<Layout> configureVersion(StreamInfo stream, StreamChange change) {
        return configureStream(change.createRequest(createToken(), stream));
    }

    private CompletableFuture<Layout> configureStream(ConfigureStream request) {
        return cluster.callController(request, Layout.class)
                .thenCompose(layout -> request.needsManifest()
                        ? awaitManifests(layout).thenApply(ignored -> layout)
                        : CompletableFuture.completedFuture(layout));
    }

    private static <T> CompletableFuture<T> repeatIfFenced(
            CompletableFuture<T> attempt, Supplier<CompletableFuture<T>> repeat) {
        return attempt.exceptionallyCompose(
                error -> Failures.unwrapError(error).getCode() == ErrorCode.FENCED ? repeat.get() : attempt);
    }

    public CompletableFuture<Void> truncateStream(String name, Instant beforeTime) {
        long beforeMicros = TimeBounds.of(beforeTime, null).fromMicros();
        return getLayoutForChange(name)
                .thenCompose(layout -> removeEvents(
                        layout, new TruncateStream(name, layout.stream().streamId(), beforeMicros)));
    }

    /** Raises the start offsets of partitions, and truncates the stream as far as all its partitions have been deleted. */
    public CompletableFuture<Layout> deleteRecords(StreamInfo stream, List<Topic.Deletion> deletions) {
        var topic = new TopicOptions(List.of(), 0, List.of(), List.of(), deletions);
        // A restore that lost an earlier event would change the rank at which a key range's deletion ends.
        CompletableFuture<?> flushed =
                stream.config().isPartitioned() ? CompletableFuture.completedFuture(null) : flushStream(stream.name());
        return flushed.thenCompose(
                        ignored -> applyChangeToStream(stream.name(), stream.streamId(), new StreamChange(topic)))
                .thenCompose(layout -> truncateDeletedRecords(layout).thenApply(ignored -> layout));
    }

    private CompletableFuture<Void> truncateDeletedRecords(Layout layout) {
        StreamInfo stream = layout.stream();
        List<Topic.Deletion> deletions = stream.getTopic().deletions();
        long beforeMicros = deletions.stream()
                .mapToLong(Topic.Deletion::minAppendTimeMicros)
                .min()
                .orElse(0);
        return deletions.size() == stream.countPartitions() && beforeMicros > 0
                ? removeEvents(layout, new TruncateStream(stream.name(), stream.streamId(), beforeMicros))
                : CompletableFuture.completedFuture(null);
    }

    /** Returns the time before which it has truncated. It measures the age again if the cluster time is set meanwhile. */
    public CompletableFuture<Instant> truncateStream(String name, Duration age) {
        return getLayoutForChange(name).thenCompose(layout -> truncateByAge(layout, age));
    }

    private CompletableFuture<Instant> truncateByAge(Layout layout, Duration age) {
        StreamInfo stream = layout.stream();
        return repeatIfFenced(
                fetchReading(age)
                        .thenCompose(reading -> removeEvents(
                                        layout,
                                        new TruncateStream(
                                                stream.name(),
                                                stream.streamId(),
                                                reading.timeMicros(),
                                                reading.timeVersion()))
                                .thenApply(ignored -> toInstant(reading))),
                () -> truncateByAge(layout, age));
    }

    /** See {@link GetClusterTime}. */
    public CompletableFuture<Instant> fetchClusterTime(Duration age) {
        return fetchReading(age).thenApply(AdminOperations::toInstant);
    }

    private CompletableFuture<ClusterTimeReading> fetchReading(Duration age) {
        return cluster.callController(new GetClusterTime(TimeUnit.MICROSECONDS.convert(age)), ClusterTimeReading.class);
    }

    private static Instant toInstant(ClusterTimeReading reading) {
        return Instant.EPOCH.plus(reading.timeMicros(), ChronoUnit.MICROS);
    }

    public CompletableFuture<Void> deleteStream(String name) {
        return getLayoutForChange(name)
                .thenCompose(layout -> removeEvents(
                        layout, new DeleteStream(name, layout.stream().streamId())));
    }

    /** Fails with {@code STREAM_NOT_FOUND} if the name of {@code stream} belongs to another one. */
    public CompletableFuture<Void> deleteStream(StreamInfo stream) {
        return getLayoutForChange(stream.name())
                .thenCompose(layout -> removeEvents(
                        StreamStarts.checkSameStream(stream, layout),
                        new DeleteStream(stream.name(), stream.streamId())));
    }

    public CompletableFuture<List<StreamInfo>> listStreams() {
        return collectStreams(new ArrayList<>());
    }

    public CompletableFuture<Layout> getLayout(String name) {
        return cluster.fetchCurrentLayout(name, false);
    }

    public CompletableFuture<StreamDescription> describeStream(String name) {
        return getLayout(name)
                .thenCompose(layout -> callContainers(
                                layout, new GetStreamTotals(layout.stream().streamId()), StreamTotals.class)
                        .thenApply(totals -> new StreamDescription(
                                layout.stream(),
                                layout.epoch(),
                                layout.segments(),
                                layout.startTimeMicros() == Long.MIN_VALUE
                                        ? null
                                        : Instant.EPOCH.plus(layout.startTimeMicros(), ChronoUnit.MICROS),
                                totals.stream()
                                        .mapToLong(StreamTotals::eventCount)
                                        .sum(),
                                totals.stream()
                                        .mapToLong(StreamTotals::appendedBytes)
                                        .sum(),
                                totals.stream()
                                        .mapToLong(StreamTotals::untieredBytes)
                                        .sum(),
                                totals.stream()
                                        .mapToLong(StreamTotals::storedBytes)
                                        .sum())));
    }

    public CompletableFuture<Layout> scaleStream(String name, List<Bytes> splitKeys, List<Bytes> mergeKeys) {
        return getLayoutForChange(name).thenCompose(layout -> {
            Routing routing = layout.stream().config().routing();
            var request = new ScaleStream(
                    createToken(),
                    name,
                    layout.stream().streamId(),
                    convertKeys(routing, splitKeys),
                    convertKeys(routing, mergeKeys));
            // A scale names no version, so a repeat for a caller that has left could undo a later one.
            return cluster.createCallScope(this::mayCallerHaveLeft).callController(request, Layout.class);
        });
    }

    public CompletableFuture<Layout> movePartitions(String name, List<Integer> partitions) {
        return getLayoutForChange(name).thenCompose(layout -> {
            int partitionCount = layout.stream().config().partitionCount();
            for (int partition : partitions) {
                if (partition < 0 || partition >= partitionCount) {
                    throw new TierstreamException(
                            ErrorCode.INVALID_ARGUMENT,
                            "partition=%d does not exist: stream='%s' has %d partitions"
                                    .formatted(partition, name, partitionCount));
                }
            }
            List<Bytes> starts = partitions.stream().map(Partitions::getStart).toList();
            return scaleSegments(layout.stream(), List.of(), starts);
        });
    }

    public CompletableFuture<Void> flushStream(String name) {
        return fetchLayoutWithoutSegments(name)
                .thenCompose(layout -> Futures.collectResults(layout.containerIds().stream()
                        .map(containerId ->
                                flushContainer(containerId, layout.stream().streamId()))
                        .toList()))
                .thenRun(() -> {});
    }

    public CompletableFuture<Void> flushTable(String name) {
        return flushStream(name)
                .thenCompose(ignored -> cluster.callTableService(new PublishTable(createToken(), name), Success.class))
                .thenRun(() -> {});
    }

    public CompletableFuture<TableVersion> getTableVersion(String name) {
        return cluster.callTableService(new GetTableVersion(createToken(), name), TableVersion.class);
    }

    public CompletableFuture<List<String>> listChunkUrls(
            String name, Bytes keyPrefix, @Nullable Instant fromTime, @Nullable Instant toTime) {
        TimeBounds times = TimeBounds.of(fromTime, toTime);
        return getLayout(name).thenCompose(layout -> listChunkUrls(layout, keyPrefix, times));
    }

    public CompletableFuture<List<String>> listChunkUrls(Layout layout, Bytes keyPrefix, TimeBounds times) {
        return listChunkUrls(layout, keyPrefix, times, page -> {});
    }

    /** Passes each page of URLs to {@code pageListener} before retaining it. An exception from the listener fails the listing. */
    public CompletableFuture<List<String>> listChunkUrls(
            Layout layout, Bytes keyPrefix, TimeBounds times, Consumer<List<String>> pageListener) {
        KeyRange range = layout.stream().config().routing().getPrefixRange(keyPrefix);
        var request = new ListChunks(
                layout.stream().streamId(),
                range,
                Math.max(times.fromMicros(), layout.startTimeMicros()),
                times.toMicros(),
                ChunkCursor.START);
        return Futures.collectResults(layout.containerIds().stream()
                        .map(containerId -> new ChunkListing(cluster, containerId, request, pageListener).collectUrls())
                        .toList())
                .thenApply(results -> results.stream()
                        .flatMap(Set::stream)
                        .sorted()
                        .distinct()
                        .toList());
    }

    public CompletableFuture<String> createSqlView(
            String name, Bytes keyPrefix, @Nullable Instant fromTime, @Nullable Instant toTime, String urlPrefix) {
        return getLayout(name).thenCompose(layout -> {
            CompletableFuture<SortedMap<Long, Long>> endOffsets = TieredCut.resolveEndOffsets(cluster, layout);
            CompletableFuture<List<String>> urls =
                    endOffsets.thenCompose(ignored -> listChunkUrls(name, keyPrefix, fromTime, toTime));
            CompletableFuture<SegmentIds> discarded = urls.thenCompose(ignored -> cluster.callContainer(
                    layout.homeContainerId(),
                    new GetDiscardedSegments(layout.stream().streamId()),
                    SegmentIds.class));
            // The start as of the end of the listing, since a truncation may have dropped chunks meanwhile.
            return discarded
                    .thenCompose(ignored -> cluster.fetchCurrentLayout(name, true))
                    .thenApply(start -> new SqlView(
                            StreamStarts.checkSameStream(layout.stream(), start),
                            urls.join().stream()
                                    .map(url -> urlPrefix + url.substring("s3://".length()))
                                    .toList(),
                            discarded.join().segmentIds(),
                            endOffsets.join(),
                            KeyRange.ofPrefix(keyPrefix),
                            TimeBounds.of(fromTime, toTime)))
                    .thenApply(SqlView::formatStatement);
        });
    }

    public CompletableFuture<RestoreResult> restoreCluster() {
        return listStreams()
                .thenCompose(streams -> new RestoreOperation(cluster, streams).restoreCluster())
                .thenCompose(new RestoreAudit(cluster)::auditChunks);
    }

    public CompletableFuture<ClusterStatus> getClusterStatus() {
        return cluster.callController(new GetClusterStatus(), ClusterStatus.class);
    }

    public CompletableFuture<Void> declareNodeLost(int nodeId) {
        return sendCommand(new DeclareNodeLost(createToken(), nodeId));
    }

    public CompletableFuture<Void> setNodeDraining(int nodeId, boolean draining) {
        return sendCommand(new SetNodeDraining(createToken(), nodeId, draining));
    }

    public CompletableFuture<Void> finalizeUpgrade() {
        return sendCommand(new FinalizeUpgrade());
    }

    public CompletableFuture<Void> confirmClocks() {
        return sendCommand(new ConfirmClocks(cluster.getLoop().getWallTimeMicros()));
    }

    public CompletableFuture<Void> removeNode(int nodeId) {
        return sendCommand(new RemoveNode(createToken(), nodeId));
    }

    public CompletableFuture<Void> changeVoters(List<Integer> addedIds, List<Integer> removedIds) {
        return sendCommand(new ChangeVoters(createToken(), List.copyOf(addedIds), List.copyOf(removedIds)));
    }

    private CompletableFuture<Layout> getLayoutForChange(String name) {
        return fetchLayoutWithoutSegments(name).thenApply(layout -> {
            guard.checkLookup();
            return layout;
        });
    }

    /** Also succeeds for a stream from before the limit on layouts, whose segments exceed a frame. */
    private CompletableFuture<Layout> fetchLayoutWithoutSegments(String name) {
        return cluster.callController(new GetCurrentLayout(name, false, true), Layout.class);
    }

    private boolean mayCallerHaveLeft() {
        try {
            guard.checkCaller();
            return false;
        } catch (TierstreamException refusal) {
            return true;
        }
    }

    private CompletableFuture<Void> sendCommand(Message request) {
        return cluster.callController(request, Success.class).thenRun(() -> {});
    }

    private CompletableFuture<List<StreamInfo>> collectStreams(List<StreamInfo> streams) {
        String afterName =
                streams.isEmpty() ? "" : streams.get(streams.size() - 1).name();
        return cluster.callController(new ListStreams(afterName), Streams.class)
                .thenCompose(page -> streams.addAll(page.streams())
                        ? collectStreams(streams)
                        : CompletableFuture.completedFuture(streams));
    }

    private <T extends Message> CompletableFuture<List<T>> callContainers(
            Layout layout, Message request, Class<T> resultType) {
        return Futures.collectResults(layout.containerIds().stream()
                .map(containerId -> cluster.callContainer(containerId, request, resultType))
                .toList());
    }

    private CompletableFuture<Void> removeEvents(Layout layout, Message request) {
        return cluster.callController(request, Success.class).thenCompose(ignored -> awaitManifests(layout));
    }

    /** Waits until the bucket records a change that the stream's containers have, which a restore would otherwise undo. */
    private CompletableFuture<Void> awaitManifests(Layout layout) {
        return callContainers(layout, new AwaitTiered(0), Success.class)
                .exceptionally(error -> {
                    TierstreamException cause = Failures.unwrapError(error);
                    throw new TierstreamException(
                            cause.getCode(),
                            "the change to stream='%s' has taken effect, but the bucket does not record it yet: %s"
                                    .formatted(layout.stream().name(), cause.getMessage()),
                            cause);
                })
                .thenRun(() -> {});
    }

    private CompletableFuture<Success> flushContainer(int containerId, long streamId) {
        return cluster.callContainer(containerId, new FlushStream(streamId), FlushStarted.class)
                .thenCompose(started ->
                        cluster.callContainer(containerId, new AwaitTiered(started.endIndex()), Success.class));
    }

    private long createToken() {
        return cluster.getLoop().getRandom().nextLong();
    }

    /** Maps event keys to sorted, distinct routing bytes. The controller checks their limits. */
    private static List<Bytes> convertKeys(Routing routing, List<Bytes> keys) {
        if (routing == Routing.PARTITIONED && !keys.isEmpty()) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "a partitioned stream neither splits nor merges, but key='%s' was given".formatted(keys.get(0)));
        }
        return keys.stream()
                .map(key -> routing.getRoutingBytes(key.getArray()))
                .sorted()
                .distinct()
                .toList();
    }
}
