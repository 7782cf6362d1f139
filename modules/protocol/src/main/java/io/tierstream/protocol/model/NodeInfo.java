package io.tierstream.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node process says about itself.
 *
 * @param incarnation a random value, unique to one start of the process
 * @param zone the failure domain; the replicas of an extent are in distinct zones
 * @param containerCapacity the number of event loops that host containers
 * @param kafkaPort the port of the Kafka listener on the host of {@code address}, or 0 if there is none
 * @param httpUrl the base URL of the HTTP listener, or null if there is none
 */
public record NodeInfo(
        int nodeId,
        long incarnation,
        Address address,
        String zone,
        List<Role> roles,
        int containerCapacity,
        int kafkaPort,
        @Nullable String httpUrl) {
    /** Describes a node without Kafka and HTTP listeners. */
    public NodeInfo(
            int nodeId, long incarnation, Address address, String zone, List<Role> roles, int containerCapacity) {
        this(nodeId, incarnation, address, zone, roles, containerCapacity, 0, null);
    }

    /** Encoded by ordinal: add constants only at the end. */
    public enum Role {
        CONTROLLER,
        JOURNAL,
        STORE
    }
}
