package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ProblemCode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which containers move when stores report that they reach no journal majority. All durations are virtual time. */
class IsolatedStoreTest {
    private final TestCluster cluster = TestCluster.startCluster(1);
    private final TestNode victim = cluster.getFollower();
    private final List<Ownership> owners = cluster.getView().containers();

    @Test
    void onlyTheBlockedContainerMoves() {
        Ownership blocked = owners.stream()
                .filter(owner -> owner.nodeId() == victim.info.nodeId())
                .findFirst()
                .orElseThrow();
        cluster.containers.isRecoveryBlocked = containerId -> containerId == blocked.containerId();

        reportIsolation(victim);

        assertThat(owners)
                .filteredOn(owner -> !cluster.getView().containers().contains(owner))
                .containsExactly(blocked);
    }

    @Test
    void nothingMovesWhileAllStoresAreBlockedAndReportItInTurn() {
        cluster.containers.isRecoveryBlocked = _ -> true;

        cluster.nodes.values().forEach(this::reportIsolation);

        assertThat(cluster.getView().containers()).isEqualTo(owners);
    }

    @Test
    void drainMovesWorkingContainersToo() {
        reportIsolation(victim);

        victim.agent.startDrain(() -> {});

        assertThat(cluster.runUntil(() -> cluster.countContainers(victim) == 0)).isLessThan(Duration.ofSeconds(2));
    }

    private void reportIsolation(TestNode node) {
        node.process
                .createEventLoop()
                .getProblemRegistry()
                .createReporter(ProblemCode.JOURNALS_UNREACHABLE)
                .raiseProblem("the store reaches no journal");
        cluster.world.runFor(Duration.ofSeconds(2));
    }
}
