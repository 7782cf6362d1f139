package io.tierstream.simulation.workload;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One incarnation of an application: the client library's state machines on one event loop. */
record ClientProcess(
        SimulatedProcess process, EventLoop loop, ClusterClient cluster, WriterFactory writers, AdminOperations admin) {
    /** Creates the library's state machines in {@code process}, with the endpoints in a seeded order. */
    static ClientProcess create(SimulatedProcess process, List<Address> endpoints, Choices choices) {
        List<Address> shuffledEndpoints = new ArrayList<>(endpoints);
        Collections.shuffle(shuffledEndpoints, choices.getRandom());
        EventLoop loop = process.createEventLoop();
        var cluster = new ClusterClient(loop, shuffledEndpoints, choices.chooseDuration(2000, 30_000));
        Duration maxBatchDelay = Duration.ofMillis(choices.chooseOne(List.of(0, 1, 5)));
        return new ClientProcess(
                process, loop, cluster, new WriterFactory(cluster, maxBatchDelay), new AdminOperations(cluster));
    }

    <T> void handleOutcome(CompletableFuture<T> future, Consumer<T> onResult, Consumer<TierstreamException> onError) {
        Futures.handleOutcome(loop, future, onResult, onError);
    }
}
