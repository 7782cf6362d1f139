package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.log.TestCluster.Node;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.testkit.Latency;
import io.tierstream.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Competing owners append, read and truncate while any node crashes and a minority of the disks lose data. The system
 * properties {@code journal.firstSeed} and {@code journal.seedCount} select other seeds.
 */
class RandomFaultTest {
    private static final int CONTAINER_COUNT = 2;
    private static final int STEP_COUNT = 600;
    private static final int FINAL_RESERVE_BYTES = 64 << 10;
    private static final Latency NORMAL_DISK = Latency.between(Duration.ofNanos(100_000), Duration.ofMillis(2));

    @Test
    void keepsEveryCommittedEntryAndResumesProgress() {
        runSeeds(400, seed -> new Scenario(seed).run());
    }

    @Test
    void keepsEveryCommittedEntryWhileReplicasAreBalanced() {
        runSeeds(100, seed -> {
            var scenario = new Scenario(seed);
            scenario.cluster.addNode();
            scenario.cluster.addNode();
            scenario.cluster.startLoadReports(Duration.ofMillis(50 + seed % 10 * 100));
            scenario.run();
        });
    }

    @Test
    void oneSeedGivesOneTrace() {
        assertThat(new Scenario(1).run()).isEqualTo(new Scenario(1).run());
    }

    private static void runSeeds(long defaultCount, LongConsumer runner) {
        long firstSeed = Long.getLong("journal.firstSeed", 0);
        LongStream.range(firstSeed, firstSeed + Long.getLong("journal.seedCount", defaultCount))
                .parallel()
                .forEach(seed -> {
                    try {
                        runner.accept(seed);
                    } catch (AssertionError | RuntimeException error) {
                        throw new AssertionError("seed=%d: %s".formatted(seed, error.getMessage()), error);
                    }
                });
    }

    private static final class Scenario {
        private final TestCluster cluster;
        private final RandomGenerator random;
        private final int unreliableDiskCount;
        private final int faultPercent;
        private final Map<Integer, SimulatedDisk.Snapshot> snapshots = new HashMap<>();

        Scenario(long seed) {
            int[][] shapes = {{3, 3}, {3, 3}, {3, 4}, {3, 6}, {5, 5}, {5, 6}, {1, 1}};
            int[] shape = shapes[(int) (seed % shapes.length)];
            cluster = new TestCluster(seed, shape[1], JournalConfig.createSmall(shape[0], 256 << 10));
            random = cluster.world.getRandom();
            unreliableDiskCount = shape[0] / 2;
            faultPercent = 2 << random.nextInt(4);
            cluster.maxViewDelayNanos =
                    Duration.ofMillis(1 + random.nextInt(300)).toNanos();
            cluster.controller.latency = cluster.controller.latency.withSpikes(0.05, Duration.ofMillis(600));
            cluster.controller.lostReplyProbability = 0.03;
            cluster.world.setMaxSchedulingDelayNanos(random.nextInt(3) * 200_000L);
        }

        long run() {
            for (int containerId = 0; containerId < CONTAINER_COUNT; containerId++) {
                cluster.openOwner(chooseNode().nodeId, containerId);
            }
            for (int step = 0; step < STEP_COUNT; step++) {
                List.copyOf(cluster.owners).stream().filter(TestOwner::isUsable).forEach(this::useLog);
                cluster.world.runFor(Duration.ofNanos(random.nextLong(random.nextBoolean() ? 2_000_000 : 40_000_000)));
                if (random.nextInt(100) < faultPercent) {
                    injectFault(chooseNode());
                }
                if (random.nextInt(100) < 2 * faultPercent) {
                    healNode(chooseNode());
                }
            }
            checkProgress();
            cluster.closeAndCheckLeaks();
            return cluster.world.getTraceHash();
        }

        private void useLog(TestOwner owner) {
            // Like a store, an owner leaves space for the checkpoints that let it truncate.
            while (owner.getPendingCount() < 4
                    && owner.log.getSpace().freeBytes() > FINAL_RESERVE_BYTES
                    && random.nextInt(3) > 0) {
                owner.appendEntry(random.nextInt(random.nextInt(20) == 0 ? 9_000 : 600));
            }
            if (random.nextInt(40) == 0) {
                owner.verifyLog();
            }
            if (random.nextInt(60) == 0 && owner.commitIndex > 0) {
                owner.truncate(random.nextLong(owner.commitIndex));
            }
        }

        private void injectFault(Node node) {
            switch (random.nextInt(18)) {
                case 0, 1, 2, 3, 4 -> moveContainer(node);
                case 5 -> node.process.kill();
                case 6 -> node.process.losePower();
                case 7 -> node.process.pause();
                case 8 -> cluster.world.getNetwork().blockLink(node.address, chooseNode().address);
                case 9 -> cluster.world.getNetwork().resetConnections(node.address);
                case 10 -> node.setState(random.nextBoolean() ? NodeState.DOWN : NodeState.DRAINING);
                case 11 -> node.disk.setLatency(Latency.between(Duration.ofMillis(5), Duration.ofMillis(700)));
                case 12 -> node.disk.failNextSync();
                case 13 -> cluster.controller.setAvailable(false);
                case 14 -> restartAllNodes();
                default -> damageDisk();
            }
        }

        private void moveContainer(Node node) {
            if (node.process.isRunning()) {
                cluster.openOwner(node.nodeId, random.nextInt(CONTAINER_COUNT));
            }
        }

        private void restartAllNodes() {
            cluster.nodes.forEach(node -> node.process.losePower());
            cluster.nodes.forEach(Node::restart);
            for (int containerId = 0; containerId < CONTAINER_COUNT; containerId++) {
                cluster.openOwner(chooseNode().nodeId, containerId);
            }
        }

        private void damageDisk() {
            if (unreliableDiskCount == 0) {
                return;
            }
            Node node = cluster.getNode(random.nextInt(unreliableDiskCount));
            SimulatedDisk.Snapshot snapshot = snapshots.putIfAbsent(node.nodeId, node.disk.createSnapshot());
            int kind = random.nextInt(6);
            if (kind == 0) {
                node.process.losePower();
                node.disk.wipe();
                node.restart();
            } else if (kind <= 2 && snapshot != null) {
                node.process.losePower();
                node.disk.restoreSnapshot(snapshots.remove(node.nodeId));
                node.restart();
            } else if (kind == 3) {
                node.setState(NodeState.LOST);
            } else {
                for (int count = random.nextInt(20); count >= 0; count--) {
                    node.disk.flipRandomBit();
                }
            }
        }

        private void healNode(Node node) {
            cluster.controller.setAvailable(true);
            cluster.nodes.forEach(other -> cluster.world.getNetwork().unblockLink(node.address, other.address));
            node.disk.setLatency(NORMAL_DISK);
            node.process.resume();
            if (!node.process.isAlive() || node.outOfServiceCause != null) {
                node.restart();
            } else if (node.state != NodeState.UP) {
                node.setState(NodeState.UP);
            }
        }

        /** Every log recovers unattended and returns its history. Together they then write more than a replica holds. */
        private void checkProgress() {
            cluster.nodes.forEach(node -> node.disk.cancelSyncFailure());
            cluster.nodes.forEach(this::healNode);
            List<TestOwner> owners = new ArrayList<>();
            for (int containerId = 0; containerId < CONTAINER_COUNT; containerId++) {
                TestOwner latest = cluster.getLatestOwner(containerId);
                owners.add(latest.process.isAlive() ? latest : cluster.openOwner(chooseNode().nodeId, containerId));
            }
            owners.forEach(cluster::awaitRecovery);
            for (TestOwner owner : owners) {
                for (int count = 0; count < 40; count++) {
                    cluster.waitUntil(() -> owner.log.getSpace().freeBytes() > FINAL_RESERVE_BYTES);
                    cluster.commitEntries(owner, 1, 4_000);
                }
                cluster.verifyLog(owner);
            }
        }

        private Node chooseNode() {
            return cluster.getNode(random.nextInt(cluster.nodes.size()));
        }
    }
}
