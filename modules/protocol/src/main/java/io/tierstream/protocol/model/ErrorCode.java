package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.TypeId;

/** The cause of a failure. */
public enum ErrorCode {
    @TypeId(0)
    INVALID_ARGUMENT(false),
    @TypeId(1)
    INTERNAL(false),
    /** The object was closed by its own user. */
    @TypeId(2)
    CLOSED(false),
    /** No answer arrived in time. The outcome is unknown. */
    @TypeId(3)
    TIMEOUT(true),
    /** A connection, an owner or a quorum is missing. The outcome is unknown. */
    @TypeId(4)
    UNAVAILABLE(true),
    /** The controller that was asked is not the leader. */
    @TypeId(5)
    NOT_LEADER(true),
    /** The sender's owner epoch has been superseded. */
    @TypeId(6)
    FENCED(false),
    @TypeId(7)
    STREAM_NOT_FOUND(false),
    @TypeId(8)
    STREAM_EXISTS(false),
    /** The segment has not been created yet, or is waiting for the handoff from its parents. */
    @TypeId(9)
    SEGMENT_NOT_READY(true),
    @TypeId(10)
    SEGMENT_SEALED(true),
    /** The batch is not the next one of its attempt. */
    @TypeId(11)
    OUT_OF_ORDER(true),
    /** The journal, or the client's buffer, is full. */
    @TypeId(12)
    THROTTLED(true),
    /** A newer session of the same writer id exists. */
    @TypeId(13)
    SESSION_SUPERSEDED(false),
    /** The batch was first sent before the deduplication window began. */
    @TypeId(14)
    BATCH_EXPIRED(false),
    @TypeId(15)
    EVENT_TOO_LARGE(false),
    @TypeId(16)
    OBJECT_NOT_FOUND(false),
    /** Stored bytes failed their checksum or could not be decoded. */
    @TypeId(17)
    DATA_CORRUPT(false),
    /** The calling thread was interrupted while it waited. Raised only by the client. */
    @TypeId(18)
    INTERRUPTED(false),
    @TypeId(19)
    GROUP_NOT_FOUND(false),
    /** The session of a reader group member has ended, and its segments belong to others. */
    @TypeId(20)
    MEMBER_EXPIRED(false),
    /** Another cluster runs at the addresses of the one that the client connected to. Raised only by the client. */
    @TypeId(21)
    CLUSTER_REPLACED(false),
    /** The credential is missing, wrong or revoked. */
    @TypeId(22)
    UNAUTHENTICATED(false),
    /** The credential is valid, but lacks the right for the operation. */
    @TypeId(23)
    PERMISSION_DENIED(false),
    /** The client and the node have no protocol version in common. */
    @TypeId(24)
    UNSUPPORTED_VERSION(false),
    /** Retention, a truncation or the deletion of the stream has removed the requested events. */
    @TypeId(25)
    DATA_EXPIRED(false),
    /** The bucket belongs to another cluster. */
    @TypeId(26)
    FOREIGN_BUCKET(false),
    /** A caller's sequence is already used for another event, or a Kafka batch with used sequences is not one of its producer's latest. */
    @TypeId(27)
    SEQUENCE_REUSED(false),
    /** The container no longer has the dictionary of a batch's packed values. The writer sets it again, and resends. */
    @TypeId(28)
    UNKNOWN_DICTIONARY(true),
    /** An earlier session has passed sequences of the batch. The writer looks their events up, and resends only the others. */
    @TypeId(29)
    DUPLICATE_UNVERIFIED(true);

    private final boolean retryable;

    ErrorCode(boolean retryable) {
        this.retryable = retryable;
    }

    public boolean isRetryable() {
        return retryable;
    }
}
