package io.tierstream.simulation.workload;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.testkit.SimulatedWorld;
import java.util.function.Consumer;

/** Sends single requests to chosen nodes, whatever the cluster view says, from a machine that no partition affects. */
public final class DirectClient {
    private final EventLoop loop;

    public DirectClient(SimulatedWorld world, String host) {
        this.loop = world.startProcess(host).createEventLoop();
    }

    /** Sends {@code body} once, on a new connection. {@code resultHandler} borrows the result, if one arrives. */
    public void sendRequest(Address address, Service service, Message body, Consumer<Message> resultHandler) {
        var handler = new ConnectionHandler() {
            @Override
            public void onMessage(Connection connection, Message message) {
                if (message instanceof Response response) {
                    resultHandler.accept(response.body());
                }
                message.release();
                connection.close();
            }

            @Override
            public void onClosed(Connection connection) {}
        };
        loop.execute(() -> loop.connect(address, service, handler).send(new Request(1, body)));
    }
}
