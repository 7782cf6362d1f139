package io.tierstream.client.kafka;

import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.kafka.KafkaLagCounter.GroupOffsets;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.client.topic.TimeOffsetReader;
import io.tierstream.protocol.message.TableMessage.FindTables;
import io.tierstream.protocol.message.TableMessage.FoundTables;
import io.tierstream.protocol.message.TableMessage.NamedTable;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.runtime.Completions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One look at the Kafka consumer groups. Its memory grows with the committed offsets plus the partitions, not with the product of
 * groups and partitions. Confined to its cluster client's loop.
 */
public final class KafkaGroupQuery {
    private static final int MAX_PARALLEL_STREAM_COUNT = 8;

    /** An estimate for a decoded table entry, its description, and its part of a report. */
    private static final long HEAP_BYTES_PER_ENTRY = 1 << 10;

    private final ClusterClient cluster;
    private final PartitionClient partitions;
    private final TimeOffsetReader.Options searchOptions;
    private final LongConsumer memoryMeter;

    /** Creates a query without a memory budget, which decodes on the loop and searches for up to the request timeout. */
    public KafkaGroupQuery(ClusterClient cluster) {
        this(cluster, cluster.getLoop(), cluster.getRequestTimeoutNanos(), ignored -> {});
    }

    /**
     * @param workers decode the slices in which the first retained event of a partition is searched
     * @param searchTimeoutNanos from this call; after it, a lag that depends on such a search is unknown
     * @param memoryMeter receives the bytes that each step needs besides those for the partitions, and can fail the query by throwing
     */
    public KafkaGroupQuery(ClusterClient cluster, Executor workers, long searchTimeoutNanos, LongConsumer memoryMeter) {
        this.cluster = cluster.createTopicScope();
        this.partitions = new PartitionClient(this.cluster, new LayoutCache(this.cluster));
        this.searchOptions =
                new TimeOffsetReader.Options(workers, cluster.getLoop().getNanos() + searchTimeoutNanos, memoryMeter);
        this.memoryMeter = memoryMeter;
    }

    /** Describes the groups with an offset in the stream, in name order, and then those of each of its prefix topics. */
    public CompletableFuture<List<KafkaGroupDescription>> describeGroups(String streamName) {
        return cluster.fetchCurrentLayout(streamName, false)
                .thenCompose(layout -> findGroups(
                                GroupTables.formatKeyPrefix(streamName), Integer.MAX_VALUE, topic -> true)
                        .thenCompose(ownGroups -> describePrefixGroups(layout.stream())
                                .thenApply(prefixGroups -> Stream.concat(ownGroups.stream(), prefixGroups.stream())
                                        .toList())));
    }

    /** The names of other streams can start like those of the prefix topics. */
    private CompletableFuture<List<KafkaGroupDescription>> describePrefixGroups(StreamInfo stream) {
        return stream.findOwnPrefixTopic() != null
                        || stream.getTopic().prefixTopics().isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : findGroups(
                        stream.name() + ".",
                        Integer.MAX_VALUE,
                        topic -> stream.getTopic().findPrefixTopic(topic) != null);
    }

    /** Describes the first {@code maxGroupCount} groups, once for each of their streams. */
    public CompletableFuture<List<KafkaGroupDescription>> describeAllGroups(int maxGroupCount) {
        return findGroups("", maxGroupCount, topic -> true);
    }

    private CompletableFuture<List<KafkaGroupDescription>> findGroups(
            String keyPrefix, int maxGroupCount, Predicate<String> topicFilter) {
        var request = new FindTables(GroupTables.TABLE_PREFIX, true, keyPrefix, GroupSnapshot.TABLE_KEY, maxGroupCount);
        return cluster.callContainer(GroupTables.CONTAINER_ID, request, FoundTables.class)
                .thenApply(this::decodeGroups)
                .thenCompose(groupsByTopic -> {
                    groupsByTopic.keySet().removeIf(topicFilter.negate());
                    return describeStreams(groupsByTopic);
                });
    }

    /** Returns the groups of each topic. */
    private Map<String, List<GroupOffsets>> decodeGroups(FoundTables found) {
        memoryMeter.accept(HEAP_BYTES_PER_ENTRY
                * found.tables().stream()
                        .mapToLong(table -> table.entries().size())
                        .sum());
        Map<String, List<GroupOffsets>> groupsByTopic = new TreeMap<>();
        for (NamedTable table : found.tables()) {
            int memberCount = GroupTables.countMembers(table.entries());
            GroupTables.decodeOffsets(table.entries()).stream()
                    .sorted(Comparator.comparingInt(CommittedOffset::partition))
                    .collect(Collectors.groupingBy(CommittedOffset::topic))
                    .forEach((topic, offsets) -> groupsByTopic
                            .computeIfAbsent(topic, ignored -> new ArrayList<>())
                            .add(new GroupOffsets(table.name(), memberCount, offsets)));
        }
        return groupsByTopic;
    }

    private CompletableFuture<List<KafkaGroupDescription>> describeStreams(
            Map<String, List<GroupOffsets>> groupsByTopic) {
        List<CompletableFuture<List<KafkaGroupDescription>>> results = new ArrayList<>(
                Collections.nCopies(MAX_PARALLEL_STREAM_COUNT, CompletableFuture.completedFuture(List.of())));
        groupsByTopic.forEach((topic, groups) -> results.add(results.get(results.size() - MAX_PARALLEL_STREAM_COUNT)
                .thenCompose(ignored -> describeStream(topic, groups))));
        return Futures.collectResults(results)
                .thenApply(streams -> streams.stream().flatMap(List::stream).toList());
    }

    private CompletableFuture<List<KafkaGroupDescription>> describeStream(String topic, List<GroupOffsets> groups) {
        long maxStreamId = groups.stream()
                .flatMap(group -> group.offsets().stream())
                .mapToLong(CommittedOffset::streamId)
                .max()
                .orElse(0);
        return cluster.fetchLayout(topic, false)
                .thenCompose(layout -> layout.stream().streamId() < maxStreamId
                        ? cluster.fetchCurrentLayout(topic, false)
                        : CompletableFuture.completedFuture(layout))
                .thenCompose(
                        layout -> new KafkaLagCounter(cluster, partitions, layout, groups).countLags(searchOptions))
                .exceptionallyCompose(error -> Completions.hasCode(error, ErrorCode.STREAM_NOT_FOUND)
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(error));
    }
}
