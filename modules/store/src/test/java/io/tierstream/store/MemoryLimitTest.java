package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ReadMessage.GrantCredit;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryLimitTest extends StoreFixture {
    @Test
    void boundsTheEntriesThatReadersWithoutCreditHoldAndLosesNoneOfTheirEvents() {
        bucket.setOutage(true);
        List<String> events = appendEvents(connect().openWriter(SESSION), 0, 1000);
        long initialBytes = node.getAllocator().getLiveBytes();

        List<TestConnection> readers =
                Stream.generate(() -> connect().subscribe(ROOT, 0, 1)).limit(10).toList();

        assertThat(node.getAllocator().getLiveBytes() - initialBytes).isBetween(1L, 2 * CONFIG.windowBytes());
        for (TestConnection reader : readers) {
            reader.send(new GrantCredit(UNLIMITED_CREDIT));
            world.runFor(Duration.ofSeconds(1));
            assertThat(reader.getEvents()).isEqualTo(events);
        }
    }

    @Test
    void shrinksTheCacheToALowerLimit() {
        bucket.setOutage(true);
        TestConnection writer = connect().openWriter(SESSION);
        appendEvents(writer, 0, 1000);
        long initialBytes = node.getAllocator().getLiveBytes();

        store.limitMemory(CONFIG.memoryBytes() / 4);
        appendEvents(writer, 1000, 1);

        assertThat(initialBytes - node.getAllocator().getLiveBytes()).isGreaterThan(CONFIG.memoryBytes() / 4);
        assertThat(readEvents(ROOT)).hasSize(1001);
    }
}
