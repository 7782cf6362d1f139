package io.tierstream.client;

import java.util.List;

/**
 * The state of a Kafka consumer group in one partitioned stream.
 *
 * @param name the group id; on a secured cluster, an administrator sees it as {@code PRINCIPAL/ID}
 * @param memberCount the members of its last completed rebalance, for all of its topics
 * @param partitions all of the stream, in order
 */
public record KafkaGroupDescription(String streamName, String name, int memberCount, List<Partition> partitions) {
    /**
     * The group's position in one partition.
     *
     * @param committedOffset {@link #NO_OFFSET} if the group has committed none
     * @param lagEventCount the events of the retained segments from that offset on, without the offsets that a restore has skipped
     */
    public record Partition(int index, long committedOffset, long endOffset, long lagEventCount) {
        public static final long NO_OFFSET = -1;

        public long getLagEventCount() {
            return lagEventCount;
        }
    }

    public long getLagEventCount() {
        return partitions.stream().mapToLong(Partition::getLagEventCount).sum();
    }
}
