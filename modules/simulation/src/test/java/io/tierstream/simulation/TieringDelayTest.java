package io.tierstream.simulation;

import static io.tierstream.protocol.model.ProblemCode.TIERING_DELAYED;
import static io.tierstream.simulation.ScriptedCluster.STREAM_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.Latency;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Status names the node and the stage of a window that is not tiered, although no request fails. */
class TieringDelayTest {
    private static final List<Bytes> KEYS =
            Stream.of("b", "d", "f", "h", "j", "l").map(Bytes::ofUtf8).toList();

    private final ScriptedCluster script = new ScriptedCluster(1, 3, StreamConfig.DEFAULT, KEYS);
    private final List<SimulatedNode> nodes = script.cluster.getNodes();

    @Test
    void reportsWorkersThatGetNoCpuUntilTheWindowIsTiered() {
        nodes.forEach(node -> node.getProcess().pauseWorkers());
        closeWindows();
        script.world.runFor(Duration.ofSeconds(15));
        assertThat(listProblems()).noneMatch(problem -> problem.code() == TIERING_DELAYED);

        script.world.runFor(Duration.ofSeconds(10));
        assertEveryNodeWaitsFor("its encoding");

        nodes.forEach(node -> node.getProcess().resumeWorkers());
        script.world.runFor(Duration.ofSeconds(3));
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void movesContainersFromAStoreWhoseWorkersGetNoCpu() {
        nodes.getLast().getProcess().pauseWorkers();
        closeWindows();
        script.world.runFor(Duration.ofSeconds(30));

        assertThat(script.awaitResult(script.admin.getClusterStatus()).view().containers())
                .as("the owners of the containers")
                .noneMatch(owner -> owner.nodeId() == nodes.getLast().getNodeId());
    }

    @Test
    void reportsUploadsThatAreOnlySlow() {
        nodes.forEach(node -> script.cluster.getObjectStore().limitUploads(node.getAddress(), 10));
        closeWindows();
        script.world.runFor(Duration.ofSeconds(25));

        assertEveryNodeWaitsFor("its upload");
    }

    @Test
    void reportsARecoveredWindowThatAwaitsTheCheckOfTheBucket() {
        script.cluster.getObjectStore().setOutage(true);
        closeWindows();
        script.world.runFor(Duration.ofSeconds(1));
        nodes.forEach(SimulatedNode::restart);
        script.world.runFor(Duration.ofSeconds(30));
        assertEveryNodeWaitsFor("the first check of the bucket");

        script.cluster.getObjectStore().setOutage(false);
        script.world.runFor(Duration.ofSeconds(15));
        assertThat(listProblems()).isEmpty();
    }

    @Test
    @ExpectedFailure(bug = "tiering-delayed-clears-at-recovery", message = "the problems after the recovery")
    void keepsReportingAWindowWhenItsContainerRecovers() {
        nodes.forEach(node -> script.cluster.getObjectStore().limitUploads(node.getAddress(), 10));
        closeWindows();
        script.world.runFor(Duration.ofSeconds(25));
        assertEveryNodeWaitsFor("its upload");

        nodes.forEach(SimulatedNode::restart);
        script.world.runFor(Duration.ofSeconds(15));

        assertThat(listProblems())
                .as("the problems after the recovery")
                .anyMatch(problem -> problem.code() == TIERING_DELAYED);
    }

    @Test
    void reportsNothingWhileASlowObjectStoreKeepsUp() {
        script.cluster.getObjectStore().setLatency(Latency.between(Duration.ofMillis(500), Duration.ofSeconds(1)));
        for (int round = 0; round < 30; round++) {
            closeWindows();
            script.world.runFor(Duration.ofSeconds(2));
            assertThat(listProblems()).isEmpty();
        }
    }

    private void closeWindows() {
        script.appendKeys(KEYS);
        script.flushWriter();
        var _ = script.admin.flushStream(STREAM_NAME);
    }

    private void assertEveryNodeWaitsFor(String stage) {
        List<Problem> problems = listProblems().stream()
                .filter(problem -> problem.code() == TIERING_DELAYED)
                .toList();
        assertThat(problems).extracting(Problem::nodeId).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(problems).allSatisfy(problem -> assertThat(problem.message()).contains("containerId=", stage));
    }

    private List<Problem> listProblems() {
        return script.awaitResult(script.admin.getClusterStatus()).problems();
    }
}
