package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.testkit.Latency;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideSplitTest {
    private static final List<Bytes> BOUNDARIES = IntStream.range(1000, 3000)
            .mapToObj(index -> Bytes.ofUtf8("k" + index))
            .toList();

    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, StreamConfig.DEFAULT, List.of());

    @Test
    void refusesASplitThatCopiesTooManyWriterEntries() {
        appendWithManyWriters("", "a", "z");

        assertThatThrownBy(() -> splitStream(BOUNDARIES)).hasMessageContaining("writerStateBytes");

        assertThat(splitStream(BOUNDARIES.subList(0, 100))).isEqualTo(101);
    }

    /** Copies share a writer id in the heap, but not in the journal. */
    @Test
    void refusesASplitWhoseCopiesExceedTheJournal() {
        appendWithManyWriters("x".repeat(200), "a", "z");

        assertThatThrownBy(() -> splitStream(BOUNDARIES.subList(0, 300))).hasMessageContaining("checkpointBytes");

        assertThat(splitStream(BOUNDARIES.subList(0, 20))).isEqualTo(21);
    }

    @Test
    void admitsTheSameSplitOutsideTheRangesOfTheWriters() {
        appendWithManyWriters("", "a", "b");

        assertThat(splitStream(BOUNDARIES)).isEqualTo(2001);
    }

    /** Within one round trip, no container has answered an activation yet. */
    @Test
    void boundsTheWriterEntriesInFlightToAContainer() {
        appendWithManyWriters("", "a", "z");
        cluster.world.getNetwork().setLatency(Latency.between(Duration.ofMillis(24), Duration.ofMillis(25)));
        Map<Service, Long> firstNanos = new HashMap<>();
        Map<Service, Long> bytesInFlight = new HashMap<>();
        cluster.world.getNetwork().addObserver((_, _, service, message) -> {
            long nowNanos = cluster.writerClient.getLoop().getNanos();
            if (message instanceof Request request
                    && request.body() instanceof ActivateSegment activation
                    && nowNanos - firstNanos.computeIfAbsent(service, _ -> nowNanos) < 45_000_000) {
                activation.handoffs().stream()
                        .flatMap(handoff -> handoff.writerEntries().stream())
                        .forEach(entry -> bytesInFlight.merge(service, (long) entry.estimateBytes(), Long::sum));
            }
        });

        assertThat(splitStream(BOUNDARIES.subList(0, 300))).isEqualTo(301);

        assertThat(Collections.max(bytesInFlight.values())).isLessThan(5L * Handoff.PAGE_BYTES);
    }

    /** Returns the new number of segments. */
    private int splitStream(List<Bytes> boundaries) {
        return cluster.awaitResult(cluster.admin.scaleStream(ScriptedCluster.STREAM_NAME, boundaries, List.of()))
                .segments()
                .size();
    }

    private void appendWithManyWriters(String writerIdSuffix, String... keys) {
        var factory = new WriterFactory(cluster.writerClient, Duration.ZERO);
        for (int index = 0; index < 200; index++) {
            StreamWriter writer = cluster.awaitResult(factory.openWriter(
                    ScriptedCluster.STREAM_NAME,
                    WriterOptions.DEFAULT.withWriterId("gateway-" + index + writerIdSuffix)));
            for (int sequence = 0; sequence < keys.length; sequence++) {
                writer.append(
                        sequence,
                        EventRecord.encode(
                                Bytes.ofUtf8(keys[sequence]).getArray(),
                                new byte[1],
                                EventRecord.NO_EVENT_TIME,
                                List.of()),
                        (_, _) -> {},
                        0);
            }
            cluster.awaitResult(writer.flush());
        }
    }
}
