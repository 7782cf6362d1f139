package io.tierstream.kafka.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProduceMemoryTest {
    private static final long LIMIT_BYTES = 1600;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final ProduceMemory memory =
            new ProduceMemory(world.startProcess("node").createEventLoop(), LIMIT_BYTES);

    @Test
    void delaysOnlyTheTopicThatHoldsTheMemory() {
        assertThat(produceBytes("throttled", LIMIT_BYTES / 2)).isCompleted();
        CompletableFuture<Void> second = produceBytes("throttled", LIMIT_BYTES / 2);
        CompletableFuture<Void> third = produceBytes("throttled", 1);
        assertThat(produceBytes("other", 1)).isCompleted();
        assertThat(second).isNotDone();

        memory.addBytes("throttled", -LIMIT_BYTES / 2);
        world.runFor(Duration.ofSeconds(1));
        assertThat(second).isCompleted();
        assertThat(third).isNotDone();
    }

    @Test
    void failsARequestThatWaitsAtTheLimitUntilItsTimeout() {
        assertThat(produceBytes("throttled", LIMIT_BYTES)).isCompleted();
        CompletableFuture<Void> waiting = produceBytes("other", 1);
        world.runFor(TokenContext.REQUEST_TIMEOUT.plusSeconds(1));
        assertThat(waiting.exceptionNow()).hasMessageContaining("topic='other' has waited 15 s");

        memory.addBytes("throttled", -LIMIT_BYTES);
        world.runFor(Duration.ofSeconds(1));
        assertThat(produceBytes("other", 1)).isCompleted();
    }

    private CompletableFuture<Void> produceBytes(String topic, long byteCount) {
        return memory.admitRequest(topic, () -> true).thenRun(() -> memory.addBytes(topic, byteCount));
    }
}
