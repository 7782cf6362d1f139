package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.AppendMessage.AppendResult;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.Latency;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A container above its saturation rate, with the memory to keep its reader at the tail. */
class BatchingTest extends StoreFixture {
    @Override
    StoreConfig getConfig() {
        return StoreConfig.createDefault(1 << 30).withCatalog(CONFIG.catalog());
    }

    @Test
    void busyContainerAsksForBatchingAndCombinesPushesWithoutWithholdingTheLastOne() {
        world.getNetwork().setLatency(Latency.between(Duration.ofNanos(100_000), Duration.ofNanos(100_000)));
        TestConnection writer = connect().openWriter(SESSION);
        TestConnection reader = connect().subscribe(ROOT, 0, UNLIMITED_CREDIT);
        Set<Integer> observedMessageCounts = new HashSet<>();

        for (int counter = 0; counter < 150; counter++) {
            String[] events = IntStream.range(500 * counter, 500 * (counter + 1))
                    .mapToObj(sequence -> "a:" + sequence)
                    .toArray(String[]::new);
            writer.send(new Append(TestConnection.encodeBatch(ROOT, 1, counter, 0, events)), Duration.ofMillis(1));
            if (counter >= 130) {
                observedMessageCounts.add(reader.received.getMessages().size());
            }
        }
        world.runFor(Duration.ofMillis(10));

        assertThat(writer.received.getMessages(AppendResult.class))
                .extracting(AppendResult::requestIntervalMicros)
                .startsWith(0)
                .endsWith(494);
        assertThat(observedMessageCounts).hasSizeBetween(6, 8);
        assertThat(reader.getEvents()).hasSize(150 * 500);
    }
}
