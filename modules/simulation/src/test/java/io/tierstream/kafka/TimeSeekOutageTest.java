package io.tierstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A seek by time in a range partition whose index is in the bucket, during an outage of the object store. */
class TimeSeekOutageTest {
    private static final long DAY_NANOS = TimeUnit.DAYS.toNanos(1);

    /** With a {@code maxRecentEntries} of 1, a short history already moves to the index pages. */
    private static final CatalogConfig CATALOG = new CatalogConfig(
            128, 1, 4096, TimeUnit.SECONDS.toNanos(1), DAY_NANOS, DAY_NANOS, 16 << 20, DAY_NANOS, 2 << 20);

    private final SimulatedListeners listeners = new SimulatedListeners(
            1, false, 1 << 30, StoreConfig.createDefault(64 << 20).withCatalog(CATALOG));
    private final TopicAppender appender = new TopicAppender(listeners);
    private final SimulatedConsumer consumer = new SimulatedConsumer(listeners, 0, 0);

    @Test
    @ExpectedFailure(
            bug = "seek-by-time-needs-object-store",
            message = "(?s)the seek by time.*NotLeaderOrFollowerException")
    void findsAnUntieredRecordWithoutTheBucket() {
        appender.appendEvents("0", 50, 0, getTimeMicros());
        appender.splitStream(List.of("1"));
        for (int index = 0; index < 10; index++) {
            appender.appendEvents(String.valueOf(index % 2), 10, 0, getTimeMicros());
            appender.flushStream();
        }
        listeners.world.runFor(Duration.ofSeconds(30));
        listeners.cluster.getObjectStore().setOutage(true);
        listeners.cluster.getNodes().forEach(SimulatedNode::restart); // Empties the caches.
        listeners.world.runFor(Duration.ofSeconds(30));
        long timeMicros = getTimeMicros();
        appender.appendEvents("0", 10, 0, timeMicros);
        assertThat(consumer.readToEnd(151)).hasSize(9);

        assertThatCode(() -> assertThat(consumer.listOffset(timeMicros / 1000)).isEqualTo(150))
                .as("the seek by time")
                .doesNotThrowAnyException();
    }

    private long getTimeMicros() {
        return listeners.client.getLoop().getWallTimeMicros();
    }
}
