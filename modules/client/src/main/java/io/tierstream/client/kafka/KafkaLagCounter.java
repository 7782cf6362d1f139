package io.tierstream.client.kafka;

import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.client.KafkaGroupDescription.Partition;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.client.partition.PartitionClient.Link;
import io.tierstream.client.reader.MergeBudget;
import io.tierstream.client.topic.RangePartition;
import io.tierstream.client.topic.TimeOffsetReader;
import io.tierstream.client.topic.TopicClient;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.SegmentPosition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts the lags of the Kafka groups of one stream, which share the reads of each partition. Confined to its cluster client's loop. */
final class KafkaLagCounter {
    private final ClusterClient cluster;
    private final PartitionClient partitions;
    private final Layout layout;
    private final List<GroupOffsets> groups;
    private final Map<Integer, List<CommittedOffset>> commitsByPartition;
    private @Nullable CompletableFuture<Layout> start;

    /** The offsets of one group in one topic, in partition order. */
    record GroupOffsets(String name, int memberCount, List<CommittedOffset> offsets) {}

    /** The sum of the known lags of some partitions, and the number of the others. */
    private record LagSum(long eventCount, int unknownCount) {
        static LagSum of(Stream<Partition> partitions) {
            return partitions
                    .map(Partition::lagEventCount)
                    .map(lag -> lag == null ? new LagSum(0, 1) : new LagSum(lag, 0))
                    .reduce(
                            new LagSum(0, 0),
                            (left, right) -> new LagSum(
                                    left.eventCount + right.eventCount, left.unknownCount + right.unknownCount));
        }
    }

    /** Omits the offsets of a deleted stream that had the name of {@code layout}'s. */
    KafkaLagCounter(ClusterClient cluster, PartitionClient partitions, Layout layout, List<GroupOffsets> candidates) {
        this.cluster = cluster;
        this.partitions = partitions;
        this.layout = layout;
        this.groups = candidates.stream()
                .map(group -> new GroupOffsets(
                        group.name(),
                        group.memberCount(),
                        group.offsets().stream()
                                .filter(commit -> commit.belongsTo(layout.stream()))
                                .toList()))
                .filter(group -> !group.offsets().isEmpty())
                .toList();
        this.commitsByPartition = groups.stream()
                .flatMap(group -> group.offsets().stream())
                .collect(Collectors.groupingBy(CommittedOffset::partition));
    }

    CompletableFuture<List<KafkaGroupDescription>> countLags(TimeOffsetReader.Options searchOptions) {
        if (groups.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        if (!layout.stream().config().isPartitioned()) {
            return countRangeLags(searchOptions);
        }
        return Futures.collectResults(IntStream.range(0, layout.segments().size())
                        .mapToObj(this::fetchChain)
                        .toList())
                .thenCompose(chains -> TimeOffsetReader.readOffsets(
                                cluster, searchOptions, listPartlyExpiredSegments(chains), layout.startTimeMicros())
                        .thenApply(startOffsets -> describeGroups(
                                index -> describeDefaultPartition(
                                        index, chains.get(index), startOffsets.offsetsBySegmentId()),
                                commit -> describePartition(
                                        commit.partition(),
                                        commit.offset(),
                                        chains.get(commit.partition()),
                                        link -> followsRestore(link, commit) ? 0 : commit.offset()))));
    }

    private CompletableFuture<List<KafkaGroupDescription>> countRangeLags(TimeOffsetReader.Options searchOptions) {
        var client = new TopicClient(cluster, partitions, searchOptions::workers, new MergeBudget(0));
        List<RangePartition> ranges = IntStream.range(0, layout.stream().countPartitions())
                .mapToObj(index -> new RangePartition(client, layout, index))
                .toList();
        return RangeLag.fetchOffsets(cluster.getLoop(), ranges, this::lacksCommit, searchOptions.deadlineNanos())
                .thenApply(lags -> describeGroups(
                        index -> lags.get(index).describeDefault(),
                        commit -> lags.get(commit.partition()).describeCommit(commit.offset())));
    }

    private List<CommittedOffset> getCommits(int partition) {
        return commitsByPartition.getOrDefault(partition, List.of());
    }

    private boolean lacksCommit(int partition) {
        return getCommits(partition).size() < groups.size();
    }

    /** Reads the earlier segments only if a group has not reached the active one. */
    private CompletableFuture<List<Link>> fetchChain(int partition) {
        return partitions.findLastLink(layout, partition).thenCompose(last -> {
            if (!lacksCommit(partition)
                    && getCommits(partition).stream()
                            .allMatch(commit ->
                                    commit.offset() >= last.getBaseOffset() && !followsRestore(last, commit))) {
                return CompletableFuture.completedFuture(List.of(last));
            }
            if (start == null) {
                start = cluster.fetchLayout(layout.stream(), true);
            }
            return start.thenCompose(first ->
                    partitions.listLinks(first.stream(), first.segments().get(partition)));
        });
    }

    private IntStream listPartitionsLackingCommit() {
        return IntStream.range(0, layout.stream().countPartitions()).filter(this::lacksCommit);
    }

    private List<SegmentPosition> listPartlyExpiredSegments(List<List<Link>> chains) {
        return listPartitionsLackingCommit()
                .mapToObj(chains::get)
                .flatMap(List::stream)
                .filter(this::isPartlyExpired)
                .map(link -> new SegmentPosition(link.segment(), 0))
                .toList();
    }

    private boolean isPartlyExpired(Link link) {
        return hasRetainedEvent(link) && link.tail().usage().firstAppendTimeMicros() < layout.startTimeMicros();
    }

    private boolean hasRetainedEvent(Link link) {
        return link.tail().endOffset() > 0 && link.tail().lastAppendTimeMicros() >= layout.startTimeMicros();
    }

    private List<KafkaGroupDescription> describeGroups(
            IntFunction<Partition> defaultDescriber, Function<CommittedOffset, Partition> commitDescriber) {
        List<Partition> defaults =
                listPartitionsLackingCommit().mapToObj(defaultDescriber).toList();
        Map<Integer, Partition> defaultsByIndex =
                defaults.stream().collect(Collectors.toMap(Partition::index, partition -> partition));
        LagSum defaultSum = LagSum.of(defaults.stream());
        return groups.stream()
                .map(group -> {
                    List<Partition> committed =
                            group.offsets().stream().map(commitDescriber).toList();
                    LagSum replacedSum = LagSum.of(committed.stream()
                            .map(partition -> defaultsByIndex.get(partition.index()))
                            .filter(Objects::nonNull));
                    LagSum committedSum = LagSum.of(committed.stream());
                    Long lagEventCount = defaultSum.unknownCount + committedSum.unknownCount > replacedSum.unknownCount
                            ? null
                            : defaultSum.eventCount - replacedSum.eventCount + committedSum.eventCount;
                    return new KafkaGroupDescription(
                            layout.stream().name(),
                            group.name(),
                            group.memberCount(),
                            committed,
                            defaults,
                            lagEventCount);
                })
                .toList();
    }

    /** {@code startOffsets} has the first retained offset within a segment, by segment id. */
    private Partition describeDefaultPartition(int index, List<Link> chain, Map<Long, Long> startOffsets) {
        if (chain.stream()
                .anyMatch(link -> isPartlyExpired(link)
                        && !startOffsets.containsKey(link.segment().segmentId()))) {
            return new Partition(
                    index, Partition.NO_OFFSET, chain.get(chain.size() - 1).getEndOffset(), null);
        }
        return describePartition(
                index,
                Partition.NO_OFFSET,
                chain,
                link -> link.getBaseOffset()
                        + startOffsets.getOrDefault(link.segment().segmentId(), 0L));
    }

    private Partition describePartition(
            int index, long committedOffset, List<Link> chain, ToLongFunction<Link> firstUnreadOffset) {
        long lagEventCount = chain.stream()
                .filter(this::hasRetainedEvent)
                .mapToLong(link -> Math.max(
                        link.getEndOffset() - Math.max(link.getBaseOffset(), firstUnreadOffset.applyAsLong(link)), 0))
                .sum();
        return new Partition(index, committedOffset, chain.get(chain.size() - 1).getEndOffset(), lagEventCount);
    }

    /** A restore of format version 1 has reused offsets, so a commit from before it says nothing about the later segments. */
    private static boolean followsRestore(Link link, CommittedOffset commit) {
        return Generations.getGeneration(link.segment().segmentId()) > commit.generation();
    }
}
