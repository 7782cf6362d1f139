package io.tierstream.kafka.context;

import io.tierstream.protocol.model.NodeInfo;

/**
 * The settings of a node's Kafka listener.
 *
 * @param self the node, with the port to bind
 * @param automaticPartitionCount the partitions of a missing topic that a Metadata request creates, or 0 to create none
 */
public record KafkaConfig(NodeInfo self, String listenHost, int loopCount, int automaticPartitionCount) {}
