package io.tierstream.controller.ratis;

import io.tierstream.protocol.model.Address;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/**
 * The settings of one voter's Raft server.
 *
 * @param raftAddresses the Raft address of every voter by node id, this one included; not the nodes' main addresses
 * @param listenHost the only interface on which the Raft port is opened
 * @param directory holds the log and snapshots; created if absent
 * @param snapshotIntervalEntries the number of log entries between snapshots
 */
public record RatisConfig(
        int nodeId,
        Map<Integer, Address> raftAddresses,
        String listenHost,
        Path directory,
        int snapshotIntervalEntries) {
    public RatisConfig {
        raftAddresses = Map.copyOf(raftAddresses);
        if (!raftAddresses.containsKey(nodeId)) {
            throw new IllegalArgumentException("nodeId=%d is not in raftAddresses=%s".formatted(nodeId, raftAddresses));
        }
    }

    public RatisConfig(int nodeId, Map<Integer, Address> raftAddresses, String listenHost, Path directory) {
        this(nodeId, raftAddresses, listenHost, directory, 10_000);
    }

    Address getOwnAddress() {
        return Objects.requireNonNull(raftAddresses.get(nodeId));
    }
}
