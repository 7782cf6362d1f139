package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.model.Extent;
import io.tierstream.testkit.Latency;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that take far longer than the replica timeout of 500 ms. Each test starts with an owner on node 0. */
class SlowReplicaTest {
    private final TestCluster cluster = new TestCluster(1, 3, JournalConfig.createSmall(3, 4 << 20));
    private final TestOwner owner = cluster.recoverOwner(0);

    @AfterEach
    void checkLeaks() {
        cluster.closeAndCheckLeaks();
    }

    @Test
    void aSlowReadIsNotRepeated() {
        cluster.commitEntries(owner, 100, 100);
        cluster.nodes.forEach(node -> node.disk.setSpanReadDuration(Duration.ofMillis(20)));

        assertThat(awaitRead(startRead(100), Duration.ofSeconds(3))).isEqualTo(100);
        assertThat(cluster.nodes).allMatch(node -> node.disk.getReadBytes() <= 100 * 100);
        assertThat(owner.log.getAwaitedCondition()).isEmpty();
    }

    @Test
    void readsFromEquallySlowDisksGoToOneReplicaAfterTheFirst() {
        cluster.commitEntries(owner, 1, 100);
        cluster.nodes.forEach(node -> node.disk.setSpanReadDuration(Duration.ofMillis(100)));

        for (int readIndex = 0; readIndex < 20; readIndex++) {
            assertThat(awaitRead(startRead(1), Duration.ofSeconds(1))).isOne();
        }

        assertThat(cluster.nodes.stream()
                        .mapToLong(node -> node.disk.getReadBytes())
                        .sum())
                .isLessThanOrEqualTo((20 + 2) * 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 50})
    void aReadEndsHoweverSlowTheDisksAre(int readSeconds) {
        cluster.commitEntries(owner, 1, 100);
        cluster.nodes.forEach(node -> node.disk.setSpanReadDuration(Duration.ofSeconds(readSeconds)));

        assertThat(awaitRead(startRead(1), Duration.ofSeconds(100L * readSeconds)))
                .isOne();
        cluster.nodes.forEach(node -> node.disk.setSpanReadDuration(Duration.ZERO));
    }

    @Test
    void aReadEndsWhenEveryAnswerIsLate() {
        cluster.commitEntries(owner, 1, 100);
        cluster.world.runFor(Duration.ofMillis(10));
        cluster.getNode(0).disk.wipe();
        cluster.world.getNetwork().setLatency(Latency.between(Duration.ofMillis(1_800), Duration.ofMillis(1_900)));

        assertThat(awaitRead(startRead(1), Duration.ofMinutes(2))).isOne();
        cluster.world.getNetwork().setLatency(Latency.between(Duration.ZERO, Duration.ofMillis(1)));
    }

    @Test
    void aReturningReplicaEndsAReadThatAnotherNeverAnswers() {
        cluster.commitEntries(owner, 1, 100);
        cluster.world.runFor(Duration.ofMillis(10));
        cluster.getNode(0).disk.setSpanReadDuration(Duration.ofDays(1));
        cluster.getNode(1).stop();
        cluster.getNode(2).stop();
        AtomicReference<List<ByteBuf>> result = startRead(1);
        cluster.world.runFor(Duration.ofMinutes(5));

        cluster.getNode(1).restart();

        assertThat(awaitRead(result, Duration.ofSeconds(2))).isOne();
    }

    @Test
    void aReadEndsSoonAfterALongPartition() {
        cluster.commitEntries(owner, 1, 100);
        cluster.world.runFor(Duration.ofMillis(10));
        cluster.getNode(0).disk.wipe();
        cluster.world
                .getNetwork()
                .partition(
                        List.of(cluster.getNode(0).address),
                        List.of(cluster.getNode(1).address, cluster.getNode(2).address));
        AtomicReference<List<ByteBuf>> result = startRead(1);
        cluster.world.runFor(Duration.ofMinutes(5));

        cluster.world.getNetwork().heal();

        assertThat(awaitRead(result, Duration.ofSeconds(5))).isOne();
    }

    @Test
    void recoveryCopiesALargeEntryOnceToSlowDisks() {
        cluster.world.getNetwork().blockLink(cluster.getNode(0).address, cluster.getNode(1).address);
        cluster.world.getNetwork().blockLink(cluster.getNode(0).address, cluster.getNode(2).address);
        owner.appendEntry(1_000_000);
        cluster.world.runFor(Duration.ofMillis(100));
        cluster.nodes.forEach(TestCluster.Node::restart);
        cluster.world.getNetwork().heal();
        cluster.world.runFor(Duration.ofMillis(100));
        cluster.getNode(1).disk.setLatency(Latency.between(Duration.ofMillis(100), Duration.ofMillis(100)));
        cluster.getNode(2).disk.setLatency(Latency.between(Duration.ofMillis(100), Duration.ofMillis(100)));

        assertThat(cluster.recoverOwner(0).recoveredIndex).isOne();
        cluster.world.runFor(Duration.ofSeconds(20));
        assertThat(cluster.nodes).allMatch(node -> node.disk.getUsedBytes() < 1_200_000);
    }

    @Test
    void repairCopiesALargeEntryOverASlowLink() {
        cluster.getNode(2).stop();
        cluster.commitEntries(owner, 1, 500_000);
        cluster.world.getNetwork().limitBandwidth(cluster.getNode(2).address, 100_000);
        cluster.getNode(2).restart();

        var replica = new Extent.Replica(2, cluster.getNode(2).info.incarnation());
        cluster.world.runUntil(
                () -> cluster.getExtents().stream()
                        .allMatch(extent -> extent.replicas().contains(replica)),
                Duration.ofMinutes(2));
    }

    @Test
    void repairDoesNotWaitForAHungDisk() {
        cluster.commitEntries(owner, 1, 100);
        cluster.addNode();
        cluster.addNode();
        cluster.world.runFor(Duration.ofMillis(100));
        cluster.getNode(3).disk.setHung(true);
        cluster.getNode(4).process.pause();
        cluster.getNode(2).stop();
        cluster.world.runFor(Duration.ofMinutes(5));

        cluster.getNode(4).process.resume();

        cluster.world.runUntil(
                () -> cluster.getExtents().stream()
                        .allMatch(extent -> extent.getNodeIds().contains(4)),
                Duration.ofSeconds(10));
        cluster.getNode(3).disk.setHung(false);
    }

    private AtomicReference<List<ByteBuf>> startRead(long endIndex) {
        var result = new AtomicReference<List<ByteBuf>>();
        owner.log.read(0, endIndex, 1 << 20, result::set);
        return result;
    }

    /** Returns the number of entries that were read. */
    private int awaitRead(AtomicReference<List<ByteBuf>> result, Duration timeout) {
        cluster.world.runUntil(() -> result.get() != null, timeout);
        result.get().forEach(ByteBuf::release);
        return result.get().size();
    }
}
