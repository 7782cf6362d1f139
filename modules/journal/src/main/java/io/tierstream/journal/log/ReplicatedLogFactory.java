package io.tierstream.journal.log;

import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.log.ContainerLog;

/** Opens the quorum-written logs of the containers that one node owns. Thread-safe. */
public final class ReplicatedLogFactory implements ContainerLog.Factory {
    private final NodeInfo self;
    private final JournalConfig config;
    private final ServiceRegistry registry;
    private final JournalLoadTable loadTable;

    /** Each open log registers its container's {@code CONTAINER_LOG} service in {@code registry}. */
    public ReplicatedLogFactory(
            NodeInfo self, JournalConfig config, ServiceRegistry registry, JournalLoadTable loadTable) {
        this.self = self;
        this.config = config;
        this.registry = registry;
        this.loadTable = loadTable;
    }

    @Override
    public ContainerLog openLog(
            EventLoop loop, int containerId, long ownerEpoch, ClusterView view, ContainerLog.Listener listener) {
        return new ReplicatedLog(
                loop, config, registry, loadTable, self.nodeId(), containerId, ownerEpoch, view, listener);
    }
}
