package io.tierstream.simulation.workload;

import io.tierstream.protocol.model.Address;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;

/** A machine whose actors share one client process, and resume when that process is restarted. */
public final class ClientMachine {
    private final SimulatedWorld world;
    private final String host;
    private final List<Address> endpoints;
    private final Choices choices;
    private final List<Actor> actors = new ArrayList<>();
    private ClientProcess client;

    ClientMachine(SimulatedWorld world, String host, List<Address> endpoints, Choices choices) {
        this.world = world;
        this.host = host;
        this.endpoints = endpoints;
        this.choices = choices;
        this.client = ClientProcess.create(world.startProcess(host), endpoints, choices);
    }

    public SimulatedProcess getProcess() {
        return client.process();
    }

    /** Starts a new process if the last one has terminated. */
    public void restart() {
        if (!getProcess().isAlive()) {
            client = ClientProcess.create(world.startProcess(host), endpoints, choices);
            actors.forEach(this::startActor);
        }
    }

    void addActor(Actor actor) {
        actors.add(actor);
        startActor(actor);
    }

    void close() {
        actors.forEach(Actor::close);
        client.cluster().close();
    }

    private void startActor(Actor actor) {
        ClientProcess current = client;
        current.loop().execute(() -> actor.start(current));
    }
}
