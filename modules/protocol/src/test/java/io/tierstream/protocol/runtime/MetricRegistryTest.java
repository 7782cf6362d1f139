package io.tierstream.protocol.runtime;

import static io.tierstream.protocol.runtime.NodeMetric.OBJECT_STORE_REQUEST_SECONDS;
import static io.tierstream.protocol.runtime.NodeMetric.STREAM_APPENDED_EVENTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.runtime.MetricRegistry.Sample;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetricRegistryTest {
    private final MetricRegistry registry = new MetricRegistry();

    @Test
    void countsStreamsBeyondTheLimitTogetherUntilOthersAreIdle() {
        for (int index = 0; index < MetricRegistry.MAX_SERIES_COUNT + 100; index++) {
            registry.addCount(STREAM_APPENDED_EVENTS, "stream-" + index, 2);
        }
        assertThat(registry.collectSamples(STREAM_APPENDED_EVENTS, 0))
                .hasSize(MetricRegistry.MAX_SERIES_COUNT + 1)
                .contains(createSample(MetricRegistry.OVERFLOW_LABEL, 200));

        registry.addCount(STREAM_APPENDED_EVENTS, "stream-7", 1);
        registry.collectSamples(STREAM_APPENDED_EVENTS, MetricRegistry.IDLE_TIMEOUT_NANOS);
        registry.addCount(STREAM_APPENDED_EVENTS, "late", 5);
        assertThat(registry.collectSamples(STREAM_APPENDED_EVENTS, MetricRegistry.IDLE_TIMEOUT_NANOS))
                .containsExactlyInAnyOrder(createSample("stream-7", 3), createSample("late", 5));
    }

    @Test
    void includesTheUpperBoundInItsBucket() {
        for (long micros : new long[] {250, 251, 6_000_000}) {
            registry.recordDuration(OBJECT_STORE_REQUEST_SECONDS, "put,ok", micros * 1000);
        }
        Sample sample = registry.collectSamples(OBJECT_STORE_REQUEST_SECONDS, 0).get(0);
        assertThat(sample.labelValues()).containsExactly("put", "ok");
        assertThat(sample.total()).isEqualTo(6_000_501);
        assertThat(sample.bucketCounts()).startsWith(1L, 1L, 0L).endsWith(0L, 1L);
    }

    private static Sample createSample(String streamName, long total) {
        return new Sample(List.of(streamName), total, List.of());
    }
}
