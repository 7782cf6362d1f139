package io.tierstream.kafka.backend;

import io.tierstream.protocol.model.NodeInfo;

/**
 * The settings of a node's Kafka listener.
 *
 * @param self the node, with the port to bind
 */
public record KafkaConfig(NodeInfo self, String listenHost, int loopCount) {}
