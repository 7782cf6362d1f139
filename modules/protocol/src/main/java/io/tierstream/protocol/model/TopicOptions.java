package io.tierstream.protocol.model;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What a user sets of a stream's {@link Topic}. Without boundaries and a count, an existing stream keeps its partitions. A new one then has
 * those of its split keys, or if it has none, 12 with hashed routing and one with ordered routing.
 *
 * @param boundaryKeys the keys at which the partitions of an ordered stream start, other than the first
 * @param partitionCount the number of equal partitions of a hashed stream, or 0. An update divides the segments of an ordered one so.
 * @param prefixTopics added to those that an ordered stream has
 */
public record TopicOptions(
        List<Bytes> boundaryKeys,
        int partitionCount,
        List<Topic.Setting> settings,
        List<PrefixTopic> prefixTopics,
        List<Topic.Deletion> deletions) {
    public static final TopicOptions DEFAULT = new TopicOptions(List.of(), 0, List.of());

    private static final int DEFAULT_HASHED_PARTITION_COUNT = 12;
    private static final int MAX_SETTING_COUNT = 64;
    private static final int MAX_SETTING_LENGTH = 256;

    public TopicOptions(List<Bytes> boundaryKeys, int partitionCount, List<Topic.Setting> settings) {
        this(boundaryKeys, partitionCount, settings, List.of(), List.of());
    }

    public TopicOptions(
            List<Bytes> boundaryKeys,
            int partitionCount,
            List<Topic.Setting> settings,
            List<PrefixTopic> prefixTopics) {
        this(boundaryKeys, partitionCount, settings, prefixTopics, List.of());
    }

    public static TopicOptions ofBoundaries(List<Bytes> boundaryKeys) {
        return new TopicOptions(List.copyOf(boundaryKeys), 0, List.of());
    }

    public static TopicOptions ofPartitionCount(int partitionCount) {
        return new TopicOptions(List.of(), partitionCount, List.of());
    }

    public TopicOptions withPrefixTopics(List<PrefixTopic> topics) {
        return new TopicOptions(boundaryKeys, partitionCount, settings, List.copyOf(topics), deletions);
    }

    public boolean hasPartitions() {
        return partitionCount != 0 || !boundaryKeys.isEmpty();
    }

    /** Returns the topic of a new stream whose segments start at the ascending {@code splitBoundaries}. */
    public Topic createTopic(Routing routing, List<Bytes> splitBoundaries) {
        List<Bytes> boundaries;
        if (hasPartitions()) {
            boundaries = computeBoundaries(routing);
        } else if (routing == Routing.HASHED && splitBoundaries.isEmpty()) {
            boundaries = ofPartitionCount(DEFAULT_HASHED_PARTITION_COUNT).computeBoundaries(routing);
        } else {
            boundaries = selectBoundaries(splitBoundaries);
        }
        return applySettings(addPrefixTopics(routing, Topic.create(boundaries)));
    }

    /** Returns the topic of an existing stream after this change. */
    public Topic changeTopic(Routing routing, Topic topic) {
        Topic changed = applySettings(
                addPrefixTopics(routing, hasPartitions() ? topic.withBoundaries(computeBoundaries(routing)) : topic));
        for (Topic.Deletion deletion : deletions) {
            if (routing != Routing.PARTITIONED && changed.findNumberingOf(deletion.startOffset()) == null) {
                throw createError(
                        "offset=%d precedes a change of the topic's partitions".formatted(deletion.startOffset()));
            }
        }
        return changed.withDeletions(deletions);
    }

    /** Replaces the partition count of an ordered stream by boundaries that give each partition as many of {@code segments}. */
    public TopicOptions divideSegments(Routing routing, List<SegmentInfo> segments) {
        if (routing != Routing.ORDERED || partitionCount <= 1 || !boundaryKeys.isEmpty()) {
            return this;
        }
        if (partitionCount > segments.size()) {
            throw createError(
                    ("topic partitions=%d exceeds the %d segments of the ordered stream; name the topic boundaries, or wait"
                                    + " until its load has split it")
                            .formatted(partitionCount, segments.size()));
        }
        List<Bytes> starts = LongStream.range(1, partitionCount)
                .mapToObj(index -> segments.get((int) (index * segments.size() / partitionCount))
                        .range()
                        .start())
                .toList();
        return new TopicOptions(starts, 0, settings, prefixTopics, deletions);
    }

    /** Returns the ascending routing bytes at which the partitions start, or throws {@code INVALID_ARGUMENT}. */
    public List<Bytes> computeBoundaries(Routing routing) {
        if (!boundaryKeys.isEmpty() && routing != Routing.ORDERED) {
            throw createError("topic boundaries need routing=ORDERED, not %s".formatted(routing));
        }
        if (partitionCount != 0
                && routing != Routing.HASHED
                && !(partitionCount == 1 && routing == Routing.ORDERED && boundaryKeys.isEmpty())) {
            throw createError("topic partitions=%d needs routing=HASHED, not %s".formatted(partitionCount, routing));
        }
        List<Bytes> keys = boundaryKeys.stream().sorted().distinct().toList();
        int count = partitionCount == 0 ? keys.size() + 1 : partitionCount;
        Limits.checkRange("the topic's partition count", count, 1, Topic.MAX_PARTITION_COUNT);
        keys.forEach(
                key -> Limits.checkRange("the length of a topic boundary", key.getLength(), 1, Limits.MAX_KEY_BYTES));
        Limits.checkRange("the total length of the topic boundaries", countBytes(keys), 0, Topic.MAX_BOUNDARY_BYTES);
        return partitionCount == 0
                ? keys
                : LongStream.range(1, count)
                        .mapToObj(index -> Bytes.wrap(ByteBuffer.allocate(Integer.BYTES)
                                .putInt((int) ((index << Integer.SIZE) / count))
                                .array()))
                        .toList();
    }

    private Topic addPrefixTopics(Routing routing, Topic topic) {
        Topic changed = topic;
        for (PrefixTopic added : prefixTopics) {
            if (routing != Routing.ORDERED) {
                throw createError("prefix topics need routing=ORDERED, not %s".formatted(routing));
            }
            Limits.checkRange(
                    "the length of a topic's key prefix",
                    added.keyPrefix().getLength(),
                    1,
                    PrefixTopic.MAX_PREFIX_BYTES);
            changed = changed.withPrefixTopic(added);
        }
        return changed;
    }

    private Topic applySettings(Topic topic) {
        settings.forEach(setting -> Limits.checkRange(
                "the length of a topic setting",
                setting.name().length() + String.valueOf(setting.value()).length(),
                1,
                MAX_SETTING_LENGTH));
        Topic changed = topic.withSettings(settings);
        Limits.checkRange("the count of topic settings", changed.settings().size(), 0, MAX_SETTING_COUNT);
        return changed;
    }

    /** A stream can have more split keys than a topic has partitions. Every second one is then dropped, until they fit. */
    private static List<Bytes> selectBoundaries(List<Bytes> boundaries) {
        return boundaries.size() < Topic.MAX_PARTITION_COUNT && countBytes(boundaries) <= Topic.MAX_BOUNDARY_BYTES
                ? boundaries
                : selectBoundaries(IntStream.range(0, boundaries.size() / 2)
                        .mapToObj(index -> boundaries.get(2 * index + 1))
                        .toList());
    }

    private static long countBytes(List<Bytes> boundaries) {
        return boundaries.stream().mapToLong(Bytes::getLength).sum();
    }

    private static TierstreamException createError(String message) {
        return new TierstreamException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
