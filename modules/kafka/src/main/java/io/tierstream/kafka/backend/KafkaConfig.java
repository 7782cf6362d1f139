package io.tierstream.kafka.backend;

import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.Partitions;
import io.tierstream.protocol.model.StreamInfo;
import org.apache.kafka.common.protocol.Errors;

/**
 * The settings of a node's Kafka listener.
 *
 * @param self the node, with the port to bind
 * @param keyedPartitionCount the partitions that an ordered or hashed stream shows to producers
 */
public record KafkaConfig(NodeInfo self, String listenHost, int loopCount, int keyedPartitionCount) {
    /** Returns the number of partitions that clients see. */
    public int countPartitions(StreamInfo stream) {
        return stream.config().isPartitioned() ? stream.config().partitionCount() : keyedPartitionCount;
    }

    /** Other streams accept any partition, since librdkafka keeps the highest count that a node has ever shown for a topic id. */
    public void checkPartition(StreamInfo stream, int partition) {
        int partitionCount = stream.config().isPartitioned() ? countPartitions(stream) : Partitions.MAX_COUNT;
        if (partition < 0 || partition >= partitionCount) {
            throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception("partition=%d is outside the range [0, %d) of topic='%s'"
                    .formatted(partition, partitionCount, stream.name()));
        }
    }

    public static String describeUnreadableStream(StreamInfo stream) {
        return "stream='%s' has routing=%s; Kafka consumers need routing=PARTITIONED"
                .formatted(stream.name(), stream.config().routing());
    }

    /** Checks that Kafka consumers can read the partition. */
    public void checkReadable(StreamInfo stream, int partition) {
        if (!stream.config().isPartitioned()) {
            throw Errors.INVALID_TOPIC_EXCEPTION.exception(describeUnreadableStream(stream));
        }
        checkPartition(stream, partition);
    }
}
