package io.tierstream.protocol.runtime;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Right;

/**
 * An ordered, bidirectional message channel. Each end is confined to one {@link EventLoop}.
 *
 * <p>The peer receives a prefix of the messages that were sent. A paused or partitioned peer does not close the
 * connection, so every protocol needs its own timeouts.
 */
public interface Connection {
    /**
     * Queues {@code message}; the transport flushes at the end of the loop iteration. Takes ownership of the message's
     * payload, and releases it when the connection is closed.
     */
    void send(Message message);

    /** Returns the bytes that were sent but not yet accepted by the network, or by an in-process peer. */
    long getQueuedBytes();

    /**
     * Returns a count that changes while the peer is sending a message, or is reading one of an outgoing connection. A timeout
     * that restarts at each change does not depend on the size of a message, and still detects a paused peer.
     */
    default long getTransferProgress() {
        return 0;
    }

    /** Returns whether the peer has {@code right} on a stream. A service that defers a message asks when it resolves its ids. */
    default boolean hasRight(Right right, String streamName) {
        return true;
    }

    /** Returns the principal of the peer's token, or an empty string if the peer needs none. */
    default String getPrincipal() {
        return "";
    }

    /** Stops or resumes reading, which applies backpressure to the peer. Messages already read may still arrive. */
    void setReadPaused(boolean paused);

    /** Closes the connection after a best-effort flush. The local handler receives no further callback. */
    void close();

    /** Returns whether the peer is in this process, so that the size of a message costs nothing. */
    default boolean isInProcess() {
        return false;
    }

    /** Returns whether the peer is in this process or has a loopback address, so that a byte costs less than removing it would. */
    default boolean isOnSameHost() {
        return isInProcess();
    }

    /** Returns whether the peer of an accepted connection is this process, or has presented a node's certificate. */
    default boolean isFromNode() {
        return false;
    }
}
