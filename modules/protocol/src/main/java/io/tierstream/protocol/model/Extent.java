package io.tierstream.protocol.model;

import java.util.List;

/**
 * A run of a container's log with one writer and one replica set.
 *
 * @param extentId unique within the container
 * @param firstIndex for an unsealed extent that follows another unsealed one, only a lower bound
 * @param endIndex the exclusive sealed end, or {@link #UNSEALED}
 * @param replicationFactor the number of slots; those beyond {@code replicas} are vacant
 * @param replicas while unsealed, the nodes whose majority commits an entry; once sealed, the nodes that are expected to
 *     hold the entries, which can be more than {@code replicationFactor} until repair has finished
 */
public record Extent(
        long extentId, long ownerEpoch, long firstIndex, long endIndex, int replicationFactor, List<Replica> replicas) {
    public static final long UNSEALED = -1;

    public boolean isSealed() {
        return endIndex != UNSEALED;
    }

    public List<Integer> getNodeIds() {
        return replicas.stream().map(Replica::nodeId).toList();
    }

    public Extent withRange(long newFirstIndex, long newEndIndex) {
        return new Extent(extentId, ownerEpoch, newFirstIndex, newEndIndex, replicationFactor, replicas);
    }

    public Extent withReplicas(List<Replica> newReplicas) {
        return new Extent(extentId, ownerEpoch, firstIndex, endIndex, replicationFactor, List.copyOf(newReplicas));
    }

    /** Returns this sealed extent with at least {@code minFactor} slots. */
    public Extent withMinReplicationFactor(int minFactor) {
        return new Extent(extentId, ownerEpoch, firstIndex, endIndex, Math.max(replicationFactor, minFactor), replicas);
    }

    /** Returns this sealed extent without the claim that any of its replicas holds all its entries. */
    public Extent withUnverifiedReplicas() {
        return withReplicas(getNodeIds().stream().map(Replica::createUnverified).toList());
    }

    /**
     * A journal node, in the incarnation that it had when it joined the extent. In a sealed extent, that incarnation
     * was sent all the entries, or repair has found them there.
     */
    public record Replica(int nodeId, long incarnation) {
        /** Returns a replica of a sealed extent that may lack entries. It matches no incarnation of the node. */
        public static Replica createUnverified(int nodeId) {
            return new Replica(nodeId, 0);
        }
    }
}
