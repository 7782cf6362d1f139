package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.controller.FakeContainers.Status;
import io.tierstream.protocol.message.ControllerMessage.GetLayout;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Manual and automatic scaling under seeded faults. {@link FakeContainers} asserts the order of every step. */
class RandomFaultTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 40);
    private static final int STEP_COUNT = 60;

    @Test
    void everyOperationFinishesAfterFaultsHeal() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            try {
                runScenario(seed);
            } catch (AssertionError error) {
                throw new AssertionError("seed=" + seed, error);
            }
        }
    }

    @Test
    void oneSeedGivesOneTrace() {
        assertThat(runScenario(7)).isEqualTo(runScenario(7));
    }

    private static long runScenario(long seed) {
        TestCluster cluster = TestCluster.startCluster(seed);
        RandomGenerator random = cluster.world.getRandom();
        cluster.startNode(4);
        cluster.createStream("fleet");
        List<CompletableFuture<Message>> results = new ArrayList<>();
        for (int step = 0; step < STEP_COUNT; step++) {
            List<Bytes> merges = random.nextBoolean() ? drawKeys(random, 1) : List.of();
            results.add(cluster.sendRequest(
                    cluster.createScaleRequest("fleet", drawKeys(random, random.nextInt(3)), merges)));
            cluster.containers.keyLoads.put(drawKeys(random, 1).getFirst().getSuccessor(), random.nextDouble(5e6));
            cluster.world.runFor(Duration.ofNanos(random.nextLong(10_000_000)));
            injectFault(cluster, random);
            cluster.world.runFor(Duration.ofMillis(random.nextLong(500)));
        }
        cluster.containers.keyLoads.clear();
        healFaults(cluster);
        cluster.awaitBalancedOwnership();
        for (CompletableFuture<Message> result : results) {
            if (cluster.awaitResult(result) instanceof Failure failure) {
                assertThat(failure.message()).containsAnyOf("has no boundary", "both added and removed");
            }
        }
        cluster.runUntil(cluster.containers::isSettled);

        assertThat(cluster.containers.getSegments(Status.ACTIVE))
                .extracting(segment -> segment.info)
                .containsExactlyInAnyOrderElementsOf(cluster.getLayout("fleet").segments());
        assertThat(cluster.nodes.values()).allMatch(node -> node.refusal == null);
        assertEachEpochHasOneOwner(cluster);
        assertLayoutWithoutBarrierCatchesUp(cluster);
        return cluster.world.getTraceHash();
    }

    private static void injectFault(TestCluster cluster, RandomGenerator random) {
        int leaderId = cluster.consensus.getLeaderId();
        TestNode node = cluster.nodes.get(leaderId > 0 && random.nextBoolean() ? leaderId : random.nextInt(1, 5));
        switch (random.nextInt(12)) {
            case 0 -> node.process.kill();
            case 1 -> node.process.losePower();
            case 2 -> node.process.pause();
            case 3 -> cluster.isolateNode(node);
            case 4 ->
                cluster.world.getNetwork().blockLink(node.info.address(), TestCluster.getAddress(random.nextInt(1, 5)));
            case 5 -> cluster.world.getNetwork().resetRandomConnection();
            default -> healFaults(cluster);
        }
    }

    private static void healFaults(TestCluster cluster) {
        cluster.world.getNetwork().heal();
        for (TestNode node : List.copyOf(cluster.nodes.values())) {
            if (node.process.isAlive()) {
                node.process.resume();
            } else {
                cluster.startNode(node.info.nodeId());
            }
        }
    }

    /** Writers and readers use {@link GetLayout}, which may be stale only while a voter has no leader. */
    private static void assertLayoutWithoutBarrierCatchesUp(TestCluster cluster) {
        long currentEpoch = cluster.getLayout("fleet").epoch();
        cluster.world.runFor(Duration.ofSeconds(1));
        for (TestNode node : cluster.nodes.values()) {
            if (cluster.callNode(node, new GetLayout("fleet", false)) instanceof Layout layout) {
                assertThat(layout.epoch()).isGreaterThanOrEqualTo(currentEpoch);
            }
        }
        assertThat(cluster.callController(new GetLayout("fleet", false))).isInstanceOf(Layout.class);
    }

    private static void assertEachEpochHasOneOwner(TestCluster cluster) {
        assertThat(cluster.nodes.values().stream()
                        .flatMap(node -> node.views.stream())
                        .flatMap(view -> view.containers().stream())
                        .distinct()
                        .map(owner -> owner.containerId() + "/" + owner.epoch()))
                .doesNotHaveDuplicates();
    }

    private static List<Bytes> drawKeys(RandomGenerator random, int count) {
        return random.ints(count, 'a', 'm')
                .mapToObj(letter -> Bytes.ofUtf8(Character.toString(letter)))
                .toList();
    }
}
