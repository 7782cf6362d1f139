package io.tierstream.controller;

import io.tierstream.protocol.message.ControllerMessage.Redirect;
import io.tierstream.protocol.runtime.ConsensusLog;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ServiceRegistry;

/** One voter. Confined to the event loop of its node's agent, construction included. */
@SuppressWarnings("UnusedVariable")
public final class Controller {
    private final RequestServer server;

    public Controller(
            EventLoop loop,
            ControllerConfig config,
            ServiceRegistry registry,
            NodeAgent agent,
            ConsensusLog.Factory logFactory) {
        server = new RequestServer(
                loop, registry, (request, reply) -> reply.accept(new Redirect(config.getVoterAddresses(), -1)));
    }

    public boolean isLeader() {
        return false;
    }

    public void close() {
        server.close();
    }
}
