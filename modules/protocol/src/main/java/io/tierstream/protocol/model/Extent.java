package io.tierstream.protocol.model;

import java.util.List;

/**
 * A run of a container's log with one writer and one replica set.
 *
 * @param extentId unique within the container
 * @param endIndex the exclusive sealed end, or {@link #UNSEALED}
 * @param replicationFactor the number of slots; those beyond {@code replicas} are vacant
 */
public record Extent(
        long extentId, long ownerEpoch, long firstIndex, long endIndex, int replicationFactor, List<Replica> replicas) {
    public static final long UNSEALED = -1;

    /** A journal node, in the incarnation that it had when it joined the extent. */
    public record Replica(int nodeId, long incarnation) {}
}
