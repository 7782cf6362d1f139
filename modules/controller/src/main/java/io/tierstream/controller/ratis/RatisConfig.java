package io.tierstream.controller.ratis;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.RaftVoter;
import io.tierstream.protocol.netty.Tls;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one voter's Raft server.
 *
 * @param raftAddresses the Raft address by node id of this node and of the voters that found the cluster, or that
 *     it asks first for the current ones; not the nodes' main addresses
 * @param listenHost the only interface on which the Raft port is opened
 * @param directory holds the log and snapshots; created if absent
 * @param snapshotIntervalEntries the number of log entries between snapshots
 * @param tls null for plaintext. Its server context must require a certificate, since the port checks no tokens.
 */
public record RatisConfig(
        int nodeId,
        Map<Integer, Address> raftAddresses,
        String listenHost,
        Path directory,
        int snapshotIntervalEntries,
        @Nullable Tls tls) {
    public RatisConfig {
        raftAddresses = Map.copyOf(raftAddresses);
        if (!raftAddresses.containsKey(nodeId)) {
            throw new IllegalArgumentException("nodeId=%d is not in raftAddresses=%s".formatted(nodeId, raftAddresses));
        }
    }

    public RatisConfig(
            int nodeId, Map<Integer, Address> raftAddresses, String listenHost, Path directory, @Nullable Tls tls) {
        this(nodeId, raftAddresses, listenHost, directory, 10_000, tls);
    }

    List<RaftVoter> getVoters() {
        return new TreeMap<>(raftAddresses)
                .entrySet().stream()
                        .map(entry -> new RaftVoter(entry.getKey(), entry.getValue()))
                        .toList();
    }

    Address getOwnAddress() {
        return Objects.requireNonNull(raftAddresses.get(nodeId));
    }
}
