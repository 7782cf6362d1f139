package io.tierstream.client.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.testkit.SimulatedProcess;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewTrackerTest {
    private final ClientFixture fixture = new ClientFixture(1);
    private final ViewTracker tracker = fixture.client.getViewTracker();

    @Test
    void reportsAnotherClusterOnlyWhenNoNodeOfItsOwnAnswers() {
        SimulatedProcess node = fixture.nodes.get(0);
        node.kill();
        SimulatedProcess foreignNode = fixture.world.startProcess(node.getAddress());
        var foreignCluster = new FakeCluster();
        foreignCluster.clusterId = "foreign";
        foreignCluster.addNode(
                foreignNode.getAddress(), foreignNode.createEventLoop(), foreignNode.getServiceRegistry());
        IntStream.range(0, 10).forEach(count -> foreignCluster.moveContainer(0, 0));

        pollAllNodes();
        assertThat(tracker.getReplacement()).isNotDone();
        assertThat(tracker.getView().clusterId()).isEqualTo("fake");

        fixture.nodes.get(1).kill();
        fixture.nodes.get(2).kill();
        pollAllNodes();
        assertThat(fixture.awaitResult(tracker.getReplacement()).getCode()).isEqualTo(ErrorCode.CLUSTER_REPLACED);
    }

    private void pollAllNodes() {
        tracker.reportStall();
        fixture.runForMillis(1000);
    }
}
