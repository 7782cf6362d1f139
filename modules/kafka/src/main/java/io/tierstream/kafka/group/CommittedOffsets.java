package io.tierstream.kafka.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.kafka.CommittedOffset;
import io.tierstream.client.kafka.GroupTables;
import io.tierstream.client.kafka.TableCodec;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.HeapReservation;
import io.tierstream.kafka.context.KafkaErrors;
import io.tierstream.kafka.context.LeaderEpochs;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.context.TopicPartitions;
import io.tierstream.kafka.fetch.OffsetQueries;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocol.runtime.Completions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/** Serves OffsetCommit, OffsetFetch and OffsetDelete. A commit is acknowledged once the journal has committed it. */
public record CommittedOffsets(TokenContext context, GroupCoordinator coordinator) {
    private static final int MAX_METADATA_LENGTH = 4096;

    /** An estimate for a partition's entries in a set and in the response. */
    private static final int REQUESTED_PARTITION_BYTES = 96;

    public CompletableFuture<OffsetCommitResponseData> commitOffsets(
            OffsetCommitRequestData request, ChangeGuard guard) {
        Map<String, CompletableFuture<Layout>> layouts =
                fetchLayouts(request.topics().stream().map(OffsetCommitRequestTopic::name));
        return waitForLayouts(layouts)
                .thenCompose(_ -> findImpliedOffsets(request.groupId(), listStreams(layouts)))
                .thenCompose(implied -> coordinator.useGroup(request.groupId(), group -> {
                    guard.checkLookup();
                    group.membership.checkCommit(request);
                    group.removeObsoleteOffsets(context, this::findKeysOfDeletedTopics);
                    var response = new OffsetCommitResponseData();
                    List<TableEntry> entries = new ArrayList<>();
                    for (OffsetCommitRequestTopic topic : request.topics()) {
                        var topicResponse = new OffsetCommitResponseTopic().setName(topic.name());
                        response.topics().add(topicResponse);
                        for (OffsetCommitRequestPartition partition : topic.partitions()) {
                            var result =
                                    new OffsetCommitResponsePartition().setPartitionIndex(partition.partitionIndex());
                            topicResponse.partitions().add(result);
                            try {
                                entries.add(encodeOffset(
                                        requireNonNull(layouts.get(topic.name()))
                                                .join(),
                                        partition));
                            } catch (RuntimeException exception) {
                                result.setErrorCode(KafkaErrors.convertTopicError(exception)
                                        .error()
                                        .code());
                            }
                        }
                    }
                    Set<String> keys = entries.stream().map(TableEntry::key).collect(Collectors.toSet());
                    implied.stream()
                            .filter(offset -> !group.hasOffset(
                                    GroupTables.formatKey(offset.topic(), offset.partition()), offset.streamId()))
                            .map(CommittedOffsets::encodeEntry)
                            .filter(entry -> !keys.contains(entry.key()))
                            .forEach(entries::add);
                    return entries.isEmpty()
                            ? completedFuture(response)
                            : group.storeOffsets(context, entries).thenApply(_ -> response);
                }));
    }

    /** A commit stores these too, since it can replace the last offset that implies them. */
    private CompletableFuture<List<CommittedOffset>> findImpliedOffsets(String groupId, List<StreamInfo> streams) {
        List<StreamInfo> renumbered =
                streams.stream().filter(ImpliedOffsets::isRenumbered).toList();
        if (renumbered.isEmpty()) {
            return completedFuture(List.of());
        }
        return coordinator.useGroup(
                groupId,
                group -> renumbered.stream()
                                .allMatch(stream -> IntStream.range(0, stream.countPartitions())
                                        .allMatch(partition -> group.hasOffset(
                                                GroupTables.formatKey(stream.name(), partition), stream.streamId())))
                        ? completedFuture(List.of())
                        : context.getLoop()
                                .submitTableRead(() -> coordinator.fetchTable(context, groupId))
                                .thenApply(table ->
                                        findImpliedOffsets(GroupTables.decodeOffsets(table.entries()), renumbered)));
    }

    private static List<CommittedOffset> findImpliedOffsets(List<CommittedOffset> stored, List<StreamInfo> streams) {
        return streams.stream()
                .flatMap(stream -> ImpliedOffsets.findOffsets(stream, stored).stream())
                .toList();
    }

    /** Returns the streams that exist, and that the token may read. */
    private List<StreamInfo> listStreams(Map<String, CompletableFuture<Layout>> layouts) {
        return layouts.values().stream()
                .filter(layout -> !layout.isCompletedExceptionally())
                .map(layout -> layout.join().stream())
                .filter(stream -> context.mayRead(stream.name()))
                .toList();
    }

    CompletableFuture<OffsetDeleteResponseData> deleteOffsets(OffsetDeleteRequestData request, ChangeGuard guard) {
        Map<String, CompletableFuture<Layout>> layouts =
                fetchLayouts(request.topics().stream().map(topic -> topic.name()));
        return waitForLayouts(layouts)
                .thenCompose(_ -> coordinator.useGroup(request.groupId(), group -> {
                    guard.checkLookup();
                    if (!group.exists()) {
                        throw Errors.GROUP_ID_NOT_FOUND.exception();
                    }
                    Predicate<String> isSubscribed =
                            ConsumerMetadata.createSubscriptionTest(group.membership.createSnapshot());
                    var response = new OffsetDeleteResponseData();
                    List<String> keys = new ArrayList<>();
                    request.topics().forEach(topic -> {
                        var topicResponse = new OffsetDeleteResponseTopic().setName(topic.name());
                        response.topics().add(topicResponse);
                        topic.partitions().forEach(partition -> {
                            Errors error = checkDeletion(
                                    requireNonNull(layouts.get(topic.name())),
                                    partition.partitionIndex(),
                                    isSubscribed);
                            topicResponse
                                    .partitions()
                                    .add(new OffsetDeleteResponsePartition()
                                            .setPartitionIndex(partition.partitionIndex())
                                            .setErrorCode(error.code()));
                            if (error == Errors.NONE) {
                                keys.add(GroupTables.formatKey(topic.name(), partition.partitionIndex()));
                            }
                        });
                    });
                    return group.removeOffsets(context, keys).thenApply(_ -> response);
                }));
    }

    private Errors checkDeletion(CompletableFuture<Layout> layout, int partition, Predicate<String> isSubscribed) {
        try {
            StreamInfo stream = layout.join().stream();
            TopicPartitions.checkWritable(stream, partition);
            if (!context.mayRead(stream.name())) {
                return Errors.TOPIC_AUTHORIZATION_FAILED;
            }
            return isSubscribed.test(stream.name()) ? Errors.GROUP_SUBSCRIBED_TO_TOPIC : Errors.NONE;
        } catch (RuntimeException exception) {
            return KafkaErrors.convertTopicError(exception).error();
        }
    }

    /**
     * Any failure is that of the whole request, since "no offset" would reset the consumer's position. A consumer names its
     * partitions. A list of all offsets is for a tool, which may copy them to another topic, so it has no {@link LeaderEpochs}.
     */
    public CompletableFuture<OffsetFetchResponseData> fetchOffsets(
            OffsetFetchRequestData request, ClientKind clientKind) {
        return HeapReservation.buildResponse(
                context.getLoop(), reservation -> fetchOffsets(request, clientKind, reservation));
    }

    private CompletableFuture<OffsetFetchResponseData> fetchOffsets(
            OffsetFetchRequestData request, ClientKind clientKind, HeapReservation reservation) {
        return context.getLoop()
                .submitTableRead(() -> coordinator.fetchTable(context, request.groupId()))
                .thenCompose(table -> {
                    Map<String, Set<Integer>> requestedPartitions = collectPartitions(request, reservation);
                    List<CommittedOffset> stored = GroupTables.decodeOffsets(table.entries()).stream()
                            .filter(offset ->
                                    request.topics() == null || requestedPartitions.containsKey(offset.topic()))
                            .toList();
                    Predicate<CommittedOffset> isRequested = offset -> request.topics() == null
                            || requestedPartitions
                                    .getOrDefault(offset.topic(), Set.of())
                                    .contains(offset.partition());
                    stored.stream()
                            .filter(isRequested)
                            .forEach(offset -> reservation.addEntry(
                                    offset.topic().length() + offset.metadata().length()));
                    Map<String, CompletableFuture<Layout>> layouts =
                            fetchLayouts(stored.stream().map(CommittedOffset::topic));
                    var queries = new OffsetQueries(context);
                    return waitForLayouts(layouts)
                            .thenCompose(_ -> Futures.collectResults(Stream.concat(
                                            stored.stream(), findImpliedOffsets(stored, listStreams(layouts)).stream())
                                    .filter(isRequested)
                                    .filter(offset -> isCurrent(
                                            offset,
                                            requireNonNull(layouts.get(offset.topic())),
                                            request.topics() != null))
                                    .map(offset -> translateOffset(
                                            offset,
                                            requireNonNull(layouts.get(offset.topic())),
                                            queries,
                                            request.topics() != null && clientKind != ClientKind.JAVA))
                                    .toList()))
                            .thenApply(current -> {
                                Map<String, Map<Integer, CommittedOffset>> offsetsByTopic = new TreeMap<>();
                                current.forEach(offset -> offsetsByTopic
                                        .computeIfAbsent(offset.topic(), _ -> new TreeMap<>())
                                        .put(offset.partition(), offset));
                                var response = new OffsetFetchResponseData();
                                if (request.topics() == null) {
                                    offsetsByTopic.forEach((topic, committed) -> response.topics()
                                            .add(describeTopic(topic, committed.keySet(), committed, false)));
                                } else {
                                    requestedPartitions.forEach((topic, partitions) -> response.topics()
                                            .add(describeTopic(
                                                    topic,
                                                    partitions,
                                                    offsetsByTopic.getOrDefault(topic, Map.of()),
                                                    clientKind == ClientKind.JAVA)));
                                }
                                return response;
                            });
                });
    }

    /** A repeated partition is answered once, since each answer can have {@link #MAX_METADATA_LENGTH} characters. */
    private static Map<String, Set<Integer>> collectPartitions(
            OffsetFetchRequestData request, HeapReservation reservation) {
        Map<String, Set<Integer>> partitionsByTopic = new LinkedHashMap<>();
        if (request.topics() != null) {
            for (OffsetFetchRequestTopic topic : request.topics()) {
                reservation.addBytes((long) REQUESTED_PARTITION_BYTES
                        * topic.partitionIndexes().size());
                partitionsByTopic
                        .computeIfAbsent(topic.name(), _ -> new LinkedHashSet<>())
                        .addAll(topic.partitionIndexes());
            }
        }
        return partitionsByTopic;
    }

    /** Offsets of an earlier generation are kept, since a restore may not have created their topics yet. */
    private CompletableFuture<List<String>> findKeysOfDeletedTopics(Table table) {
        long generation = Generations.getGeneration(context.getCluster()
                .getViewTracker()
                .getView()
                .containers()
                .getFirst()
                .epoch());
        Map<String, List<String>> keysByTopic = GroupTables.decodeOffsets(table.entries()).stream()
                .filter(offset -> offset.generation() == generation)
                .collect(Collectors.groupingBy(
                        CommittedOffset::topic,
                        Collectors.mapping(
                                offset -> GroupTables.formatKey(offset.topic(), offset.partition()),
                                Collectors.toList())));
        return Futures.collectResults(keysByTopic.entrySet().stream()
                        .map(topic -> context.getTopicCluster()
                                .fetchLayout(topic.getKey(), false)
                                .handle((_, error) ->
                                        error != null && Completions.hasCode(error, ErrorCode.STREAM_NOT_FOUND)
                                                ? topic.getValue()
                                                : List.<String>of()))
                        .toList())
                .thenApply(keys -> keys.stream().flatMap(List::stream).toList());
    }

    /**
     * Clients compare a commit with the partition's bounds, so it must be in their numbering.
     *
     * @param mayResetWithoutFetch whether the client may take a commit before the earliest offset for out of range, as Sarama does.
     *     In a prefix topic, only other keys' events may have followed it.
     */
    private CompletableFuture<CommittedOffset> translateOffset(
            CommittedOffset offset,
            CompletableFuture<Layout> lookup,
            OffsetQueries queries,
            boolean mayResetWithoutFetch) {
        if (lookup.isCompletedExceptionally() || !offset.belongsTo(lookup.join().stream())) {
            return completedFuture(offset);
        }
        Layout layout = lookup.join();
        if (layout.stream().config().isPartitioned()) {
            return limitToRestoredEnd(offset, layout);
        }
        return queries.translateOffset(layout, offset.partition(), offset.offset())
                .thenCompose(translated -> mayResetWithoutFetch
                                && translated >= 0
                                && layout.stream().findOwnPrefixTopic() != null
                        ? queries.raiseToStart(layout, offset.partition(), translated)
                        : completedFuture(translated))
                .thenApply(offset::withOffset)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Errors.forException(error)
                                        == Errors.NOT_LEADER_OR_FOLLOWER // The search has not started in time.
                                ? Errors.COORDINATOR_LOAD_IN_PROGRESS.exception()
                                : error));
    }

    /** A restore of format version 1 has reused the offsets of lost records, and an earlier commit must not skip the new ones. */
    private CompletableFuture<CommittedOffset> limitToRestoredEnd(CommittedOffset offset, Layout layout) {
        return getGeneration(layout) <= offset.generation()
                ? completedFuture(offset)
                : context.getPartitions()
                        .limitToGeneration(layout.stream(), offset.partition(), offset.offset(), offset.generation())
                        .thenApply(offset::withOffset);
    }

    private static long getGeneration(Layout layout) {
        return Generations.getGeneration(layout.segments().getFirst().segmentId());
    }

    /** A {@code named} partition can be newer than {@code layout}, whose stream id is confirmed, but whose partitions may be stale. */
    private static boolean isCurrent(CommittedOffset offset, CompletableFuture<Layout> layout, boolean named) {
        if (layout.isCompletedExceptionally()) {
            return !Completions.hasCode(layout.exceptionNow(), ErrorCode.STREAM_NOT_FOUND);
        }
        StreamInfo stream = layout.join().stream();
        return named ? offset.streamId() == stream.streamId() : offset.belongsTo(stream);
    }

    private OffsetFetchResponseTopic describeTopic(
            String name, Collection<Integer> partitions, Map<Integer, CommittedOffset> committed, boolean withEpochs) {
        var topic = new OffsetFetchResponseTopic().setName(name);
        for (int partition : partitions) {
            CommittedOffset offset = committed.get(partition);
            topic.partitions()
                    .add(new OffsetFetchResponsePartition()
                            .setPartitionIndex(partition)
                            .setErrorCode(
                                    (context.mayRead(name) ? Errors.NONE : Errors.TOPIC_AUTHORIZATION_FAILED).code())
                            .setCommittedOffset(offset == null ? OffsetFetchResponse.INVALID_OFFSET : offset.offset())
                            .setCommittedLeaderEpoch(
                                    offset == null || !withEpochs
                                            ? LeaderEpochs.NONE
                                            : LeaderEpochs.computeEpoch(offset.streamId()))
                            .setMetadata(offset == null ? "" : offset.metadata()));
        }
        return topic;
    }

    private TableEntry encodeOffset(Layout layout, OffsetCommitRequestPartition partition) {
        StreamInfo stream = layout.stream();
        if (!context.mayRead(stream.name())) {
            throw Errors.TOPIC_AUTHORIZATION_FAILED.exception();
        }
        TopicPartitions.checkReadable(stream, partition.partitionIndex());
        if (partition.committedOffset()
                != 0) { // A consumer that has returned to 0 keeps the old epoch until its next record.
            LeaderEpochs.checkEpoch(partition.committedLeaderEpoch(), stream);
        }
        String metadata = Objects.requireNonNullElse(partition.committedMetadata(), "");
        if (metadata.length() > MAX_METADATA_LENGTH) {
            throw Errors.OFFSET_METADATA_TOO_LARGE.exception();
        }
        return encodeEntry(new CommittedOffset(
                stream.name(),
                partition.partitionIndex(),
                stream.streamId(),
                getGeneration(layout),
                partition.committedOffset(),
                metadata));
    }

    private static TableEntry encodeEntry(CommittedOffset offset) {
        return TableCodec.encode(
                GroupTables.formatKey(offset.topic(), offset.partition()), CommittedOffset.class, offset);
    }

    private Map<String, CompletableFuture<Layout>> fetchLayouts(Stream<String> topics) {
        return topics.distinct().collect(Collectors.toMap(Function.identity(), context::fetchLiveLayout));
    }

    /** Fails only if a layout is temporarily unknown. */
    private static CompletableFuture<?> waitForLayouts(Map<String, CompletableFuture<Layout>> layouts) {
        return Futures.collectResults(layouts.values().stream()
                .map(layout -> layout.handle((_, error) -> {
                    if (error != null && Failures.unwrapError(error).isRetryable()) {
                        throw Failures.unwrapError(error);
                    }
                    return true;
                }))
                .toList());
    }
}
