package io.tierstream.controller.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.config.ControllerConfig.Voter;
import io.tierstream.controller.state.ClockState;
import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataFormat;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Proposer;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.ClockMessage.ClusterTime;
import io.tierstream.protocol.message.ClockMessage.ReportClock;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.ConsensusLog;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock of an only voter, which still leads after a pause. */
class ClusterClockTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess("voter");
    private final EventLoop loop = process.createEventLoop();
    private final MetadataState state = new MetadataState(List.of(), new MetadataState.Observer() {});
    private final Proposer proposer = new Proposer(loop, createLog());

    @ParameterizedTest
    @ValueSource(ints = {0, 120})
    void ignoresAReportThatQueuedBeforeTheClusterTimeWasKnown(int downtimeMinutes) {
        long sentMicros = loop.getWallTimeMicros();
        state.applyCommand(new Command.RecordClock(ClockState.createInitial(
                sentMicros - Duration.ofMinutes(downtimeMinutes).toNanos() / 1000)));
        var config = ControllerConfig.createDefault(List.of(new Voter(1, new Address("voter", 1))));
        var clock = new ClusterClock(loop, config, state, proposer);
        process.pause();
        world.runFor(Duration.ofMinutes(9));
        process.resume();

        loop.execute(() -> clock.handleReport(new ReportClock(1, 0, sentMicros, null)));
        for (int round = 0; round < 6; round++) {
            world.runFor(Duration.ofMillis(500));
            loop.execute(() -> clock.handleReport(new ReportClock(1, 0, loop.getWallTimeMicros(), null)));
        }

        assertThat(clock.getTimeMicros() - loop.getWallTimeMicros()).isBetween(-1_000_000L, 1_000_000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stepAddsNoAgeToEventsOfANodeThatLearnedItLate(boolean leaderChanges) {
        long stepMicros = 120_000_000;
        long retentionMicros = 45_000_000;
        ClusterClock clock = startClockAfterAStep(stepMicros);
        if (!leaderChanges) {
            sendReport(clock, 2, 1, stepMicros);
        }
        world.runFor(Duration.ofSeconds(30));
        long appendTimeMicros = loop.getWallTimeMicros() - stepMicros;

        // A new leader receives the node's old estimate. The same leader has sent a response, which was delayed.
        sendReport(clock, 2, leaderChanges ? 1 : 2, leaderChanges ? stepMicros : 0);
        world.runFor(Duration.ofSeconds(40));
        sendReport(clock, 2, 2, 0);
        world.runFor(Duration.ofSeconds(3));
        assertThat(clock.readTime(retentionMicros).timeMicros()).isLessThanOrEqualTo(appendTimeMicros);

        if (leaderChanges) {
            world.runFor(Duration.ofSeconds(40));
        }
        world.runFor(Duration.ofSeconds(10));
        assertThat(clock.readTime(retentionMicros).timeMicros()).isEqualTo(loop.getWallTimeMicros() - retentionMicros);
    }

    @Test
    @ExpectedFailure(bug = "pause-after-step-expires-early", message = "the retention cutoff")
    void stepAddsNoAgeToEventsOfANodeThatHasNotReportedSince() {
        long stepMicros = 120_000_000;
        ClusterClock clock = startClockAfterAStep(stepMicros);
        sendReport(clock, 2, 1, stepMicros);
        world.runFor(Duration.ofSeconds(30));
        long appendTimeMicros = loop.getWallTimeMicros() - stepMicros;

        world.runFor(Duration.ofSeconds(43));

        assertThat(clock.readTime(45_000_000).timeMicros())
                .as("the retention cutoff")
                .isLessThanOrEqualTo(appendTimeMicros);
    }

    @Test
    void confirmationThatTheNodesLearnInTimeDoesNotExtendAnEarlierStep() {
        ClusterClock clock = startClockAfterAStep(120_000_000);
        world.runFor(Duration.ofSeconds(60));
        sendReport(clock, 1, 2, 1_000_000);

        loop.execute(() -> clock.confirmClocks(loop.getWallTimeMicros(), _ -> {}));
        world.runFor(Duration.ofMillis(500));
        sendReport(clock, 1, 2, 1_000_000);
        sendReport(clock, 1, 3, 1_000_000);
        world.runFor(Duration.ofSeconds(2));

        assertThat(state.getClock().version()).isEqualTo(3);
        assertThat(clock.readTime(45_000_000).timeMicros()).isGreaterThan(loop.getWallTimeMicros() - 50_000_000);
    }

    private ClusterClock startClockAfterAStep(long stepMicros) {
        long startMicros = loop.getWallTimeMicros();
        state.applyCommand(new Command.RecordClock(ClockState.createInitial(startMicros - stepMicros)
                .applyStep(startMicros - stepMicros, startMicros, false)));
        var config = ControllerConfig.createDefault(List.of(new Voter(1, new Address("voter", 1))));
        var clock = new ClusterClock(loop, config, state, proposer);
        sendReport(clock, 1, 2, 0);
        return clock;
    }

    private void sendReport(ClusterClock clock, int nodeId, long version, long lagMicros) {
        loop.execute(() -> clock.handleReport(new ReportClock(
                nodeId, 0, loop.getWallTimeMicros(), new ClusterTime(version, loop.getWallTimeMicros() - lagMicros))));
        world.runFor(Duration.ofMillis(1));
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
