package io.tierstream.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoopExecutorTest {
    private static final int ADOPTION_COUNT = 1000;

    @Test
    void outputIsFlushedBetweenTheAdoptionsOfManySockets() throws Exception {
        var adoptedCount = new AtomicInteger();
        var countAtFlush = new CompletableFuture<Integer>();
        var finalCount = new CompletableFuture<Integer>();
        try (var runtime = new NettyRuntime(finalCount::completeExceptionally)) {
            LoopExecutor executor = ((NettyEventLoop) runtime.createLoop("service")).getExecutor();

            executor.submitTask(() -> {
                executor.submitSocketTask(() -> executor.submitFlush(() -> countAtFlush.complete(adoptedCount.get())));
                for (int index = 0; index < ADOPTION_COUNT; index++) {
                    executor.submitSocketTask(adoptedCount::incrementAndGet);
                }
                executor.submitSocketTask(() -> finalCount.complete(adoptedCount.get()));
            });

            assertThat(finalCount.get(1, TimeUnit.MINUTES)).isEqualTo(ADOPTION_COUNT);
            assertThat(countAtFlush.get(1, TimeUnit.MINUTES)).isLessThan(LoopExecutor.MAX_SOCKET_TASKS_PER_ITERATION);
        }
    }
}
