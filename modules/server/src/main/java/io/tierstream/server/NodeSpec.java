package io.tierstream.server;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.Release;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.HistoryConfig;
import io.tierstream.store.config.StoreConfig;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a {@link NodeAssembly} builds: the identity of one process start, and the configuration of each component.
 *
 * @param clusterId the cluster that the node's data belongs to, or empty when it has joined none
 * @param restoredClusterId another cluster that may own the bucket, or empty
 */
public record NodeSpec(
        NodeInfo self,
        String clusterId,
        String restoredClusterId,
        ControllerConfig controller,
        JournalConfig journal,
        StoreConfig store,
        HistoryConfig history) {
    public NodeSpec {
        self = self.withRestoreSourceSet(!restoredClusterId.isEmpty());
    }

    /**
     * Derives the components' configurations from a node's settings. Half of the memory budget goes to the containers and
     * an eighth to history reads. The rest is left for the journal, connections and the allocator's overhead.
     */
    static NodeSpec of(
            NodeConfig config,
            long journalCapacityBytes,
            long incarnation,
            String clusterId,
            List<ControllerConfig.Voter> savedVoters) {
        var self = new NodeInfo(
                        config.getValue(Settings.NODE_ID),
                        incarnation,
                        config.getAdvertisedAddress(),
                        config.getValue(Settings.ZONE),
                        config.getValue(Settings.ROLES),
                        config.hasRole(Role.STORE) ? config.getValue(Settings.CONTAINER_LOOP_COUNT) : 0,
                        config.getValue(Settings.KAFKA_PORT),
                        config.findHttpUrl())
                .withRelease(Release.CURRENT)
                .withExternalHost(config.getValue(Settings.EXTERNAL_HOST).orElse(null));
        Map<Integer, ControllerConfig.Voter> votersById = new TreeMap<>();
        // Only the settings decide whether this node has the controller role.
        savedVoters.stream()
                .filter(voter -> voter.nodeId() != self.nodeId())
                .forEach(voter -> votersById.put(voter.nodeId(), voter));
        config.getValue(Settings.VOTERS)
                .forEach(voter ->
                        votersById.put(voter.nodeId(), new ControllerConfig.Voter(voter.nodeId(), voter.address())));
        List<ControllerConfig.Voter> voters = List.copyOf(votersById.values());
        long memoryBytes = config.getValue(Settings.MEMORY_BUDGET);
        return new NodeSpec(
                self,
                clusterId,
                config.getValue(Settings.RESTORE_CLUSTER_ID).orElse(""),
                ControllerConfig.createDefault(voters)
                        .withFailureTimeout(config.getValue(Settings.FAILURE_TIMEOUT))
                        .withScaling(new ControllerConfig.Scaling(
                                config.getValue(Settings.AUTOMATIC_SCALING),
                                ControllerConfig.Scaling.DEFAULT.pollInterval(),
                                config.getValue(Settings.MERGE_DELAY)))
                        .withRetentionGracePeriod(config.getValue(Settings.RETENTION_GRACE_PERIOD)),
                JournalConfig.createDefault(config.getValue(Settings.REPLICATION_FACTOR), journalCapacityBytes),
                StoreConfig.createDefault(memoryBytes / 2)
                        .withWindow(
                                config.getValue(Settings.TIERING_WINDOW_SIZE),
                                config.getValue(Settings.TIERING_WINDOW_AGE).toNanos())
                        .withCatalog(CatalogConfig.create(
                                        config.getValue(Settings.CATALOG_INTERVAL)
                                                .toNanos(),
                                        config.getValue(Settings.DELETION_DELAY).toNanos(),
                                        config.getValue(Settings.COMPACTION_AGE).toNanos(),
                                        config.getValue(Settings.COMPACTION_RATE))
                                .withOrphanDelay(
                                        config.getValue(Settings.ORPHAN_DELAY).toNanos())
                                .withTable(
                                        config.getValue(Settings.MERGED_CHUNK_SIZE),
                                        config.getValue(Settings.TABLE_ENABLED))),
                new HistoryConfig(
                        memoryBytes / 16,
                        config.getValue(Settings.HISTORY_CACHE) ? memoryBytes / 16 : 0,
                        config.getValue(Settings.HISTORY_BANDWIDTH),
                        config.getValue(Settings.HISTORY_REQUEST_RATE)));
    }
}
