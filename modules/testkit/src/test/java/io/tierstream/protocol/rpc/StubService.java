package io.tierstream.protocol.rpc;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.function.UnaryOperator;

/** A simulated process with one service, which echoes each request unless a test replaces the responder. */
final class StubService implements ConnectionHandler {
    private final SimulatedProcess process;
    private final EventLoop loop;
    private UnaryOperator<Message> responder = UnaryOperator.identity();
    private Duration responseDelay = Duration.ZERO;
    private int requestCount;
    private int connectionCount;

    StubService(SimulatedWorld world, String host, Service service) {
        process = world.startProcess(host);
        loop = process.createEventLoop();
        process.getServiceRegistry().register(service, loop, connection -> {
            connectionCount++;
            return this;
        });
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        if (!(message instanceof Request request)) {
            return;
        }
        requestCount++;
        var response = new Response(request.requestId(), responder.apply(request.body()));
        loop.schedule(responseDelay.toNanos(), () -> connection.send(response));
    }

    @Override
    public void onClosed(Connection connection) {
        connectionCount--;
    }

    void setResponder(UnaryOperator<Message> responder) {
        this.responder = responder;
    }

    void setResponseDelay(Duration responseDelay) {
        this.responseDelay = responseDelay;
    }

    SimulatedProcess getProcess() {
        return process;
    }

    Address getAddress() {
        return process.getAddress();
    }

    int getConnectionCount() {
        return connectionCount;
    }

    int getRequestCount() {
        return requestCount;
    }
}
