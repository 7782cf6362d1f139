package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.ClusterConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedWorld;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The owner of one partition loses power under an open-loop load of 70% of one loop's capacity. The writers then resend their
 * backlogs to a successor with the same capacity. That capacity is about a fortieth of a real loop's.
 */
class FailoverResendTest {
    private static final String STREAM_NAME = "telemetry";
    private static final int WRITER_COUNT = 500;
    private static final int VALUE_BYTES = 1000;
    private static final int EVENTS_PER_SECOND = 3500;
    private static final int STEPS_PER_SECOND = 100;
    private static final int OBSERVATION_SECONDS = 25;

    /** The 4 MiB that one connection may have in flight take less than the 1 s from which commits count as slow. */
    private static final int LOOP_BYTES_PER_SECOND = 5_000_000;

    /** The controller waits for a third of it, so that each writer gets a backlog of about one request. */
    private static final Duration LONG_FAILURE_TIMEOUT = Duration.ofSeconds(15);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final byte[] value = new byte[VALUE_BYTES];
    private final Set<String> probationMessages = new TreeSet<>();
    private long appendedCount;
    private long acknowledgedCount;

    @Test
    void resendsOnManyConnectionsCauseNoProbation() {
        runFailover(true, LONG_FAILURE_TIMEOUT);

        assertThat(probationMessages).as("the probations after the failover").isEmpty();
    }

    @Test
    void resendsOnManyConnectionsKeepHalfOfTheThroughput() {
        assertThat(runFailover(true, LONG_FAILURE_TIMEOUT))
                .as("the acknowledged events/s after the failover")
                .isGreaterThan(EVENTS_PER_SECOND / 2);
    }

    /** The control for the load: a successor has the capacity for these writers, events and backlogs. */
    @Test
    void successorCatchesUpWhenTheWritersShareAConnection() {
        runFailover(false, LONG_FAILURE_TIMEOUT);

        assertCaughtUpWithoutProbation();
    }

    /** The control for the connections. */
    @Test
    void successorCatchesUpWithSmallBacklogsOnManyConnections() {
        runFailover(true, Duration.ofMillis(550));

        assertCaughtUpWithoutProbation();
    }

    /** Returns the acknowledged events per second since the power loss. */
    private long runFailover(boolean dedicatedConnections, Duration failureTimeout) {
        var cluster = new SimulatedCluster(world, createConfig(failureTimeout));
        var cpuLimit = new LoopCpuLimit(world, LOOP_BYTES_PER_SECOND);
        cluster.getNodes().forEach(node -> cpuLimit.limitProcess(node.getProcess()));
        world.runFor(Duration.ofSeconds(20));
        var admin = new AdminOperations(startClient(cluster, "admin"));
        awaitResult(admin.createStream(STREAM_NAME, StreamConfig.DEFAULT.withPartitions(1), List.of()));
        var factory = new WriterFactory(startClient(cluster, "writer"), Duration.ZERO);
        WriterOptions options = WriterOptions.DEFAULT.withDedicatedConnections(dedicatedConnections);
        List<StreamWriter> writers = IntStream.range(0, WRITER_COUNT)
                .mapToObj(_ -> awaitResult(factory.openWriter(STREAM_NAME, options)))
                .toList();
        world.getRandom().nextBytes(value);
        runLoad(writers, admin, 4);
        assertCaughtUpWithoutProbation();

        int containerId =
                awaitResult(admin.getLayout(STREAM_NAME)).segments().getFirst().containerId();
        int ownerId = awaitResult(admin.getClusterStatus())
                .view()
                .containers()
                .get(containerId)
                .nodeId();
        long earlierCount = acknowledgedCount;
        cluster.getNodes().get(ownerId - 1).loseMachine();
        runLoad(writers, admin, OBSERVATION_SECONDS);
        return (acknowledgedCount - earlierCount) / OBSERVATION_SECONDS;
    }

    /** Does not wait for the status, so that a missing controller leader leaves no gap in the load. */
    private void runLoad(List<StreamWriter> writers, AdminOperations admin, int secondCount) {
        for (int step = 0; step < secondCount * STEPS_PER_SECOND; step++) {
            for (int count = 0; count < EVENTS_PER_SECOND / STEPS_PER_SECOND; count++) {
                appendEvent(writers.get((int) (appendedCount % WRITER_COUNT)));
            }
            if (step % STEPS_PER_SECOND == 0) {
                var _ = admin.getClusterStatus()
                        .thenAccept(status -> status.problems().stream()
                                .filter(problem -> problem.code() == ProblemCode.NODE_ON_PROBATION)
                                .map(Problem::message)
                                .forEach(probationMessages::add));
            }
            world.runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
        }
    }

    /** The values differ in 8 bytes, so that the writers pack them and they pass the owner's {@code UnpackQueue}. */
    private void appendEvent(StreamWriter writer) {
        ByteBuffer.wrap(value).putLong(appendedCount);
        writer.append(
                appendedCount++,
                writer.getIntake().encodeEvent(new byte[1], value, EventRecord.NO_EVENT_TIME, List.of()),
                (_, error) -> acknowledgedCount += error == null ? 1 : 0,
                0);
    }

    private void assertCaughtUpWithoutProbation() {
        assertThat(probationMessages).isEmpty();
        assertThat(appendedCount - acknowledgedCount)
                .as("the unacknowledged events")
                .isLessThan(EVENTS_PER_SECOND / 10);
    }

    private ClusterClient startClient(SimulatedCluster cluster, String host) {
        return new ClusterClient(
                world.startProcess(host).createEventLoop(), cluster.getAddresses(), Duration.ofSeconds(30));
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, Duration.ofSeconds(5));
        return future.join();
    }

    /** The journal has space for all events, so that none is throttled. */
    private static ClusterConfig createConfig(Duration failureTimeout) {
        ClusterConfig small = ScriptedCluster.createConfig(3, StoreConfig.createDefault(256 << 20));
        ControllerConfig controller = small.controller().withFailureTimeout(failureTimeout);
        return new ClusterConfig(
                3,
                3,
                2,
                controller,
                JournalConfig.createDefault(3, 1L << 30),
                small.store(),
                small.historyMemoryBytes());
    }
}
