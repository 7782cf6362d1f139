package io.tierstream.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeMonitorTest {
    @ParameterizedTest
    @CsvSource({"OBJECT_STORE_FAILING, false", "BUCKET_DIVERGED, false", "BUCKET_SLOW, true"})
    void problemDecidesReadinessOfAStoreWithoutContainers(ProblemCode code, boolean expectedReady) {
        var world = new SimulatedWorld(1);
        SimulatedProcess process = world.startProcess("node");
        EventLoop loop = process.createEventLoop();
        var self = new NodeInfo(1, 1, process.getAddress(), "zone", List.of(NodeInfo.Role.STORE), 1);
        var monitor = new NodeMonitor(self, loop, Runnable::run);
        monitor.onViewChanged(
                new ClusterView("cluster", 1, List.of(), List.of(new Member(self, NodeState.UP)), List.of()));
        loop.execute(() -> loop.getProblemRegistry().createReporter(code).raiseProblem("injected"));

        CompletableFuture<?> readiness = monitor.checkReadiness();
        world.runUntil(readiness::isDone, Duration.ofSeconds(1));

        assertThat(!readiness.isCompletedExceptionally()).isEqualTo(expectedReady);
    }
}
