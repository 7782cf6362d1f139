package io.tierstream.controller.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.config.ControllerConfig.Voter;
import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataFormat;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Proposer;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.ClockMessage.BucketClock;
import io.tierstream.protocol.message.ClockMessage.ClockSample;
import io.tierstream.protocol.message.ClockMessage.ClusterTime;
import io.tierstream.protocol.message.ClockMessage.ReportClock;
import io.tierstream.protocol.message.ClockMessage.SampleEcho;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.AppendTimeBound;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock of an only voter, which still leads after a pause. */
class ClusterClockTest {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long STEP_MICROS = 120 * SECOND_MICROS;
    private static final long RETENTION_MICROS = 45 * SECOND_MICROS;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess("voter");
    private final EventLoop loop = process.createEventLoop();
    private final MetadataState state = new MetadataState(List.of(), new MetadataState.Observer() {});
    private final Proposer proposer = new Proposer(loop, createLog(), () -> RecordCodec.FORMAT_VERSION);
    private final ControllerConfig config =
            ControllerConfig.createDefault(List.of(new Voter(1, new Address("voter", 1))));
    private final Set<Integer> recoveringNodeIds = new HashSet<>();
    private ClusterClock clock = createClock();

    @ParameterizedTest
    @ValueSource(ints = {0, 120})
    void ignoresAReportThatQueuedBeforeTheClusterTimeWasKnown(int downtimeMinutes) {
        long loggedMicros = loop.getWallTimeMicros() - downtimeMinutes * 60L * SECOND_MICROS;
        state.applyCommand(new Command.RecordTime(new ClusterTime(1, loggedMicros, 0), 0, 0));
        ReportClock queuedReport = createReport(1, null, AppendTimeBound.NONE);
        process.pause();
        world.runFor(Duration.ofMinutes(9));
        process.resume();

        clock.handleReport(queuedReport);
        reportForSeconds(3, 1);

        assertThat(clock.getTimeMicros() - loop.getWallTimeMicros()).isBetween(-1000L, 1000L);
    }

    @Test
    void newLeaderWithASlowClockIgnoresADelayedEstimate() {
        reportForSeconds(3, 1);
        process.jumpWallClock(Duration.ofHours(-5));
        replaceLeader();
        long errorMicros = 5 * 3600 * SECOND_MICROS;
        ReportClock delayedReport =
                createReport(1, new ClusterTime(1, loop.getWallTimeMicros() + errorMicros, 0), AppendTimeBound.NONE);
        world.runFor(Duration.ofMillis(500));

        assertThat(clock.handleReport(delayedReport).clusterTime()).isNull();
        clock.handleReport(
                createReport(1, new ClusterTime(1, loop.getWallTimeMicros() + errorMicros, 0), AppendTimeBound.NONE));
        assertThat(clock.getTimeMicros()).isEqualTo(loop.getWallTimeMicros() + errorMicros);
    }

    @Test
    void newLeaderIgnoresALaterTimelyReportWithAnEstimateInTheFuture() {
        reportForSeconds(3, 1);
        replaceLeader();
        long nowMicros = loop.getWallTimeMicros();
        clock.handleReport(createReport(1, new ClusterTime(1, nowMicros, 0), AppendTimeBound.NONE));

        clock.handleReport(createReport(2, new ClusterTime(1, nowMicros + STEP_MICROS, 0), AppendTimeBound.NONE));

        assertThat(clock.getTimeMicros()).isEqualTo(nowMicros);
    }

    @Test
    void newLeaderAddsAStepToTheEstimateOfANodeThatMissedIt() {
        startClockAfterAStep();
        replaceLeader();

        clock.handleReport(
                createReport(2, new ClusterTime(1, loop.getWallTimeMicros() - STEP_MICROS, 0), AppendTimeBound.NONE));

        assertThat(clock.getTimeMicros()).isEqualTo(loop.getWallTimeMicros());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stepAddsNoAgeToEventsOfANodeThatLearnedItLate(boolean leaderChanges) {
        startClockAfterAStep();
        reportForSeconds(30, 1);
        long appendTimeMicros = loop.getWallTimeMicros() - STEP_MICROS;
        if (leaderChanges) {
            replaceLeader();
        }

        reportForSeconds(44, 1, 2);
        assertThat(clock.readTime(RETENTION_MICROS).timeMicros()).isLessThanOrEqualTo(appendTimeMicros);

        reportForSeconds(10, 1, 2);
        assertCutoffIsCurrent();
    }

    @Test
    void stepAddsNoAgeToEventsOfANodeThatHasNotReportedSince() {
        startClockAfterAStep();
        reportForSeconds(30, 1);
        long appendTimeMicros = loop.getWallTimeMicros() - STEP_MICROS;

        reportForSeconds(43, 1);

        assertThat(clock.readTime(RETENTION_MICROS).timeMicros()).isLessThanOrEqualTo(appendTimeMicros);
        assertThat(loop.getProblemRegistry().listProblems(1))
                .asString()
                .contains("RETENTION_DELAYED", "containers [0]");
    }

    @Test
    void stepAddsNoAgeToEventsOfAnOwnerThatHasNotBeenFenced() {
        startClockAfterAStep();
        recoveringNodeIds.add(1);
        assignContainer(1);
        reportForSeconds(30, 1);
        long appendTimeMicros = loop.getWallTimeMicros() - STEP_MICROS;
        recoveringNodeIds.clear();

        reportForSeconds(44, 1);
        assertThat(clock.readTime(RETENTION_MICROS).timeMicros()).isLessThanOrEqualTo(appendTimeMicros);

        reportForSeconds(10, 1);
        assertCutoffIsCurrent();
    }

    @Test
    void nextOwnerGetsABoundAfterEveryAppendTimeThatHasAnAge() {
        startClockAfterAStep();
        assignContainer(1);
        reportForSeconds(10, 1);

        assignContainer(2);

        assertThat(state.getView().appendTimeBound().timeMicros())
                .isGreaterThanOrEqualTo(clock.computeAgeCutoff(0))
                .isGreaterThan(loop.getWallTimeMicros() - 3 * SECOND_MICROS);
    }

    @Test
    void confirmationThatTheNodesLearnInTimeDelaysNoExpiry() {
        startClockAfterAStep();
        reportForSeconds(60, 1, 2);

        world.runFor(Duration.ofMillis(1));
        clock.confirmClocks(loop.getWallTimeMicros(), _ -> {});
        reportForSeconds(3, 1, 2);

        assertThat(state.getTime().time().version()).isEqualTo(2);
        assertCutoffIsCurrent();
    }

    private void assertCutoffIsCurrent() {
        assertThat(loop.getWallTimeMicros()
                        - RETENTION_MICROS
                        - clock.readTime(RETENTION_MICROS).timeMicros())
                .isBetween(0L, 4 * SECOND_MICROS);
    }

    /** Node 2 owns the container, and does not learn the step. Nodes 1 and 3 are the majority. */
    private void startClockAfterAStep() {
        assignContainer(2);
        reportForSeconds(5, 1, 2);
        process.jumpWallClock(Duration.of(STEP_MICROS, ChronoUnit.MICROS));
        reportForSeconds(1, 1);
        assertThat(clock.getTimeMicros()).isEqualTo(loop.getWallTimeMicros());
    }

    private void assignContainer(int nodeId) {
        List<Member> members = IntStream.rangeClosed(1, 3)
                .mapToObj(id -> new Member(
                        new NodeInfo(id, id, new Address("node" + id, 1), "zone", List.of(Role.values()), 1),
                        NodeState.UP))
                .toList();
        assertThat(state.applyCommand(new Command.UpdateCluster(
                        "cluster", state.getView().version(), members, List.of(new Command.Assignment(0, nodeId)))))
                .isInstanceOf(Success.class);
    }

    private ClusterClock createClock() {
        return new ClusterClock(loop, config, state, proposer, owner -> !recoveringNodeIds.contains(owner.nodeId()));
    }

    private void replaceLeader() {
        clock.close();
        world.runFor(Duration.ofMillis(1));
        clock = createClock();
    }

    /** Node 3 always reports. */
    private void reportForSeconds(int secondCount, Integer... nodeIds) {
        for (int round = 0; round < 2 * secondCount; round++) {
            Stream.concat(Stream.of(nodeIds), Stream.of(3))
                    .forEach(nodeId -> clock.handleReport(
                            createReport(nodeId, null, state.getTime().bound())));
            world.runFor(Duration.ofMillis(500));
        }
    }

    /** Echoes a sample of this instant. */
    private ReportClock createReport(int nodeId, ClusterTime estimate, AppendTimeBound bound) {
        long wallMicros = loop.getWallTimeMicros();
        var bucketClock = new BucketClock(wallMicros, false);
        ClockSample sample =
                clock.handleReport(new ReportClock(nodeId, nodeId, 0, null, wallMicros, bucketClock, estimate, bound));
        var echo = new SampleEcho(sample.leadershipId(), sample.leaderNanos(), 0);
        return new ReportClock(nodeId, nodeId, 0, echo, wallMicros, bucketClock, estimate, bound);
    }

    /** Commits each proposal at once. */
    private ConsensusLog createLog() {
        return (ConsensusLog) Proxy.newProxyInstance(
                ConsensusLog.class.getClassLoader(), new Class<?>[] {ConsensusLog.class}, (_, method, arguments) -> {
                    assertThat(method.getName()).isEqualTo("propose");
                    loop.execute(() -> applyEntry((byte[]) arguments[0]));
                    return null;
                });
    }

    private void applyEntry(byte[] bytes) {
        MetadataFormat.Entry entry = MetadataFormat.decode(MetadataFormat.Entry.class, bytes);
        proposer.onEntryApplied(
                entry.entryId(),
                entry.commands().stream()
                        .map(command -> state.applyCommand(RecordCodec.decode(Command.class, command.getArray())))
                        .toList());
    }
}
