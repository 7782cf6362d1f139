package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that is stopped for most of the time, but too briefly to be marked down. Times are virtual. */
class SlowNodeTest {
    private static final int BYTES_PER_SECOND = 200_000;
    private static final Duration MAX_REACTION_TIME = Duration.ofSeconds(5);
    private static final Duration MAX_LATENCY = Duration.ofMillis(20);

    private boolean cycling = true;

    @ParameterizedTest
    @CsvSource({"1, 3, false, 50, 50", "2, 3, true, 50, 50", "3, 5, false, 120, 120", "4, 5, true, 21, 3"})
    void loadLeavesASlowNodeAndStatusNamesIt(
            long seed, int nodeCount, boolean isLeader, int stoppedMillis, int runningMillis) {
        var load = new LoadedCluster(seed, nodeCount, BYTES_PER_SECOND);
        SimulatedNode slow = load.chooseVoter(isLeader);

        cyclePauses(load, slow, Duration.ofMillis(stoppedMillis), Duration.ofMillis(runningMillis));
        load.runLoad(MAX_REACTION_TIME);
        load.resetMaxLatency();
        load.runLoad(Duration.ofSeconds(20));

        assertThat(load.getMaxLatency()).isLessThan(MAX_LATENCY);
        assertThat(load.fetchStatus().problems())
                .extracting(Problem::code, Problem::nodeId)
                .containsExactly(tuple(ProblemCode.NODE_SLOW, slow.getNodeId()));
        cycling = false;
        load.runLoad(Duration.ofSeconds(10));
        assertThat(load.fetchStatus().problems()).isEmpty();
        assertThat(load.countMissingEvents()).isZero();
    }

    /** A quorum hides one slow replica, but not two. */
    @Test
    void logsReplaceSlowReplicas() {
        var load = new LoadedCluster(1, 6, BYTES_PER_SECOND);

        for (SimulatedNode slow : load.cluster.getNodes().subList(4, 6)) {
            cyclePauses(load, slow, Duration.ofMillis(70), Duration.ofMillis(10));
        }
        load.runLoad(MAX_REACTION_TIME);
        load.resetMaxLatency();
        load.runLoad(Duration.ofSeconds(20));

        assertThat(load.getMaxLatency()).isLessThan(MAX_LATENCY);
        assertThat(load.fetchStatus().problems()).extracting(Problem::nodeId).containsExactly(5, 6);
        assertThat(load.countMissingEvents()).isZero();
    }

    @Test
    void singlePausesMoveNothing() {
        var load = new LoadedCluster(1, 3, BYTES_PER_SECOND);
        long epoch = load.fetchEpoch();

        cyclePauses(load, load.chooseVoter(false), Duration.ofMillis(120), Duration.ofSeconds(3));
        load.runLoad(Duration.ofSeconds(30));

        assertThat(load.fetchEpoch()).isEqualTo(epoch);
    }

    private void cyclePauses(LoadedCluster load, SimulatedNode node, Duration stopped, Duration running) {
        if (cycling) {
            node.getProcess().pause();
            load.world.schedule(stopped.toNanos(), node.getProcess()::resume);
            load.world.schedule(stopped.plus(running).toNanos(), () -> cyclePauses(load, node, stopped, running));
        }
    }
}
