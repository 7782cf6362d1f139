package io.tierstream.protocol.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a segment of an ordered or hashed stream inherits, so that a rank in a {@link Topic} follows from the segments that are being
 * read. In each partition, a sealed segment adds its count and its events to its <em>heir</em>: the successor with its first key of that
 * partition. An heir of a later numbering gets only the events.
 *
 * @param originOffset of the topic's last numbering at the activation of the segment
 * @param baseCounts one for each partition that the segment overlaps, in order
 */
public record TopicCounts(long originOffset, List<Long> baseCounts) {
    /** What a sealed segment passes on. {@code counts} is null if it was activated before format version 4. */
    public record Parent(
            KeyRange range, long eventCount, @Nullable TopicCounts counts) {}

    /** Returns the counts of a segment with {@code range}, given all its parents. */
    public static TopicCounts inheritCounts(Topic topic, KeyRange range, List<Parent> parents) {
        long originOffset = topic.getLastNumbering().originOffset();
        List<Long> baseCounts = new ArrayList<>(1);
        for (int partition = topic.findPartition(range.start());
                partition < topic.getPartitionCount()
                        && topic.getRange(partition).overlaps(range);
                partition++) {
            long baseCount = 0;
            for (Parent parent : parents) {
                if (isHeir(range, parent.range, topic.getRange(partition))) {
                    baseCount += parent.eventCount
                            + getBaseCount(parent.counts, originOffset, topic, parent.range, partition);
                }
            }
            baseCounts.add(baseCount);
        }
        return new TopicCounts(originOffset, baseCounts);
    }

    public static boolean isHeir(KeyRange successor, KeyRange parent, KeyRange partition) {
        KeyRange keys = parent.intersect(partition);
        return keys != null && successor.contains(keys.start());
    }

    /** Returns the count of a segment with {@code range} in the numbering of {@code originOffset}, which is 0 if it has another one. */
    public static long getBaseCount(
            @Nullable TopicCounts counts, long originOffset, Topic topic, KeyRange range, int partition) {
        return counts == null || counts.originOffset != originOffset
                ? 0
                : counts.baseCounts.get(partition - topic.findPartition(range.start()));
    }

    /** Returns -1, which precedes every origin, for a segment without counts. */
    public static long getOrigin(@Nullable TopicCounts counts) {
        return counts == null ? -1 : counts.originOffset;
    }
}
