package io.tierstream.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.simulation.ScriptedCluster;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The readiness of a node without containers, whose last view says that it is up, beside three stores. */
class ReadinessTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(world, ScriptedCluster.createConfig(3, StoreConfig.createDefault(64 << 20)));
    private final SimulatedProcess process = world.startProcess("journal");

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, false"})
    void nodeWithoutContainersIsReadyOnlyWhileItReachesAStore(int unreachableCount, boolean expectedReady) {
        world.runFor(Duration.ofSeconds(20));
        NodeMonitor monitor = createMonitor();
        assertThat(isReady(monitor)).isTrue();

        world.getNetwork()
                .partition(List.of(process.getAddress()), cluster.getAddresses().subList(0, unreachableCount));
        assertThat(isReady(monitor)).isEqualTo(expectedReady);

        world.getNetwork().heal();
        assertThat(isReady(monitor)).isTrue();
    }

    private NodeMonitor createMonitor() {
        EventLoop loop = process.createEventLoop();
        CompletableFuture<ClusterView> query =
                new ClusterClient(loop, cluster.getAddresses(), TIMEOUT).fetchView(TIMEOUT);
        world.runUntil(query::isDone, TIMEOUT);
        ClusterView view = query.join();
        var self = new NodeInfo(4, 1, process.getAddress(), "zone", List.of(NodeInfo.Role.JOURNAL), 1);
        List<Member> members = new ArrayList<>(view.members());
        members.add(new Member(self, NodeState.UP));
        var monitor = new NodeMonitor(self, loop, Runnable::run);
        monitor.onViewChanged(
                new ClusterView(view.clusterId(), view.version(), view.voters(), members, view.containers()));
        return monitor;
    }

    private boolean isReady(NodeMonitor monitor) {
        world.runFor(TIMEOUT); // The previous result expires.
        CompletableFuture<?> readiness = monitor.checkReadiness();
        world.runUntil(readiness::isDone, TIMEOUT);
        return !readiness.isCompletedExceptionally();
    }
}
