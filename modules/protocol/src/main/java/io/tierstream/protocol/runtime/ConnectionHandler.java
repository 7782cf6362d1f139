package io.tierstream.protocol.runtime;

import io.tierstream.protocol.message.Message;

/** Receives the events of a {@link Connection} on its event loop. An exception thrown here is a fatal defect. */
public interface ConnectionHandler {
    /** Takes ownership of {@code message}, and must call {@link Message#release} or pass the payload on. */
    void onMessage(Connection connection, Message message);

    /** Called once when the peer or the network closes the connection, or when it could not be established. */
    void onClosed(Connection connection);
}
