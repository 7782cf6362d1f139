package io.tierstream.server.objectstore;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Phaser;

/** Ends event loops whose tasks submit tasks to each other. */
final class EventLoopGroups {
    private EventLoopGroups() {}

    /**
     * Returns once no loop of {@code group} runs or has queued a task. A quiet period cannot prove that: one loop may end while
     * another waits for a core, and then rejects its task. Must not be called from a loop.
     */
    static void awaitIdle(EventLoopGroup group) {
        List<SingleThreadEventExecutor> loops = new ArrayList<>();
        group.forEach(loop -> loops.add((SingleThreadEventExecutor) loop));
        boolean idle;
        do {
            var barrier = new Phaser(loops.size() + 1);
            loops.forEach(loop -> loop.execute(() -> {
                barrier.arriveAndAwaitAdvance();
                barrier.arriveAndAwaitAdvance();
            }));
            barrier.arriveAndAwaitAdvance();
            idle = loops.stream().allMatch(loop -> loop.pendingTasks() == 0);
            barrier.arriveAndAwaitAdvance();
        } while (!idle);
    }
}
