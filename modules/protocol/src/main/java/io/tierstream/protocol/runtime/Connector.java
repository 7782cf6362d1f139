package io.tierstream.protocol.runtime;

import io.tierstream.protocol.model.Address;

/** Opens connections as {@link EventLoop#connect} does. Confined to its loop. */
public interface Connector {
    Connection connect(Address address, Service service, ConnectionHandler handler);
}
