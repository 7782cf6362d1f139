package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tierstream.controller.FakeContainers.Status;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.model.WorkReport.Commits;
import io.tierstream.protocol.model.WorkReport.Delays;
import io.tierstream.protocol.model.WorkReport.Requests;
import io.tierstream.protocol.model.WorkReport.Uploads;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where load goes in a cluster of more stores than it needs, given their delays. All durations are virtual time. */
class HealthTest {
    private static final int NODE_COUNT = 9;
    private static final Delays PROMPT = new Delays(3000, 200, 500, 100);
    private static final Delays STARVED = new Delays(3000, 4000, 4000, 100);

    private final TestCluster cluster = TestCluster.startCluster(1);
    private final FakeContainers containers = cluster.containers;

    HealthTest() {
        IntStream.rangeClosed(4, NODE_COUNT).forEach(cluster::startNode);
        cluster.awaitBalancedOwnership();
        cluster.nodes.values().forEach(node -> node.work = createReport(PROMPT, 0));
        cluster.createStream("fleet");
        setLoad(300e6);
        runForSeconds(10);
    }

    @Test
    void usesFewStoresAndKeepsNeighbouringRangesTogether() {
        List<SegmentInfo> segments = cluster.getLayout("fleet").segments();

        assertThat(getLoadsByNode()).hasSize(3);
        assertThat(segments).hasSizeGreaterThan(75);
        assertThat(IntStream.range(1, segments.size())
                        .filter(index -> segments.get(index).containerId()
                                != segments.get(index - 1).containerId()))
                .hasSizeLessThan(10);
    }

    @Test
    void addsStoresWithinASecondAndAHalfOfSaturation() {
        setLoad(1200e6);
        runForSeconds(1.5);

        assertThat(getLoadsByNode()).hasSizeGreaterThan(3);
        runForSeconds(3);
        assertThat(getLoadsByNode().values()).allMatch(load -> load < 300e6);
    }

    @Test
    void spreadsOverAllStoresWhileCommitsAreLateAndThenPacksAgain() {
        containers.commitLatencyNanos = _ -> 10_000_000;
        runForSeconds(3);
        assertThat(getLoadsByNode()).hasSize(NODE_COUNT);

        containers.commitLatencyNanos = _ -> 2_000_000;
        runForSeconds(10);
        assertThat(getLoadsByNode()).hasSize(3);
    }

    @Test
    void longerCommitsSpreadAHighLoadOverMoreStoresBeforeTheyAreLate() {
        containers.cpuPercent = _ -> 50;
        containers.commitLatencyNanos = _ -> 2_000_000;
        setLoad(700e6);
        runForSeconds(20);
        assertThat(getLoadsByNode()).hasSize(3);

        containers.commitLatencyNanos = _ -> 4_500_000;
        runForSeconds(20);
        assertThat(getLoadsByNode()).hasSizeBetween(5, 6);
        long epoch = cluster.getLayout("fleet").epoch();
        runForSeconds(30);
        assertThat(cluster.getLayout("fleet").epoch()).isEqualTo(epoch);
    }

    @Test
    void slowNetworkNeverLeavesASecondContainerOnAStore() {
        containers.commitLatencyNanos = _ -> 12_000_000;
        cluster.nodes.values().forEach(node -> node.work = createReport(new Delays(12_000, 200, 500, 100), 0));
        cluster.nodes.get(7).work = createReport(new Delays(60_000, 200, 500, 100), 0);
        containers.cpuPercent = _ -> 95;
        runForSeconds(5);
        assertThat(countLoadedContainers()).isGreaterThan(NODE_COUNT);

        containers.cpuPercent = _ -> 55;
        runForSeconds(20);
        assertThat(countLoadedContainers()).isEqualTo(NODE_COUNT);
        assertThat(getLoadsByNode()).hasSize(NODE_COUNT);
        long epoch = cluster.getLayout("fleet").epoch();
        runForSeconds(30);
        assertThat(cluster.getLayout("fleet").epoch()).isEqualTo(epoch);

        cluster.nodes.get(5).work = createReport(new Delays(3000, 10_000, 10_000, 100), 0);
        runForSeconds(10);
        assertThat(countLoadedContainers()).isEqualTo(NODE_COUNT - 1);
    }

    @Test
    void packingThatMakesCommitsLateIsTriedEverMoreRarely() {
        containers.commitLatencyNanos = containerId -> containers.getLoad(containerId) > 40e6 ? 12_000_000 : 3_000_000;
        runForSeconds(60);

        long epoch = cluster.getLayout("fleet").epoch();
        runForSeconds(30);
        assertThat(cluster.getLayout("fleet").epoch()).isEqualTo(epoch);
        assertThat(getLoadsByNode().values()).allMatch(load -> load <= 40e6);
    }

    @Test
    void starvedStoreLosesItsLoadAndItsReplicasDuringARushAndIsReported() {
        TestNode slow = getLoadedNode();
        slow.work = createReport(STARVED, 0);
        for (int step = 1; step <= 10; step++) {
            setLoad(300e6 * Math.pow(1.1, step));
            runForSeconds(0.5);
        }

        assertThat(getLoadsByNode()).doesNotContainKey(slow.info.nodeId());
        assertThat(containers.slowNodeIds).containsExactly(slow.info.nodeId());
        assertThat(cluster.countContainers(slow)).isEqualTo(TestNode.CONTAINER_CAPACITY);
        assertThat(listProblems())
                .extracting(Problem::code, Problem::nodeId)
                .containsExactly(tuple(ProblemCode.NODE_SLOW, slow.info.nodeId()));

        slow.work = createReport(PROMPT, 0);
        runForSeconds(10);
        assertThat(containers.slowNodeIds).isEmpty();
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void starvedReplicaReceivesNoLoadFromTheStoresThatItDelays() {
        int slowId = IntStream.rangeClosed(1, NODE_COUNT)
                .filter(nodeId -> !getLoadsByNode().containsKey(nodeId))
                .findFirst()
                .orElseThrow();

        cluster.nodes.get(slowId).work = createReport(STARVED, 0);
        containers.commitLatencyNanos = _ -> 50_000_000;

        for (int step = 0; step < 40; step++) {
            runForSeconds(0.25);
            assertThat(getLoadsByNode()).doesNotContainKey(slowId);
        }
        assertThat(getLoadsByNode()).hasSize(NODE_COUNT - 1);
    }

    @Test
    void segmentsAndContainersReturnToTheirCountsAfterARush() {
        int segmentCount = cluster.getLayout("fleet").segments().size();
        setLoad(3000e6);
        runForSeconds(10);
        assertThat(cluster.getLayout("fleet").segments()).hasSizeGreaterThan(5 * segmentCount);

        setLoad(300e6);
        runForSeconds(45);

        assertThat(cluster.getLayout("fleet").segments()).hasSizeLessThan(segmentCount * 5 / 4);
        assertThat(countLoadedContainers()).isEqualTo(3);
    }

    @Test
    void briefDelayMovesNothing() {
        long epoch = cluster.getLayout("fleet").epoch();
        TestNode node = getLoadedNode();
        for (int repetition = 0; repetition < 10; repetition++) {
            node.work = createReport(new Delays(150_000, 5000, 5000, 100), 0);
            runForSeconds(0.5);
            node.work = createReport(PROMPT, 0);
            runForSeconds(2);
        }

        assertThat(cluster.getLayout("fleet").epoch()).isEqualTo(epoch);
    }

    @Test
    void storeThatIsLateUnderMoreLoadThanAnyOtherKeepsIt() {
        long epoch = cluster.getLayout("fleet").epoch();
        getLoadedNode().work = createReport(new Delays(50_000, 200, 15_000, 100), 300_000_000);
        runForSeconds(20);

        assertThat(cluster.getLayout("fleet").epoch()).isEqualTo(epoch);
    }

    @Test
    void slowestStoreOfAnOverloadedClusterKeepsAPartOfItsShare() {
        containers.commitLatencyNanos = _ -> 40_000_000;
        cluster.nodes.values().forEach(node -> node.work = createReport(new Delays(40_000, 200, 500, 100), 0));
        cluster.nodes.get(5).work = createReport(new Delays(400_000, 200, 500, 100), 0);
        setLoad(3500e6);
        runForSeconds(20);

        Map<Integer, Double> loads = getLoadsByNode();
        assertThat(loads.get(5) / loads.get(6)).isBetween(0.1, 0.5);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void storeWithSomewhatLateThreadsKeepsLoadAndReplicasWhileTheOthersAreLate() {
        containers.commitLatencyNanos = _ -> 10_000_000;
        cluster.nodes.values().forEach(node -> node.work = createReport(new Delays(10_000, 200, 500, 100), 0));
        cluster.nodes.get(5).work = createReport(new Delays(12_000, 3000, 3000, 100), 0);
        cluster.nodes.get(7).work = createReport(new Delays(12_000, 10_000, 10_000, 100), 0);
        setLoad(3500e6);
        runForSeconds(20);

        assertThat(getLoadsByNode()).containsKey(5).doesNotContainKey(7);
        assertThat(containers.slowNodeIds).containsExactly(7);
    }

    @Test
    void loadedContainerOfAFailedStoreGoesToAnIdleStore() {
        Map<Integer, Double> loadsBefore = getLoadsByNode();
        TestNode failed = getLoadedNode();
        Ownership loaded = cluster.getView().containers().stream()
                .filter(owner -> owner.nodeId() == failed.info.nodeId() && containers.getLoad(owner.containerId()) > 0)
                .findFirst()
                .orElseThrow();

        failed.process.kill();
        cluster.waitForState(failed, NodeState.DOWN);

        assertThat(loadsBefore)
                .doesNotContainKey(
                        cluster.getView().containers().get(loaded.containerId()).nodeId());
    }

    private long countLoadedContainers() {
        return cluster.getView().containers().stream()
                .filter(owner -> containers.getLoad(owner.containerId()) > 0)
                .count();
    }

    private TestNode getLoadedNode() {
        return getLoadsByNode().keySet().stream()
                .map(cluster.nodes::get)
                .filter(node -> !node.equals(cluster.getLeader()))
                .findFirst()
                .orElseThrow();
    }

    private Map<Integer, Double> getLoadsByNode() {
        return containers.getSegments(Status.ACTIVE).stream()
                .filter(segment -> containers.getLoad(segment.info) > 0)
                .collect(Collectors.groupingBy(
                        segment -> cluster.getView()
                                .containers()
                                .get(segment.info.containerId())
                                .nodeId(),
                        Collectors.summingDouble(segment -> containers.getLoad(segment.info))));
    }

    private List<Problem> listProblems() {
        return ((ClusterStatus) cluster.callController(new GetClusterStatus())).problems();
    }

    private void setLoad(double totalLoad) {
        int keyCount = 5000;
        for (int index = 0; index < keyCount; index++) {
            containers.keyLoads.put(Bytes.ofUtf8("truck-%05d".formatted(index)), totalLoad / keyCount);
        }
    }

    private void runForSeconds(double seconds) {
        cluster.world.runFor(Duration.ofMillis((long) (seconds * 1000)));
    }

    private static WorkReport createReport(Delays delays, long bytesPerSecond) {
        return new WorkReport(
                new Commits(0, bytesPerSecond, List.of(), false), Requests.IDLE, Requests.IDLE, Uploads.IDLE, delays);
    }
}
