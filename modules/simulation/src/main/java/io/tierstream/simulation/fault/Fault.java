package io.tierstream.simulation.fault;

/** The kinds of injected fault. A run enables a seeded subset, so that rare combinations are not masked by the others. */
enum Fault {
    KILL,
    POWER_LOSS,
    GRACEFUL_STOP,
    PAUSE,
    /** Kills a majority of the voters. */
    CONTROLLER_QUORUM_LOSS,
    CLUSTER_POWER_LOSS,
    /** Blocks every link to or from one node, or both directions. */
    ISOLATION,
    /** Divides nodes and clients into two groups. */
    PARTITION,
    /** Separates the last reader that asked for a tail, and the owner that it asked, from all other machines. */
    STALE_OWNER,
    /** Blocks a few single directions of links. */
    BLOCKED_LINKS,
    CONNECTION_RESETS,
    NETWORK_DELAY,
    CLOCK_JUMP,
    SLOW_DISK,
    /** The node runs without its journal until it is restarted. */
    FAILED_SYNC,
    /** This and the next three destroy data, and so affect only one fixed minority of the nodes. */
    WIPED_DISK,
    OLD_DISK,
    BIT_FLIPS,
    /** One machine never returns, and an operator declares it lost. */
    MACHINE_LOSS,
    OBJECT_STORE_OUTAGE,
    /** Errors, lost replies and late uploads. */
    OBJECT_STORE_ERRORS,
    SLOW_OBJECT_STORE,
    CLIENT_KILL,
    CLIENT_PAUSE
}
