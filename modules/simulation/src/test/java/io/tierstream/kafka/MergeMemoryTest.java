package io.tierstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.reader.ReadMemory;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers of a partition whose segments' next slices exceed the listener's read memory of 64 MiB. */
class MergeMemoryTest {
    private final SimulatedListeners listeners = new SimulatedListeners(1, false);
    private final TopicAppender appender = new TopicAppender(listeners);

    @Test
    void readsSegmentsWithDifferentEventSizes() {
        List<String> keys = splitPartition(44);
        for (int index = 0; index < keys.size(); index++) {
            int valueBytes = index < 4 ? 100 : 20_000;
            appender.appendEvents(keys.get(index), 3_000_000 / valueBytes, valueBytes);
        }
        appender.flushStream();

        assertAllEventsAreRead();
    }

    /** The partition's other segments are idle, so the merge also needs their watermarks. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsSegmentsWhoseFirstEventsExceedTheMemory(boolean tiered) {
        for (String key : splitPartition(14).subList(0, 12)) {
            appender.appendEvents(key, 1, 7_000_000);
        }
        if (tiered) {
            appender.flushStream();
        }

        assertAllEventsAreRead();
    }

    private List<String> splitPartition(int segmentCount) {
        List<String> keys =
                IntStream.range(0, segmentCount).mapToObj("0/%02d"::formatted).toList();
        appender.splitStream(keys.subList(1, segmentCount));
        return keys;
    }

    private void assertAllEventsAreRead() {
        ReadMemory memory = listeners.readMemories.getFirst();
        var exceeded = new AtomicBoolean();
        listeners.world.getNetwork().addObserver((_, _, _, _) -> exceeded.compareAndSet(false, memory.isOverLimit()));

        assertThat(List.copyOf(new SimulatedConsumer(listeners, 0, 0).readAll().values()))
                .isEqualTo(appender.values);
        assertThat(exceeded).isFalse();
    }
}
