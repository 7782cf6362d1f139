package io.tierstream.bench.scenario;

/** The faults that a failover run can inject, in the order in which it does. */
public enum FailoverFault {
    /** A rolling restart of all nodes. */
    GRACEFUL_STOP,
    KILL,
    PAUSE,
    LEADER_KILL
}
