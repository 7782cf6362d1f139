package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.model.WorkReport.Commits;
import io.tierstream.protocol.model.WorkReport.Delays;
import io.tierstream.protocol.model.WorkReport.Requests;
import io.tierstream.protocol.model.WorkReport.Uploads;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** High-priority streams get a container of their own beside other load. All durations are virtual time. */
class PriorityIsolationTest {
    private static final int KEY_COUNT = 200;

    private final TestCluster cluster = TestCluster.startCluster(1);
    private final FakeContainers containers = cluster.containers;

    PriorityIsolationTest() {
        cluster.awaitBalancedOwnership();
        containers.cpuPercent = _ -> 50;
        cluster.createStream("fleet");
        cluster.callController(new CreateStream(
                1, "dispatch", new StreamConfig(Routing.ORDERED, 4_000_000, 0, Priority.HIGH), List.of()));
    }

    @Test
    void separatesTheStreamsAndThenMovesNothing() {
        setLoad("dispatch", 10e6);
        setLoad("fleet", 100e6);
        runForSeconds(10);

        assertSeparated();
        assertThat(cluster.getLayout("dispatch").segments()).hasSizeGreaterThan(1);
        assertThat(getContainerIds("fleet")).hasSize(3);

        long epoch = cluster.getLayout("dispatch").epoch();
        setLoad("fleet", 300e6);
        runForSeconds(60);

        assertSeparated();
        assertThat(cluster.getLayout("dispatch").epoch()).isEqualTo(epoch);
    }

    @Test
    void keepsTheReservationWhenAllOtherContainersAreFull() {
        setLoad("dispatch", 1e6);
        setLoad("fleet", 300e6);
        runForSeconds(5);
        Set<Integer> reservedIds = getContainerIds("dispatch");

        containers.cpuPercent = id -> reservedIds.contains(id) ? 20 : 100;
        runForSeconds(20);

        assertSeparated();
        assertThat(getContainerIds("fleet"))
                .hasSize(cluster.getView().containers().size() - 1);
    }

    @Test
    void spreadsAHighPriorityLoadThatOneContainerCannotTake() {
        setLoad("dispatch", 10e6);
        setLoad("fleet", 20e6);
        runForSeconds(10);

        setLoad("dispatch", 300e6);
        runForSeconds(15);

        assertThat(getContainerIds("dispatch")).hasSize(3);
    }

    @Test
    void spreadsAHighPriorityLoadThatHasNoOtherBesideIt() {
        setLoad("dispatch", 50e6);
        runForSeconds(10);

        assertThat(getContainerIds("dispatch")).hasSize(3);
    }

    @Test
    void leavesASlowStoreWithinFiveSeconds() {
        setLoad("dispatch", 1e6);
        setLoad("fleet", 100e6);
        runForSeconds(40);
        int slowNodeId = getDispatchNodeId();

        cluster.nodes.forEach((nodeId, node) -> {
            long micros = nodeId == slowNodeId ? 100_000 : 1000;
            node.work = new WorkReport(
                    new Commits(0, 30_000_000, List.of(), false),
                    Requests.IDLE,
                    Requests.IDLE,
                    Uploads.IDLE,
                    new Delays(micros, micros, micros, 100));
        });
        runForSeconds(5);

        assertThat(getDispatchNodeId()).isNotEqualTo(slowNodeId);
        assertSeparated();
    }

    private void assertSeparated() {
        assertThat(getContainerIds("dispatch")).hasSize(1).doesNotContainAnyElementsOf(getContainerIds("fleet"));
    }

    private int getDispatchNodeId() {
        int containerId = getContainerIds("dispatch").iterator().next();
        return cluster.getView().containers().get(containerId).nodeId();
    }

    private Set<Integer> getContainerIds(String streamName) {
        return cluster.getLayout(streamName).segments().stream()
                .map(SegmentInfo::containerId)
                .collect(Collectors.toSet());
    }

    private void runForSeconds(int seconds) {
        cluster.world.runFor(Duration.ofSeconds(seconds));
    }

    private void setLoad(String streamName, double totalLoad) {
        NavigableMap<Bytes, Double> loads = new TreeMap<>();
        for (int index = 0; index < KEY_COUNT; index++) {
            loads.put(Bytes.ofUtf8("truck-%05d".formatted(index)), totalLoad / KEY_COUNT);
        }
        containers.keyLoadsByStream.put(streamName, loads);
    }
}
