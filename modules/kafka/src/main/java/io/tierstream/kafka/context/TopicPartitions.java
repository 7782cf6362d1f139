package io.tierstream.kafka.context;

import io.tierstream.protocol.model.Partitions;
import io.tierstream.protocol.model.StreamInfo;
import org.apache.kafka.common.protocol.Errors;

/** The partitions that Kafka clients see of a stream. */
public final class TopicPartitions {
    private TopicPartitions() {}

    /** An ordered or hashed stream routes by key, so it accepts any partition, such as one that a client has seen before a change. */
    public static void checkWritable(StreamInfo stream, int partition) {
        checkPartition(
                stream, partition, stream.config().isPartitioned() ? stream.countPartitions() : Partitions.MAX_COUNT);
    }

    public static void checkReadable(StreamInfo stream, int partition) {
        checkPartition(stream, partition, stream.countPartitions());
    }

    private static void checkPartition(StreamInfo stream, int partition, int partitionCount) {
        if (partition < 0 || partition >= partitionCount) {
            throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception("partition=%d is outside the range [0, %d) of topic='%s'"
                    .formatted(partition, partitionCount, stream.name()));
        }
    }
}
