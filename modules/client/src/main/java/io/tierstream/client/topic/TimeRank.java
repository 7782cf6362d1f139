package io.tierstream.client.topic;

import io.tierstream.client.partition.PartitionClient.Link;
import io.tierstream.protocol.message.SegmentMessage.OffsetBounds;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.Topic.Numbering;
import java.util.List;

/**
 * What the containers' metadata shows of the position of an append time in a partition.
 *
 * @param baseOffset the Kafka offset of that position, minus the offsets in {@code members}
 * @param members the segments that are active, or have not ended before the time
 */
record TimeRank(Numbering numbering, long timeMicros, long baseOffset, List<Member> members) {
    /** {@code bounds} are those of the offset of the segment's first event at or after the time. */
    record Member(Link link, OffsetBounds bounds) {
        boolean isExact() {
            return bounds.minOffset() == bounds.maxOffset();
        }

        SegmentPosition getMinPosition() {
            return new SegmentPosition(link.segment(), bounds.minOffset());
        }
    }

    long getMinOffset() {
        return baseOffset
                + members.stream()
                        .mapToLong(member -> member.bounds.minOffset())
                        .sum();
    }

    long getMaxOffset() {
        return baseOffset
                + members.stream()
                        .mapToLong(member -> member.bounds.maxOffset())
                        .sum();
    }

    /** Returns an estimate of the next event's append time, which is later than {@code timeMicros} in segments that were not used yet. */
    long estimateNextMicros() {
        return Math.max(
                timeMicros,
                members.stream()
                        .map(member -> member.link.tail())
                        .filter(tail -> tail.endOffset() > 0)
                        .mapToLong(tail -> tail.usage().firstAppendTimeMicros())
                        .min()
                        .orElse(timeMicros));
    }
}
