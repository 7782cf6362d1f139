package io.tierstream.protocolserver.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.simulation.ScriptedCluster;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdleConnectionLimiterTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final SimulatedWorld world = new SimulatedWorld(1);

    @Test
    void closesOnlyIdleConnectionsBeyondTheLimitAndTheirClientsReconnect() {
        var cluster = new SimulatedCluster(world, ScriptedCluster.createConfig(3, StoreConfig.createDefault(64 << 20)));
        world.runFor(Duration.ofSeconds(20));
        SimulatedProcess listener = world.startProcess("listener");
        var limiter = new IdleConnectionLimiter(listener.createEventLoop(), 4);
        List<IdleConnectionLimiter.Scope> scopes =
                Stream.generate(limiter::createScope).limit(20).toList();
        List<ClusterClient> clients = scopes.stream()
                .map(scope -> new ClusterClient(scope, cluster.getAddresses(), TIMEOUT))
                .toList();

        for (int round = 0; round < 2; round++) {
            scopes.forEach(IdleConnectionLimiter.Scope::addUser);
            clients.forEach(this::fetchView);
            assertThat(world.getNetwork().getOpenConnectionCount(listener)).isGreaterThanOrEqualTo(20);

            scopes.forEach(IdleConnectionLimiter.Scope::removeUser);
            world.runFor(Duration.ofSeconds(1));
            assertThat(world.getNetwork().getOpenConnectionCount(listener)).isEqualTo(4);
        }
    }

    private void fetchView(ClusterClient client) {
        CompletableFuture<?> view = client.fetchView(TIMEOUT);
        world.runUntil(view::isDone, TIMEOUT);
        assertThat(view).isCompleted();
    }
}
