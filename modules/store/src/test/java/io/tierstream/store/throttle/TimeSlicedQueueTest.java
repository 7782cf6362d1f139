package io.tierstream.store.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeSlicedQueueTest {
    @Test
    void runsTasksInOrderAndYieldsTheLoopBetweenSlices() {
        var world = new SimulatedWorld(1);
        EventLoop loop = world.startProcess("node").createEventLoop();
        var queue = new TimeSlicedQueue(loop);
        List<Integer> indexes = new ArrayList<>();
        List<Integer> countsAtOtherTask = new ArrayList<>();

        queue.addTask(() -> loop.execute(() -> countsAtOtherTask.add(indexes.size())));
        IntStream.range(0, 100).forEach(index -> queue.addTask(() -> indexes.add(index)));
        world.runFor(Duration.ofSeconds(1));

        assertThat(indexes).isEqualTo(IntStream.range(0, 100).boxed().toList());
        assertThat(countsAtOtherTask).singleElement().matches(count -> count < 10);
    }
}
