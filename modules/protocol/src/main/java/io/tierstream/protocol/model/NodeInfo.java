package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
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
 * @param reopenedJournalIncarnation the incarnation of a journal replica that was reopened after an I/O error, or 0
 * @param restoreSourceSet whether the node has the setting {@code restore.cluster-id}
 * @param journalFailed whether {@code roles} lacks the journal role only because the replica is out of service
 * @param externalHost the setting {@code external.host}, or null
 * @param release null in a registration before format version 4
 */
public record NodeInfo(
        int nodeId,
        long incarnation,
        Address address,
        String zone,
        List<Role> roles,
        int containerCapacity,
        int kafkaPort,
        @Nullable String httpUrl,
        @Since(2) long reopenedJournalIncarnation,
        @Since(3) boolean restoreSourceSet,
        @Since(3) boolean journalFailed,
        @Since(4) @Nullable Release release,
        @Since(4) @Nullable String externalHost) {
    /** Describes a node whose journal replica has the incarnation of its process. */
    public NodeInfo(
            int nodeId,
            long incarnation,
            Address address,
            String zone,
            List<Role> roles,
            int containerCapacity,
            int kafkaPort,
            @Nullable String httpUrl) {
        this(
                nodeId,
                incarnation,
                address,
                zone,
                roles,
                containerCapacity,
                kafkaPort,
                httpUrl,
                0,
                false,
                false,
                Release.UNNAMED,
                null);
    }

    /** Describes a node without Kafka and HTTP listeners. */
    public NodeInfo(
            int nodeId, long incarnation, Address address, String zone, List<Role> roles, int containerCapacity) {
        this(nodeId, incarnation, address, zone, roles, containerCapacity, 0, null);
    }

    /** Returns the incarnation by which extents name this node's journal replica. */
    public long getJournalIncarnation() {
        return reopenedJournalIncarnation != 0 ? reopenedJournalIncarnation : incarnation;
    }

    /** Returns this node after its journal replica has been reopened as {@code journalIncarnation}. */
    public NodeInfo withJournalIncarnation(long journalIncarnation) {
        return new NodeInfo(
                nodeId,
                incarnation,
                address,
                zone,
                roles,
                containerCapacity,
                kafkaPort,
                httpUrl,
                journalIncarnation,
                restoreSourceSet,
                journalFailed,
                release,
                externalHost);
    }

    public NodeInfo withRestoreSourceSet(boolean set) {
        return new NodeInfo(
                nodeId,
                incarnation,
                address,
                zone,
                roles,
                containerCapacity,
                kafkaPort,
                httpUrl,
                reopenedJournalIncarnation,
                set,
                journalFailed,
                release,
                externalHost);
    }

    public NodeInfo withRelease(Release newRelease) {
        return new NodeInfo(
                nodeId,
                incarnation,
                address,
                zone,
                roles,
                containerCapacity,
                kafkaPort,
                httpUrl,
                reopenedJournalIncarnation,
                restoreSourceSet,
                journalFailed,
                newRelease,
                externalHost);
    }

    public NodeInfo withExternalHost(@Nullable String host) {
        return new NodeInfo(
                nodeId,
                incarnation,
                address,
                zone,
                roles,
                containerCapacity,
                kafkaPort,
                httpUrl,
                reopenedJournalIncarnation,
                restoreSourceSet,
                journalFailed,
                release,
                host);
    }

    /** Returns the address for clients outside the nodes' network, which is {@code address} unless the node has an external host. */
    public Address getExternalAddress() {
        return externalHost == null ? address : new Address(externalHost, address.port());
    }

    public Release getRelease() {
        return release == null ? Release.UNKNOWN : release;
    }

    /** Returns this node while its journal replica is out of service. It gets no extents, but its zone keeps its slots. */
    public NodeInfo withFailedJournal() {
        return withoutRole(Role.JOURNAL, true);
    }

    public NodeInfo withoutRole(Role removedRole) {
        return withoutRole(removedRole, journalFailed);
    }

    private NodeInfo withoutRole(Role removedRole, boolean newJournalFailed) {
        List<Role> otherRoles =
                roles.stream().filter(role -> role != removedRole).toList();
        return new NodeInfo(
                nodeId,
                incarnation,
                address,
                zone,
                otherRoles,
                containerCapacity,
                kafkaPort,
                httpUrl,
                reopenedJournalIncarnation,
                restoreSourceSet,
                newJournalFailed,
                release,
                externalHost);
    }

    public enum Role {
        @TypeId(0)
        CONTROLLER,
        @TypeId(1)
        JOURNAL,
        @TypeId(2)
        STORE
    }
}
