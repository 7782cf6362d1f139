package io.tierstream.protocol.netty;

import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import java.util.function.Function;

/** One registration of a service. It is compared by identity, so that cancelling it cannot remove an equal successor. */
final class ServiceBinding {
    private final NettyEventLoop loop;
    private final Function<Connection, ConnectionHandler> acceptor;

    ServiceBinding(NettyEventLoop loop, Function<Connection, ConnectionHandler> acceptor) {
        this.loop = loop;
        this.acceptor = acceptor;
    }

    NettyEventLoop getLoop() {
        return loop;
    }

    /** Gives {@code connection} its handler, or closes it if the acceptor throws. Called on the service's loop. */
    void acceptConnection(AbstractConnection connection) {
        try {
            connection.setHandler(acceptor.apply(connection));
        } catch (Throwable error) {
            connection.close();
            loop.getRuntime().reportFatalError(error);
        }
    }
}
