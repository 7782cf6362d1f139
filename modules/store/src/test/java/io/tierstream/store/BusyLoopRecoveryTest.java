package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.store.config.StoreConfig;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BusyLoopRecoveryTest extends StoreFixture {
    private static final int BATCH_COUNT = 40;
    private static final int EVENTS_PER_BATCH = 700;
    private static final Duration ITERATION_DURATION = Duration.ofMillis(50);

    @Override
    StoreConfig getConfig() {
        return StoreConfig.createDefault(256 << 20);
    }

    @Test
    void replayNeedsFewIterationsOfABusyLoop() {
        TestConnection writer = connect().openWriter(SESSION);
        for (int index = 0; index < BATCH_COUNT; index++) {
            String[] events = IntStream.range(index * EVENTS_PER_BATCH, (index + 1) * EVENTS_PER_BATCH)
                    .mapToObj(sequence -> "a:" + sequence)
                    .toArray(String[]::new);
            assertThat(writer.append(ROOT, events)).isNull();
        }
        node.setIterationRunner(iteration -> world.schedule(ITERATION_DURATION.toNanos(), iteration));

        startNextEpoch();
        world.runFor(ITERATION_DURATION.multipliedBy(BATCH_COUNT / 2));

        assertThat(store.getContainerStatuses().getFirst().ready()).isTrue();
    }
}
