package io.tierstream.protocol.runtime;

/**
 * The state machine at the far end of a connection. A node has one port; the transport binds each accepted connection
 * to the event loop of the service that it names, so no request crosses threads.
 *
 * @param id the container id for the kinds of a container, the node id for {@link Kind#FORWARDED_CONTROLLER} and
 *     {@link Kind#FORWARDED_ICEBERG}, otherwise 0
 */
public record Service(Kind kind, int id) {
    /** Served by every node. A node that is not a voter answers only with its cluster view. */
    public static final Service CONTROLLER = new Service(Kind.CONTROLLER, 0);

    public static final Service JOURNAL = new Service(Kind.JOURNAL, 0);

    /** Serves tiered slices. Served by every store node, independently of container ownership. */
    public static final Service HISTORY = new Service(Kind.HISTORY, 0);

    /** Serves a secured node's copy of the token table to other nodes. */
    public static final Service TOKEN_TABLE = new Service(Kind.TOKEN_TABLE, 0);

    /** Answers for the Iceberg tables. Served by every store node, of which only one accepts requests at a time. */
    public static final Service ICEBERG = new Service(Kind.ICEBERG, 0);

    /** Tells the controller who uses a topic. Served by every node with a Kafka listener. */
    public static final Service TOPIC_USAGE = new Service(Kind.TOPIC_USAGE, 0);

    /** Encoded by ordinal: add constants only at the end. */
    public enum Kind {
        CONTROLLER,
        JOURNAL,
        HISTORY,
        CONTAINER,
        /** The owner's end of a container's log, which journal replicas ask to truncate. */
        CONTAINER_LOG,
        TOKEN_TABLE,
        /** Served by every node, which passes the connection on to the owner of the container. */
        FORWARDED_CONTAINER,
        /** Served by every node, which passes the connection on to the {@link #CONTROLLER} service of another. */
        FORWARDED_CONTROLLER,
        ICEBERG,
        /** Served by every node, which passes the connection on to the {@link #ICEBERG} service of another. */
        FORWARDED_ICEBERG,
        TOPIC_USAGE;

        public boolean isOpenToClients() {
            return this == CONTROLLER || this == HISTORY || this == CONTAINER || this == ICEBERG || isForwarded();
        }

        public boolean isForwarded() {
            return this == FORWARDED_CONTAINER || this == FORWARDED_CONTROLLER || this == FORWARDED_ICEBERG;
        }
    }

    /** Returns the service of a forwarder that leads to this service on the node {@code nodeId}. */
    public Service toForwardedService(int nodeId) {
        return switch (kind) {
            case CONTAINER -> new Service(Kind.FORWARDED_CONTAINER, id);
            case CONTROLLER -> new Service(Kind.FORWARDED_CONTROLLER, nodeId);
            case ICEBERG -> new Service(Kind.FORWARDED_ICEBERG, nodeId);
            default -> throw new IllegalStateException("no node forwards service=" + kind);
        };
    }

    public static Service ofContainer(int containerId) {
        return new Service(Kind.CONTAINER, containerId);
    }

    public static Service ofContainerLog(int containerId) {
        return new Service(Kind.CONTAINER_LOG, containerId);
    }
}
