package io.tierstream.store.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TurnQueueTest {
    private static final int READ_BYTES = 128 << 10;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final EventLoop loop = world.startProcess("node").createEventLoop();
    private final TurnQueue queue = new TurnQueue(loop, 4 * READ_BYTES);
    private final List<String> resumedNames = new ArrayList<>();
    private final List<String> notifiedNames = new ArrayList<>();

    private static final class LimitedLane extends TurnQueue.Lane {
        long freeBytes;

        LimitedLane(long freeBytes) {
            this.freeBytes = freeBytes;
        }

        @Override
        boolean hasSpace(long expectedBytes) {
            return expectedBytes < freeBytes;
        }
    }

    @Test
    void resumesOneRoundInEachIterationAndAlternatesLanes() {
        var backlogs = new LimitedLane(Long.MAX_VALUE);
        IntStream.range(0, 100).forEach(index -> pauseInput("backlog-" + index, backlogs));
        pauseInput("dispatch", new LimitedLane(Long.MAX_VALUE));
        List<String> firstRound = new ArrayList<>();
        loop.execute(() -> firstRound.addAll(resumedNames));

        world.runFor(Duration.ofSeconds(1));

        assertThat(firstRound).containsExactly("backlog-0", "dispatch", "backlog-1", "backlog-2");
        assertThat(resumedNames).hasSize(101).endsWith("backlog-99");
    }

    @Test
    void notifiesInsteadOfResumingAFullLaneAndOnlyAfterACommit() {
        var lane = new LimitedLane(0);
        pauseInput("backlog", lane);
        world.runFor(Duration.ofSeconds(2));
        assertThat(notifiedNames).isEmpty();

        queue.onCommitted(loop.getNanos());
        queue.onCommitted(loop.getNanos());
        world.runFor(Duration.ofMillis(10));
        assertThat(notifiedNames).containsExactly("backlog");
        assertThat(resumedNames).isEmpty();

        lane.freeBytes = 1;
        queue.onCommitted(loop.getNanos());
        world.runFor(Duration.ofMillis(10));
        assertThat(resumedNames).containsExactly("backlog");
    }

    @Test
    void resumesPostponedConnectionsAfterAllEarlierOnes() {
        var lane = new LimitedLane(Long.MAX_VALUE);
        pauseInput("backlog", lane);
        queue.postponeInput(createInput("first"), lane, READ_BYTES);
        queue.postponeInput(createInput("second"), lane, READ_BYTES);

        world.runFor(Duration.ofSeconds(1));

        assertThat(resumedNames).containsExactly("backlog", "first", "second");
    }

    private void pauseInput(String name, TurnQueue.Lane lane) {
        queue.pauseInput(createInput(name), lane, READ_BYTES, READ_BYTES, true);
    }

    private InputGate.Input createInput(String name) {
        return new InputGate.Input() {
            @Override
            public void setReadPaused(boolean paused) {
                if (!paused) {
                    resumedNames.add(name);
                }
            }

            @Override
            public void sendPauseNotice() {
                notifiedNames.add(name);
            }
        };
    }
}
