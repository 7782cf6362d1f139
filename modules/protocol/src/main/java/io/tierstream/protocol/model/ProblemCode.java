package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.TypeId;

/**
 * The kinds of {@link Problem}. Users see the names in lower case, and {@code docs/monitoring.md} explains each. Encoded by
 * ordinal: add constants only at the end.
 */
public enum ProblemCode {
    @TypeId(0)
    NO_CONTROLLER_LEADER,
    @TypeId(1)
    NODE_DOWN,
    @TypeId(2)
    CONTAINER_UNAVAILABLE,
    @TypeId(3)
    UNDER_REPLICATED,
    @TypeId(4)
    JOURNAL_FAILED,
    @TypeId(5)
    CLOCK_WRONG,
    @TypeId(6)
    CLUSTER_TIME_SUSPECT,
    @TypeId(7)
    RETENTION_DELAYED,
    @TypeId(8)
    CONTROLLER_LOG_FAILED,
    @TypeId(9)
    TOO_MANY_WRITERS,
    @TypeId(10)
    BUCKET_REFUSED,
    @TypeId(11)
    BUCKET_DIVERGED,
    @TypeId(12)
    BUCKET_INCOMPLETE,
    @TypeId(13)
    OBJECT_STORE_FAILING,
    @TypeId(14)
    BUCKET_SLOW,
    @TypeId(15)
    CONTROLLER_DISK_STALLED,
    @TypeId(16)
    NODE_ON_PROBATION,
    @TypeId(17)
    STOP_DELAYED,
    @TypeId(18)
    TABLE_BEHIND,
    @TypeId(19)
    VOTER_UNAVAILABLE,
    @TypeId(20)
    APPENDS_THROTTLED,
    @TypeId(21)
    NODE_UNREACHABLE,
    @TypeId(22)
    SPLITS_REFUSED,
    @TypeId(23)
    CHUNK_DAMAGED,
    @TypeId(24)
    BUCKET_CHECK_DELAYED,
    @TypeId(25)
    TOKENS_UNAVAILABLE,
    @TypeId(26)
    TIERING_DELAYED,
    @TypeId(27)
    CONTAINERS_AWAITED,
    @TypeId(28)
    NODE_SLOW
}
