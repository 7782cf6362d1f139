package io.tierstream.protocol.security;

import io.tierstream.protocol.message.SecurityMessage.Authenticate;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.DelegatingLoop;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;

/** An event loop whose connections act as {@code token}. It cannot be passed to a {@code ServiceRegistry}. */
public record TokenLoop(EventLoop loop, Token token) implements DelegatingLoop {
    @Override
    public Connection connect(Address address, Service service, ConnectionHandler handler) {
        Connection connection = loop.connect(address, service, handler);
        connection.send(new Authenticate(token));
        return connection;
    }
}
