package io.tierstream.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.testkit.SimulatedProcess.Termination;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedProcessTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess("node");
    private final EventLoop loop = process.createEventLoop();
    private final List<Object> calls = new ArrayList<>();

    @Test
    void runsTasksInSubmissionOrderDespiteSchedulingDelays() {
        world.setMaxSchedulingDelayNanos(1_000_000);
        loop.execute(() -> loop.execute(() -> calls.add(3)));
        loop.execute(() -> calls.add(1));
        loop.execute(() -> calls.add(2));
        assertThat(calls).isEmpty();
        world.runFor(SECOND);
        assertThat(calls).containsExactly(1, 2, 3);
    }

    @Test
    void runsTimerExactlyWhenDue() {
        long startNanos = loop.getNanos();
        loop.schedule(1000, () -> calls.add(loop.getNanos() - startNanos));
        loop.schedule(Long.MAX_VALUE, () -> calls.add("never"));
        world.runFor(Duration.ofNanos(999));
        assertThat(calls).isEmpty();
        world.runFor(SECOND);
        assertThat(calls).containsExactly(1000L);
    }

    @Test
    void cancelsTimerThatIsDueInTheSameIteration() {
        Timer[] second = new Timer[1];
        loop.schedule(5, () -> second[0].cancel());
        second[0] = loop.schedule(5, () -> calls.add("cancelled"));
        world.runFor(SECOND);
        assertThat(calls).isEmpty();
    }

    @Test
    void defersAllWorkWhilePaused() {
        loop.schedule(5, () -> calls.add("timer"));
        process.getWorkers().execute(() -> calls.add("worker"));
        process.pause();
        world.runFor(SECOND);
        assertThat(calls).isEmpty();
        process.resume();
        world.runFor(Duration.ZERO);
        assertThat(calls).containsExactlyInAnyOrder("timer", "worker");
    }

    @Test
    void runsOnlyTerminationListenersAfterTermination() {
        process.addTerminationListener(calls::add);
        loop.execute(() -> calls.add("task"));
        process.losePower();
        process.kill();
        world.runFor(SECOND);
        assertThat(calls).containsExactly(Termination.POWER_LOSS);
    }

    @Test
    void completesWorkerTasksOutOfOrder() {
        List<Integer> indexes = IntStream.range(0, 20).boxed().toList();
        indexes.forEach(index -> process.getWorkers().execute(() -> calls.add(index)));
        world.runFor(SECOND);
        assertThat(calls).containsExactlyInAnyOrderElementsOf(indexes).isNotEqualTo(indexes);
    }

    @Test
    void jumpsOnlyTheWallClock() {
        long nanos = loop.getNanos();
        long wallTimeMicros = loop.getWallTimeMicros();
        process.jumpWallClock(SECOND.negated());
        assertThat(loop.getNanos()).isEqualTo(nanos);
        assertThat(loop.getWallTimeMicros()).isEqualTo(wallTimeMicros - 1_000_000);
    }

    @Test
    void rejectsConfinedCallFromAnotherThread() {
        process.getWorkers().execute(() -> loop.schedule(1, () -> {}));
        assertThatThrownBy(() -> world.runFor(SECOND)).hasMessageContainingAll("confined to loop=node/1", "seed=1");
    }

    @Test
    void reportsConditionTimeoutWithSeed() {
        assertThatThrownBy(() -> world.runUntil(() -> false, SECOND)).hasMessageContainingAll("PT1S", "seed=1");
    }

    @Test
    void reportsTaskThatResubmitsItselfWithoutDelay() {
        loop.execute(new Runnable() {
            @Override
            public void run() {
                loop.execute(this);
            }
        });
        assertThatThrownBy(() -> world.runFor(SECOND)).hasMessageContaining("livelock");
    }

    @Test
    void reportsLeakUntilReleaseAndThenOverwritesTheBuffer() {
        world.setAllocationStacksEnabled(true);
        ByteBuf buffer = loop.getAllocator().directBuffer(8).writeLong(42);
        ByteBuffer staleView = buffer.nioBuffer();
        assertThatThrownBy(process.getAllocator()::checkNoLeaks)
                .hasMessageContaining("1 buffers with 8 bytes")
                .hasStackTraceContaining("allocated on");
        buffer.release();
        process.getAllocator().checkNoLeaks();
        assertThat(staleView.getLong(0)).isNotEqualTo(42);
    }
}
