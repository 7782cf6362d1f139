package io.tierstream.client.topic;

import static java.util.Objects.requireNonNull;

import io.tierstream.client.cluster.Futures;
import io.tierstream.client.partition.PartitionClient.Link;
import io.tierstream.client.topic.TimeRank.Member;
import io.tierstream.protocol.message.SegmentMessage.FindTimeOffsets;
import io.tierstream.protocol.message.SegmentMessage.OffsetBounds;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.TimeOffsets;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic.Numbering;
import io.tierstream.protocol.model.TopicCounts;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the events of one partition before an append time, from the {@link TopicCounts} of the segments around that time. It keeps the
 * tails that it has fetched, for the other steps of one search. Confined to its cluster client's loop.
 */
final class LineageCounter {
    private final TopicClient client;
    private final StreamInfo stream;
    private final int partition;
    private final KeyRange range;
    private final Map<Long, KnownTail> tailsBySegmentId = new HashMap<>();

    /** No event after {@code link}'s tail precedes {@code watermarkMicros}. {@code earlier} is the previous answer, if there was one. */
    private record KnownTail(
            Link link, long watermarkMicros, @Nullable SegmentTail earlier) {}

    LineageCounter(TopicClient client, StreamInfo stream, int partition) {
        this.client = client;
        this.stream = stream;
        this.partition = partition;
        this.range = stream.getTopic().getRange(partition);
    }

    /** Returns the latest numbering among those of {@code segments} in the partition, as its origin. */
    CompletableFuture<Long> findLatestOrigin(List<SegmentInfo> segments) {
        List<SegmentInfo> selected = selectOverlapping(segments);
        return Futures.collectResults(selected.stream()
                        .filter(segment -> !tailsBySegmentId.containsKey(segment.segmentId()))
                        .map(this::fetchTail)
                        .toList())
                .thenApply(ignored ->
                        selected.stream().mapToLong(this::getOrigin).max().orElseThrow());
    }

    /**
     * Locates {@code timeMicros}. With {@link Long#MAX_VALUE}, it finds the present tails, before which a store with a slow clock can still
     * insert events. Any other time becomes final, so the call waits until the stores' clocks have reached it.
     *
     * @param segments reach every event from that time on, and have no numbering after {@code numbering}
     */
    CompletableFuture<TimeRank> findRank(Numbering numbering, long timeMicros, List<SegmentInfo> segments) {
        var walk = new Walk(numbering, timeMicros);
        selectOverlapping(segments).forEach(walk::addSegment);
        walk.expandLeaves();
        return walk.result;
    }

    private List<SegmentInfo> selectOverlapping(List<SegmentInfo> segments) {
        return segments.stream()
                .filter(segment -> segment.range().overlaps(range))
                .toList();
    }

    private CompletableFuture<Void> fetchTail(SegmentInfo segment) {
        return client.getPartitions().findLink(stream, segment, -1).thenAccept(link -> putTail(link, Long.MIN_VALUE));
    }

    private CompletableFuture<Void> fetchWatermark(SegmentInfo segment, long timeMicros) {
        return client.getWatermarks()
                .raiseWatermark(stream.streamId(), segment, timeMicros)
                .thenAccept(tail -> putTail(new Link(segment, tail), timeMicros));
    }

    private void putTail(Link link, long watermarkMicros) {
        if (TopicCounts.getOrigin(link.tail().topicCounts())
                > stream.getTopic().getLastNumbering().originOffset()) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE, "the partitions of stream='%s' have changed".formatted(stream.name()));
        }
        KnownTail previous = tailsBySegmentId.get(link.segment().segmentId());
        tailsBySegmentId.put(
                link.segment().segmentId(),
                new KnownTail(link, watermarkMicros, previous == null ? null : previous.link.tail()));
    }

    private KnownTail getKnownTail(SegmentInfo segment) {
        return requireNonNull(tailsBySegmentId.get(segment.segmentId()));
    }

    private SegmentTail getTail(SegmentInfo segment) {
        return getKnownTail(segment).link.tail();
    }

    private long getOrigin(SegmentInfo segment) {
        return TopicCounts.getOrigin(getTail(segment).topicCounts());
    }

    /**
     * Follows the lineage until its leaves are disjoint, have no descendant with an event before the time, and are active or have the
     * numbering's counts. Every earlier event is then in those counts, and the later ones of their ancestors are subtracted.
     */
    private final class Walk {
        final Numbering numbering;
        final long timeMicros;
        final CompletableFuture<TimeRank> result = new CompletableFuture<>();
        final Set<SegmentInfo> segments = new LinkedHashSet<>();
        final NavigableSet<SegmentInfo> leaves = new TreeSet<>(
                Comparator.comparing((SegmentInfo segment) -> segment.range().start())
                        .thenComparingLong(SegmentInfo::segmentId));

        Walk(Numbering numbering, long timeMicros) {
            this.numbering = numbering;
            this.timeMicros = timeMicros;
        }

        void addSegment(SegmentInfo segment) {
            if (segments.add(segment)) {
                leaves.add(segment);
            }
        }

        void expandLeaves() {
            List<CompletableFuture<Void>> requests = new ArrayList<>();
            boolean expanded = true;
            while (expanded && requests.isEmpty()) {
                expanded = false;
                Set<SegmentInfo> superseded = findSupersededLeaves();
                for (SegmentInfo leaf : List.copyOf(leaves)) {
                    KnownTail known = tailsBySegmentId.get(leaf.segmentId());
                    if (known == null || (superseded.contains(leaf) && isActive(leaf) && isCounted(leaf))) {
                        requests.add(fetchTail(leaf));
                    } else if (!isActive(leaf)
                            && isCounted(leaf)
                            && (isBeforeTime(leaf)
                                    || superseded.contains(leaf)
                                    || getOrigin(leaf) < numbering.originOffset())) {
                        leaves.remove(leaf);
                        selectOverlapping(getTail(leaf).successors()).stream()
                                .filter(successor -> successor.range().overlaps(leaf.range()))
                                .forEach(this::addSegment);
                        expanded = true;
                    }
                }
            }
            if (requests.isEmpty() && leaves.size() > 1 && timeMicros != Long.MAX_VALUE) {
                leaves.stream()
                        .filter(leaf -> isCounted(leaf)
                                && isBeforeTime(leaf)
                                && getKnownTail(leaf).watermarkMicros < timeMicros)
                        .forEach(leaf -> requests.add(fetchWatermark(leaf, timeMicros)));
            }
            EventLoop loop = client.getCluster().getLoop();
            if (requests.isEmpty()) {
                Futures.handleOutcome(
                        loop,
                        fetchBounds(),
                        bounds -> result.complete(createRank(bounds)),
                        result::completeExceptionally);
            } else {
                Futures.handleOutcome(
                        loop,
                        Futures.collectResults(requests),
                        ignored -> expandLeaves(),
                        result::completeExceptionally);
            }
        }

        private Set<SegmentInfo> findSupersededLeaves() {
            Set<SegmentInfo> superseded = new HashSet<>();
            for (SegmentInfo leaf : leaves) {
                for (SegmentInfo next : leaves.tailSet(leaf, false)) {
                    if (!leaf.range().overlaps(next.range())) {
                        break;
                    }
                    superseded.add(leaf.segmentId() < next.segmentId() ? leaf : next);
                }
            }
            return superseded;
        }

        private boolean isActive(SegmentInfo segment) {
            return getTail(segment).successors().isEmpty();
        }

        /** A segment of a later numbering has no event in this one. */
        private boolean isCounted(SegmentInfo segment) {
            return getOrigin(segment) <= numbering.originOffset();
        }

        private boolean isBeforeTime(SegmentInfo segment) {
            return getTail(segment).lastAppendTimeMicros() < timeMicros;
        }

        /** Returns the position of the time if the segment's tail shows it. */
        private @Nullable Long findExactOffset(SegmentInfo segment) {
            SegmentTail tail = getTail(segment);
            if (!isCounted(segment) || tail.endOffset() == 0 || tail.usage().firstAppendTimeMicros() >= timeMicros) {
                return 0L;
            }
            return isBeforeTime(segment) ? tail.endOffset() : null;
        }

        private CompletableFuture<Map<Long, OffsetBounds>> fetchBounds() {
            Map<Long, OffsetBounds> boundsBySegmentId = new HashMap<>();
            Map<Integer, List<Long>> idsByContainer = new TreeMap<>();
            for (SegmentInfo segment : segments) {
                Long offset = findExactOffset(segment);
                if (offset == null) {
                    idsByContainer
                            .computeIfAbsent(segment.containerId(), id -> new ArrayList<>())
                            .add(segment.segmentId());
                } else {
                    boundsBySegmentId.put(segment.segmentId(), new OffsetBounds(offset, offset));
                }
            }
            List<CompletableFuture<Void>> calls = new ArrayList<>();
            idsByContainer.forEach((containerId, ids) -> calls.add(client.getCluster()
                    .callContainer(containerId, new FindTimeOffsets(ids, timeMicros), TimeOffsets.class)
                    .thenAccept(answer -> IntStream.range(0, ids.size())
                            .forEach(index -> boundsBySegmentId.put(
                                    ids.get(index), answer.bounds().get(index))))));
            return Futures.collectResults(calls).thenApply(ignored -> boundsBySegmentId);
        }

        private TimeRank createRank(Map<Long, OffsetBounds> boundsBySegmentId) {
            long baseOffset = numbering.originOffset();
            List<Member> members = new ArrayList<>();
            for (SegmentInfo segment : segments) {
                SegmentTail tail = getTail(segment);
                if (isCounted(segment)) {
                    baseOffset += hasCountedHeir(segment)
                            ? -tail.endOffset()
                            : TopicCounts.getBaseCount(
                                    tail.topicCounts(),
                                    numbering.originOffset(),
                                    stream.getTopic(),
                                    segment.range(),
                                    partition);
                }
                OffsetBounds bounds = requireNonNull(boundsBySegmentId.get(segment.segmentId()));
                if (leaves.contains(segment) || !isBeforeTime(segment)) {
                    members.add(new Member(getKnownTail(segment).link, narrowBounds(segment, bounds)));
                } else {
                    baseOffset += tail.endOffset();
                }
            }
            return new TimeRank(numbering, timeMicros, baseOffset, members);
        }

        private boolean hasCountedHeir(SegmentInfo segment) {
            return !leaves.contains(segment)
                    && getTail(segment).successors().stream()
                            .anyMatch(successor -> TopicCounts.isHeir(successor.range(), segment.range(), range)
                                    && isCounted(successor));
        }

        /** The container's bounds can span a whole window, and the tails are closer to a recent time. */
        private OffsetBounds narrowBounds(SegmentInfo segment, OffsetBounds bounds) {
            if (bounds.minOffset() == bounds.maxOffset()) {
                return bounds;
            }
            SegmentTail earlier = getKnownTail(segment).earlier;
            return new OffsetBounds(
                    earlier != null && earlier.lastAppendTimeMicros() < timeMicros
                            ? Math.max(bounds.minOffset(), earlier.endOffset())
                            : bounds.minOffset(),
                    Math.min(bounds.maxOffset(), getTail(segment).endOffset() - 1));
        }
    }
}
