package io.tierstream.protocol.netty;

/** The incomplete input and unread output of one client socket, as a {@link StallMonitor} sees them. */
interface Backlog {
    long getBacklogBytes();

    /** Returns {@link #getBacklogBytes}. After a result of 0, the monitor no longer watches the socket. */
    long refreshBacklog();

    /** Returns a number that changes while the peer reads its unread output or, without any, continues its input. */
    long getTransferredBytes();

    /** Returns whether the input waits for the service, and not for the peer. */
    boolean isWaitingForService();

    /** Closes the socket at once, and discards its output. */
    void abortConnection(String reason);
}
