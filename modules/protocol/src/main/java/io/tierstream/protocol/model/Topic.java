package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.Since;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How Kafka clients see a stream. Each partition of an ordered or hashed stream is a range of routing bytes. Its events are those of
 * the segments that overlap the range, sorted by append time, segment id and offset, and an event's Kafka offset is its rank in that
 * order plus an origin. Events of other ranges in those segments have a rank too, and leave gaps.
 *
 * @param boundaries ascending; the starts of all partitions but the first. Empty for a partitioned stream.
 * @param numberings at least one, in ascending order of both components. The first is from {@link Long#MIN_VALUE}.
 * @param settings those that only Kafka clients set and read, sorted by name
 * @param prefixTopics in the order of their creation
 * @param deletions sorted by partition, with at most one for each
 * @param expiredEnds at most one for each prefix topic and each of its {@link #listSharedPartitions}
 */
public record Topic(
        List<Bytes> boundaries,
        List<Numbering> numberings,
        List<Setting> settings,
        List<PrefixTopic> prefixTopics,
        List<Deletion> deletions,
        @Since(value = 5, ignorable = true) List<ExpiredEnd> expiredEnds) {
    public static final int MAX_PARTITION_COUNT = 1024;

    /** Every container of the stream stores the boundaries in each checkpoint. */
    public static final int MAX_BOUNDARY_BYTES = 32 << 10;

    /** The distance between origins. A numbering has the half on each side, since earlier segments are counted backwards. */
    private static final long ORIGIN_INTERVAL = 1L << 48;

    /** A restore of format version 4 has used the first origin of its generation. No change of the partitions reaches such an origin. */
    private static final int ORIGINS_PER_GENERATION = 16;

    /** That of a stream from before format version 4, whose earlier segments have no {@link TopicCounts}. */
    public static final Topic LEGACY = new Topic(
            List.of(), List.of(new Numbering(ORIGIN_INTERVAL, Long.MIN_VALUE)), List.of(), List.of(), List.of());

    /**
     * The offsets of the events from an append time until that of the next numbering. A change that would give an offset to another
     * event starts a new numbering.
     *
     * @param originOffset also identifies the numbering
     */
    public record Numbering(long originOffset, long fromMicros) {}

    /** In a change, a null {@code value} removes the setting. */
    public record Setting(String name, @Nullable String value) {}

    /**
     * Kafka clients no longer read the records of {@code partition} before {@code startOffset}.
     *
     * @param minAppendTimeMicros no record from that offset on has an earlier append time
     */
    public record Deletion(int partition, long startOffset, long minAppendTimeMicros) {}

    /** No expired record of the prefix topic at {@code prefixIndex} has {@code endOffset} or a later offset in the stream's {@code partition}. */
    public record ExpiredEnd(int prefixIndex, int partition, long endOffset) {}

    /** Describes a topic whose prefix topics have no expired records. */
    public Topic(
            List<Bytes> boundaries,
            List<Numbering> numberings,
            List<Setting> settings,
            List<PrefixTopic> prefixTopics,
            List<Deletion> deletions) {
        this(boundaries, numberings, settings, prefixTopics, deletions, List.of());
    }

    /** Returns the topic of a new stream, whose offsets start at 0. */
    public static Topic create(List<Bytes> boundaries) {
        return new Topic(boundaries, List.of(new Numbering(0, Long.MIN_VALUE)), List.of(), List.of(), List.of());
    }

    public int getPartitionCount() {
        return boundaries.size() + 1;
    }

    public KeyRange getRange(int partition) {
        return new KeyRange(
                partition == 0 ? Bytes.EMPTY : boundaries.get(partition - 1),
                partition == boundaries.size() ? null : boundaries.get(partition));
    }

    public int findPartition(Bytes routingBytes) {
        int index = Collections.binarySearch(boundaries, routingBytes);
        return index >= 0 ? index + 1 : -index - 1;
    }

    /** Returns the number of partitions that overlap {@code keys}. */
    public int countPartitions(KeyRange keys) {
        Bytes end = keys.end();
        int endPartition = end == null ? getPartitionCount() : findPartition(end) + (hasBoundary(end) ? 0 : 1);
        return endPartition - findPartition(keys.start());
    }

    /** Returns the partitions that have both some of {@code keys} and other keys, which are at most two. */
    public List<Integer> listSharedPartitions(KeyRange keys) {
        int firstPartition = findPartition(keys.start());
        return Stream.of(firstPartition, firstPartition + countPartitions(keys) - 1)
                .distinct()
                .filter(partition -> !keys.encloses(getRange(partition)))
                .toList();
    }

    public boolean hasBoundary(Bytes routingBytes) {
        return Collections.binarySearch(boundaries, routingBytes) >= 0;
    }

    public Numbering getLastNumbering() {
        return numberings.get(numberings.size() - 1);
    }

    /** Returns the numbering of the events with {@code appendTimeMicros}. */
    public Numbering findNumberingAt(long appendTimeMicros) {
        int index = numberings.size() - 1;
        while (numberings.get(index).fromMicros > appendTimeMicros) {
            index--;
        }
        return numberings.get(index);
    }

    /** Returns the numbering that can have assigned {@code offset}, or null if an earlier one has, which is no longer known. */
    public @Nullable Numbering findNumberingOf(long offset) {
        long originIndex = findOriginIndex(offset);
        return originIndex > getLastNumbering().originOffset / ORIGIN_INTERVAL
                ? getLastNumbering()
                : numberings.stream()
                        .filter(numbering -> numbering.originOffset / ORIGIN_INTERVAL == originIndex)
                        .findFirst()
                        .orElse(null);
    }

    /** Returns whether {@code offset} was assigned before the last change of the partitions, and so names no position now. */
    public boolean precedesPartitions(long offset) {
        return offset >= 0 && findOriginIndex(offset) < numberings.get(0).originOffset / ORIGIN_INTERVAL;
    }

    /** Returns whether {@code offset} was assigned before the last restore or change of the partitions. */
    public boolean precedesLastNumbering(long offset) {
        return offset >= 0 && !getLastNumbering().equals(findNumberingOf(offset));
    }

    /** Returns whether a restore has given a new offset to the last record of {@code deletion}. */
    public boolean isRenumbered(Deletion deletion) {
        return precedesLastNumbering(deletion.startOffset)
                && findNumberingAt(deletion.minAppendTimeMicros).originOffset / ORIGIN_INTERVAL
                        > findOriginIndex(deletion.startOffset);
    }

    private static long findOriginIndex(long offset) {
        return Math.floorDiv(offset - ORIGIN_INTERVAL / 2, ORIGIN_INTERVAL) + 1;
    }

    /** Returns the append time from which {@code numbering} has been replaced, or {@link Long#MAX_VALUE}. */
    public long getEndMicros(Numbering numbering) {
        return numberings.stream()
                .filter(next -> next.originOffset > numbering.originOffset)
                .mapToLong(Numbering::fromMicros)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns this topic with other partitions, in which all events have new offsets. */
    public Topic withBoundaries(List<Bytes> newBoundaries) {
        if (newBoundaries.equals(boundaries)) {
            return this;
        }
        long originOffset = getLastNumbering().originOffset + ORIGIN_INTERVAL;
        if (originOffset / ORIGIN_INTERVAL % ORIGINS_PER_GENERATION == 0) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the partitions of a topic can be changed at most %d times, and fewer after a restore"
                            .formatted(ORIGINS_PER_GENERATION - 1));
        }
        return new Topic(
                newBoundaries, List.of(new Numbering(originOffset, Long.MIN_VALUE)), settings, prefixTopics, List.of());
    }

    /**
     * Returns this topic after the restore of {@code generation}, which can have lost events from {@code lossMicros} on. Clusters that
     * restore copies of one bucket have the same generation, so the origin depends on {@code clusterId}. A repeat keeps the origin.
     *
     * @param oldestOriginOffset the least {@link TopicCounts#getOrigin} in the restored frontier. Later numberings have counted backwards
     *     through segments that may be lost, so they are replaced entirely.
     */
    public Topic withRestore(
            long streamId, long generation, String clusterId, long lossMicros, long oldestOriginOffset) {
        long originOffset = computeRestoredOrigin(streamId, generation, clusterId);
        long fromMicros = numberings.stream()
                .filter(numbering ->
                        numbering.originOffset > oldestOriginOffset || numbering.originOffset == originOffset)
                .mapToLong(Numbering::fromMicros)
                .reduce(lossMicros, Math::min);
        Stream<Numbering> earlier = numberings.stream()
                .filter(numbering -> numbering.originOffset < originOffset)
                .map(numbering -> new Numbering(numbering.originOffset, Math.min(numbering.fromMicros, fromMicros)));
        return new Topic(
                boundaries,
                Stream.concat(earlier, Stream.of(new Numbering(originOffset, fromMicros)))
                        .toList(),
                settings,
                prefixTopics,
                deletions,
                expiredEnds);
    }

    /**
     * Passes one origin for each generation since the last numbering, whose restores the bucket may not record, and one for an unconfirmed
     * change of the partitions. Only 32 origins are below 2^53, beyond which JSON and JavaScript round. The low bits have the generation.
     */
    private long computeRestoredOrigin(long streamId, long generation, String clusterId) {
        long lastOrigin = getLastNumbering().originOffset;
        long lastIndex = lastOrigin / ORIGIN_INTERVAL;
        long lastGeneration = lastOrigin % PartitionState.SKIP_UNIT != 0
                ? lastOrigin % PartitionState.SKIP_UNIT
                : Math.max(lastIndex / ORIGINS_PER_GENERATION, Generations.getGeneration(streamId));
        return lastGeneration >= generation
                ? lastOrigin
                : Math.multiplyExact(lastIndex + 1 + generation - lastGeneration, ORIGIN_INTERVAL)
                        + (clusterId.hashCode() & 0xFFFF) * PartitionState.SKIP_UNIT
                        + generation;
    }

    /** Drops the numberings before that of {@code minOriginOffset}, and those that end by {@code expiryMicros}. */
    public Topic withoutExpiredNumberings(long minOriginOffset, long expiryMicros) {
        List<Numbering> kept = new ArrayList<>(numberings);
        kept.removeIf(numbering -> numbering.originOffset < minOriginOffset || getEndMicros(numbering) <= expiryMicros);
        kept.set(0, new Numbering(kept.get(0).originOffset, Long.MIN_VALUE));
        return new Topic(boundaries, kept, settings, prefixTopics, deletions, expiredEnds);
    }

    public Topic withSettings(List<Setting> changes) {
        Map<String, Setting> settingsByName = new TreeMap<>();
        Stream.concat(settings.stream(), changes.stream())
                .forEach(setting -> settingsByName.put(setting.name, setting));
        return new Topic(
                boundaries,
                numberings,
                settingsByName.values().stream()
                        .filter(setting -> setting.value != null)
                        .toList(),
                prefixTopics,
                deletions,
                expiredEnds);
    }

    /** Returns the first offset of {@code partition} that has not been deleted, although it may have expired. */
    public long getStartOffset(int partition) {
        Deletion deletion = findDeletion(partition);
        return deletion == null ? 0 : deletion.startOffset;
    }

    public @Nullable Deletion findDeletion(int partition) {
        return deletions.stream()
                .filter(deletion -> deletion.partition == partition)
                .findFirst()
                .orElse(null);
    }

    /** A start offset never moves back. */
    public Topic withDeletions(List<Deletion> added) {
        Map<Integer, Deletion> deletionsByPartition = new TreeMap<>();
        Stream.concat(deletions.stream(), added.stream())
                .forEach(deletion -> deletionsByPartition.merge(
                        deletion.partition,
                        deletion,
                        (left, right) -> new Deletion(
                                left.partition,
                                Math.max(left.startOffset, right.startOffset),
                                Math.max(left.minAppendTimeMicros, right.minAppendTimeMicros))));
        Limits.checkRange(
                "the count of partitions with deleted records", deletionsByPartition.size(), 0, MAX_PARTITION_COUNT);
        return new Topic(
                boundaries,
                numberings,
                settings,
                prefixTopics,
                List.copyOf(deletionsByPartition.values()),
                expiredEnds);
    }

    /** Returns whether only events of other keys than those of {@code prefixTopic} have expired in {@code partition} from {@code offset} on. */
    public boolean hasOnlyOtherKeysExpired(PrefixTopic prefixTopic, int partition, long offset) {
        int prefixIndex = prefixTopics.indexOf(prefixTopic);
        return listSharedPartitions(KeyRange.ofPrefix(prefixTopic.keyPrefix())).contains(partition)
                && expiredEnds.stream()
                        .noneMatch(end -> end.prefixIndex == prefixIndex
                                && end.partition == partition
                                && followsOffset(end.endOffset, offset));
    }

    /** A restore renumbers the latest events, so the offsets of a later numbering are compared by their counts of events. */
    private boolean followsOffset(long endOffset, long offset) {
        Numbering endNumbering = findNumberingOf(endOffset);
        Numbering numbering = findNumberingOf(offset);
        return endOffset > offset
                && (endNumbering == null
                        || numbering == null
                        || endOffset - endNumbering.originOffset > offset - numbering.originOffset);
    }

    /** An end never moves back. */
    public Topic withExpiredEnds(List<ExpiredEnd> changes) {
        Map<Integer, ExpiredEnd> ends = new TreeMap<>();
        Stream.concat(expiredEnds.stream(), changes.stream())
                .forEach(end -> ends.merge(
                        end.prefixIndex * MAX_PARTITION_COUNT + end.partition,
                        end,
                        (left, right) -> left.endOffset >= right.endOffset ? left : right));
        return new Topic(boundaries, numberings, settings, prefixTopics, deletions, List.copyOf(ends.values()));
    }

    public @Nullable PrefixTopic findPrefixTopic(String name) {
        return prefixTopics.stream()
                .filter(known -> known.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** A name keeps its prefix, since its committed offsets would otherwise name other events. */
    public Topic withPrefixTopic(PrefixTopic added) {
        PrefixTopic known = findPrefixTopic(added.name());
        if (known == null) {
            Limits.checkRange("the count of prefix topics", prefixTopics.size() + 1, 1, PrefixTopic.MAX_COUNT);
            return new Topic(
                    boundaries,
                    numberings,
                    settings,
                    Stream.concat(prefixTopics.stream(), Stream.of(added)).toList(),
                    deletions,
                    expiredEnds);
        } else if (!known.equals(added)) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "topic='%s' has keyPrefix='%s', which cannot be changed"
                            .formatted(known.name(), known.keyPrefix()));
        }
        return this;
    }
}
