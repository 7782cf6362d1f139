package io.tierstream.http;

import io.tierstream.protocol.model.NodeInfo;
import java.net.URI;
import java.util.Map;

/**
 * The settings of a node's HTTP listener.
 *
 * @param endpointsByBucket the extra buckets that are not at the endpoint of the first
 */
public record HttpConfig(
        NodeInfo self, String listenHost, int port, int loopCount, Map<String, URI> endpointsByBucket) {
    public HttpConfig(NodeInfo self, String listenHost, int port, int loopCount) {
        this(self, listenHost, port, loopCount, Map.of());
    }
}
