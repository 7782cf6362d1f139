package io.tierstream.http;

import io.tierstream.protocol.model.NodeInfo;

/** The settings of a node's HTTP listener. */
public record HttpConfig(NodeInfo self, String listenHost, int port, int loopCount) {}
