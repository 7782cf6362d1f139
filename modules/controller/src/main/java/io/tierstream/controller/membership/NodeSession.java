package io.tierstream.controller.membership;

import io.tierstream.protocol.message.ControllerMessage.Heartbeat;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.Connection;
import java.util.List;

/** What one voter knows from one heartbeat connection. Times are on the clock of the {@link FailureDetector}. */
final class NodeSession {
    final Connection connection;
    final long firstHeardNanos;
    final AdaptiveTimeout timeout;
    Heartbeat heartbeat;
    List<ContainerStatus> statuses = List.of();
    long lastHeardNanos;
    long heartbeatCount;

    /** The first heartbeat that awaited nothing. */
    long startedNanos;

    /** The greatest view version that the node has reported or has been sent. */
    long viewVersion;

    NodeSession(Connection connection, Heartbeat heartbeat, AdaptiveTimeout timeout, long nowNanos) {
        this.connection = connection;
        this.heartbeat = heartbeat;
        this.timeout = timeout;
        this.firstHeardNanos = nowNanos;
        this.lastHeardNanos = nowNanos;
        this.startedNanos = nowNanos;
    }

    NodeInfo getNode() {
        return heartbeat.node();
    }

    boolean supportsFeatureLevel(ClusterView view) {
        return getNode().getRelease().maxFeatureLevel() >= view.featureLevel();
    }

    boolean belongsTo(ClusterView view) {
        return heartbeat.clusterId().isEmpty() || heartbeat.clusterId().equals(view.clusterId());
    }
}
