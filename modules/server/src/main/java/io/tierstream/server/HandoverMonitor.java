package io.tierstream.server;

import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.rpc.ControllerClient;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Waits until the new owners of a drained node's containers have recovered them. Recovery fences the node's journal
 * replica and needs a controller leader, which may be this node, so leaving earlier would stall appends as a crash does.
 * Confined to its event loop.
 */
final class HandoverMonitor {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final EventLoop loop;
    private final ControllerClient controller;
    private final Runnable onCompleted;

    /** Starts polling. {@code onCompleted} never runs while a container cannot recover. */
    HandoverMonitor(EventLoop loop, List<Address> endpoints, Runnable onCompleted) {
        this.loop = loop;
        this.controller = new ControllerClient(loop, endpoints);
        this.onCompleted = onCompleted;
        loop.execute(this::pollStatus);
    }

    void close() {
        controller.close();
    }

    private void pollStatus() {
        controller.sendRequest(new GetClusterStatus(), ControllerClient.NO_TIMEOUT, result -> {
            if (result instanceof ClusterStatus status && areOwnedContainersReady(status)) {
                onCompleted.run();
            } else {
                loop.schedule(POLL_INTERVAL_NANOS, this::pollStatus);
            }
        });
    }

    private static boolean areOwnedContainersReady(ClusterStatus status) {
        long ownedCount = status.view().containers().stream()
                .filter(ownership -> ownership.nodeId() != ClusterView.NO_NODE)
                .count();
        return status.containers().stream().filter(ContainerStatus::ready).count() >= ownedCount;
    }
}
