package io.tierstream.client.kafka;

import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.client.KafkaGroupDescription.Partition;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.client.partition.PartitionClient.Link;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.TableMessage.FindTables;
import io.tierstream.protocol.message.TableMessage.FoundTables;
import io.tierstream.protocol.message.TableMessage.NamedTable;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.runtime.Completions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One look at the Kafka consumer groups, whose groups share the reads of each partition. Confined to its cluster client's loop. */
public final class KafkaGroupQuery {
    private final ClusterClient cluster;
    private final LayoutCache layouts;
    private final PartitionClient partitions;
    private final Map<String, CompletableFuture<Link>> lastLinksByKey = new HashMap<>();
    private final Map<String, CompletableFuture<List<Link>>> chainsByKey = new HashMap<>();
    private final Map<Long, CompletableFuture<Layout>> startsByStreamId = new HashMap<>();

    public KafkaGroupQuery(ClusterClient cluster) {
        this.cluster = cluster;
        this.layouts = new LayoutCache(cluster);
        this.partitions = new PartitionClient(cluster, layouts);
    }

    /** Describes the groups with an offset in the stream, in name order. */
    public CompletableFuture<List<KafkaGroupDescription>> describeGroups(String streamName) {
        return layouts.getLayout(streamName)
                .thenCompose(layout -> layout.stream().config().isPartitioned()
                        ? findGroups(GroupTables.formatKeyPrefix(streamName), Integer.MAX_VALUE)
                        : CompletableFuture.completedFuture(List.of()));
    }

    /** Describes the first {@code maxGroupCount} groups, once for each of their streams. */
    public CompletableFuture<List<KafkaGroupDescription>> describeAllGroups(int maxGroupCount) {
        return findGroups("", maxGroupCount);
    }

    private CompletableFuture<List<KafkaGroupDescription>> findGroups(String keyPrefix, int maxGroupCount) {
        var request = new FindTables(GroupTables.TABLE_PREFIX, true, keyPrefix, GroupSnapshot.TABLE_KEY, maxGroupCount);
        return cluster.callContainer(GroupTables.CONTAINER_ID, request, FoundTables.class)
                .thenCompose(found -> {
                    List<CompletableFuture<KafkaGroupDescription>> descriptions = new ArrayList<>();
                    for (NamedTable table : found.tables()) {
                        int memberCount = GroupTables.countMembers(table.entries());
                        GroupTables.decodeOffsets(table.entries()).stream()
                                .collect(Collectors.groupingBy(
                                        CommittedOffset::topic, TreeMap::new, Collectors.toList()))
                                .forEach((topic, offsets) -> descriptions.add(describePartitions(topic, offsets)
                                        .thenApply(described -> new KafkaGroupDescription(
                                                topic, table.name(), memberCount, described))));
                    }
                    return Futures.collectResults(descriptions)
                            .thenApply(groups -> groups.stream()
                                    .filter(group -> !group.partitions().isEmpty())
                                    .toList());
                });
    }

    /** Omits the offsets of a deleted stream, also if another has its name. */
    private CompletableFuture<List<Partition>> describePartitions(String topic, List<CommittedOffset> offsets) {
        return layouts.getLayout(topic)
                .thenCompose(layout -> {
                    Map<Integer, CommittedOffset> offsetsByPartition = offsets.stream()
                            .filter(offset ->
                                    offset.streamId() == layout.stream().streamId()
                                            && layout.stream().config().isPartitioned())
                            .collect(Collectors.toMap(CommittedOffset::partition, offset -> offset));
                    int partitionCount =
                            offsetsByPartition.isEmpty() ? 0 : layout.segments().size();
                    return Futures.collectResults(IntStream.range(0, partitionCount)
                            .mapToObj(index -> describePartition(layout, index, offsetsByPartition.get(index)))
                            .toList());
                })
                .exceptionallyCompose(error -> Completions.hasCode(error, ErrorCode.STREAM_NOT_FOUND)
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(error));
    }

    /** Reads the earlier segments only if the group has not reached the active one. */
    private CompletableFuture<Partition> describePartition(Layout layout, int index, @Nullable CommittedOffset commit) {
        String key = GroupTables.formatKey(layout.stream().name(), index);
        long offset = commit == null ? Partition.NO_OFFSET : commit.offset();
        return lastLinksByKey
                .computeIfAbsent(key, ignored -> partitions.findLastLink(layout, index))
                .thenCompose(last -> commit != null && offset >= last.getBaseOffset() && !followsRestore(last, commit)
                        ? CompletableFuture.completedFuture(List.of(last))
                        : chainsByKey.computeIfAbsent(key, ignored -> fetchChain(layout.stream(), index)))
                .thenApply(links -> new Partition(
                        index,
                        offset,
                        links.get(links.size() - 1).getEndOffset(),
                        links.stream()
                                .mapToLong(link -> countUnreadEvents(link, commit))
                                .sum()));
    }

    private CompletableFuture<List<Link>> fetchChain(StreamInfo stream, int partition) {
        return startsByStreamId
                .computeIfAbsent(stream.streamId(), ignored -> cluster.fetchLayout(stream, true))
                .thenCompose(start ->
                        partitions.listLinks(start.stream(), start.segments().get(partition)));
    }

    private static long countUnreadEvents(Link link, @Nullable CommittedOffset commit) {
        long firstOffset = commit == null || followsRestore(link, commit)
                ? link.getBaseOffset()
                : Math.max(link.getBaseOffset(), commit.offset());
        return Math.max(link.getEndOffset() - firstOffset, 0);
    }

    /** A restore of format version 1 has reused offsets, so a commit from before it says nothing about the later segments. */
    private static boolean followsRestore(Link link, CommittedOffset commit) {
        return Generations.getGeneration(link.segment().segmentId()) > commit.generation();
    }
}
