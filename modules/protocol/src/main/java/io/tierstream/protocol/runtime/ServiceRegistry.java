package io.tierstream.protocol.runtime;

import java.util.function.Function;

/** Routes a node's incoming connections. Thread-safe. A connection to an unregistered service is closed. */
public interface ServiceRegistry {
    /**
     * Registers {@code service}, replacing an earlier registration.
     *
     * @param acceptor called on {@code loop} for each new connection, before any of its messages. It can still be called
     *     shortly after {@link Registration#cancel}, and should then close the connection.
     */
    Registration register(Service service, EventLoop loop, Function<Connection, ConnectionHandler> acceptor);

    /** One registration of a service. */
    interface Registration {
        /** Stops accepting, unless a later registration has replaced this one. Open connections stay open. */
        void cancel();
    }
}
