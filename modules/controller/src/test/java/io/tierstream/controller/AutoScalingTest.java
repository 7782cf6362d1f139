package io.tierstream.controller;

import static io.tierstream.controller.TestCluster.getStarts;
import static io.tierstream.controller.TestCluster.toKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.controller.FakeContainers.Status;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.SegmentMessage.GetLoad;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The scaling policy in a closed loop with simulated load. All durations are virtual time. */
class AutoScalingTest {
    private static final double TARGET = (double) TestCluster.STREAM_CONFIG.segmentTargetBytesPerSecond();

    private final TestCluster cluster = TestCluster.startCluster(1);
    private final FakeContainers containers = cluster.containers;

    @Test
    void newStreamUnderFullLoadSpreadsWithinSecondsAndThenStays() {
        cluster.createStream("fleet");
        setUniformLoad("region", 20_000, 880e6);
        runForSeconds(5);

        assertThat(getLayout().segments())
                .hasSizeBetween(220, 700)
                .allMatch(segment -> containers.getLoad(segment) <= TARGET * 1.05);
        assertThat(getLoadsByNode()).hasSameSizeAs(cluster.nodes);
        assertLoadsAreBalanced(
                getUsedContainerIds().stream().map(containers::getLoad).toList());
        assertThat(getUsedContainerIds()).allMatch(containerId -> containers.cpuPercent.applyAsInt(containerId) < 80);
        runForSeconds(10);
        assertLayoutStaysFor(45);
    }

    @Test
    void usesOneContainerOfEachStoreUntilItsLoopIsBusyAndReturnsToIt() {
        cluster.createStream("fleet");
        setUniformLoad("region", 20_000, 100e6);
        runForSeconds(15);
        assertThat(getUsedContainerIds()).hasSize(cluster.nodes.size());

        containers.cpuPercent = _ -> 90;
        runForSeconds(10);
        assertThat(getUsedContainerIds()).hasSameSizeAs(cluster.getView().containers());
        assertStoresAreBalanced();

        containers.cpuPercent = _ -> 10;
        runForSeconds(60);
        assertThat(getUsedContainerIds()).hasSize(cluster.nodes.size());
        assertStoresAreBalanced();
        assertLayoutStaysFor(45);
    }

    @Test
    void newStreamUnderHalfLoadSpreadsWithinSecondsAndIsThenPackedOnce() {
        cluster.createStream("fleet");
        setUniformLoad("region", 20_000, 500e6);
        runForSeconds(5);

        assertThat(getLayout().segments())
                .hasSizeBetween(125, 400)
                .allMatch(segment -> containers.getLoad(segment) <= TARGET * 1.05);
        assertStoresAreBalanced();
        runForSeconds(55);
        assertThat(getUsedContainerIds()).hasSameSizeAs(cluster.nodes.keySet());
        assertStoresAreBalanced();
        assertLayoutStaysFor(90);
    }

    @Test
    void newLoadMovesAwayFromSteadyStream() {
        cluster.createStream("fleet");
        setUniformLoad("region", 2000, 100e6);
        runForSeconds(15);
        long epoch = getLayout().epoch();

        // Each stream has the same load, and half of a container's load has to move.
        cluster.createStream("replay");
        cluster.createStream("backlog");
        runForSeconds(5);
        containers.cpuPercent = _ -> 90;
        runForSeconds(10);

        assertThat(getLayout().epoch()).isEqualTo(epoch);
        assertThat(cluster.getLayout("backlog").segments())
                .anyMatch(segment -> !getUsedContainerIds().contains(segment.containerId()));
    }

    @Test
    void loopThatIsFullAtAnEqualShareGetsLess() {
        cluster.createStream("fleet");
        setUniformLoad("region", 5000, 420e6);
        runForSeconds(10);
        int costlyId = getLayout().segments().getFirst().containerId();

        containers.cpuPercent = id -> (int) (containers.getLoad(id) / (id == costlyId ? 1_400_000 : 3_500_000));
        runForSeconds(5);

        assertThat(getUsedContainerIds()).hasSize(3).allMatch(id -> containers.cpuPercent.applyAsInt(id) < 75);
        runForSeconds(20);
        assertLayoutStaysFor(60);
    }

    @Test
    void spreadsAHighLoadOverAllContainers() {
        cluster.createStream("fleet");
        setUniformLoad("region", 20_000, 1600e6);
        runForSeconds(15);

        assertThat(getUsedContainerIds()).hasSameSizeAs(cluster.getView().containers());
    }

    @Test
    void splitsWaitUntilTheJournalHasSpaceForThem() {
        cluster.createStream("fleet");
        containers.acceptsSplits = false;
        setUniformLoad("region", 1000, TARGET * 1.5);
        assertLayoutStaysFor(10);

        containers.acceptsSplits = true;
        runForSeconds(2.5);

        assertThat(getLayout().segments()).hasSizeGreaterThan(1);
    }

    @Test
    void stoppingLeaderLeavesSplitsToItsSuccessor() {
        cluster.createStream("fleet");
        TestNode leader = cluster.getLeader();
        leader.agent.startDrain(() -> {});
        setUniformLoad("region", 1000, TARGET * 1.5);
        assertLayoutStaysFor(5);

        leader.process.kill();
        runForSeconds(5);

        assertThat(getLayout().segments()).hasSizeGreaterThan(1);
    }

    @Test
    void loadJustBelowTargetNeverSplitsAndJustAboveSplitsInTwo() {
        cluster.createStream("fleet");
        setUniformLoad("region", 1000, TARGET * 0.95);
        assertLayoutStaysFor(10);

        setUniformLoad("region", 1000, TARGET * 1.1);
        runForSeconds(2.5);
        assertThat(getLayout().segments()).hasSizeBetween(2, 3);
        assertLayoutStaysFor(120);
    }

    @Test
    void hotKeyIsIsolatedOnce() {
        cluster.createStream("fleet");
        setUniformLoad("region", 1000, TARGET / 4);
        Bytes hotKey = Bytes.ofUtf8("region/truck-00500");
        containers.keyLoads.put(hotKey, TARGET * 10);
        runForSeconds(2);

        assertThat(getLayout().segments())
                .extracting(SegmentInfo::range)
                .hasSize(3)
                .contains(KeyRange.ofKey(hotKey));
        assertLayoutStaysFor(120);
    }

    @Test
    void coldSegmentsMergeLazilyAndKeepUserBoundaries() {
        cluster.createStream("fleet", "m");
        setUniformLoad("east", 1000, TARGET * 5);
        setUniformLoad("west", 1000, TARGET * 5);
        runForSeconds(3);
        String automaticBoundary = getStarts(getLayout()).get(2);
        cluster.callController(cluster.createScaleRequest("fleet", toKeys(automaticBoundary, "z"), List.of()));
        setUniformLoad("east", 1000, TARGET / 10);
        setUniformLoad("west", 1000, TARGET / 10);

        assertLayoutStaysFor(25);
        runForSeconds(60);
        assertThat(getStarts(getLayout())).containsExactly("", automaticBoundary, "m", "z");
    }

    @Test
    void periodicLoadDoesNotOscillate() {
        cluster.createStream("fleet");
        setUniformLoad("region", 1000, TARGET * 4);
        runForSeconds(5);
        for (int cycle = 0; cycle < 4; cycle++) {
            containers.keyLoads.clear();
            assertLayoutStaysFor(20);
            setUniformLoad("region", 1000, TARGET * 4);
            assertLayoutStaysFor(5);
        }
    }

    @Test
    void missingReportsDoNotCauseMerges() {
        cluster.createStream("fleet");
        setUniformLoad("region", 1000, TARGET * 4);
        runForSeconds(5);
        containers.refusedRequests = GetLoad.class::isInstance;

        assertLayoutStaysFor(90);
    }

    @Test
    void throttledWritersDoNotCauseMerges() {
        cluster.createStream("fleet");
        setUniformLoad("region", 1000, TARGET * 4);
        runForSeconds(5);
        containers.keyLoads.clear();
        containers.throttled = true;
        assertLayoutStaysFor(90);

        containers.throttled = false;
        assertLayoutStaysFor(25);
        runForSeconds(60);
        assertThat(getStarts(getLayout())).containsExactly("");
    }

    @Test
    void backlogAfterFailoverDoesNotCauseSplits() {
        cluster.createStream("fleet");
        setUniformLoad("region", 1000, TARGET * 0.8);
        runForSeconds(3);

        containers.refusedRequests = GetLoad.class::isInstance;
        runForSeconds(2);
        containers.restartLoadMeters();
        runForSeconds(0.3);
        containers.refusedRequests = _ -> false;

        assertLayoutStaysFor(10);
    }

    @Test
    void growingKeysLeaveBoundedSegmentCount() {
        cluster.createStream("fleet");
        for (int step = 0; step < 200; step++) {
            containers.keyLoads.clear();
            setUniformLoad("east/%05d".formatted(step), 100, TARGET * 3);
            setUniformLoad("west/%05d".formatted(step), 100, TARGET * 3);
            runForSeconds(0.5);
        }

        assertThat(getLayout().segments()).hasSizeLessThan(8);
        assertThat(containers.segments).hasSizeLessThan(60);
    }

    @Test
    void addedStoreGetsNoLoadWhileTheOthersHaveCapacity() {
        cluster.createStream("fleet");
        setUniformLoad("region", 5000, 120e6);
        runForSeconds(10);

        cluster.startNode(4);

        assertLayoutStaysFor(30);
        assertThat(getLoadsByNode()).containsOnlyKeys(1, 2, 3);
        assertLoadsAreBalanced(getLoadsByNode().values());
    }

    @Test
    void loadMovesToAddedStoreWithoutChangingBoundaries() {
        cluster.createStream("fleet");
        setUniformLoad("region", 5000, 120e6);
        containers.cpuPercent = containerId -> (int) (containers.getLoad(containerId) / 450_000);
        runForSeconds(10);
        List<String> starts = getStarts(getLayout());
        cluster.startNode(4);
        runForSeconds(10);

        assertStoresAreBalanced();
        assertThat(getStarts(getLayout())).isEqualTo(starts);
        assertLayoutStaysFor(20);
    }

    @Test
    void loadLeavesAStoreWithSlowCommitsAndReturnsAfterItRecovers() {
        cluster.createStream("fleet");
        setUniformLoad("region", 500, 120e6);
        runForSeconds(10);
        containers.commitLatencyNanos = _ -> 500_000_000;
        assertLayoutStaysFor(10);

        containers.commitLatencyNanos =
                containerId -> cluster.getView().containers().get(containerId).nodeId() == 1 ? 500_000_000 : 5_000_000;
        runForSeconds(15);
        assertThat(getLoadsByNode().getOrDefault(1, 0.0)).isLessThan(17e6);

        containers.commitLatencyNanos = _ -> 5_000_000;
        runForSeconds(200);
        assertThat(getLoadsByNode().getOrDefault(1, 0.0)).isGreaterThan(18e6);
    }

    @Test
    void idleContainersDoNotHideSlowCommitsOfTheirStore() {
        cluster.createStream("fleet");
        setUniformLoad("region", 500, 120e6);
        runForSeconds(10);

        containers.commitLatencyNanos = containerId -> {
            if (containers.getSegments(Status.ACTIVE).stream()
                    .noneMatch(segment -> segment.info.containerId() == containerId)) {
                return 0;
            }
            return cluster.getView().containers().get(containerId).nodeId() == 1 ? 30_000_000 : 5_000_000;
        };
        runForSeconds(15);

        assertThat(getLoadsByNode().getOrDefault(1, 0.0)).isLessThan(17e6);
    }

    private Map<Integer, Double> getLoadsByNode() {
        return containers.getSegments(Status.ACTIVE).stream()
                .collect(Collectors.groupingBy(
                        segment -> cluster.getView()
                                .containers()
                                .get(segment.info.containerId())
                                .nodeId(),
                        Collectors.summingDouble(segment -> containers.getLoad(segment.info))));
    }

    private Set<Integer> getUsedContainerIds() {
        return getLayout().segments().stream().map(SegmentInfo::containerId).collect(Collectors.toSet());
    }

    private void assertStoresAreBalanced() {
        Map<Integer, Double> loadsByNode = getLoadsByNode();
        assertThat(loadsByNode).hasSameSizeAs(cluster.nodes);
        assertLoadsAreBalanced(loadsByNode.values());
    }

    private static void assertLoadsAreBalanced(Collection<Double> loads) {
        assertThat(Collections.max(loads) / Collections.min(loads)).isLessThan(1.25);
    }

    private void assertLayoutStaysFor(double seconds) {
        long epoch = getLayout().epoch();
        runForSeconds(seconds);
        assertThat(getLayout().epoch()).isEqualTo(epoch);
    }

    private void setUniformLoad(String prefix, int keyCount, double totalLoad) {
        for (int index = 0; index < keyCount; index++) {
            containers.keyLoads.put(Bytes.ofUtf8("%s/truck-%05d".formatted(prefix, index)), totalLoad / keyCount);
        }
    }

    private void runForSeconds(double seconds) {
        cluster.world.runFor(Duration.ofMillis((long) (seconds * 1000)));
    }

    private Layout getLayout() {
        return cluster.getLayout("fleet");
    }
}
